package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
)

// namedBranches is how many branches a refusal names.
const namedBranches = 6

// A Finding is a miss, and what can be said about it.
type Finding struct {
	MissMW  float64
	spareMW float64 // the real miss is about this much larger
	words   string
	// needMW is each region's term in the miss: what it needs from the others even
	// when it does its very best. It is negative if the region can help.
	needMW     map[int]float64
	sinceSaved bool // each term is measured from the last saved dispatch
}

// Proof names the region with the greatest need, and any with over half as much.
func (f Finding) Proof(weights []model.Weight) *model.Infeasible {
	ranked := f.ranked()
	regions := ranked[:f.count(ranked, 0)]
	return &model.Infeasible{Cause: f.Cause(f.MissMW, regions), MissMW: f.MissMW, Regions: append([]int(nil), regions...), Weights: weights}
}

// ranked lists the regions, the neediest first.
func (f Finding) ranked() []int {
	regions := slices.Sorted(maps.Keys(f.needMW))
	slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(f.needMW[b], f.needMW[a]) })
	return regions
}

// count says how many regions to name, if each need were larger by ErrorMW.
func (f Finding) count(ranked []int, errorMW float64) (n int) {
	for n < min(model.NamedRegions, len(ranked)) && f.needMW[ranked[n]]+errorMW > max(0, f.needMW[ranked[0]]/2) {
		n++
	}
	return n
}

// mayName reports whether proof would list these regions on some processor.
// Rounding can reorder needs that are all but equal, and no others.
func (f Finding) mayName(regions []int) bool {
	ranked, errorMW := f.ranked(), ProvenMissMW
	if len(ranked) > 0 {
		errorMW += 1e-6 * math.Abs(f.needMW[ranked[0]])
	}
	if len(regions) < f.count(ranked, -errorMW) || len(regions) > f.count(ranked, errorMW) {
		return false
	}
	for i, region := range regions {
		needMW, known := f.needMW[region]
		if !known || slices.Index(regions, region) < i || !dense.Within(errorMW, needMW-f.needMW[ranked[i]]) {
			return false
		}
	}
	return true
}

// Cause words a refusal. A witness insists on this very text.
func (f Finding) Cause(missMW float64, regions []int) string {
	decimals := min(max(2, 2-int(math.Floor(math.Log10(missMW)))), 6)
	text := "no feasible dispatch: " + f.words + " " + strconv.FormatFloat(missMW, 'f', decimals, 64) + " MW"
	for i, region := range regions {
		switch {
		case i > 0:
			text += fmt.Sprintf(", then region %d", region)
		case f.sinceSaved:
			text += fmt.Sprintf("; since the last saved dispatch, region %d has added most to this", region)
		default:
			text += fmt.Sprintf("; region %d adds most to this", region)
		}
	}
	return text
}

// blame names the limits that weigh most in a proof.
func blame(m *market.Problem, weights []model.Weight, heaviest float64) string {
	weights = slices.DeleteFunc(slices.Clone(weights), func(w model.Weight) bool {
		return w.Branch == 0 || math.Abs(w.Multiplier) < heaviest/20
	})
	slices.SortStableFunc(weights, func(a, b model.Weight) int { return cmp.Compare(math.Abs(b.Multiplier), math.Abs(a.Multiplier)) })
	var names []string
	for _, w := range weights[:min(namedBranches, len(weights))] {
		if w.Kind != model.RatingSum {
			names = append(names, sumName(w))
			continue
		}
		owner := fmt.Sprintf("region %d", w.Region)
		if w.Region == 0 {
			ends := m.Ties[slices.IndexFunc(m.Ties, func(t market.Tie) bool { return t.ID == w.Branch })].Ends
			owner = fmt.Sprintf("a tie between regions %d and %d", m.In[ends[0].Input].Region, m.In[ends[1].Input].Region)
		}
		names = append(names, fmt.Sprintf("branch %d (%s)", w.Branch, owner))
	}
	kind := ""
	if len(weights) > 1 && !slices.ContainsFunc(weights, func(w model.Weight) bool { return w.Kind != model.RatingSum }) {
		kind = "branches "
		for i := range names {
			names[i] = strings.TrimPrefix(names[i], "branch ")
		}
	}
	list := kind + strings.Join(names, ", ")
	if len(weights) > namedBranches {
		list += fmt.Sprintf(" and %d more", len(weights)-namedBranches)
	}
	if slices.ContainsFunc(weights, func(w model.Weight) bool { return w.Kind == model.RequirementSum }) {
		list += " would be missed"
	} else {
		list += " would be overloaded"
	}
	if len(weights) == 1 {
		return list + " by at least"
	}
	return list + " by a total of at least"
}

func sumName(w model.Weight) string {
	if w.Kind == model.RequirementSum {
		return fmt.Sprintf("the requirement for %v", grid.RequirementOf(w.Branch/grid.MaxShortfallSteps))
	}
	if w.Kind == model.InterfaceSum {
		return fmt.Sprintf("interface %d", w.Branch)
	}
	return fmt.Sprintf("branch %d after %s", w.Branch, grid.DescribeOutage(max(w.Case, -w.Case)))
}
