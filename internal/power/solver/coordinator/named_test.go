package coordinator

import (
	"errors"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// withNamed adds named contingencies to a secured market. With an odd seed it has no others.
func withNamed(data []*grid.Region, seed uint64) []*grid.Region {
	named := gridtest.RandomNamed(data, seed)
	for _, r := range data {
		if seed%2 == 1 {
			r.Contingencies = grid.Contingencies{}
		}
		r.Contingencies.Named = named
	}
	return data
}

func TestRandomMarketsSurviveTheLossOfSeveralBranches(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	seeds, priced := longtest.Choose[uint64](30, 400), 0
	for seed := range seeds {
		p := newTestPool()
		if seed%5 == 0 {
			p.centrally()
		}
		for interval, market := range []int{0, 1, 1, 2} { // while a region is absent, nobody switches or rerates
			data := withNamed(secured(gridtest.RandomMarket(seed, market), seed, market, []float64{2000, 30}[seed/2%2]), seed)
			p.absent = map[int]bool{data[int(seed)%len(data)].ID: interval == 2 && len(data) > 1}
			iv, err := p.play(data)
			if err != nil {
				t.Errorf("seed %d, interval %d, round %d: %v", seed, interval, iv.round, err)
				break
			}
			for pair := range iv.security(data).Shadow {
				if grid.IsNamed(pair[1]) {
					priced++
				}
			}
		}
	}
	if priced < int(seeds) {
		t.Errorf("only %d named pairs were priced", priced)
	}
}

func TestHardLossesOfSeveralBranchesAreSurvivedOrProvenImpossible(t *testing.T) {
	t.Parallel()
	for seed := range longtest.Choose[uint64](30, 400) {
		p, data := newTestPool(), withNamed(secured(gridtest.Random(seed, 4+int(seed%9), 1+int(seed%4)).Regions(), seed, 0, 0), 2*seed+1)
		if seed%5 == 0 {
			p.centrally()
		}
		iv, err := p.play(data)
		if err == nil {
			continue
		}
		witness := SolverUnder(grid.Market{Penalties: data[0].Penalties, Contingencies: data[0].Contingencies})
		if proof, ok := errors.AsType[*model.Infeasible](err); !ok || !witness.CheckInfeasible(iv.in, resend(t, proof)) || gridtest.Feasible(data) {
			t.Errorf("seed %d, round %d: %v", seed, iv.round, err)
		}
	}
}

// Ties 1 and 2 are lost together. Ties 3 and 4 are left, and the second is a capacitor that all but cancels the first.
func TestANamedContingencyThatLeavesNoPowerFlowIsCountedAsUnchecked(t *testing.T) {
	for capacitorPU, want := range map[float64]contingency.Count{-0.002: {Checked: 1}, -0.0010005: {Singular: 1}, -0.001: {Singular: 1}} {
		c := grid.Case{BaseMVA: 100, Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2, LoadMW: 100}}},
			Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 200, C1: 10}, {ID: 2, Bus: 2, InService: true, MaxMW: 200, C1: 30}}}
		for i, reactancePU := range []float64{0.001, 0.001, 0.001, capacitorPU} {
			c.Branches = append(c.Branches, grid.CaseBranch{ID: i + 1, From: 1, To: 2, InService: true, ReactancePU: reactancePU, EmergencyMW: 120})
		}
		data := priced(c.Split(map[int]int{1: 1, 2: 2}))
		for _, r := range data {
			r.Contingencies.Named = []grid.NamedContingency{{Branches: []int{1, 2}}}
		}
		p := newTestPool()
		p.unjudged = want.Singular > 0
		iv := p.solve(t, data)
		if got := iv.boundaries[1].Listing().Count; got != want {
			t.Errorf("with a capacitor of %v, the count is %+v", capacitorPU, got)
		}
		wantMW := 100.0
		if capacitorPU != -0.001 { // there is a power flow, in which tie 3 is full
			wantMW = 120 * (0.001 + capacitorPU) / capacitorPU
		}
		wantNear(t, "the cheap unit", iv.published[1].Gens[0].MW, wantMW, 1e-5)
	}
}

func TestASingleOutageAndANamedContingencyCanBindInOneRegion(t *testing.T) {
	data := towers()
	for _, r := range data {
		r.Contingencies.All = true
	}
	data[0].Branch(1).EmergencyMW = 30
	priced := check.PricedPairs(newTestPool().solve(t, data).boundaries[1])
	for _, named := range []bool{false, true} {
		if !slices.ContainsFunc(priced, func(p contingency.Priced) bool { return grid.IsNamed(p.Outage) == named }) {
			t.Errorf("the priced pairs are all of one kind: %v", priced)
		}
	}
}
