package solve

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func wantOutputs(t *testing.T, seed uint64, got, want *Dispatch) {
	t.Helper()
	for gen, mw := range got.OutputsMW() {
		if wantMW := want.OutputsMW()[gen]; math.Abs(mw-wantMW) > 0.01 {
			t.Errorf("seed %d: generator %d makes %f MW, want %f", seed, gen, mw, wantMW)
		}
	}
}

func TestAMemberWithALinksEndAndNoGatewayIsDispatchedOnTheSameFigureAsTheHolders(t *testing.T) {
	t.Parallel()
	tried := 0
	for seed := range uint64(80) {
		w, err := withTheNeighbourOutside(t, besideANeighbour(seed))
		if err != nil {
			t.Fatal(err)
		}
		if end := w.Regions(1)[1]; len(end.Outside) > 0 || len(end.OutsideLinks) == 0 {
			continue
		}
		tried++
		carrying := func(mw ...float64) *Dispatch {
			regions := w.Regions(1)
			for i, r := range regions {
				r, _ = r.With(grid.Inputs{Links: []grid.LinkSetting{{Link: 1, MinMW: &mw[i], MaxMW: &mw[i]}}})
				regions[i] = r.Under(w.Market, nil)
			}
			return dispatchOf(t, new(Pool), w.Market, regions, model.Method{Bids: seed%3 > 0, Relative: true})
		}
		want := carrying(40, 40, 40)
		wantOutputs(t, seed, carrying(40, 150, 40), want)
		wantOutputs(t, seed, carrying(150, 40, 150), want)
	}
	if tried < 4 {
		t.Errorf("only %d grids have such a member", tried)
	}
}

func TestAPoolWithAnAbsentHolderIsDispatchedAsTheWholeGridWouldBe(t *testing.T) {
	t.Parallel()
	compared := 0
	for seed := range uint64(24) {
		whole, method, absent := besideANeighbour(seed), model.Method{Bids: seed%4 > 0, Relative: true}, int(seed%3)+1
		whole.Schedule = workload.New(whole.Case, whole.RegionOf).Schedule
		whole.Market.Contingencies.Branches = []int{1, 5, 9}
		for n, mw := range map[int]float64{1: 60, 2: 15} {
			whole.Schedule.Add(n, grid.Inputs{
				Interchange: []grid.Interchange{{Network: neighbour, ExportMW: 2*mw - 50}},
				Links:       []grid.LinkSetting{{Link: 1, MinMW: &mw, MaxMW: &mw}, {Link: 2, MaxMW: &mw}},
			})
		}
		w, err := withTheNeighbourOutside(t, whole)
		if err != nil {
			t.Fatal(err)
		}
		p := new(Pool)
		first := p.Interval(t.Context(), regionsUnder(w, 1), Options{Method: method})
		_, standIn, _ := p.regions[absent].Result(uint64(first.Rounds))
		out := p.Interval(t.Context(), regionsUnder(w, 2), Options{Method: method, Absent: map[int]*model.StandIn{absent: standIn}})
		if out.Refusal != nil || standIn == nil {
			t.Fatal(seed, out.Refusal)
		}
		held, regions := NewDispatch(1, "", w.Market, first.Results), asTheWholeGrid(whole, 2)
		for i, g := range regions[absent-1].Gens {
			regions[absent-1].Gens[i].MinMW, regions[absent-1].Gens[i].MaxMW = held.OutputsMW()[g.ID], held.OutputsMW()[g.ID]
		}
		if want := dispatchOf(t, new(Pool), w.Market, regions, method); len(held.Violations)+len(want.Violations) == 0 {
			wantOutputs(t, seed, NewDispatch(2, "", w.Market, out.Results, absent), want)
			compared++
		}
	}
	if compared < 12 {
		t.Errorf("only %d grids were compared", compared)
	}
}
