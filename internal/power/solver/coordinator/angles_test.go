package coordinator

import (
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// farFromTheRoot is a chain of three regions. Cheap power in region 1 must cross a line of region 2, which
// carries 100 MW, to reach 300 MW of load in region 3. Angles are measured from bus 1, which also sends a
// megawatt down a line of its own.
func farFromTheRoot() []*grid.Region {
	c := grid.Case{BaseMVA: 100}
	for id, mw := range []float64{-1, 0, 0, 0, 300} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id + 1, LoadMW: mw}})
	}
	c.Gens = []grid.Gen{{ID: 1, Bus: 2, InService: true, MaxMW: 500, C1: 20}, {ID: 2, Bus: 5, InService: true, MaxMW: 500, C1: 90}}
	c.Branches = []grid.CaseBranch{
		{ID: 1, From: 1, To: 2, InService: true, ReactancePU: 0.1},
		{ID: 2, From: 2, To: 3, InService: true, ReactancePU: 0.1},
		{ID: 3, From: 3, To: 4, InService: true, ReactancePU: 0.1, LimitMW: 100},
		{ID: 4, From: 4, To: 5, InService: true, ReactancePU: 0.1},
		{ID: 5, From: 1, To: 5, ReactancePU: 0.1},
	}
	return c.Split(map[int]int{1: 1, 2: 1, 3: 2, 4: 2, 5: 3})
}

// A weakling says that its one link has next to no susceptance.
type weakling struct {
	*region.Region
	mwPerRad float64
}

func (w weakling) Open(data *grid.Region) (*model.Equivalent, *model.Report, error) {
	weak := *data
	weak.Lines = slices.Clone(data.Lines)
	weak.Lines[0].MWPerRad = w.mwPerRad
	// A region keeps its network while its lines are unchanged, so the liar swaps that for the weak one.
	unscreened := *data
	unscreened.Contingencies = grid.Contingencies{}
	if _, _, err := w.Region.Open(&unscreened); err != nil {
		return nil, nil, err
	}
	n, _ := interior.New(&weak)
	n.InService = data.Lines
	*w.Network = *n
	e, report, err := w.Region.Open(data)
	report.Huge = true
	return e, report, err
}

func (w weakling) Step(round, basedOn uint64, slice *model.Slice) (*model.Report, error) {
	report, err := w.Region.Step(round, basedOn, slice)
	report.Huge = true
	return report, err
}

// withWeakling plays an interval until the honest regions have signed it. The weakling's own
// check would fail, and a liar does not make it.
func withWeakling(t *testing.T, data []*grid.Region, liar int, mwPerRad float64) *interval {
	t.Helper()
	p := newTestPool()
	p.regions[liar] = region.New()
	p.hostile = map[int]Optimiser{liar: weakling{p.regions[liar], mwPerRad}}
	iv, err := p.play(data)
	if len(iv.results) != len(data) {
		t.Fatalf("with a link of %g MW/rad: %v, and left out: %v", mwPerRad, err, iv.leftOut)
	}
	for i, d := range data {
		if err := iv.sign(iv.in[i], d); err != nil && d.ID != liar {
			t.Fatalf("with a link of %g MW/rad, region %d will not sign: %v", mwPerRad, d.ID, err)
		}
	}
	return iv
}

// Region 1 puts everyone else's angles near 1e17 radians, where a float64 has no digit for a flow.
func TestAWeakLinkHidesNoOverloadInAnotherRegion(t *testing.T) {
	for _, mwPerRad := range []float64{1e-6, 1e-12, 1e-17} {
		if mw := withWeakling(t, farFromTheRoot(), 1, mwPerRad).results[3].Outputs.Gens[0].MW; math.Abs(mw-200) > 0.01 {
			t.Errorf("with a link of %g MW/rad, region 2's line of 100 MW carries %g MW", mwPerRad, 300-mw)
		}
	}
}

// dumbbell has two like halves, which only a line of region 3 joins. In each, twin ties feed 300 MW of
// load, and either of them may carry 100 MW after the loss of the other.
func dumbbell() []*grid.Region {
	c := grid.Case{BaseMVA: 100}
	for id, mw := range []float64{300, 0, 0, 0, 0, 300} {
		c.Buses = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: id + 1, LoadMW: mw}})
	}
	for _, bus := range []int{1, 2, 5, 6} {
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: true, MaxMW: 500, C2: 0.01, C1: 20 + c.Buses[bus-1].LoadMW})
	}
	for id, from := range []int{1, 1, 2, 3, 4, 5, 5} {
		c.Branches = append(c.Branches, grid.CaseBranch{ID: id + 1, From: from, To: from + 1, InService: true, ReactancePU: 0.1})
		if from == 1 || from == 5 {
			c.Branches[id].EmergencyMW = 100
		}
	}
	data := c.Split(map[int]int{1: 1, 2: 2, 3: 3, 4: 3, 5: 4, 6: 5})
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Branches: []int{1, 2, 6, 7}}
	}
	return data
}

// Seen from one half, the other's angles for each MW are so large that rounding would hide every outage there.
func TestAWeakLinkHidesNoOutageInAnotherRegion(t *testing.T) {
	for _, mwPerRad := range []float64{1, 1e-6, 1e-12, 1e-15, 1e-17} {
		iv := withWeakling(t, dumbbell(), 3, mwPerRad)
		for _, region := range []int{1, 5} {
			if mw := iv.results[region].Outputs.Gens[0].MW; math.Abs(mw-200) > 0.01 {
				t.Errorf("with a link of %g MW/rad, a tie of 100 MW carries %g MW after the loss of its twin", mwPerRad, 300-mw)
			}
		}
	}
}
