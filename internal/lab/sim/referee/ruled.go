package referee

import (
	"fmt"
	"maps"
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
	figures := map[int]map[uint64][]float64{} // by network, and by the interval that last covered the holder
	for i, p := range parts {
		if regions[i] == nil {
			continue
		}
		stated[i] = regions[i].Outside
		for _, o := range stated[i] {
			if !f.honest(pool.Agent(p.Region)) {
				return nil // its figure is its own word
			}
			if figures[o.ID] == nil {
				figures[o.ID] = map[uint64][]float64{}
			}
			figures[o.ID][p.Covered] = append(figures[o.ID][p.Covered], o.ExportMW)
		}
	}
	for i, p := range parts {
		var want []grid.Interchange
		for _, o := range stated[i] {
			if mw := ruledMW(figures[o.ID]); mw != o.ExportMW {
				want = append(want, grid.Interchange{Network: o.ID, ExportMW: mw})
			}
		}
		if !slices.Equal(p.Outputs.Ruled, want) {
			return fmt.Errorf("region %d is ruled onto the schedules %v, and the holders' figures give %v", p.Region, p.Outputs.Ruled, want)
		}
	}
	return nil
}

func ruledMW(byCovered map[uint64][]float64) float64 {
	var newestMW, olderMW []float64
	for _, covered := range slices.Sorted(maps.Keys(byCovered)) {
		newestMW, olderMW = byCovered[covered], append(olderMW, newestMW...)
	}
	if len(newestMW) == 1 && len(olderMW) > 0 {
		mostMW := max(slices.Max(olderMW), -slices.Min(olderMW))
		return math.Copysign(min(math.Abs(newestMW[0]), mostMW), newestMW[0])
	}
	return middle(newestMW)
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
