package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// An honest leader may have failed on pairs that a witness has yet to find.
func TestAWitnessLeavesNoPairOfALargeRequestForLater(t *testing.T) {
	s := sketch{regions: []int{1, 2, 3}, loadsMW: []float64{0, 0, 200}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 3, C1: 30}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(1, 3, 0.1, 0)}}
	s.branches[2].EmergencyMW = 20
	data := underPenalties(s.split())
	for _, r := range data {
		r.Contingencies.Branches = []int{2}
	}
	iv := newTestPool().solve(t, data)
	clearings := func(clear func(*Solver, *market.Problem) (*model.Update, error)) (count int) {
		solver := SolverUnder(iv.leader.rules())
		plain, err := solver.market(iv.inputs[0])
		if err != nil || plain.Factorise() != nil {
			t.Fatal("the opening round has no market:", err)
		}
		small, large := plain.Network, *plain.Network
		plain.Network, large.Edges = &large, make([]sparse.Edge, 100_000)
		if _, err := solver.withPairs(plain, func(m *market.Problem) (*model.Update, error) {
			m.Network, count = small, count+1
			return clear(solver, m)
		}); err != nil {
			t.Fatal(err)
		}
		return count
	}
	warily := func(s *Solver, m *market.Problem) (*model.Update, error) { return s.clearWarily(m), nil }
	if leader, witness := clearings((*Solver).clear), clearings(warily); leader != 1 || witness < 2 {
		t.Errorf("the leader clears it %d times, and the witness %d", leader, witness)
	}
}
