package explain_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/explain"
	"tieline.dev/tieline/internal/publish/tables"
)

// A truth is a dispatch on the regions' own data. It takes no stand-in, shift factor or LODF. It has package gridtest
// solve the whole grid afresh for each figure, with a lost branch taken out and a load made 1 MW less.
type truth struct {
	regions    []*grid.Region
	interfaces []grid.Interface
	outputsMW  map[int]float64
	loadMW     map[int]float64 // by bus: what is served, less any surplus
	servedMW   map[int]float64
	prices     map[int]float64
	named      []grid.NamedContingency // each of which opens all its branches, if it binds
}

func truthOf(p *pooltest.Pool, regions []*grid.Region, o *signed.Outcome) *truth {
	tr := &truth{regions, p.Pool.Current().Settings.Market.Interfaces, map[int]float64{}, map[int]float64{}, map[int]float64{}, map[int]float64{},
		p.Pool.Current().Settings.Market.Contingencies.Named}
	for i, part := range o.Parts {
		for _, b := range regions[i].Buses {
			tr.servedMW[b.ID] = b.LoadMW + b.ShuntMW
			tr.prices[b.ID], _ = part.Outputs.Price(b.ID)
		}
		for _, g := range part.Outputs.Gens {
			tr.outputsMW[g.Gen] = g.MW
		}
		for _, v := range part.Outputs.Shortages {
			tr.servedMW[v.Bus] -= v.MW
		}
		for _, v := range part.Outputs.Surpluses {
			tr.loadMW[v.Bus] += v.MW
		}
		for _, c := range part.Curtailed {
			tr.loadMW[c.Bus] -= c.MW
		}
	}
	for bus, mw := range tr.servedMW {
		tr.loadMW[bus] += mw
	}
	return tr
}

func (tr *truth) flowMW(l tables.Limit, injectedMW map[int]float64) (mw float64) {
	var regions []*grid.Region
	for _, r := range tr.regions {
		c := &grid.Region{ID: r.ID, Gens: r.Gens, Lines: slices.Clone(r.Lines), Ties: slices.Clone(r.Ties)}
		for _, b := range r.Buses {
			c.Buses = append(c.Buses, grid.Bus{ID: b.ID, LoadMW: tr.loadMW[b.ID] - injectedMW[b.ID]})
		}
		if lost := c.Branch(l.Contingency); lost != nil {
			lost.InService = false
		}
		for i := 0; l.Named != 0 && i < len(tr.named[l.Named-1].Branches); i++ {
			if lost := c.Branch(tr.named[l.Named-1].Branches[i]); lost != nil {
				lost.InService = false
			}
		}
		regions = append(regions, c)
	}
	flowsMW := gridtest.Flows(regions, tr.outputsAfter(l))
	for _, f := range tr.interfaces {
		for _, signed := range f.Branches {
			if f.ID == l.Interface {
				mw += math.Copysign(1, float64(signed)) * flowsMW[max(signed, -signed)]
			}
		}
	}
	return mw + flowsMW[l.Branch]
}

// outputsAfter takes a grid that is one island, if a unit is lost.
func (tr *truth) outputsAfter(l tables.Limit) map[int]float64 {
	if l.Named == 0 {
		return tr.outputsMW
	}
	mw, lostMW, survivingMW := map[int]float64{}, 0.0, 0.0
	for _, r := range tr.regions {
		for _, g := range r.Gens {
			if slices.Contains(tr.named[l.Named-1].Gens, g.ID) {
				lostMW += tr.outputsMW[g.ID]
			} else {
				mw[g.ID], survivingMW = g.MaxMW, survivingMW+g.MaxMW
			}
		}
	}
	for gen, maxMW := range mw {
		mw[gen] = tr.outputsMW[gen] + lostMW*maxMW/survivingMW
	}
	return mw
}

func (tr *truth) islandOf(bus int) map[int]bool {
	island := map[int]bool{bus: true}
	for size := 0; size < len(island); {
		size = len(island)
		for _, r := range tr.regions {
			branches := slices.Clone(r.Lines)
			for _, t := range r.Ties {
				branches = append(branches, t.Branch)
			}
			for _, b := range branches {
				if b.InService && island[b.From] != island[b.To] {
					island[b.From], island[b.To] = true, true
				}
			}
		}
	}
	return island
}

// transfer is 1 MW from a bus to its island's loads. It is nil if they take none.
func (tr *truth) transfer(bus int) map[int]float64 {
	island, totalMW := tr.islandOf(bus), 0.0
	for b := range island {
		totalMW += tr.servedMW[b]
	}
	if totalMW < 1 {
		return nil
	}
	mw := map[int]float64{bus: 1}
	for b := range island {
		mw[b] -= tr.servedMW[b] / totalMW
	}
	return mw
}

func (tr *truth) meanPrice() float64 {
	paid, mw := 0.0, 0.0
	for bus, served := range tr.servedMW {
		paid, mw = paid+served*tr.prices[bus], mw+served
	}
	return paid / mw
}

func (tr *truth) limitMW(b tables.Binding) float64 {
	low, high := math.Inf(-1), math.Inf(1)
	for _, r := range tr.regions {
		if branch := r.Branch(b.Branch); branch != nil && !b.IsPair() {
			high = min(high, cmp.Or(branch.LimitMW, high))
		} else if branch != nil {
			high = min(high, cmp.Or(branch.EmergencyMW, high))
		}
		for _, f := range r.Interfaces {
			if f.ID == b.Interface {
				low, high = max(low, float64(f.MinMW)), min(high, float64(f.MaxMW))
			}
		}
	}
	if b.Interface != 0 && b.ShadowPrice < 0 {
		return low
	}
	return high
}

func explained(t *testing.T, p *pooltest.Pool, archive *explain.Archive, o *signed.Outcome, bus int) *explain.Explanation {
	t.Helper()
	e, err := explain.Price(o, bus)
	if err != nil {
		t.Fatal(err)
	}
	f, err := archive.Factors(p.Pool, o, e)
	if err == nil {
		err = e.Divide(o, f)
	}
	if err != nil {
		t.Fatal(err)
	}
	return e
}

// check holds every bus's explanation to the truth, and counts what it has seen. An absent region's data are those that it is held at.
func check(t *testing.T, p *pooltest.Pool, regions []*grid.Region, o *signed.Outcome, seen map[string]int) {
	t.Helper()
	tr, archive := truthOf(p, regions, o), apitest.NewReplica(p).Networks()
	near := func(what string, got, want, within float64) {
		t.Helper()
		if !(math.Abs(got-want) <= within) {
			t.Fatalf("interval %d: %s is %v, and not %v", o.Last(), what, got, want)
		}
	}
	flowsMW := map[tables.Limit]float64{}
	for _, b := range tables.BindingIn(o.Parts...) {
		flowsMW[b.Limit] = tr.flowMW(b.Limit, nil)
	}
	for _, v := range dispatch.Violations(p.Pool.Current().Settings.Market.Penalties, o.Parts...) {
		seen[v.Kind]++
	}
	for bus, price := range tr.prices {
		e := explained(t, p, archive, o, bus)
		transfer := tr.transfer(cmp.Or(e.PricedAs, bus))
		sum := e.Energy + e.Loss + e.Split.Island
		for _, l := range e.Split.Limits {
			name := fmt.Sprintf("at bus %d, %v: ", bus, l.Limit)
			near(name+"the flow", l.FlowMW, flowsMW[l.Limit], 0.01)
			near(name+"the limit", l.LimitMW, tr.limitMW(l.Binding), 0)
			if transfer != nil && math.Abs(e.Energy-tr.meanPrice()) < 0.02 {
				near(name+"the part", l.Price, -l.ShadowPrice*(tr.flowMW(l.Limit, transfer)-flowsMW[l.Limit]), 0.005)
			}
			if sum += l.Price; math.Abs(l.Price) > 0.01 {
				seen[kindOf(l.Limit)]++
			}
		}
		near(fmt.Sprint("the sum of the parts at bus ", bus), sum, price, 0.005)
		near("what is unexplained", e.Split.Unexplained, price-sum, 1e-5)
		seen[e.Status]++
		if math.Abs(e.Split.Island) > 0.01 {
			seen["island"]++
		}
	}
}

func kindOf(l tables.Limit) string {
	switch {
	case l.Interface != 0:
		return "interface"
	case l.IsPair():
		return "pair"
	}
	return "rating"
}

func expect(t *testing.T, seen map[string]int, kinds ...string) {
	t.Helper()
	for _, kind := range kinds {
		if seen[kind] == 0 {
			t.Errorf("there was no %s among %v", kind, seen)
		}
	}
	clear(seen)
}

func TestAPricesPartsAreThoseOfTheWholeGrid(t *testing.T) {
	p, seen := pooltest.Congested(), map[string]int{}
	first := p.Open().Save()
	check(t, p, p.Regions, first, seen)
	expect(t, seen, "rating", "pair", "interface")

	// Region 1, which has the binding rating, is held while a neighbour's load rises.
	p.Regions[3].Buses[1].LoadMW += 30
	check(t, p, p.Regions, p.Open(1).Save(), seen)
	expect(t, seen, "held", "rating", "interface")

	p.Regions[3].Buses[2].LoadMW = 3000
	check(t, p, p.Regions, p.Open().Save(), seen)
	expect(t, seen, "shortage", "rating")

	// Bus 10 loses both its branches and its load, and the tie is opened at only one end.
	p.Regions[3].Buses[2].LoadMW, p.Regions[3].Buses[0].LoadMW = 80, 0
	p.Regions[3].Branch(9).InService, p.Regions[3].Branch(10).InService = false, false
	o := p.Open().Save()
	p.Regions[2].Branch(9).InService = false
	check(t, p, p.Regions, o, seen)
	expect(t, seen, "dead", "rating")
	if e := explained(t, p, apitest.NewReplica(p).Networks(), o, 10); e.PricedAs != 11 || e.Split.Island > 0.001 {
		t.Errorf("the dead bus is explained as %+v, %+v", e, e.Split)
	}

	// With a load it has a price of its own, which no limit has a part in.
	p.Regions[3].Buses[0].LoadMW = 5
	check(t, p, p.Regions, p.Open().Save(), seen)
	expect(t, seen, "dead", "shortage", "island")
}

// Region 1 exports, and is then held while the others can take only a little of that.
func TestFlowsAllowForAHeldExchangeThatGaveWay(t *testing.T) {
	p, seen := pooltest.Congested(), map[string]int{}
	p.Open().Save()
	for _, r := range p.Regions[1:] {
		for i := range r.Buses {
			r.Buses[i].LoadMW = 1
		}
	}
	p.Regions[1].Branch(3).LimitMW = 1
	o := p.Open(1).Save()
	check(t, p, p.Regions, o, seen)
	if len(o.Parts[0].Curtailed) == 0 || len(tables.BindingIn(o.Parts...)) == 0 {
		t.Errorf("the exchange gave way by %v, and %v bind", o.Parts[0].Curtailed, tables.BindingIn(o.Parts...))
	}
}

func TestAClosedBreakerThatIsLostIsExplainedToo(t *testing.T) {
	p, seen := pooltest.Congested(), map[string]int{}
	p.Regions[0].Branch(1).MWPerRad, p.Regions[0].Branch(1).LimitMW = grid.BreakerMWPerRad, 0
	p.Regions[0].Branch(13).EmergencyMW = 30
	o := p.Open().Save()
	check(t, p, p.Regions, o, seen)
	if !slices.ContainsFunc(tables.BindingIn(o.Parts...), func(b tables.Binding) bool { return b.Contingency == 1 }) {
		t.Errorf("nothing binds for the loss of the breaker: %v", tables.BindingIn(o.Parts...))
	}
}

func TestTheLossOfSeveralBranchesIsExplainedToo(t *testing.T) {
	regions, named := gridtest.Towers(200)
	seen := map[string]int{}
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}})
	check(t, p, regions, p.Open().Save(), seen)
	expect(t, seen, "pair")
}

func TestTheLossOfAUnitIsExplainedToo(t *testing.T) {
	regions, named := gridtest.Stations(200)
	seen := map[string]int{}
	p := pooltest.NewOn(regions, grid.Market{Penalties: grid.DefaultMarket().Penalties, Contingencies: grid.Contingencies{Named: named}})
	check(t, p, regions, p.Open().Save(), seen)
	expect(t, seen, "pair")
}

// These grids have islands, phase shifters, series capacitors, negative loads and interfaces whose limits cross.
func TestThePartsAddUpOnRandomGrids(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(longtest.Choose(30, 400)) {
		regions := gridtest.RandomMarket(seed, 0)
		buses := 0
		for _, r := range regions {
			buses += len(r.Buses)
		}
		if len(regions) < 2 || regions[len(regions)-1].ID != len(regions) || buses > 30 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := grid.Market{Penalties: regions[0].Penalties, Interfaces: gridtest.AddRandomInterfaces(regions, seed, 0)}
			p := pooltest.NewOn(regions, m)
			check(t, p, regions, p.Open().Save(), seen)
		})
	}
	expect(t, seen, "rating", "interface", "island", "shortage", "surplus", "overload")
}

func TestFalseFactorsCannotChangeWhatWasSigned(t *testing.T) {
	p := pooltest.Congested()
	o := p.Open().Save()
	e := explained(t, p, apitest.NewReplica(p).Networks(), o, 2)
	f := e.Split.Factors()
	f.Limits[0].ShiftFactor++
	if err := e.Divide(o, f); err != nil || math.Abs(e.Split.Unexplained-e.Split.Limits[0].ShadowPrice) > 0.001 {
		t.Errorf("a false shift factor leaves %v unexplained: %v", e.Split.Unexplained, err)
	}
	for _, wild := range []float64{math.MaxFloat64, math.NaN()} {
		f.Limits[0].ShiftFactor = wild
		pooltest.WantError(t, e.Divide(o, f), "out of range")
	}
	pooltest.WantError(t, e.Divide(o, &explain.Factors{Limits: f.Limits[1:]}), "not those of the dispatch")
}

func TestAnArchiveKeepsADayOrAsMuchAsFits(t *testing.T) {
	p := pooltest.Congested()
	o := p.Open().Save()
	e, _ := explain.Price(o, 1)
	for _, c := range []struct{ buses, kept int }{{1, 288}, {1 << 20, 16}} {
		archive := apitest.NewReplica(p).Networks()
		for n := 2; n <= c.kept+1; n++ {
			if _, err := archive.Factors(p.Pool, o, e); err != nil && n < c.kept {
				t.Fatalf("with %d buses, interval 1 has gone by interval %d: %v", c.buses, n, err)
			}
			archive.Keep(uint64(n), []*model.Frozen{{Wiring: new(model.Wiring), BusMW: make([]float64, c.buses)}})
		}
		if _, err := archive.Factors(p.Pool, o, e); !errors.Is(err, explain.ErrNotKept) {
			t.Errorf("with %d buses, interval 1 is still kept: %v", c.buses, err)
		}
	}
}
