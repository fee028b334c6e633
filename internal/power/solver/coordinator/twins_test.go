package coordinator

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// numbersOfTwins finds two branches whose relaxations are about so far apart in a test pool's interval. The first is the tighter.
func numbersOfTwins(apartMW float64, relaxationMW func(id int) float64) (tighter, looser int) {
	ids := make([]int, 20_000)
	for i := range ids {
		ids[i] = 10 + i
	}
	slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(relaxationMW(a), relaxationMW(b)) })
	for i := 1; ; i++ {
		if mw := relaxationMW(ids[i]) - relaxationMW(ids[i-1]); mw > apartMW && mw < 1.2*apartMW {
			return ids[i-1], ids[i]
		}
	}
}

// twinTies has $20 at bus 1 and a dearer unit at bus 3, and between them two ties of 100 MW. Bus 4 sends bus 3
// so much that a witness allows a flow the most that it ever does.
func twinTies(first, second int, price float64, emergency bool) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 3, InService: true, MaxMW: 500, C1: price}}}
	c.Buses = []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3, LoadMW: 300, ShuntMW: 1e5}}, {Bus: grid.Bus{ID: 4, ShuntMW: -1e5}}}
	for _, b := range [][3]int{{3, 3, 4}, {4, 3, 4}, {first, 1, 2}, {second, 2, 3}} {
		branch := grid.CaseBranch{ID: b[0], From: b[1], To: b[2], InService: true, ReactancePU: 0.1}
		switch {
		case b[1] == 3:
			branch.ReactancePU = 1e-3
		case emergency:
			branch.EmergencyMW = 100
		default:
			branch.LimitMW = 100
		}
		c.Branches = append(c.Branches, branch)
	}
	slices.SortFunc(c.Branches, func(a, b grid.CaseBranch) int { return a.ID - b.ID })
	data := priced(c.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 4}))
	for _, r := range data {
		r.Contingencies, r.LinePriceCap, r.ContingencyPriceCap = grid.Contingencies{Branches: []int{3}}, 2000, 2000
	}
	return data
}

// At $3,020 the tighter twin is at the cap, and over by less than can be measured. A leader that prices the ratings the other way round has no dispatch of bids.
func TestTwinsWhoseRelaxationsAreCloseEndInBidsAtTheCentralSolvesPrices(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if !usualMethod.Bids {
		t.Skip("a test of bids")
	}
	for _, emergency := range []bool{false, true} {
		for _, apartMW := range []float64{1e-11, 2.1e-11, 4.1e-11, 1e-10, 1.5e-9} {
			first, second := numbersOfTwins(apartMW, func(id int) float64 {
				if emergency {
					return pairRelaxationMW(id, 0, 0)
				}
				return model.BranchRelaxationMW(id, model.LeastRelaxationMW(0))
			})
			for _, price := range []float64{90, 3020} {
				data := twinTies(first, second, price, emergency)
				want, iv := newTestPool().centrally().solve(t, data).dispatch.LMP[2], newTestPool().solve(t, data)
				// Beside such figures, an honest auction may price the looser of twins that are within 0.1 mW.
				if endsCentrally(iv) && apartMW >= 1e-10 || !endsCentrally(iv) && apartMW < leastTwinsApartMW || math.Abs(iv.dispatch.LMP[2]-want) > 0.01 {
					t.Errorf("%g MW apart, at $%g, as pairs %t: $%.2f for $%.2f; solved centrally: %t", apartMW, price, emergency, iv.dispatch.LMP[2], want, endsCentrally(iv))
				}
				if emergency {
					continue
				}
				for _, r := range data {
					r.Contingencies = grid.Contingencies{}
				}
				p := newTestPool()
				lies := lying(p, func(iv *interval, _ *model.Update) *model.Update { return loosened(iv, first, 1e-6) })
				if got := p.solve(t, data).dispatch.LMP[2]; math.Abs(got-want) > 0.01 || *lies == 0 && apartMW < 5e-11 && price < 100 {
					t.Errorf("%g MW apart, at $%g: after %d lies, a leader has $%.2f for $%.2f", apartMW, price, *lies, got, want)
				}
			}
		}
	}
}

// loosened is bent under the pool's own penalties.
func loosened(iv *interval, branch int, byMW float64) *model.Update {
	s := SolverUnder(iv.leader.rules())
	m, _ := s.market(iv.in)
	other, _ := s.market(iv.in)
	if m.Factorise() != nil {
		return nil
	}
	other.Rows[other.BranchRows()[branch]].HighMW += byMW
	return clearing.Update(m, clearing.Solve(other, nil, s.factors))
}
