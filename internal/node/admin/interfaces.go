package admin

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A region's limit on an interface binds nothing unless the pool's map has that interface. An enrolment's stand-in shows
// the region's limits, so no roster is drafted that would drop one.

// checkLimitsAreKept declines a roster under which some new stand-ins' limits would count for nothing.
func checkLimitsAreKept(r *pool.Roster, standIns []*folder.StandIn) error {
	var unmapped []grid.Interface
	var regions []int
	for _, s := range standIns {
		x, _, err := r.OpenEnrolled(s.Region, s.Key)
		if err != nil {
			return err
		}
		for _, f := range r.Unkept(&x.Equipment) {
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
