package coordinator

import (
	"cmp"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func ratingGiveMW(branch int) float64 {
	return model.BranchRelaxationMW(branch, model.LeastRelaxationMW(0))
}

// withChainOfJumps has an ordinary market in regions 1 and 2. Region 3 has a chain of full lines, at whose end is a unit with no room.
// Each cut of the take-back then leaves the unit before it with none either. The chain is an island, or else is fed by region 2.
func withChainOfJumps(lines int, fed bool) []*grid.Region {
	const first, loadMW, ratingMW, roomMW = 3, 50, 10, 1e-7
	s := sketch{regions: []int{1, 2, 3}, loadsMW: []float64{0, 150, 0}, gens: []grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 30}},
		branches: make([]grid.CaseBranch, lines)}
	ids := make([]int, lines)
	for i := range ids {
		ids[i] = 1 + i
	}
	slices.SortFunc(ids, func(a, b int) int { return cmp.Compare(ratingGiveMW(a), ratingGiveMW(b)) })
	for i, id := range ids {
		s.regions, s.loadsMW = append(s.regions, 3), append(s.loadsMW, loadMW)
		s.gens = append(s.gens, grid.Gen{Bus: first + i + 1, C1: float64(40 + i)})
		s.branches[id-1] = sketchedLine(first+i, first+i+1, 0.01, ratingMW)
	}
	s.branches = append(s.branches, sketchedLine(1, 2, 0.1, 100))
	if fed {
		s.branches = append(s.branches, sketchedLine(2, first, 0.1, 0))
	} else {
		s.gens = append(s.gens, grid.Gen{Bus: first, C1: 30})
	}
	data := s.split()
	for i, id := range ids {
		mostMW := loadMW - ratingMW - ratingGiveMW(id)
		if i+1 < lines {
			mostMW = loadMW - ratingGiveMW(id) + ratingGiveMW(ids[i+1])
		}
		data[2].Gens[i].MaxMW = mostMW + roomMW
	}
	return data
}

// The chain needs more cuts than a take-back has passes. Its owner needs to know nothing of the others' data.
func TestOneAgentCannotLeaveTheWattsInOthersLimitsByAChainOfJumps(t *testing.T) {
	for _, fed := range []bool{false, true} {
		wantOutputs(t, withChainOfJumps(40, fed), map[int]float64{1: 100})
	}
}

func TestOneAgentCannotLeaveTheWattsInOthersLimitsByThousandsOfPricedLines(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	for _, fed := range []bool{false, true} {
		iv := newTestPool().centrally().solve(t, withChainOfJumps(2800, fed))
		wantNear(t, "the output behind the tie", iv.dispatch.MW[1], 100, 1e-7)
	}
}

// Region 2's first unit meets its limit in the take-back, and its second must do the rest, whatever region 3 has.
func TestAChainOfJumpsDoesNotKeepAnotherRegionsUnitFromBeingHeld(t *testing.T) {
	data := withChainOfJumps(40, false)
	first := data[1].Gens[0]
	first.C2 = 0.01
	second := first
	second.ID, first.MaxMW = 1000, 25-0.45*ratingGiveMW(41)
	data[1].Gens = []grid.Gen{first, second}
	wantOutputs(t, data, map[int]float64{1: 100})
}

// withOwnIsland has an ordinary market in regions 1 and 2, and gives region 3 an island whose buses count from 3.
func withOwnIsland(loadsMW []float64, gens []grid.Gen, lines ...grid.CaseBranch) []*grid.Region {
	return sketch{regions: append([]int{1, 2}, slices.Repeat([]int{3}, len(loadsMW))...), loadsMW: append([]float64{0, 150}, loadsMW...),
		gens:     append([]grid.Gen{{Bus: 1, C1: 20}, {Bus: 2, C1: 30}}, gens...),
		branches: append([]grid.CaseBranch{sketchedLine(1, 2, 0.1, 100)}, lines...)}.split()
}

// The line's watts would take the price behind it from $100 past an offer at $115.
func TestOneAgentCannotLeaveTheWattsInOthersLimitsByASteepOffer(t *testing.T) {
	data := withOwnIsland([]float64{0, 10 + ratingGiveMW(2) + 5e-5}, []grid.Gen{{Bus: 4, C2: 1e6}, {Bus: 4, C1: 115}, {Bus: 3, C1: 20}},
		sketchedLine(3, 4, 0.1, 10))
	data[2].Gens[0].MaxMW = 1e-3
	iv := newTestPool().centrally().solve(t, data)
	wantNear(t, "the output behind the tie", iv.dispatch.MW[1], 100, 1e-7)
}

// Line 3 carries a few millionths of the imports, so its watts would move 4 MW or more to the unit at bus 5. After the loss of
// line 4, line 5 has room for only 3 of those, and so is far from full.
func TestOneAgentCannotLeaveTheWattsInOthersLimitsByAPairThatIsFarFromFull(t *testing.T) {
	const share = 2e-6
	lines := []grid.CaseBranch{sketchedLine(3, 4, 100*share, 0), sketchedLine(3, 4, 100, 300*share-ratingGiveMW(3)),
		sketchedLine(5, 4, 0.1, 0), sketchedLine(5, 4, 0.1, 0)}
	lines[1].EmergencyMW, lines[3].EmergencyMW = 1, 13
	data := withOwnIsland([]float64{0, 310, 0}, []grid.Gen{{Bus: 3, C1: 20}, {Bus: 5, C1: 20.001}}, lines...)
	data[2].Gens[1].MinMW, data[2].Gens[1].MaxMW = 5, 15
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4}}
	}
	iv := newTestPool().centrally().solve(t, data)
	wantNear(t, "the output behind the tie", iv.dispatch.MW[1], 100, 1e-7)
	wantNear(t, "the flow after the outage", iv.dispatch.MW[4], 13, 2e-5)
}

// Tie 2 is 50 MW over after the loss of tie 1. The leader's take-back leaves the watts in that figure, and is otherwise honest.
func TestLeaderCannotShadeAnOverloadByWayOfATakeBack(t *testing.T) {
	s := sketch{regions: []int{1, 2}, loadsMW: []float64{0, 150}, gens: []grid.Gen{{Bus: 1, C1: 20}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(1, 2, 0.1, 0)}}
	s.branches[1].EmergencyMW = 100
	iv := newTestPool().solve(t, underEveryOutage(s.split()))
	in, lie := iv.inputs[iv.final-1], resend(t, iv.updates[iv.final-1])
	if verdict := iv.witness.Check(in, lie); verdict != check.Follows {
		t.Fatalf("the honest round %v", verdict)
	}
	for _, slice := range lie.Slices {
		for _, sum := range slice.Sums {
			sum.Back.OverMW -= 9e-6
		}
	}
	if iv.witness.Check(in, lie) == check.Follows {
		t.Error("a witness countersigns an overload that is 9 W short")
	}
}

// Region 3 only carries the others' power, and rates its line 10 W under the flow that it foresees. The
// island's watts then stay, as SECURITY.md says. The others run just as if it had stated that much less load.
func TestAnAgentThatLeavesAnIslandsWattsInGainsOnlyWhatAFewWattsOfLoadWouldGive(t *testing.T) {
	transit := func(ratingMW, loadMW float64) []*grid.Region {
		return sketch{regions: []int{2, 3, 3, 1}, loadsMW: []float64{0, loadMW, 0, 100}, gens: []grid.Gen{{Bus: 1, C1: 20}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, ratingMW), sketchedLine(3, 4, 0.1, 0)}}.split()
	}
	wantMW := map[int]float64{1: 100 - islandGiveMW}
	wantOutputs(t, transit(100-islandGiveMW-0.75*ratingGiveMW(2), 0), wantMW)
	wantOutputs(t, transit(0, -islandGiveMW), wantMW)
}
