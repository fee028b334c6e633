package coordinator

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// The time limits allow a central solve what the whole grid takes, and a large region could force one and then drop out.
func TestACentralSolveTakesNoLongerWithALargeRegionHeld(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w, err := synth.Generate(synth.Options{Seed: 2, Regions: 10, Buses: 4500, Intervals: 2})
	if err != nil {
		t.Fatal(err)
	}
	p := overduePool()
	p.solve(t, priced(w.Regions(1)))
	present, data := p.leader.Worked(), priced(w.Regions(2))
	p.absent, p.judgeHeld = map[int]bool{gridtest.Largest(data).ID: true}, true
	p.solve(t, data)
	if held := p.leader.Worked() - present; held > present*5/4 {
		t.Errorf("it took %v with the region present, and %v with it held", present, held)
	}
}

// withSlippingLoops hangs a bus between two of the boundary's, by two loops that each cancel but for a share. That magnifies the
// rounding of its lines' terms, though they carry ordinary flows and nothing about the region is absurd.
func withSlippingLoops(f *model.Frozen, share float64, rating model.Rating) {
	const id, mwPerRad = 1_000_000, 2e4
	w, a, b := f.Wiring, f.Equivalent.Buses[0], f.Equivalent.Buses[len(f.Equivalent.Buses)-1]
	w.Buses, f.BusMW, f.BackMW = append(w.Buses, id, id+1), append(f.BusMW, 0, 0), nil
	for i, l := range []grid.Branch{{From: a, To: id + 1, MWPerRad: 0.7}, {From: id, To: id + 1, MWPerRad: 0.3}, {From: a, To: id, MWPerRad: -0.21 * (1 - share)},
		{From: b, To: id, MWPerRad: 1}, {From: b, To: id, MWPerRad: share/3 - 1}} {
		l.ID, l.InService, l.MWPerRad = id+i, true, l.MWPerRad*mwPerRad/1.1
		w.Lines, f.LineRatings = append(w.Lines, l), append(f.LineRatings, rating)
	}
}

func TestALargeHeldRegionWhoseSheetSlipsFromItsNetworkIsSolvedInOneTry(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w, err := synth.Generate(synth.Options{Seed: 2, Regions: 10, Buses: 2500, Intervals: 1})
	if err != nil {
		t.Fatal(err)
	}
	for _, rating := range []model.Rating{{LimitMW: 1}, {EmergencyMW: 1}} {
		p, data := overduePool(), priced(w.Regions(1))
		liar := gridtest.Largest(data)
		for i := 0; rating.EmergencyMW > 0 && i < len(data); i++ {
			data[i].Contingencies.Branches, data[i].ContingencyPriceCap = []int{liar.Ties[0].ID}, 2000
		}
		p.solve(t, data)
		present := p.leader.Worked()
		if rating.LimitMW > 0 {
			gross, err := refrozen(p.standIns[liar.ID], func(f *model.Frozen) { withSlippingLoops(f, 1e-13, rating) })
			if err == nil {
				err = interior.GainsOf(gross.Wiring, &gross.Equivalent).CheckStandIn(gross)
			}
			if err == nil || !strings.Contains(err.Error(), "rounding decides") {
				t.Error("a stand-in that slips grossly should be refused for that:", err)
			}
		}
		lie, err := refrozen(p.standIns[liar.ID], func(f *model.Frozen) { withSlippingLoops(f, 5e-6, rating) })
		if !takes(lie, err) || interior.HeldNetwork(lie) == nil {
			t.Fatal("the region could not leave this stand-in, or is not large:", err)
		}
		p.absent, p.standIns[liar.ID] = map[int]bool{liar.ID: true}, lie
		iv, err := p.play(data)
		if err := iv.declined(0, err); err != nil {
			t.Errorf("%+v: the interval should be saved: %v", rating, err)
		}
		if held := p.leader.Worked() - present; held > present*3/2 {
			t.Errorf("%+v: it took %v with the region present, and %v with it held", rating, present, held)
		}
	}
}

// The last of 32 digits of a price pulls hard across a closed breaker. At the boundary that must not count as a slip.
func TestALargeHeldRegionWithClosedBreakersAtItsBoundaryIsSolved(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w, err := synth.Generate(synth.Options{Seed: 2, Regions: 10, Buses: 2500, Intervals: 1})
	if err != nil {
		t.Fatal(err)
	}
	p, data := overduePool(), priced(w.Regions(1))
	p.solve(t, data)
	liar := gridtest.Largest(data).ID
	lie, err := refrozen(p.standIns[liar], func(f *model.Frozen) {
		const id = 1_000_000
		w, boundary := f.Wiring, f.Equivalent.Buses
		for i, bus := range boundary[1:] {
			w.Buses, f.BusMW, f.BackMW = append(w.Buses, id+i), append(f.BusMW, 0), nil
			w.Lines = append(w.Lines, grid.Branch{ID: id + 2*i, From: bus, To: id + i, InService: true, MWPerRad: grid.BreakerMWPerRad},
				grid.Branch{ID: id + 2*i + 1, From: boundary[i], To: id + i, InService: true, MWPerRad: 1000})
			f.LineRatings = append(f.LineRatings, model.Rating{LimitMW: 1}, model.Rating{})
		}
	})
	if !takes(lie, err) || interior.HeldNetwork(lie) == nil {
		t.Fatal("the region could not leave this stand-in, or is not large:", err)
	}
	p.absent, p.standIns[liar] = map[int]bool{liar: true}, lie
	if iv, err := p.play(data); iv.declined(0, err) != nil {
		t.Error(iv.declined(0, err))
	}
}
