package coordinator

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/clearing"
)

// Operators number their own branches, and can search for two pairs whose relaxations are close in one interval. Those must
// not stay close.
func TestNoNumberingKeepsTheRelaxationsOfTwinsTogether(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const blurMW = 1e-10 // about what a witness can tell apart in a pool of 100 GW
	relaxationMW := func(line int, interval uint64) float64 {
		pair := model.Sum{Kind: model.PairSum, Group: line, Parts: []model.Part{{Branch: line, Weight: 1}, {Branch: 1, Weight: 0.5}}}
		return pair.RelaxationMW(model.LeastRelaxationMW(interval))
	}
	lines := make([]int, 20_000)
	for i := range lines {
		lines[i] = 47 * (i + 1)
	}
	overall := func(line int) (mw float64) { // by the part of its relaxation that is steady
		for interval := range uint64(16) {
			mw += relaxationMW(line, interval)
		}
		return mw
	}
	slices.SortFunc(lines, func(a, b int) int { return cmp.Compare(overall(a), overall(b)) })
	near := 0
	for i := range len(lines) - 1 {
		times := 0
		for interval := uint64(16); interval < 116; interval++ {
			if math.Abs(relaxationMW(lines[i], interval)-relaxationMW(lines[i+1], interval)) < blurMW {
				times++
			}
		}
		if near += times; times > 3 {
			t.Fatalf("the relaxations of lines %d and %d come together in %d intervals of 100", lines[i], lines[i+1], times)
		}
	}
	if share := float64(near) / float64(100*len(lines)); share > 2e-4 {
		t.Errorf("relaxations come together in %.2g of the intervals", share)
	}
}

// inSeries has $20 at bus 1 and $90 at bus 3, and between them two branches that fill together: a line of region 1, and
// a tie. With its relaxation, the tie can carry so much more than the line. The price at bus 2 says which of them binds.
func inSeries(roomMW float64) []*grid.Region {
	c := grid.Case{BaseMVA: 100, Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 3, InService: true, MaxMW: 500, C1: 90}}}
	c.Buses = []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3, LoadMW: 300}}}
	relaxation := model.LeastRelaxationMW(0)
	for id, limitMW := range []float64{100 - model.IslandRelaxationMW(relaxation), 100 + roomMW} { // bus 2 is the root, so it gives the island's relaxation
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id + 1, From: id + 1, To: id + 2, InService: true, ReactancePU: 0.1,
			LimitMW: limitMW - model.BranchRelaxationMW(id+1, relaxation)})
	}
	return c.Split(map[int]int{1: 1, 2: 1, 3: 2})
}

// bent is the update that a market leads to if one branch's limit is a little higher. It states the true limit.
func bent(t *testing.T, in []model.Input, branch int, byMW float64) *model.Update {
	s := NewSolver(hard)
	m, _ := s.market(in)
	other, _ := s.market(in)
	if err := m.Factorise(); err != nil {
		t.Fatal(err)
	}
	other.Rows[m.BranchRows()[branch]].HighMW += byMW
	return clearing.Update(m, clearing.Solve(other, nil, s.factors))
}

func TestTheTighterOfTwoLimitsHasThePriceThoughTheyDifferByAMilliwatt(t *testing.T) {
	for _, roomMW := range []float64{1e-7, -1e-7, 1e-8, -1e-8, 1e-9, -1e-9, 1e-10, -1e-10} {
		iv := biddingPool(t).solve(t, inSeries(roomMW))
		tighter, price := 1, 90.0
		if roomMW < 0 {
			tighter, price = 2, 20
		}
		last := int(iv.final) - 1 // of the rounds of bids
		if math.Abs(roomMW) < refusedCallMW {
			last -= 2
		}
		if bids := iv.updates[last].Slices[0]; bids.Disclose || math.Abs(bids.Prices[0]-price) > 0.01 || math.Abs(iv.dispatch.LMP[2]-price) > 0.01 {
			t.Errorf("with room of %g MW, the bids and the dispatch should end at a price of $%.0f, and not $%.2f", roomMW, price, iv.dispatch.LMP[2])
		}
		in := iv.inputs[last]
		if u := bent(t, in, tighter, 1.2*math.Abs(roomMW)); math.Abs(u.Slices[0].Prices[0]-price) < 1 || NewSolver(hard).Check(in, u) == check.Follows {
			t.Errorf("with room of %g MW, an update follows that has a price of $%.2f", roomMW, u.Slices[0].Prices[0])
		}
	}
}
