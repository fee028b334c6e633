package coordinator

import (
	"errors"
	"math"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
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
		in[i].Saved = &model.StandIn{Equivalent: *in[i].Equivalent}
	}
	in[1].Equivalent.Gain = 70
	_, err := NewSolver(hard).Solve(in)
	if unfit, _ := errors.AsType[*Unfit](err); unfit == nil || unfit.Region != 2 {
		t.Errorf("got %v", err)
	}
}

func TestAWitnessSeesAGainChangeOnANetworkThatItKnows(t *testing.T) {
	in, solver := openAll(t, nestedLoops(60, 60)), NewSolver(hard)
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
	if openbug.Expect(t, `all but cancels a loop`) {
		return
	}
	if err := CheckResonance(tunedGrid(180, 2e-4, false)); err != nil {
		t.Error(err)
	}
}
