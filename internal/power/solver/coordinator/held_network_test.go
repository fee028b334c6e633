package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/synth"
)

// The time limits allow a central solve what the whole grid takes, and a large region could force one and then drop out.
func TestACentralSolveTakesNoLongerWithALargeRegionHeld(t *testing.T) {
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
