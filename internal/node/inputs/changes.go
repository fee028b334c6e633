package inputs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
)

func listIndex(name string) (int, error) {
	var names []string
	for i, l := range lists.All {
		if l.Name == name {
			return i, nil
		}
		names = append(names, l.Name)
	}
	return 0, fmt.Errorf("%w: there is no list called %.40q, but only %s", ErrInvalid, name, strings.Join(names, ", "))
}

// MaxEntries is how many things a region has, or has had, that a list could be about. No valid list is longer.
func MaxEntries(r *grid.Region, list string) int {
	i, err := listIndex(list)
	if err != nil {
		return 0
	}
	retired := 0
	if k, registered := (lists.Subject{Noun: lists.All[i].Noun}).Kind(); registered {
		for _, e := range *r.Register.Of(k) {
			if e.Retired != nil {
				retired++
			}
		}
	}
	return (retired + map[string]int{
		"bus": len(r.Buses), "generator": len(r.Gens), "branch": len(r.Lines) + len(r.Ties),
		"interface": len(r.Interfaces), "network": len(r.Outside), "link": len(r.InputLinks()), "region": 1,
	}[lists.All[i].Noun]) * lists.All[i].PerID
}

// checkChanges checks all that does not depend on other inputs.
func checkChanges(base *grid.Region, changes grid.Inputs) error {
	for _, l := range lists.All {
		type about struct {
			id    int
			about string
		}
		placeOf := map[about]int{}
		for i, id := range l.IDs(&changes) {
			s := about{id, l.About(&changes, i)}
			if earlier, twice := placeOf[s]; twice { // nobody can tell which was meant, or if both were
				return fmt.Errorf("%s[%d] gives %s %d%s again, after %s[%d]", l.Name, i, l.Noun, id, s.about, l.Name, earlier)
			}
			placeOf[s] = i
		}
	}
	// Whether one limit of an interface crosses the other depends on the inputs before it.
	unlimited := *base
	unlimited.Interfaces = slices.Clone(base.Interfaces)
	for i, f := range base.Interfaces {
		unlimited.Interfaces[i] = f.Unlimited()
	}
	unlimited.Links, unlimited.OutsideLinks = slices.Clone(base.Links), slices.Clone(base.OutsideLinks) // likewise
	for _, link := range base.InputLinks() {
		l := unlimited.InputLink(link.ID)
		l.MinMW, l.MaxMW = -grid.MaxMW, grid.MaxMW
		if l.Loss1 > 0 { // its file says whether it may run backwards
			l.MinMW = min(link.MinMW, 0)
		}
	}
	_, err := unlimited.With(withoutRetired(base, changes))
	return cmp.Or(err, checkRetired(base, changes))
}
