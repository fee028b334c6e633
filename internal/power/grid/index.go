package grid

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// An Index finds the numbers of one kind of equipment by name. Capitals and padding do not count.
// A name of the form "Harbour (101-2)" is also found as "Harbour", and as "101-2".
type Index struct {
	kind    string
	numbers map[string][]int
}

// A Directory has an Index for each kind of equipment, under the word that inputs use for it.
type Directory struct{ Bus, Gen, Branch Index }

// Directory indexes the names.
func (n *Names) Directory() *Directory {
	return &Directory{n.Buses.index("bus"), n.Gens.index("generator"), n.Branches.index("branch")}
}

// OrElse returns a directory that looks in another for a name which is not in this one.
func (d *Directory) OrElse(other *Directory) *Directory {
	both := func(first, second Index) Index {
		numbers := maps.Clone(second.numbers)
		maps.Copy(numbers, first.numbers)
		return Index{first.kind, numbers}
	}
	return &Directory{both(d.Bus, other.Bus), both(d.Gen, other.Gen), both(d.Branch, other.Branch)}
}

func (l NameList) index(kind string) Index {
	x := Index{kind, make(map[string][]int, len(l))}
	for _, n := range l {
		for _, form := range NameForms(n.Name) {
			if known := x.numbers[form]; len(known) == 0 || known[len(known)-1] != n.ID {
				x.numbers[form] = append(known, n.ID)
			}
		}
	}
	return x
}

// NameForms lists the ways in which an input may give a name, but for capitals and blanks.
func NameForms(name string) []string {
	forms := []string{foldName(name)}
	if open := strings.LastIndex(name, " ("); open > 0 && strings.HasSuffix(name, ")") {
		forms = append(forms, foldName(name[:open]), foldName(name[open+2:len(name)-1]))
	}
	return slices.DeleteFunc(forms, func(form string) bool { return form == "" })
}

func foldName(name string) string { return strings.ToLower(strings.Join(strings.Fields(name), " ")) }

// Find returns the number of what has the name. A name that several things share is an
// error, since to pick one would be a guess.
func (x Index) Find(name string) (int, error) {
	switch ids := x.numbers[foldName(name)]; len(ids) {
	case 0:
		return 0, fmt.Errorf("no %s is called %.70q", x.kind, name)
	case 1:
		return ids[0], nil
	default:
		return 0, fmt.Errorf("%.70q could be %s %d or %[2]s %[4]d: give its number, or its whole name", name, x.kind, ids[0], ids[1])
	}
}

// A Reference is how JSON points to some equipment: by a number, or by a string that is its name.
type Reference struct {
	id    int
	name  string
	named bool
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *Reference) UnmarshalJSON(text []byte) error {
	r.named = text[0] == '"'
	if r.named {
		return json.Unmarshal(text, &r.name)
	}
	return json.Unmarshal(text, &r.id)
}

// Resolve returns the number that is referred to. It does not check one that is given as such.
func (x Index) Resolve(r Reference) (int, error) {
	if r.named {
		return x.Find(r.name)
	}
	return r.id, nil
}
