package admin

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A region's limit on an interface binds nothing unless the pool's map has that interface. An enrolment's stand-in shows
// the region's limits, so no roster is drafted that would drop one.

// checkLimitsAreKept declines a roster under which some new stand-ins' limits would count for nothing.
func checkLimitsAreKept(r *pool.Roster, standIns []*folder.StandIn) error {
	var unmapped []grid.Interface
	var regions []int
	for _, s := range standIns {
		x, err := r.OpenEnrolled(s.Region, s.Key)
		if err != nil {
			return err
		}
		for _, f := range r.Unkept(x.File) {
			unmapped, regions = withPart(unmapped, f), append(regions, s.Region)
		}
	}
	if len(unmapped) == 0 {
		return nil
	}
	return fmt.Errorf("regions %v have limits on interfaces that the pool's map lacks, which nobody would keep: "+
		"add the flags that 'tieline pool cut' printed, which by these enrolments are %s. "+
		"If a limit is not wanted, take it out of the region's file and enrol again", slices.Compact(regions), InterfaceFlags(unmapped))
}

// checkRedrawn declines a roster whose map has an interface otherwise than a file from 'recut', unless its drafter has
// given that interface anew. The file's operator has chosen to redraw it, and its limits are for the new branches.
func checkRedrawn(now, next *pool.Roster, standIns []*folder.StandIn) error {
	amended := next.Settings.Market.Interfaces
	for _, s := range standIns {
		if next.Member(pool.Agent(s.Region)).Register.IsZero() {
			continue
		}
		x, err := next.OpenEnrolled(s.Region, s.Key)
		if err != nil {
			return err
		}
		amended, _ = register.Redraw(amended, x.File)
	}
	var lacking []grid.Interface
	for _, f := range next.Settings.Market.Interfaces {
		wanted := amended[slices.IndexFunc(amended, func(g grid.Interface) bool { return g.ID == f.ID })]
		if !register.SameSum(f, wanted) && slices.ContainsFunc(now.Settings.Market.Interfaces, f.Equal) {
			lacking = append(lacking, wanted)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("these enrolments redraw interfaces: add %s. If the pool's map is right as it is, "+
		"their operators must run 'tieline pool recut' again, and answer so", InterfaceFlags(lacking))
}

// withPart adds one region's part of an interface to a list. Both ends of a tie list it, and it counts once.
func withPart(all []grid.Interface, part grid.Interface) []grid.Interface {
	i := slices.IndexFunc(all, func(f grid.Interface) bool { return f.ID == part.ID })
	if i < 0 {
		return append(all, part)
	}
	added := part.Within(func(branch int) bool {
		return !slices.Contains(all[i].Branches, branch) && !slices.Contains(all[i].Branches, -branch)
	})
	all[i].Branches = slices.Concat(all[i].Branches, added.Branches)
	return all
}
