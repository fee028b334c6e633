package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// unlistedMW is the most by which a dispatch of a tunedGrid has a branch of a region that is present over its rating and its listed
// overload, if the first bus is the slack bus. A region that it has no result for is held as in the dispatch before.
func unlistedMW(t *testing.T, data []*grid.Region, iv, before *interval) (mostMW float64) {
	var injectionsMW, limitsMW []float64
	var edges []sparse.Edge
	for _, r := range data {
		for _, b := range r.Buses {
			injectionsMW = append(injectionsMW, -b.LoadMW)
		}
		result := iv.results[r.ID]
		if result == nil {
			result = before.results[r.ID]
		}
		for i, g := range r.Gens {
			injectionsMW[g.Bus-1] += result.Outputs.Gens[i].MW
		}
		for sign, list := range map[float64][]model.Unbalance{1: result.Outputs.Shortages, -1: result.Outputs.Surpluses} {
			for _, v := range list {
				injectionsMW[v.Bus-1] += sign * v.MW
			}
		}
		branches := slices.Clone(r.Lines)
		for _, tie := range r.Ties {
			if tie.Neighbour > r.ID {
				branches = append(branches, tie.Branch)
			}
		}
		for _, b := range branches {
			limitMW := math.Inf(1)
			if b.LimitMW > 0 && iv.results[r.ID] != nil {
				limitMW = b.LimitMW + iv.boundaries[r.ID].Rating(b.ID).OverMW
			}
			edges, limitsMW = append(edges, sparse.Edge{From: b.From - 1, To: b.To - 1, Weight: b.MWPerRad}), append(limitsMW, limitMW)
		}
	}
	factor, err := sparse.Ground(edges, len(injectionsMW))
	if err != nil {
		t.Fatal(err)
	}
	angles := slices.Clone(injectionsMW)
	for _, mw := range injectionsMW {
		angles[0] -= mw
	}
	factor.Solve(angles, nil)
	for i, e := range edges {
		mostMW = max(mostMW, math.Abs(e.Weight*(angles[e.From]-angles[e.To]))-limitsMW[i])
	}
	return mostMW
}

func TestAnIslandsLastWattsOverloadNoLineBesideACapacitorIfItsFirstBusTakesThemUp(t *testing.T) {
	saved := 0
	for seed := range longtest.Choose[uint64](1000, 6000) {
		data := tunedGrid(seed, 1e-5, false)
		if data == nil || CheckResonance(data) != nil {
			continue
		}
		if iv, _ := newTestPool().play(data); iv.results != nil {
			saved++
			if mw := unlistedMW(t, data, iv, nil); mw > 0.01 {
				t.Errorf("seed %d: a branch is %.3g MW over, and that is not listed", seed, mw)
			}
		}
	}
	if saved < 100 {
		t.Errorf("only %d dispatches were saved", saved)
	}
}

func TestTheWattsThatAnAbsenceAddsToAnIslandsImbalanceOverloadNoLineBesideACapacitor(t *testing.T) {
	if openbug.Expect(t, `MW over, and that is not listed`) {
		return
	}
	p, data := newTestPool(), tunedGrid(175, 1e-5, false)
	before := p.solve(t, data)
	p.absent = map[int]bool{data[len(data)-1].ID: true}
	if mw := unlistedMW(t, data, p.solve(t, data), before); mw > 0.01 {
		t.Errorf("a branch is %.3g MW over, and that is not listed", mw)
	}
}
