package register

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// These match what a RAW file calls a unit, a winding, a branch and a switch: see package casefile.
var (
	unitKey    = regexp.MustCompile(`^(\d+)-(.+)$`)
	windingKey = regexp.MustCompile(`^(\d+)-(\d+)-(\d+)-(.+)/([123])$`)
	branchKey  = regexp.MustCompile(`^(\d+)-(\d+)-(.+)$`)
	switchKey  = regexp.MustCompile(`^(s\d+):(\d+)-(\d+)-(.+)$`)
)

// readName sets a piece's key. bus gives the permanent number of a bus that its name mentions.
func (p *piece) readName(k grid.Kind, bus func(inCase int) int) {
	forms := grid.NameForms(p.name)
	if len(forms) == 0 {
		return
	}
	p.key = forms[0]
	if p.mrid != "" { // its name may look like a RAW file's, but says nothing of its buses
		p.keyed = true
		return
	}
	if key := rawKey(k, forms[len(forms)-1], bus); key != "" {
		p.key, p.keyed = key, true
	}
	if p.keyed && k == grid.BranchKind && len(forms) == 3 { // a unit's title is only its bus's name
		p.title = forms[1]
	}
}

// rawKey is empty if the text is not what a RAW file calls equipment.
func rawKey(k grid.Kind, text string, bus func(int) int) string {
	sorted := func(restate func(int) int, texts ...string) string {
		var numbers []int
		for _, digits := range texts {
			n, _ := strconv.Atoi(digits)
			numbers = append(numbers, restate(n))
		}
		slices.Sort(numbers)
		return fmt.Sprint(numbers)
	}
	if part := unitKey.FindStringSubmatch(text); part != nil && k == grid.GenKind {
		return sorted(bus, part[1]) + part[2]
	}
	if k != grid.BranchKind {
		return ""
	}
	if part := windingKey.FindStringSubmatch(text); part != nil {
		winding := strings.Index(" 123", part[5])
		return sorted(bus, part[1:4]...) + part[4] + sorted(bus, part[winding])
	}
	if part := branchKey.FindStringSubmatch(text); part != nil {
		return sorted(bus, part[1:3]...) + part[3]
	}
	if part := switchKey.FindStringSubmatch(text); part != nil {
		return part[1] + sorted(func(node int) int { return node }, part[2:4]...) + part[4]
	}
	return ""
}

// endsInName matches the two ends in the name of a branch or a switch, with whatever comes before and after them.
var endsInName = regexp.MustCompile(`^(.* \(|)(S\d+:|)(\d+)-(\d+)(-[^/]+)$`)

// turnedName is what a RAW file would call a branch that it had the other way round.
func turnedName(name string) string { return endsInName.ReplaceAllString(name, "$1$2$4-$3$5") }

// namedEnds are the buses that the name of a branch mentions, as its case numbered them.
func namedEnds(name string) (at [2]int) {
	if part := endsInName.FindStringSubmatch(name); part != nil && part[2] == "" {
		at[0], _ = strconv.Atoi(part[3])
		at[1], _ = strconv.Atoi(part[4])
	}
	return at
}
