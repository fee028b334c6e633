package pool

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// checkNames sees that a member names only what it publishes figures for. So each
// thing has one name at most, and nobody can relabel another's equipment.
func (m *Member) checkNames() error {
	t := &m.Territory
	hasGen := func(gen int) bool {
		_, found := slices.BinarySearch(t.Gens, gen)
		return found
	}
	return m.Names.Check(t.HasBus, hasGen, t.Prices)
}

func codeNames(c *wire.Coder, names *grid.Names) {
	for _, list := range []*grid.NameList{&names.Buses, &names.Gens, &names.Branches} {
		wire.Each(c, (*[]grid.Name)(list), maxEquipment, func(c *wire.Coder, n *grid.Name) {
			wire.Uint(c, &n.ID)
			codeText(c, &n.Name)
		})
	}
}

var (
	mention = regexp.MustCompile(`\b(?:(region|bus|generator|branch|line|tie|named contingency) \d+\b|(region)s (?:\[[\d ]+\]|\d+ and \d+\b))`)
	digits  = regexp.MustCompile(`\d+`)
)

// WithNames adds, to each number of a region or of equipment in a text, the name
// that the roster has for it. It is for showing a refusal's reason, whose signed
// text has only numbers. Those stay, since a member may take any name it likes.
func (r *Roster) WithNames(text string) string {
	return mention.ReplaceAllStringFunc(text, func(phrase string) string {
		kind := strings.Join(mention.FindStringSubmatch(phrase)[1:], "")
		return digits.ReplaceAllStringFunc(phrase, func(number string) string {
			id, _ := strconv.Atoi(number)
			if name := r.nameOf(kind, id); name != "" {
				return number + " “" + name + "”"
			}
			return number
		})
	})
}

func (r *Roster) nameOf(kind string, id int) (name string) {
	if kind == "named contingency" {
		if named := r.Settings.Market.Contingencies.Named; id >= 1 && id <= len(named) {
			return named[id-1].Name
		}
		return ""
	}
	for _, m := range r.Agents {
		switch kind {
		case "region":
			if m.Party.ID == id {
				name = m.Name
			}
		case "bus":
			name = m.Names.Buses.Of(id)
		case "generator":
			name = m.Names.Gens.Of(id)
		default:
			name = m.Names.Branches.Of(id)
		}
		if name != "" {
			break
		}
	}
	return name
}
