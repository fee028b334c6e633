package coordinator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/sparse"
)

// tunedGrid draws a small grid in which one branch is a capacitor. That cancels all the ways round it, to within a share from
// leastShare to a hundred times that. If afterOutage is set, it does so only once another branch is lost. It returns nil if no loop is left to cancel.
func tunedGrid(seed uint64, leastShare float64, afterOutage bool) []*grid.Region {
	random := rand.New(rand.NewPCG(seed, 7))
	c, regionOf, buses, regions := grid.Case{BaseMVA: 100}, map[int]int{}, 4+random.IntN(8), 2+random.IntN(3)
	join := func(from, to int) {
		b := grid.CaseBranch{ID: len(c.Branches) + 1, From: from, To: to, InService: true, ReactancePU: math.Pow(10, -2*random.Float64())}
		b.EmergencyMW = float64(random.IntN(2)) * (30 + 500*random.Float64())
		b.LimitMW = float64(random.IntN(2)) * 0.8 * b.EmergencyMW
		c.Branches = append(c.Branches, b)
	}
	for bus := 1; bus <= buses; bus++ {
		c.Buses, regionOf[bus] = append(c.Buses, grid.CaseBus{Bus: grid.Bus{ID: bus, LoadMW: 80 * random.Float64()}}), 1+(bus-1)*regions/buses
		c.Gens = append(c.Gens, grid.Gen{ID: bus, Bus: bus, InService: bus == 1 || random.IntN(3) > 0,
			MaxMW: 50 + 200*random.Float64(), C1: 10 + 50*random.Float64(), C2: 0.05 * float64(random.IntN(2))})
		if bus > 1 {
			join(max(1, bus-1-random.IntN(2)), bus)
		}
	}
	for range 2 + random.IntN(buses) {
		from := 1 + random.IntN(buses-1)
		join(from, min(buses, from+1+random.IntN(3)))
	}
	picks := random.Perm(len(c.Branches))
	var rest []sparse.Edge
	for i, b := range c.Branches {
		if i != picks[0] && (i != picks[1] || !afterOutage) {
			rest = append(rest, sparse.Edge{From: b.From - 1, To: b.To - 1, Weight: 1 / b.ReactancePU})
		}
	}
	factor, err := sparse.Ground(rest, buses)
	if err != nil || len(factor.Kept) > 1 {
		return nil
	}
	capacitor, angles := &c.Branches[picks[0]], make([]float64, buses)
	angles[capacitor.From-1], angles[capacitor.To-1] = 1, -1
	factor.Solve(angles, nil)
	capacitor.ReactancePU = (angles[capacitor.To-1] - angles[capacitor.From-1]) * (1 + leastShare*math.Pow(100, random.Float64()))
	if afterOutage {
		return underEveryOutage(c.Split(regionOf))
	}
	return priced(c.Split(regionOf))
}

// The outage magnifies an output by more than its factor, or has its factor on a third region's line.
func TestAnOutageBesideATunedCapacitorIsHeldExactlyOrCountedAsUnchecked(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	unchecked := 0
	for seed := range longtest.Choose[uint64](350, 1500) {
		if data := tunedGrid(seed, 1e-5, true); data != nil && CheckResonance(data) == nil {
			switch iv, err := newTestPool().play(data); {
			case iv.results == nil:
			case iv.security(data).Singular > 0:
				unchecked++
			case err != nil:
				t.Errorf("seed %d: %v", seed, err)
			}
		}
	}
	if unchecked < 20 {
		t.Errorf("only %d dispatches have an unchecked outage", unchecked)
	}
}

// The capacitor of these grids is inside a region. The bound on resonance catches all but seed 2229, in
// which the capacitor also magnifies an output on its way to the boundary.
func TestALoopThatResonatesInsideARegionOverloadsNoLineInSilence(t *testing.T) {
	for _, seed := range []uint64{1961, 2215, 2850, 3925} {
		data := tunedGrid(seed, 1e-5, false)
		capacitor := slices.IndexFunc(data, func(r *grid.Region) bool {
			return slices.ContainsFunc(r.Lines, func(l grid.Branch) bool { return l.MWPerRad < 0 })
		})
		iv, err := newTestPool().play(data)
		if iv.results != nil || !strings.Contains(err.Error(), fmt.Sprintf("with the network that region %d now has", data[capacitor].ID)) {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// Rounding moves a line that is at its limit by a few kW here, which is well within what a dispatch promises.
func TestRoundedOutputsBesideACapacitorThatMagnifiesThousandsOfTimesLeaveNoRegionOut(t *testing.T) {
	for _, seed := range []uint64{4, 29, 45, 53, 83, 2229} {
		newTestPool().solve(t, tunedGrid(seed, 1e-5, false))
	}
}
