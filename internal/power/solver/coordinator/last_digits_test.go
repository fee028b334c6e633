package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// Region 4's outage magnifies thousands of times. Whether a clearing is then exact to its last digits turns on the pairs that it holds,
// and the witness holds others than the leader. That is a matter of luck, so several loads are tried.
func TestAWitnessGrantsTheCentralSolveToALeaderThatMissedOnlyItsLastDigits(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	const seed, absent = 2116, 4
	for step := range 10 {
		p := newTestPool()
		p.method = narrow
		if iv, err := p.play(tunedGrid(seed, 1e-5, true)); iv.results == nil {
			t.Fatal(err)
		}
		data := tunedGrid(seed, 1e-5, true)
		for _, r := range data[:absent-1] {
			for i := range r.Buses {
				r.Buses[i].LoadMW *= 1 + float64(step)/1000
			}
		}
		p.absent = map[int]bool{absent: true}
		if iv, err := p.play(data); iv.results == nil {
			t.Fatal(err)
		}
	}
}

// In each of these grids a leader's clearing misses, and a witness's does not, under one method or the other.
func TestAWitnessGrantsTheCentralSolveWhereAPricedPairMagnifiesRounding(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, seed := range []uint64{507, 514, 906, 1686, 2116, 3063, 3839, 4571, 4716} {
		p, data := newTestPool(), tunedGrid(seed, 1e-5, true)
		for range 2 {
			if iv, err := p.play(data); iv.results == nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			p.absent = map[int]bool{data[len(data)-1].ID: true}
		}
	}
}

// No branch of this grid carries over 31 MW of 1 MW sent between any two buses. But with region 2's boundary held,
// its capacitor all but cancels the other lines at bus 8, and makes 99 W there of the rounding of that bus's output.
func TestARegionWhoseCapacitorResonatesOnlyWithItsBoundaryHeldIsDispatched(t *testing.T) {
	data := tunedGrid(8753, 1e-3, false)
	data[1].Lines[2].MWPerRad = 5025.87768286543
	newTestPool().solve(t, data)
}
