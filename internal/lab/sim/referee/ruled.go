package referee

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// checkRuled works out, from the holders' true data, which schedules each part must list as ruled.
// regions has each part's data, which for an absent one are those that it last gave or enrolled, or nil.
func (f *facts) checkRuled(roster *pool.Roster, interval uint64, regions []*grid.Region, parts []dispatch.Part) error {
	stated := make([][]grid.Outside, len(parts))
	presentMW, absentMW := map[int][]float64{}, map[int][]float64{}
	for i, p := range parts {
		signedUnder, figures := roster, presentMW
		if p.Covered != interval {
			figures = absentMW
			if p.Covered != 0 {
				signedUnder = f.roster(f.history[p.Covered].Head.Roster)
			}
		}
		if regions[i] == nil || signedUnder.Format < 4 {
			continue
		}
		stated[i] = regions[i].Outside
		for _, o := range stated[i] {
			if !f.honest(pool.Agent(p.Region)) {
				return nil // its figure is its own word
			}
			figures[o.ID] = append(figures[o.ID], o.ExportMW)
		}
	}
	for i, p := range parts {
		var want []grid.Interchange
		for _, o := range stated[i] {
			if mw := ruledMW(presentMW[o.ID], absentMW[o.ID]); mw != o.ExportMW {
				want = append(want, grid.Interchange{Network: o.ID, ExportMW: mw})
			}
		}
		if !slices.Equal(p.Outputs.Ruled, want) {
			return fmt.Errorf("region %d is ruled onto the schedules %v, and the holders' figures give %v", p.Region, p.Outputs.Ruled, want)
		}
	}
	return nil
}

func ruledMW(presentMW, absentMW []float64) float64 {
	switch {
	case len(presentMW) == 0:
		return middle(absentMW)
	case len(presentMW) == 1 && len(absentMW) > 0:
		mostMW := max(slices.Max(absentMW), -slices.Min(absentMW))
		return math.Copysign(min(math.Abs(presentMW[0]), mostMW), presentMW[0])
	}
	return middle(presentMW)
}

// middle is the median. Of two, it is the one nearer to zero.
func middle(mw []float64) float64 {
	mw = slices.Sorted(slices.Values(mw))
	low, high := mw[(len(mw)-1)/2], mw[len(mw)/2]
	if math.Abs(high) < math.Abs(low) {
		return high
	}
	return low
}
