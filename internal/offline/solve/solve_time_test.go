package solve

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A witness starts its own solve once the leader has been at work for a LongJob, and then checks the leader's. The
// times are the meter's, which a replica with four cores keeps to. The intervals run into the tight hour.
func TestTheSumAllowsForWestmarksCentralSolveUnderContingencies(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	w := generate(t, synth.Options{Seed: 1, Intervals: 13, Market: true})
	roster := &pool.Roster{Settings: pool.Settings{DeadlineMs: time.Minute.Milliseconds(), Market: w.Market},
		Agents: make([]*pool.Member, synth.DefaultRegions), Replicas: make([]*pool.Member, 3)}
	for _, r := range w.Base() {
		roster.Extents.Total.Buses += len(r.Buses)
	}
	timing, solves := limits.TimingOf(roster), 0
	if !timing.Fits() {
		t.Error("the limits do not add up to a minute")
	}
	centrally := func(leader *coordinator.Solver, in []model.Input) (*model.Update, error) {
		leader.Overdue = true
		before := leader.Worked()
		u, err := leader.Solve(in)
		if err != nil || u.Slices[0].Schedule == nil {
			return u, err
		}
		solves++
		verdict := leader.Check(in, u) // which finds its own solve made
		took := limits.LongJob + leader.Worked() - before
		t.Log(took)
		if verdict != check.Follows || took > timing.LongestSolve() {
			t.Errorf("the schedule %v after %v, and the sum allows %v", verdict, took, timing.LongestSolve())
		}
		return u, nil
	}
	p, intervals := new(Pool), longtest.Choose([]int{1}, []int{1, 5, 6, 7})
	for _, n := range intervals {
		regions := w.Regions(n)
		for i, r := range regions {
			regions[i] = r.Under(w.Market, nil)
		}
		if out := p.Interval(t.Context(), regions, Options{lead: centrally}); out.Refusal != nil {
			t.Fatal(out.Refusal)
		}
	}
	if solves != len(intervals) {
		t.Errorf("%d central solves", solves)
	}
}
