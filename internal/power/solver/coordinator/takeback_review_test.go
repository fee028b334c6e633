package coordinator

import (
	"cmp"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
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

// With thousands of priced lines the take-back costs too much. The update shows that, and the replicas log it.
func TestAnAgentWithThousandsOfPricedLinesLeavesTheWattsInButNotInSilence(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	iv := newTestPool().centrally().solve(t, withChainOfJumps(2800, false))
	if !iv.updates[iv.final-1].KeepsWatts() {
		t.Error("the update does not show that it keeps the watts")
	}
	wantNear(t, "the output behind the tie", iv.dispatch.MW[1], 100, 2e-5)
}

func TestOneAgentCannotLeaveTheWattsInOthersLimitsByThousandsOfPricedLines(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if openbug.Expect(t, `the output behind the tie is 100\.0000`) {
		return
	}
	iv := newTestPool().centrally().solve(t, withChainOfJumps(2800, false))
	wantNear(t, "the output behind the tie", iv.dispatch.MW[1], 100, 1e-7)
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
