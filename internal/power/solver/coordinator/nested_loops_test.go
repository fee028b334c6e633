package coordinator

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// nestedLoops has a line in region 2, rated at 70 MW, which a capacitor beside it makes carry inner MW for each that crosses
// the region. A second capacitor, on the tie between the other two regions, makes outer MW cross it for each that those trade.
func nestedLoops(inner, outer float64) []*grid.Region {
	const linePU, tiePU = 0.001, 0.1
	c := grid.Case{BaseMVA: 100,
		Buses: []grid.CaseBus{{Bus: grid.Bus{ID: 1}}, {Bus: grid.Bus{ID: 2}}, {Bus: grid.Bus{ID: 3}}, {Bus: grid.Bus{ID: 4, LoadMW: 100}}},
		Gens:  []grid.Gen{{ID: 1, Bus: 1, InService: true, MaxMW: 200, C1: 20}, {ID: 2, Bus: 4, InService: true, MaxMW: 200, C1: 50}},
		Branches: []grid.CaseBranch{
			{ID: 1, From: 1, To: 2, InService: true, ReactancePU: tiePU},
			{ID: 2, From: 2, To: 3, InService: true, ReactancePU: linePU, LimitMW: 70},
			{ID: 3, From: 2, To: 3, InService: true, ReactancePU: -linePU / (1 - 1/inner)},
			{ID: 4, From: 3, To: 4, InService: true, ReactancePU: tiePU},
			{ID: 5, From: 1, To: 4, InService: true, ReactancePU: -(2*tiePU + inner*linePU) / (1 - 1/outer)}}}
	return c.Split(map[int]int{1: 1, 2: 2, 3: 2, 4: 3})
}

func openAll(t *testing.T, data []*grid.Region) (in []model.Input) {
	for _, r := range data {
		e, report, err := region.New().Open(r)
		if err != nil {
			t.Fatal(err)
		}
		in = append(in, model.Input{Region: r.ID, Equivalent: resend(t, e), Report: report})
	}
	return in
}

// Each loop alone is under the bound of 1,000. Together they would turn half a watt of rounding into 0.2 MW.
func TestTwoLoopsThatMultiplyCannotOverloadALineByTheLastDecimalOfAnOutput(t *testing.T) {
	for _, c := range []struct {
		inner, outer float64
		dispatched   bool
	}{{900, 4, true}, {4, 900, true}, {60, 60, true}, {70, 70, false}, {600, 700, false}} {
		data := nestedLoops(c.inner, c.outer)
		iv, err := newTestPool().play(data)
		if unfit := err != nil && strings.Contains(err.Error(), "all but cancels a loop"); unfit == c.dispatched || !unfit && err != nil {
			t.Errorf("%+v: %v", c, err)
		} else if err == nil {
			// The first bus is the slack bus, so the last one's output decides the flows.
			if mw := c.inner * c.outer * math.Abs(100-iv.dispatch.MW[2]); mw > 70.01 {
				t.Errorf("%+v: the published outputs put %.2f MW on a rating of 70", c, mw)
			}
		}
		if (CheckResonance(data) == nil) != c.dispatched {
			t.Errorf("%+v: founding a pool says otherwise: %v", c, CheckResonance(data))
		}
	}
}

// A region's gain can change while its links do not. It must then be the one that is left out, since the saved networks are safe.
func TestARegionThatRaisesOnlyItsGainIsLeftOutAndNotItsNeighbour(t *testing.T) {
	in := openAll(t, nestedLoops(60, 60))
	for i := range in {
		in[i].Saved = &model.StandIn{Frozen: model.Frozen{Equivalent: *in[i].Equivalent}}
	}
	in[1].Equivalent.Gain, in[1].Equivalent.Capacitors = 70, nil
	in[1].Saved.Equivalent.Capacitors = nil
	_, err := NewSolver(hard).Solve(in)
	if unfit, _ := errors.AsType[*Unfit](err); unfit == nil || unfit.Region != 2 {
		t.Errorf("got %v", err)
	}
}

func TestAWitnessSeesAGainChangeOnANetworkThatItKnows(t *testing.T) {
	in, solver := openAll(t, nestedLoops(60, 60)), NewSolver(hard)
	in[1].Equivalent.Capacitors = nil
	u, err := solver.Solve(in)
	if err != nil || solver.Check(in, u) != check.Follows {
		t.Fatal(err)
	}
	in[1].Equivalent = resend(t, in[1].Equivalent)
	in[1].Equivalent.Gain = 70
	if got := solver.Check(in, u); got != check.Doubtful {
		t.Errorf("the verdict is %v", got)
	}
}

func TestOnlyARegionWithACapacitorMayStateAGainAndOnlyInRange(t *testing.T) {
	data := nestedLoops(60, 60)
	in := openAll(t, data)
	eachFails(t, in[1].Equivalent, (*model.Equivalent).Validate,
		func(e *model.Equivalent) { e.Gain = model.OrdinaryGain }, func(e *model.Equivalent) { e.Gain = model.MaxGain + 1 })
	eachFails(t, in[0].Equivalent, func(e *model.Equivalent) error { return check.Report(in[0].Report, e, new(data[0].Outline()), 1) },
		func(e *model.Equivalent) { e.Gain = 60 })
}

// By an exact power flow, no branch of this grid carries over 136 MW of 1 MW sent between any two buses.
func TestALoopThatMagnifiesAHundredTimesIsNotTakenForTwoThatMultiply(t *testing.T) {
	if err := CheckResonance(tunedGrid(180, 2e-4, false)); err != nil {
		t.Error(err)
	}
}

// In each of these grids a region's loop is nearer to resonance with its ties open than it is in the pool, or is the very loop that crosses it.
func TestANetworkIsJudgedByWhatARegionsCapacitorCarriesInThePool(t *testing.T) {
	t.Parallel()
	refused := 0
	for seed := range uint64(4000) {
		data := tunedGrid(seed, 2e-4, false)
		if data == nil {
			continue
		}
		most, err := mostCarried(t, data), CheckResonance(data)
		if err != nil && most < 900 {
			t.Errorf("seed %d: no branch carries over %.0f MW of 1 MW, but %v", seed, most, err)
		}
		if err != nil {
			refused++
		}
	}
	if refused < 100 {
		t.Errorf("only %d grids resonate", refused)
	}
}

// mostCarried is the most that a branch carries of 1 MW sent between any two buses, which must be numbered from 1.
func mostCarried(t *testing.T, data []*grid.Region) (most float64) {
	var edges []sparse.Edge
	buses := 0
	for _, r := range data {
		buses += len(r.Buses)
		branches := slices.Clone(r.Lines)
		for _, tie := range r.Ties {
			if tie.Neighbour > r.ID {
				branches = append(branches, tie.Branch)
			}
		}
		for _, b := range branches {
			edges = append(edges, sparse.Edge{From: b.From - 1, To: b.To - 1, Weight: b.MWPerRad})
		}
	}
	factor, err := sparse.Ground(edges, buses)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range edges {
		shares := make([]float64, buses)
		shares[e.From], shares[e.To] = e.Weight, -e.Weight
		factor.Solve(shares, nil)
		most = max(most, slices.Max(shares)-slices.Min(shares))
	}
	return most
}

// scaleCapacitor makes the one capacitor that an equivalent describes carry so many times more.
func scaleCapacitor(e *model.Equivalent, times float64) {
	terms := slices.Clone(e.Capacitors[0])
	for i := range terms {
		terms[i].MWPerRad *= times
	}
	e.Capacitors = [][]model.Term{terms}
}

func TestARegionThatChangesOnlyItsCapacitorsTermsIsLeftOutAndNotItsNeighbour(t *testing.T) {
	in, witness := openAll(t, nestedLoops(60, 60)), NewSolver(hard)
	in[1].Equivalent.Gain = model.MaxGain
	for i := range in {
		in[i].Saved = &model.StandIn{Frozen: model.Frozen{Equivalent: *in[i].Equivalent}}
	}
	u, err := witness.Solve(in)
	if err != nil {
		t.Fatal(err)
	}
	in[1].Equivalent = resend(t, in[1].Equivalent)
	scaleCapacitor(in[1].Equivalent, 2)
	if got := witness.Check(in, u); got != check.Doubtful {
		t.Errorf("the verdict is %v", got)
	}
	_, err = NewSolver(hard).Solve(in)
	if unfit, _ := errors.AsType[*Unfit](err); unfit == nil || unfit.Region != 2 {
		t.Errorf("got %v", err)
	}
}

// Otherwise a liar could have a neighbour left out that its gain alone left room for, and a network that was saved without capacitors could resonate.
func TestTheCapacitorsThatARegionDescribesCountForNoMoreThanItsGain(t *testing.T) {
	in := openAll(t, nestedLoops(60, 60))
	scaleCapacitor(in[1].Equivalent, 1024)
	if _, err := NewSolver(hard).Solve(in); err != nil {
		t.Error(err)
	}
}

// Each share of the capacitor carries too little to count, though the line beside them carries all of theirs.
func TestTwoLoopsThatMultiplyAreSeenHoweverManyCapacitorsMakeTheInnerOne(t *testing.T) {
	for count := 2; count <= model.MaxCapacitors+2; count++ {
		for factor, resonates := range map[float64]bool{60: false, 70: true} {
			data := nestedLoops(factor, factor)
			r := data[1]
			r.Lines[1].MWPerRad /= float64(count)
			for id := 6; len(r.Lines) <= count; id++ {
				r.Lines = append(r.Lines, r.Lines[1])
				r.Lines[len(r.Lines)-1].ID = id
			}
			if err := CheckResonance(data); (err != nil) != resonates {
				t.Errorf("with %d capacitors and factors of %v: %v", count, factor, err)
			}
		}
	}
}

func TestAnEquivalentWithNoCapacitorsHasOneEncoding(t *testing.T) {
	e := openAll(t, nestedLoops(60, 60))[1].Equivalent
	e.Capacitors = nil
	const mark, gainAndRegion = 10, 2 // bytes
	none := slices.Insert(wire.Encode(e), mark+gainAndRegion, 0)
	none[0]++
	if wire.Decode(none, new(model.Equivalent)) == nil {
		t.Error("an empty list of capacitors may be written out")
	}
}

// Tie 1 carries nearly a thousand times what goes between bus 2, which is the root, and region 5's bus 1. The capacitor is region 3's.
func TestNobodyIsLeftOutForAnIslandsLastWatts(t *testing.T) {
	const gain = 998
	c := tabulated([]float64{100, 100, 0, 0}, [][4]float64{{2, 1, 0.1, 200}, {2, 3, 5e-5, 0}, {3, 4, -0.1*gain/(gain-1) - 1e-4, 0}, {4, 1, 5e-5, 0}},
		[][4]float64{{1, 400, 20, 0}, {2, 400, 30, 0}})
	newTestPool().solve(t, underEveryPrice(c.Split(map[int]int{2: 1, 3: 3, 4: 3, 1: 5})))
}

// Region 2's two lines, which all but cancel, magnify the half watts of twenty small regions. Region 3 has a capacitor too, but a harmless one.
func TestNobodyIsLeftOutForLinesThatMagnifyANeighboursHalfWatts(t *testing.T) {
	data := nestedLoops(900, 4)
	r := data[2]
	for id := 100; id < 120; id++ {
		tie := grid.Branch{ID: id, From: 4, To: id, InService: true, MWPerRad: 1000}
		r.Ties = append(r.Ties, grid.Tie{Branch: tie, Neighbour: id})
		data = append(data, &grid.Region{ID: id, Buses: []grid.Bus{{ID: id}}, Ties: []grid.Tie{{Branch: tie, Neighbour: r.ID}},
			Gens: []grid.Gen{{ID: id, Bus: id, InService: true, MinMW: 0.50000049, MaxMW: 0.50000049}}})
	}
	for bus := 5; bus < 20; bus++ {
		r.Buses = append(r.Buses, grid.Bus{ID: bus})
		r.Lines = append(r.Lines, grid.Branch{ID: 10 + bus, From: bus - 1, To: bus, InService: true, MWPerRad: 1000})
	}
	r.Lines[0].MWPerRad = -3000
	newTestPool().solve(t, data)
}
