package coordinator

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// unlistedMW is the most by which a dispatch of a tunedGrid has a branch over its rating and its listed overload, if
// the first bus is the slack bus. A region that it has no result for is held as in the dispatch before.
func unlistedMW(t *testing.T, data []*grid.Region, iv, before *interval) float64 {
	return unlistedWithSlackMW(t, data, iv, before, 1)
}

func unlistedWithSlackMW(t *testing.T, data []*grid.Region, iv, before *interval, slackBus int) (mostMW float64) {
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
			if b.LimitMW > 0 {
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
		angles[slackBus-1] -= mw
	}
	factor.Solve(angles, nil)
	for i, e := range edges {
		mostMW = max(mostMW, math.Abs(e.Weight*(angles[e.From]-angles[e.To]))-limitsMW[i])
	}
	return mostMW
}

func TestAnIslandsLastWattsOverloadNoLineBesideACapacitorIfItsFirstBusTakesThemUp(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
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
	p, data := newTestPool(), tunedGrid(175, 1e-5, false)
	before := p.solve(t, data)
	p.absent = map[int]bool{data[len(data)-1].ID: true}
	if iv, err := p.play(data); iv.results == nil {
		expectLastDecimals(t, err)
	} else if mw := unlistedMW(t, data, iv, before); mw > 0.01 {
		t.Errorf("a branch is %.3g MW over, and that is not listed", mw)
	}
}

func TestARegionWithACapacitorIsDispatchedThoughAnotherIsAbsent(t *testing.T) {
	p, data := newTestPool(), tunedGrid(175, 1e-5, false)
	before := p.solve(t, data)
	p.absent = map[int]bool{data[len(data)-1].ID: true}
	if mw := unlistedMW(t, data, p.solve(t, data), before); mw > 0.01 {
		t.Errorf("a branch is %.3g MW over, and that is not listed", mw)
	}
}

// expectLastDecimals sees that there is no dispatch only because the last watts would have made it wrong.
func expectLastDecimals(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "last decimals") {
		t.Errorf("there is no dispatch, because of %v", err)
	}
}

func TestTheWattsThatAnAbsenceAddsOverloadNoLineOfTheHeldRegion(t *testing.T) {
	if mw := heldMW(t, 706); mw > 0.01 {
		t.Errorf("a branch is %.3g MW over, and that is not listed", mw)
	}
}

// heldMW plays a tunedGrid, and then again with its first region held. It returns the second dispatch's unlistedMW, or 0 if there is none.
func heldMW(t *testing.T, seed uint64) float64 {
	p, data := newTestPool(), tunedGrid(seed, 1e-5, false)
	before, _ := p.play(data)
	if before.results == nil {
		return 0
	}
	p.absent = map[int]bool{1: true}
	return unlistedMW(t, data, p.solve(t, data), before)
}

// Each of these lines would be within 0.01 MW at the imbalance of the first interval.
func TestARegionIsNotDispatchedWithALineThatTheImbalanceWillOverloadOnceItIsHeld(t *testing.T) {
	for _, seed := range []uint64{108, 754, 804, 838} {
		if mw := heldMW(t, seed); mw > 0.01 {
			t.Errorf("seed %d: a branch is %.3g MW over, and that is not listed", seed, mw)
		}
	}
}

// The island has a few watts too many in the first interval, and too few in the second, since the price at its root has changed sign.
func TestAnImbalanceThatChangesSignOverloadsNoLineOfAHeldRegion(t *testing.T) {
	if mw := heldMW(t, 1128); mw > 0.01 {
		t.Errorf("a branch is %.3g MW over, and that is not listed", mw)
	}
}

func TestAnIslandsLastWattsOverloadNoLineBesideACapacitorWhicheverBusTakesThemUp(t *testing.T) {
	data := tunedGrid(293, 1e-5, false)
	if iv, _ := newTestPool().play(data); iv.results != nil {
		for bus := 1; bus <= len(iv.dispatch.LMP); bus++ {
			if mw := unlistedWithSlackMW(t, data, iv, nil, bus); mw > 0.01 {
				t.Errorf("by bus %d, a branch is %.3g MW over, and that is not listed", bus, mw)
			}
		}
	}
}

// restatedAsPairs moves a tunedGrid's ratings to its emergency ratings. The only contingency is one of two new twins, whose loss moves no other flow.
func restatedAsPairs(data []*grid.Region) []*grid.Region {
	for _, r := range data {
		r.Contingencies, r.ContingencyPriceCap = grid.Contingencies{Branches: []int{99}}, r.LinePriceCap
		for i := range r.Lines {
			r.Lines[i].LimitMW, r.Lines[i].EmergencyMW = 0, r.Lines[i].LimitMW
		}
		for i := range r.Ties {
			r.Ties[i].LimitMW, r.Ties[i].EmergencyMW = 0, r.Ties[i].LimitMW
		}
	}
	r := data[len(data)-1]
	last := r.Buses[len(r.Buses)-1].ID
	r.Buses = append(r.Buses, grid.Bus{ID: last + 1})
	for id := 98; id <= 99; id++ {
		r.Lines = append(r.Lines, grid.Branch{ID: id, From: last, To: last + 1, InService: true, MWPerRad: 1000})
	}
	return data
}

func TestNoTunedGridHasAPairBrokenByItsLastWattsOrAShadowPriceWithTooFewDecimals(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	saved := 0
	for seed := range longtest.Choose[uint64](600, 3000) {
		rated := tunedGrid(seed, 1e-5, false)
		if rated == nil || CheckResonance(rated) != nil {
			continue
		}
		data := restatedAsPairs(tunedGrid(seed, 1e-5, false))
		iv, err := newTestPool().play(data)
		if iv.results == nil || iv.security(data).Singular > 0 {
			continue
		}
		saved++
		if err != nil && strings.Contains(err.Error(), "the shadow prices make it") {
			t.Errorf("seed %d: %v", seed, err)
		}
		if len(iv.security(data).OverMW) > 0 && slices.Max(slices.Collect(maps.Values(iv.security(data).OverMW))) > 0 {
			continue
		}
		if mw := unlistedMW(t, rated, iv, nil); mw > 0.01 {
			t.Errorf("seed %d: a pair is %.3g MW over, and that is not listed", seed, mw)
		}
	}
	if saved < 50 {
		t.Errorf("only %d dispatches were saved", saved)
	}
}
