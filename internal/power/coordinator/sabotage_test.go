package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// In these tests one region works at making the others' part of a solve fail, with figures that pass every check of its own.

// underPenalties gives regions a new pool's penalty prices.
func underPenalties(data []*grid.Region) []*grid.Region {
	for _, r := range data {
		r.Penalties = grid.DefaultMarket().Penalties
	}
	return data
}

// An offer's tilt is a price over its range, so a range of next to nothing would make it infinite.
func TestARangeOfNextToNothingCannotBreakTheCentralSolve(t *testing.T) {
	for _, mw := range []float64{5e-324, 1e-300, 1e-160, 1e-30, 1e-12, 2e-12} {
		for name, change := range map[string]func(r *grid.Region){
			"load":      func(r *grid.Region) { r.Buses[1].LoadMW = mw },
			"export":    func(r *grid.Region) { r.Buses[1].LoadMW = -mw },
			"generator": func(r *grid.Region) { r.Gens = []grid.Gen{{ID: 3, Bus: 4, InService: true, MaxMW: mw, C1: 5}} },
			"step": func(r *grid.Region) {
				r.Gens = []grid.Gen{{ID: 3, Bus: 4, InService: true, MinMW: -5, MaxMW: mw, Curve: grid.Curve{{Price: 1}, {Price: 5}}}}
			},
		} {
			data := underPenalties(ring())
			change(data[1])
			if _, err := newTestPool().centrally().play(data); err != nil {
				t.Errorf("%s of %g MW: %v", name, mw, err)
			}
		}
	}
}

// A twoFaced region signs one network, and discloses another.
type twoFaced struct {
	*region.Region
	times     float64
	disclosed *contingency.Skeleton
}

func (f twoFaced) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	f.Survey(f.disclosed)
	return f.Region.Step(round, basedOn, slice)
}

func (f twoFaced) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	e, report, err := f.Region.Open(data)
	signed := *e
	signed.Links = slices.Clone(e.Links)
	signed.Links[0].Weight *= f.times
	return &signed, report, err
}

// Agents work out their LODFs from the networks that the regions signed, and a central solve from those that they disclosed.
func TestARegionThatDisclosesAnotherNetworkHasNobodyElseLeftOut(t *testing.T) {
	data := underPenalties(ring())
	for id := 4; id <= 5; id++ { // twins of region 1's line, whose LODFs depend on the way round through region 2
		data[0].Lines = append(data[0].Lines, grid.Branch{ID: id, From: 1, To: 2, InService: true, MWPerRad: 1000})
	}
	data[0].Lines[0].EmergencyMW = 20
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{4}}
	}
	for _, times := range []float64{0.01, 1 + 1e-15} {
		p := newTestPool()
		p.solve(t, data)
		p.centrally().hostile = map[int]Optimiser{2: twoFaced{p.regions[2], times, p.leader.Skeleton()}}
		if iv, err := p.play(data); err != nil || iv.leftOut[2] == nil {
			t.Errorf("with a link that is %v times the true one: left out for %v, and then %v", times, iv.leftOut[2], err)
		}
	}
}
