package coordinator

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
)

// The time is the solver's meter, which counts work, and so is the same on every machine.
func TestAStandInWhoseLinesAreAllButFullProlongsNoSolve(t *testing.T) {
	longtest.Only(t)
	if !usualMethod.Bids {
		t.Skip("a central solve is the same under both methods")
	}
	if openbug.Expect(t, "the time limits allow it") {
		return
	}
	const allowed = 1500 * time.Millisecond // limits.Timing.LongestSolve, up to 9,000 buses
	w, err := synth.Generate(synth.Options{Buses: 4000, Regions: 8, Intervals: 2, Seed: 1, Secure: true})
	if err != nil {
		t.Fatal(err)
	}
	regions := func(interval int) []*grid.Region {
		data := underPenalties(w.Regions(interval))
		for _, r := range data {
			r.Contingencies, r.Buses = grid.Contingencies{All: true}, slices.Clone(r.Buses)
		}
		return data
	}
	p := newTestPool()
	p.judge = judgeNothing
	first, err := p.play(regions(1))
	if err := first.declined(0, err); err != nil {
		t.Fatal(err)
	}
	liar, data := gridtest.Largest(first.data).ID, regions(2)
	lies := lineLies(0)
	allButFull := lies[slices.IndexFunc(lies, func(l lineLie) bool { return l.name == "all-but-full" })]
	p.standIns[liar], p.absent = forged(t, p.standIns[liar], allButFull, worstFlows(t, first, liar)), map[int]bool{liar: true}
	disturb(data, liar, "absent-as-loads-swing")
	worked, longest := p.leader.Worked(), time.Duration(0)
	p.witness.schedules = p.leader.schedules
	p.before = func(*interval) { worked, longest = p.leader.Worked(), max(longest, p.leader.Worked()-worked) }
	iv, err := p.play(data)
	if err := iv.declined(0, err); err != nil {
		t.Fatal(err)
	}
	if p.before(iv); longest > allowed {
		t.Errorf("a solve takes %v, and the time limits allow it %v", longest, allowed)
	}
}
