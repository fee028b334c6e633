package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// fitBesideALoop has load that ends where a unit at $35 does, and the next unit at $300. Region 1 has an idle
// loop that magnifies its arithmetic, and many idle units. Both widen what it must allow for rounding.
func fitBesideALoop() []*grid.Region {
	const loadMW, gain = 4000, 3e5
	data := sketch{regions: []int{1, 1, 1, 2, 3}, loadsMW: []float64{0, 0, loadMW, 0, 0}, gens: []grid.Gen{{Bus: 4, C1: 35}, {Bus: 5, C1: 300}},
		branches: []grid.CaseBranch{sketchedLine(1, 4, 0.0025, 0), sketchedLine(4, 5, 0.01, 0), sketchedLine(1, 3, 0.0025, 0),
			sketchedLine(3, 2, 0.01, 0), sketchedLine(3, 2, -0.01*gain/(gain-1), 0)}}.split()
	data[1].Gens[0].MaxMW = loadMW
	for id := 10; id < 210; id++ {
		data[0].Gens = append(data[0].Gens, grid.Gen{ID: id, Bus: 1, InService: true, MaxMW: 1, C1: 900})
	}
	return data
}

// The replicas solve as if region 1's load were a little more. If that passed, the price would be $300.
func TestReplicasThatAllLieCannotHideAnIslandsImbalanceBesideACapacitor(t *testing.T) {
	t.Parallel()
	sealed := 0
	for mw := 1e-10; mw < 1e-4; mw *= 1.2 {
		tb := &table{method: usualMethod, alone: true, regions: map[int]*region.Region{}, interval: 1}
		g, err := tb.play(fitBesideALoop(), nil, ploy{doctor: func(d *model.Disclosure) {
			if d.ID == 1 {
				d.Buses[2].ShuntMW += mw
			}
		}}, NewSolver(hard), NewSolver(hard))
		if err != nil {
			continue
		}
		sealed++
		if price, _ := g.results[1].Outputs.Price(3); price > 35.01 {
			t.Errorf("with %.3g MW hidden, the price is $%.2f", mw, price)
		}
	}
	if sealed == 0 {
		t.Error("even a lie of a tenth of a milliwatt was turned down, so the test shows nothing")
	}
}

func TestAScheduleThatHidesWattsBesideACapacitorConvictsItsLeader(t *testing.T) {
	data := func() []*grid.Region {
		regions := fitBesideALoop()
		for _, r := range regions {
			r.Penalties = hard
		}
		return regions
	}
	in, _ := scheduled(t, data())
	u := doctored(t, data(), func(d []*grid.Region) { d[0].Buses[2].ShuntMW += 5e-8 })
	if verdict := NewSolver(hard).Check(in, u); verdict != check.Contradicts {
		t.Errorf("the verdict is %v", verdict)
	}
}

// sealedLies has replicas that all lie make a central solve with a lie of each size about region 1.
// It returns region 1's outputs in each play that every region sealed.
func sealedLies(t *testing.T, data func() []*grid.Region, least, most float64, lie func(d *model.Disclosure, size float64)) (sealed []*model.Outputs) {
	for size := least; size < most; size *= 1.2 {
		tb := &table{method: usualMethod, alone: true, regions: map[int]*region.Region{}, interval: 1}
		g, err := tb.play(data(), nil, ploy{doctor: func(d *model.Disclosure) {
			if d.ID == 1 {
				lie(d, size)
			}
		}}, NewSolver(hard), NewSolver(hard))
		if err == nil {
			sealed = append(sealed, &g.results[1].Outputs)
		}
	}
	if len(sealed) == 0 {
		t.Fatal("even the least lie was turned down, so the test shows nothing")
	}
	return sealed
}

func wantTheCheapPrice(t *testing.T, sealed []*model.Outputs, bus int) {
	for _, o := range sealed {
		if price, _ := o.Price(bus); price > 35.01 {
			t.Fatalf("a lie was sealed with a price of $%.2f", price)
		}
	}
}

// tunedCapacitor is a capacitor that all but cancels a line of 0.01 per unit.
func tunedCapacitor(from, to int, gain float64) grid.CaseBranch {
	return sketchedLine(from, to, -0.01*gain/(gain-1), 0)
}

// fitBetweenBoundaryBuses is fitBesideALoop with the load between a line and a second capacitor, which lead to two boundary buses.
// No real flow is large, but the load's equivalent injections at those buses are 24 million MW each way.
func fitBetweenBoundaryBuses() []*grid.Region {
	const loadMW = 4000
	data := sketch{regions: []int{1, 1, 1, 2, 3, 1}, loadsMW: []float64{10, loadMW - 10, 0, 0, 0, 0}, gens: []grid.Gen{{Bus: 4, C1: 35}, {Bus: 5, C1: 300}},
		branches: []grid.CaseBranch{sketchedLine(1, 4, 0.0025, 0), sketchedLine(4, 5, 0.01, 0), sketchedLine(1, 2, 0.01, 0), tunedCapacitor(2, 3, 6000),
			sketchedLine(3, 4, 0.0025, 0), sketchedLine(1, 6, 0.01, 0), tunedCapacitor(1, 6, 3e5)}}.split()
	data[1].Gens[0].MaxMW = loadMW
	for id := 10; id < 210; id++ {
		data[0].Gens = append(data[0].Gens, grid.Gen{ID: id, Bus: 1, InService: true, MaxMW: 1, C1: 900})
	}
	return data
}

func TestReplicasThatAllLieCannotHideAnIslandsImbalanceInMagnifiedInjections(t *testing.T) {
	t.Parallel()
	sealed := sealedLies(t, fitBetweenBoundaryBuses, 1e-9, 1e-4, func(d *model.Disclosure, mw float64) { d.Buses[0].ShuntMW += mw })
	wantTheCheapPrice(t, sealed, 2)
}

// besideAnIdleLoop has region 1 take 4,000 MW at bus 3, over a radial line. Beyond that bus is a loop that carries nothing.
func besideAnIdleLoop(gain, ratingMW, price float64) []*grid.Region {
	const loadMW = 4000
	data := sketch{regions: []int{1, 1, 1, 2, 3}, loadsMW: []float64{0, 0, loadMW, 0, 0}, gens: []grid.Gen{{Bus: 3, C1: price}, {Bus: 4, C1: 35}},
		branches: []grid.CaseBranch{sketchedLine(1, 3, 0.0025, ratingMW), sketchedLine(1, 4, 0.0025, 0), sketchedLine(4, 5, 0.01, 0),
			sketchedLine(3, 2, 0.01, 0), tunedCapacitor(3, 2, gain)}}.split()
	data[0].Gens[0].MaxMW, data[1].Gens[0].MaxMW = 2*loadMW, 2*loadMW
	return data
}

// The line is rated at just its load, so it has a few watts to spare. The replicas solve as if it had not.
func TestReplicasThatAllLieCannotPriceALineThatIsNotFullBesideACapacitor(t *testing.T) {
	data := func() []*grid.Region { return besideAnIdleLoop(1e6, 4000, 300) }
	sealed := sealedLies(t, data, 1e-9, 1e-4, func(d *model.Disclosure, mw float64) { d.Lines[0].LimitMW -= mw })
	wantTheCheapPrice(t, sealed, 3)
}

// Two equal units should share the load equally. The replicas solve as if region 1's were a little cheaper.
func TestReplicasThatAllLieCannotChooseAmongEqualOffersBesideACapacitor(t *testing.T) {
	for _, gain := range []float64{1e3, 1e6} {
		data := func() []*grid.Region { return besideAnIdleLoop(gain, 0, 35) }
		sealed := sealedLies(t, data, 1e-10, 1e-5, func(d *model.Disclosure, price float64) { d.Gens[0].C1 -= price })
		if mw := sealed[len(sealed)-1].Gens[0].MW; mw > 2001 {
			t.Errorf("with a gain of %g, a lie was sealed in which the unit runs at %.0f MW, and not at 2,000", gain, mw)
		}
	}
}

// Each of sixteen regions has its load between a line and a capacitor. The replicas add a sixteenth of the island's watts to each.
func TestReplicasThatAllLieCannotSpreadAnIslandsImbalanceOverManyRegionsWithCapacitors(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const regions, hub = 16, 17
	data := func() []*grid.Region {
		s := sketch{loadsMW: append(slices.Repeat([]float64{10}, regions), 0, 0), gens: []grid.Gen{{Bus: hub, C1: 35}, {Bus: hub + 1, C1: 300}},
			branches: []grid.CaseBranch{sketchedLine(hub, hub+1, 0.01, 0)}}
		for bus := 1; bus <= hub+1; bus++ {
			s.regions = append(s.regions, bus)
		}
		for id := 1; id <= regions; id++ {
			a := len(s.regions) + 1
			s.regions, s.loadsMW = append(s.regions, id, id, id), append(s.loadsMW, 0, 4000, 0)
			s.branches = append(s.branches, sketchedLine(id, hub, 0.0025, 0), sketchedLine(a, hub, 0.0025, 0), sketchedLine(a, a+1, 0.01, 0),
				tunedCapacitor(a+1, a+2, 22_000), sketchedLine(a+2, hub, 0.0025, 0))
		}
		data := s.split()
		data[regions].Gens[0].MaxMW = regions * 4010
		return data
	}
	sealed := 0
	for mw := 1e-9; mw < 5e-7; mw *= 1.1 {
		tb := &table{method: usualMethod, alone: true, regions: map[int]*region.Region{}, interval: 1}
		g, err := tb.play(data(), nil, ploy{doctor: func(d *model.Disclosure) {
			if d.ID <= regions {
				d.Buses[0].ShuntMW += mw
			}
		}}, NewSolver(hard), NewSolver(hard))
		if err == nil {
			sealed++
			wantTheCheapPrice(t, []*model.Outputs{&g.results[1].Outputs}, 1)
		}
	}
	if sealed == 0 {
		t.Error("even a lie of a milliwatt was turned down, so the test shows nothing")
	}
}
