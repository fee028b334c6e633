package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// The shadow prices of a group's sums add up to at most its cap. On a real grid most groups that have a price are overloaded, and so
// at that cap. One sum of such a group is its key: it takes what the others leave of the cap, and its excess is the group's overload.
// A key is never in the factor, and the rest of its group are there as their differences from it. So an overloaded line costs a step nothing.

const noKey = -1

const capRounding = 1e-9 // a share of a cap that is well over the rounding of any sum

// A groupSum is over a group's active rows.
type groupSum struct{ rise, shadow float64 }

// groupOf returns the group of row j, or -1.
func groupOf(m *market.Problem, j int) int {
	if s := m.Rows[j].Sum; s != nil {
		return s.Overload
	}
	return -1
}

// findKeys gives one to each group that a warm start leaves at its cap.
func (a *auction) findKeys() {
	m, p := a.problem, a.point
	a.keys, a.sums = slices.Repeat([]int{noKey}, len(m.Overloads)), make([]groupSum, len(m.Overloads))
	for g, o := range m.Overloads {
		if total := o.TotalShadow(p.Multipliers); total > o.Price*(1+capRounding) { // the cap has been lowered
			for _, j := range o.Rows {
				p.Multipliers[j] *= o.Price / total
			}
		}
		if o.TotalShadow(p.Multipliers) >= o.Price*(1-capRounding) {
			a.setKey(g, a.dearest(g))
		}
	}
}

func (a *auction) dearest(g int) int {
	dearest := a.problem.Overloads[g].Rows[0]
	for _, j := range a.problem.Overloads[g].Rows {
		if a.point.Multipliers[j] > a.point.Multipliers[dearest] {
			dearest = j
		}
	}
	return dearest
}

func (a *auction) setKey(g, key int) {
	a.keys[g] = key
	if key != noKey {
		a.point.SetMultiplier(key, a.point.Multiplier(key).Plus(a.problem.Spare(a.point, g)))
	}
}

// measureOverloads follows a survey. A negative overload says that its group should leave the cap.
func (a *auction) measureOverloads() {
	overMW := a.problem.OverMW(a.point.TakenMW)
	clear(overMW)
	dense.InRuns(len(a.keys), sumNs/3, func(from, to int) {
		for g := from; g < to; g++ {
			if key := a.keys[g]; key != noKey {
				overMW[g] = a.problem.FlowMW(a.point, key) - a.problem.Rows[key].HighMW
			}
		}
	})
}

// spread returns the changes of some rows' multipliers, and of their keys', by the market's row.
func (a *auction) spread(rows []activeRow, changes []float64) []float64 {
	byRow := make([]float64, len(a.problem.Rows))
	for i, change := range changes {
		byRow[rows[i].index] += change
		if key := rows[i].key; key != noKey {
			byRow[key] -= change
		}
	}
	return byRow
}

// groupRoom returns the length of step at which a group first uses up its cap, or its key's share of that, and an active row of that group.
func (a *auction) groupRoom(direction []float64) (length float64, blocker int) {
	length, blocker = math.Inf(1), -1
	for i := range a.active {
		if g := a.active[i].group; g >= 0 {
			a.sums[g].rise += direction[i]
			a.sums[g].shadow += a.active[i].multiplier
		}
	}
	for i := range a.active {
		r := &a.active[i]
		if r.group < 0 {
			continue
		}
		if rise := a.sums[r.group].rise; rise > 0 {
			spare := r.priceCap - a.sums[r.group].shadow
			if r.key != noKey {
				spare = a.point.Multipliers[r.key]
			} else if r.priceCap >= r.ceiling || spare-capRounding*r.priceCap < length*rise { // it may be the first
				spare = a.problem.Spare(a.point, r.group).Coarse
			}
			if room := max(spare, 0) / rise; room < length {
				length, blocker = room, i
			}
		}
		a.sums[r.group] = groupSum{}
	}
	return length, blocker
}

// fill gives a new key to a group that has used up its room.
func (a *auction) fill(g int) {
	if a.keys[g] != noKey {
		a.point.SetMultiplier(a.keys[g], sparse.Wide{})
	}
	key, overMW := a.dearest(g), 0.0
	for i := range a.active {
		if r := &a.active[i]; r.index == key {
			overMW = r.flowMW - r.highMW
		}
	}
	a.rekey(g, key, overMW)
}

// rekey restates a group's active rows for a new key, or for none. Its overload rises by so much.
func (a *auction) rekey(g, key int, riseMW float64) {
	var rows []int
	var flowsMW []float64
	for i := len(a.active) - 1; i >= 0; i-- {
		if a.active[i].group == g {
			r := a.active[i]
			a.deactivate(i)
			if r.index != key {
				rows, flowsMW = append(rows, r.index), append(flowsMW, r.flowMW-riseMW)
			}
		}
	}
	a.setKey(g, key)
	a.problem.OverMW(a.point.TakenMW)[g] += riseMW
	a.activate(rows, slices.Repeat([]float64{1}, len(rows)))
	for i, mw := range flowsMW {
		a.active[len(a.active)-len(rows)+i].flowMW = mw
	}
}

// lessKeys returns the shift factors of some rows, each less those of its group's key.
func (s *ShiftFactors) lessKeys(m *market.Problem, rows, keys []int) [][]float64 {
	all, keyed := slices.Clone(rows), []int(nil)
	for i, j := range rows {
		if g := groupOf(m, j); g >= 0 && keys != nil && keys[g] != noKey {
			all, keyed = append(all, keys[g]), append(keyed, i)
		}
	}
	factors := s.of(m, all)
	for k, i := range keyed {
		factors[i] = slices.Clone(factors[i])
		dense.AddScaled(factors[i], -1, factors[len(rows)+k])
	}
	return factors[:len(rows)]
}
