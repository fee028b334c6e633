package solve

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

const neighbour = 4 // the region that is put outside

// besideANeighbour is a mesh of three members with three buses each, and a neighbour with five. It has units that may be
// lost, a link to the neighbour and one inside it. Its later intervals change those, and leave the members short or in surplus.
func besideANeighbour(seed uint64) *workload.Workload {
	random := rand.New(rand.NewPCG(seed, 57))
	between := func(low, high float64) float64 { return math.Round(low + (high-low)*random.Float64()) }
	c, regionOf := &grid.Case{BaseMVA: 100}, map[int]int{}
	join := func(from, to int) {
		b := grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: between(2, 20) / 100}
		if min(from, to) < 10 {
			b.LimitMW = between(80, 300)
			b.EmergencyMW = b.LimitMW
		}
		c.Branches = append(c.Branches, b)
	}
	for bus := 1; bus <= 14; bus++ {
		regionOf[bus] = min((bus+2)/3, neighbour)
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: between(50, 150)}, Area: regionOf[bus]})
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: between(100, 300), C2: 0.01, C1: between(10, 60)})
		if regionOf[bus] == neighbour {
			c.Buses[bus-1].LoadMW, c.Gens[bus-1].MaxMW = between(100, 400), between(600, 2000)
		}
		join(bus, bus%14+1)
		if bus%3 == 2 && bus < 10 {
			join(bus, 11+random.IntN(2))
		}
	}
	c.Links = []grid.CaseLink{
		{ID: 1, From: 13, To: 1 + random.IntN(9), InService: true, MaxMW: 200, ScheduledMW: between(20, 120), Loss0MW: 1, Loss1: 0.02},
		{ID: 2, From: 10, To: 13, InService: seed%2 == 0, MaxMW: 200, ScheduledMW: between(20, 120), Loss1: 0.03},
	}
	w := workload.New(c, regionOf)
	w.Market, w.Scenario = grid.Market{Penalties: grid.DefaultMarket().Penalties}, workload.DefaultScenario(4)
	for gen := 1; gen < 10; gen += 2 {
		w.Market.Contingencies.Named = append(w.Market.Contingencies.Named, grid.NamedContingency{Name: fmt.Sprint(gen), Gens: []int{gen}})
	}
	w.Schedule.Add(2, grid.Inputs{
		Links:  []grid.LinkSetting{{Link: 1, InService: new(false)}, {Link: 2, InService: new(true)}},
		Offers: []grid.Offer{{Gen: 13, InService: new(false)}},
		Loads:  []grid.Load{{Bus: 10, MW: between(0, 600)}},
	})
	w.Schedule.Add(3, grid.Inputs{Links: []grid.LinkSetting{{Link: 1, InService: new(true), MinMW: new(150.0)}, {Link: 2, MaxMW: new(10.0)}}})
	for bus := 1; bus < 10; bus++ {
		w.Schedule.Add(3, grid.Inputs{Loads: []grid.Load{{Bus: bus, MW: between(200, 350)}}})
		w.Schedule.Add(4, grid.Inputs{Loads: []grid.Load{{Bus: bus, MW: between(-60, 20)}}})
	}
	w.Schedule.Add(1, grid.Inputs{Interchange: []grid.Interchange{{Network: neighbour, ExportMW: between(-20, 20)}}})
	w.Schedule.Add(2, grid.Inputs{Interchange: []grid.Interchange{{Network: neighbour}}})
	return w
}

func withTheNeighbourOutside(t *testing.T, w *workload.Workload) (*workload.Workload, error) {
	dir := t.TempDir()
	if err := w.Write(dir); err != nil {
		t.Fatal(err)
	}
	return workload.Load(dir, workload.Options{Outside: []int{neighbour}})
}

// asTheWholeGrid has no equivalent. The links are fixed injections, the neighbour's units all stand
// at the share of their range that meets its schedule, and it sheds nothing.
func asTheWholeGrid(w *workload.Workload, interval int) []*grid.Region {
	regions, makesMW := w.Regions(interval), w.Schedule.Interchange(neighbour, interval)[0].ExportMW
	for _, b := range regions[neighbour-1].Buses {
		makesMW += b.LoadMW
	}
	for i, l := range regions[neighbour-1].Links {
		for side, mw := range l.InjectionsMW(min(max(w.Case.Links[i].ScheduledMW, l.MinMW), l.MaxMW)) {
			if r := regions[l.Regions()[side]-1]; l.InService {
				r.Buses[l.Buses()[side]-r.Buses[0].ID].ShuntMW -= mw
			}
			if l.InService && l.FromRegion == l.ToRegion {
				makesMW -= mw
			}
		}
	}
	for i, r := range regions {
		r.Links = nil
		regions[i] = r.Under(w.Market, nil)
	}
	outside, capacityMW := regions[neighbour-1], 0.0
	outside.ShortagePrice, outside.SurplusPrice = 0, 0
	for _, g := range outside.Gens {
		capacityMW += g.CapacityMW
	}
	for i, g := range outside.Gens {
		mw := makesMW * g.CapacityMW / capacityMW
		outside.Gens[i] = grid.Gen{ID: g.ID, Bus: g.Bus, InService: g.InService, MinMW: mw, MaxMW: mw, CapacityMW: g.CapacityMW}
	}
	return regions
}

func dispatchOf(t *testing.T, p *Pool, m grid.Market, regions []*grid.Region, method model.Method) *Dispatch {
	t.Helper()
	out := p.Interval(t.Context(), regions, Options{Method: method})
	if out.Refusal != nil {
		t.Fatal(out.Refusal)
	}
	return NewDispatch(1, "", m, out.Results)
}

func regionsUnder(w *workload.Workload, interval int) []*grid.Region {
	regions := w.Regions(interval)
	for i, r := range regions {
		regions[i] = r.Under(w.Market, nil)
	}
	return regions
}

func atGatewaysMW(d *Dispatch) (mw float64) {
	for _, v := range d.Violations {
		if v.Bus >= 10 {
			mw += v.MW
		}
	}
	return mw
}

func TestAPoolBesideAnOutsideNetworkIsDispatchedAsTheWholeGridWouldBe(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(24) {
		whole, method := besideANeighbour(seed), model.Method{Bids: seed%3 > 0, Window: 0.01}
		w, err := withTheNeighbourOutside(t, whole)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		var p Pool
		for n := 1; n <= w.Scenario.Intervals; n++ {
			name := fmt.Sprint(seed, "/", n)
			t.Run(name, func(t *testing.T) {
				got := dispatchOf(t, &p, w.Market, regionsUnder(w, n), method)
				if seed%4 == 0 {
					out, _, _ := centrally(t, new(Pool), regionsUnder(w, n))
					if out.Refusal != nil {
						t.Fatal(out.Refusal)
					}
					got = NewDispatch(1, "", w.Market, out.Results)
				}
				if cutMW := atGatewaysMW(got); cutMW > 0 {
					if mw := whole.Schedule.Interchange(neighbour, n)[0].ExportMW; cutMW > math.Abs(mw)+0.01 {
						t.Errorf("%f MW is cut of a schedule of %g MW", cutMW, mw)
					}
					return // the whole grid has no way to cut it
				}
				want := dispatchOf(t, new(Pool), w.Market, asTheWholeGrid(whole, n), method)
				if math.Abs(got.CostPerH-want.CostPerH) > 0.1 || math.Abs(got.PenaltyPerH-want.PenaltyPerH) > 1 {
					t.Errorf("cost and penalty are %f and %f, want %f and %f", got.CostPerH, got.PenaltyPerH, want.CostPerH, want.PenaltyPerH)
				}
				for gen, mw := range got.OutputsMW() {
					if wantMW := want.OutputsMW()[gen]; math.Abs(mw-wantMW) > 0.01 {
						t.Errorf("generator %d makes %f MW, want %f", gen, mw, wantMW)
					}
				}
				for _, v := range got.Violations {
					seen[v.Kind]++
				}
				if slices.ContainsFunc(got.Constraints, func(c Constraint) bool { return c.Named != 0 }) {
					seen["lost unit"]++
				}
			})
		}
	}
	if min(seen["shortage"], seen["surplus"], seen["lost unit"]) < 10 {
		t.Errorf("too little was tested: %v", seen)
	}
}

func TestMembersDoNotPayEachOtherForTheNeighboursOwnFlow(t *testing.T) {
	t.Parallel()
	checkOwnSettlements(t, grid.Inputs{})
}

func TestMembersDoNotPayEachOtherForAChangeInTheNeighboursOwnFlow(t *testing.T) {
	checkOwnSettlements(t, grid.Inputs{Loads: []grid.Load{{Bus: 10, MW: 2000}}})
}

// checkOwnSettlements has no congestion, so there is one price, and each member owes just that for its own net load.
func checkOwnSettlements(t *testing.T, outside grid.Inputs) {
	mesh := besideANeighbour(1)
	mesh.Case.Links = nil
	for i := range mesh.Case.Branches {
		mesh.Case.Branches[i].LimitMW, mesh.Case.Branches[i].EmergencyMW = 0, 0
	}
	mesh = workload.New(mesh.Case, mesh.RegionOf)
	mesh.Schedule.Add(1, outside)
	w, err := withTheNeighbourOutside(t, mesh)
	if err != nil {
		t.Fatal(err)
	}
	d := dispatchOf(t, new(Pool), w.Market, regionsUnder(w, 1), model.Method{Bids: true, Relative: true})
	for _, r := range d.Regions {
		importMW := 0.0
		for bus := 3*r.Region - 2; bus <= 3*r.Region; bus++ {
			importMW += mesh.Case.Buses[bus-1].LoadMW - d.OutputsMW()[bus]
		}
		if want := importMW * d.Buses[0].LMP; math.Abs(r.SettlementPerH-want) > 0.5 {
			t.Errorf("region %d owes $%.2f/h, want $%.2f/h", r.Region, r.SettlementPerH, want)
		}
	}
	if len(d.Regions) != 3 {
		t.Errorf("the settlements are %v", d.Regions)
	}
}

// withSchedules gives each member its own figure for the neighbour's export.
func withSchedules(w *workload.Workload, interval int, exportsMW ...float64) []*grid.Region {
	regions := w.Regions(interval)
	for i, r := range regions {
		if len(r.Outside) > 0 {
			r, _ = r.With(grid.Inputs{Interchange: []grid.Interchange{{Network: neighbour, ExportMW: exportsMW[i]}}})
		}
		regions[i] = r.Under(w.Market, nil)
	}
	return regions
}

func TestMembersWhoseSchedulesDifferAreDispatchedOnOneOfThem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w, err := withTheNeighbourOutside(t, besideANeighbour(seed))
		if err != nil {
			t.Fatal(err)
		}
		w.Market.Contingencies.All = seed%2 == 0
		p, method := new(Pool), model.Method{Bids: seed%3 > 0, Relative: true}
		want := dispatchOf(t, new(Pool), w.Market, withSchedules(w, 2, 20, 20, 20), method)
		for _, wrongMW := range []float64{-30, 1e6} {
			regions := withSchedules(w, 2, 20, 20, wrongMW)
			central, _, _ := centrally(t, new(Pool), regions)
			if central.Refusal != nil {
				t.Fatal(central.Refusal)
			}
			for _, got := range []*Dispatch{dispatchOf(t, p, w.Market, regions, method), NewDispatch(1, "", w.Market, central.Results)} {
				if math.Abs(got.LoadMW-want.LoadMW) > 0.01 || math.Abs(got.CostPerH-want.CostPerH) > 0.1 {
					t.Errorf("seed %d: with %g MW for 20, %f MW of load cost $%f/h, want %f and %f",
						seed, wrongMW, got.LoadMW, got.CostPerH, want.LoadMW, want.CostPerH)
				}
			}
		}
	}
}

// By its own figure, region 2's gateway is idle, and with its line open it is dead too.
func TestARulingMayPutPowerOnAGatewayThatHadNone(t *testing.T) {
	t.Parallel()
	regions, m := pooltest.AlongAnOutside(30, 0, 30), grid.DefaultMarket()
	m.Contingencies.All, regions[1].Branch(102).InService = true, false
	for i, r := range regions {
		regions[i] = r.Under(m, nil)
	}
	if d := dispatchOf(t, new(Pool), m, regions, model.Method{Bids: true}); math.Abs(d.LoadMW-50) > 0.01 {
		t.Errorf("80 MW of load and an import of 30 leave %f MW", d.LoadMW)
	}
}

func TestTheLoopFlowBetweenOneHoldersGatewaysIsNotShed(t *testing.T) {
	checkInnerFlowIsServed(t, false)
}

func TestTheLoopFlowBetweenOneHoldersGatewaysIsNotShedUnderAnOfferCap(t *testing.T) {
	if openbug.Expect(t, "of loop flow is shed") {
		return
	}
	checkInnerFlowIsServed(t, true)
}

// In this interval, more enters by one of region 1's gateways and leaves by another than the other holders confirm.
func checkInnerFlowIsServed(t *testing.T, offersLimited bool) {
	w, err := withTheNeighbourOutside(t, besideANeighbour(277))
	if err != nil {
		t.Fatal(err)
	}
	w.Market.OffersLimited = offersLimited
	if mw := atGatewaysMW(dispatchOf(t, new(Pool), w.Market, regionsUnder(w, 3), model.Method{Bids: true, Relative: true})); mw > 0.01 {
		t.Errorf("%f MW of loop flow is shed", mw)
	}
}

// One load of the neighbour is given in the case, and then by an input. The grid and its prices are the same.
func TestMembersSettleAlikeWhetherTheNeighboursOwnFlowIsEnrolledOrGiven(t *testing.T) {
	if openbug.Expect(t, "if the flow is given") {
		return
	}
	settle := func(seed uint64, enrolled bool) *Dispatch {
		mesh := besideANeighbour(seed)
		mesh.Case.Links = nil
		if enrolled {
			mesh.Case.Buses[9].LoadMW = 900
		}
		market := mesh.Market
		mesh = workload.New(mesh.Case, mesh.RegionOf)
		mesh.Market, mesh.Scenario = market, workload.DefaultScenario(2)
		mesh.Schedule.Add(2, grid.Inputs{Loads: []grid.Load{{Bus: 10, MW: 900}}})
		w, err := withTheNeighbourOutside(t, mesh)
		if err != nil {
			t.Fatal(err)
		}
		return dispatchOf(t, new(Pool), w.Market, regionsUnder(w, 2), model.Method{Bids: true, Relative: true})
	}
	for seed := range uint64(6) {
		enrolled, given := settle(seed, true), settle(seed, false)
		wantOutputs(t, seed, given, enrolled)
		for i, r := range given.Regions {
			if want := enrolled.Regions[i].SettlementPerH; math.Abs(r.SettlementPerH-want) > 0.5 {
				t.Errorf("region %d owes $%.2f/h if the flow is given, and $%.2f/h if it is enrolled", r.Region, r.SettlementPerH, want)
			}
		}
	}
}

// Bus 14 has no unit, and a series capacitor turns its share of bus 13's negative.
func TestNoUnitIsLostBesideANegativeCapacity(t *testing.T) {
	t.Parallel()
	whole := besideANeighbour(0)
	whole.Case.Gens[13].InService = false
	whole.Case.Branches[len(whole.Case.Branches)-2].ReactancePU = -0.5
	if _, err := withTheNeighbourOutside(t, whole); err == nil || !strings.Contains(err.Error(), "MW at bus 14") {
		t.Error(err)
	}
	whole.Market.Contingencies.Named = nil
	if _, err := withTheNeighbourOutside(t, whole); err != nil {
		t.Error(err)
	}
}

func TestAFalseLoadAtAGatewayLeavesADispatch(t *testing.T) {
	t.Parallel()
	for _, mw := range []float64{-1e6, -5000, 5000, 1e6} {
		w, err := withTheNeighbourOutside(t, besideANeighbour(2))
		if err != nil {
			t.Fatal(err)
		}
		w.Schedule.Add(1, grid.Inputs{Loads: []grid.Load{{Bus: 10, MW: mw}}})
		d := dispatchOf(t, new(Pool), w.Market, regionsUnder(w, 1), model.Method{Bids: true, Relative: true})
		if !slices.ContainsFunc(d.Violations, func(v Violation) bool { return v.Bus == 10 }) {
			t.Errorf("%g MW at a gateway gives the violations %v", mw, d.Violations)
		}
	}
}

func TestALinkToTheOutsideTakesNoRampRate(t *testing.T) {
	t.Parallel()
	whole := besideANeighbour(0)
	whole.Schedule.Add(2, grid.Inputs{Links: []grid.LinkSetting{{Link: 1, Ramp: new(5.0)}}})
	if _, err := withTheNeighbourOutside(t, whole); err == nil || !strings.Contains(err.Error(), "links.csv: link 1") {
		t.Error(err)
	}
}

func TestAFalseLoadAtAGatewayIsPricedLikeAnyOtherLoad(t *testing.T) {
	t.Parallel()
	for mw, want := range map[float64]float64{5000: 5000, -5000: -1000} {
		w, err := withTheNeighbourOutside(t, besideANeighbour(2))
		if err != nil {
			t.Fatal(err)
		}
		w.Schedule.Add(1, grid.Inputs{Loads: []grid.Load{{Bus: 10, MW: mw}}})
		d := dispatchOf(t, new(Pool), w.Market, regionsUnder(w, 1), model.Method{Bids: true, Relative: true})
		for _, b := range d.Buses {
			if b.Bus == 10 && math.Abs(b.LMP-want) > 1.1 {
				t.Errorf("%g MW at a gateway is priced at %f, want %g", mw, b.LMP, want)
			}
		}
	}
}
