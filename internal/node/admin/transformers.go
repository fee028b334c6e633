package admin

import (
	"maps"
	"regexp"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// winding matches the name that a winding has from a RAW file, such as "BANK (101-102-103-1/2)", or from CGMES, such as
// "BANK (mRID/w2)". Its groups are what comes before the transformer's key, the key in either form, and what follows the
// winding's number. No more is public of a transformer.
var winding = regexp.MustCompile(`^(.* \(|)(?:(\d+-\d+-\d+-.*)/|([^()]+)/w)[123](\)?)$`)

// withTransformers completes "all" contingencies with the loss of each three-winding transformer that some members have.
func withTransformers(c grid.Contingencies, members []*pool.Member) grid.Contingencies {
	if !c.All {
		return c
	}
	byKey := map[string]grid.ThreeWindings{}
	for _, m := range members {
		for _, n := range m.Names.Branches {
			if part := winding.FindStringSubmatch(n.Name); part != nil {
				key := part[2] + part[3]
				branches := append(byKey[key].Branches, n.ID)
				slices.Sort(branches)
				byKey[key] = grid.ThreeWindings{Name: part[1] + key + part[4], Branches: branches}
			}
		}
	}
	all := slices.SortedFunc(maps.Values(byKey), func(a, b grid.ThreeWindings) int { return a.Branches[0] - b.Branches[0] })
	all = slices.DeleteFunc(all, func(t grid.ThreeWindings) bool { return len(t.Branches) < 2 })
	c.Named = (&grid.Case{Transformers: all}).WithTransformers(c.Named)
	return c
}

// agentsAfter lists the enrolments that an amendment would leave, which need not make a valid roster.
func agentsAfter(now *pool.Roster, a *pool.Amendment) []*pool.Member {
	kept := slices.DeleteFunc(slices.Clone(now.Agents), func(old *pool.Member) bool {
		replaced := slices.ContainsFunc(a.Enrol, func(m *pool.Member) bool { return m.Party == old.Party })
		return replaced || slices.Contains(a.Remove, old.Party.ID)
	})
	return append(kept, a.Enrol...)
}
