package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/synth"
	"tieline.dev/tieline/internal/power/model"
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

// The region leaves the loop of withVastLoop, so the try by its network fails. Each try may take what the whole grid does.
func TestALargeHeldRegionCannotForceADenseCentralSolve(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `it took \S+ with the region present, and \S+ with its loop held`) {
		return
	}
	const id, tries = 1_000_000, 3
	w, err := synth.Generate(synth.Options{Seed: 2, Regions: 10, Buses: 4500, Intervals: 1})
	if err != nil {
		t.Fatal(err)
	}
	p, data := overduePool(), priced(w.Regions(1))
	for _, r := range data {
		r.Contingencies.Branches, r.ContingencyPriceCap = []int{id + 2}, 2000
	}
	p.solve(t, data)
	present, liar := p.leader.Worked(), gridtest.Largest(data).ID
	lie, err := refrozen(p.standIns[liar], func(f *model.Frozen) {
		withVastLoop(f, 1e7)
		f.Wiring.Buses[len(f.Wiring.Buses)-1] = id
		loop := f.Wiring.Lines[len(f.Wiring.Lines)-3:]
		for i := range loop {
			loop[i].ID, loop[i].To = id+i, id
		}
	})
	if !takes(lie, err) {
		t.Fatal("the region could not leave this stand-in:", err)
	}
	p.absent, p.standIns[liar] = map[int]bool{liar: true}, lie
	iv, err := p.play(data)
	if err := iv.declined(0, err); err != nil {
		t.Fatal(err)
	}
	if held := p.leader.Worked() - present; held > tries*present*5/4 {
		t.Errorf("it took %v with the region present, and %v with its loop held", present, held)
	}
}
