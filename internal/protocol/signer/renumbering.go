package signer

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Set points, contingencies and interfaces pass from one roster to the next by the numbers of their equipment. A new row in a
// case moves all that follow it, and each unit would then ramp from another's set point. So nobody consents to a roster in which
// equipment has taken another's number. Equipment may still move or be renamed, if nothing else takes its place in the same amendment.

// A site is what a roster says of a generator or a branch, besides its number. It does not say where a line is.
type site struct {
	buses [2]int
	name  string
}

// sitesOf leaves out the branches and units that stand for outside networks, whose numbers the operators do not choose.
func sitesOf(r *pool.Roster) (gens, branches map[int]site) {
	gens, branches = map[int]site{}, map[int]site{}
	for _, m := range r.Agents {
		t := &m.Territory
		for i, gen := range t.Gens {
			gens[gen] = site{[2]int{t.GenBuses[i]}, m.Names.Gens.Of(gen)}
		}
		for _, line := range t.Lines {
			branches[line] = site{name: m.Names.Branches.Of(line)}
		}
		for _, tie := range t.Ties {
			if t.HasBus(tie.From) {
				branches[tie.Branch] = site{[2]int{tie.From, tie.To}, m.Names.Branches.Of(tie.Branch)}
			}
		}
	}
	maps.DeleteFunc(branches, func(branch int, _ site) bool { return grid.IsEquivalent(branch) })
	maps.DeleteFunc(gens, func(gen int, _ site) bool { return grid.IsEquivalentUnit(gen) })
	return gens, branches
}

// renumbered returns the lowest number that has come to a site which another has left, or left one to which another has come. It is 0 if none has.
func renumbered(was, is map[int]site) int {
	for _, by := range []func(site) site{
		func(s site) site { return s },
		func(s site) site { return site{buses: s.buses} }, // the names may have changed too
	} {
		left, reached := vacated(was, is, by), vacated(is, was, by)
		for _, id := range slices.Sorted(maps.Keys(was)) {
			from := was[id]
			to, kept := is[id]
			if kept && differ(from, to, by) && (reached[by(from)] || left[by(to)]) {
				return id
			}
		}
	}
	return 0
}

// differ reports whether a number stands for something else. What keeps its name has only moved.
func differ(from, to site, by func(site) site) bool {
	return by(from) != by(to) && (from.name == "" || from.name != to.name)
}

// vacated has the sites of those numbers in one roster that stand for something else in the other, or for nothing.
func vacated(one, other map[int]site, by func(site) site) map[site]bool {
	sites := map[site]bool{}
	for id, s := range one {
		if differ(s, other[id], by) {
			sites[by(s)] = true
		}
	}
	delete(sites, site{}) // all lines without names look alike
	return sites
}

// checkNumbers sees that no generator has taken another's number. Branches may, unless a list of them stays as it was.
func checkNumbers(now, next *pool.Roster) error {
	const advice = "keep the numbers of what stays: put a new row at the end of its table, and leave an old one in it, out of service"
	gensWere, branchesWere := sitesOf(now)
	gens, branches := sitesOf(next)
	if gen := renumbered(gensWere, gens); gen != 0 {
		return fmt.Errorf("the number of generator %d has passed to another unit, which would start from the wrong set point; %s", gen, advice)
	}
	was, is := now.Settings.Market, next.Settings.Market
	sameContingencies := len(is.Contingencies.Branches) > 0 && slices.Equal(is.Contingencies.Branches, was.Contingencies.Branches)
	sameNamed := len(is.Contingencies.Named) > 0 && grid.SameNamed(is.Contingencies.Named, was.Contingencies.Named)
	sameInterfaces := len(is.Interfaces) > 0 && slices.EqualFunc(is.Interfaces, was.Interfaces, grid.Interface.Equal)
	if branch := renumbered(branchesWere, branches); branch != 0 && (sameContingencies || sameNamed || sameInterfaces) {
		return fmt.Errorf("the number of branch %d has passed to another, and the pool's contingencies or interfaces still go by the old numbers; %s", branch, advice)
	}
	return nil
}
