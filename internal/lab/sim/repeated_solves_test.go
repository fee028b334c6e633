package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

const reviser = 1 // by index

// threeCentralSolves has an agent force one, start over with another cost for a generator that is out of service, and never seal.
func threeCentralSolves(deadline time.Duration, faults ...Fault) Scenario {
	revises := timeWaster{restarts: 1, prompt: true}.altering(func(rep *signed.Report) {
		if rep.Values.Disclosure != nil {
			d := *rep.Values.Disclosure
			d.Gens = slices.Clone(d.Gens)
			d.Gens[0].C0 += float64(rep.Incarnation % 1000)
			rep.Values.Disclosure = &d
		}
	})
	w := must(synth.Generate(synth.Options{Seed: 1, Regions: 10, Buses: 3600}))
	s := audited(3, 2, append(faults, from2(reviser, revises))...)
	s.Regions, s.Settings.DeadlineMs = 10, deadline.Milliseconds()
	s.Data = func(uint64) []*grid.Region {
		regions := w.Regions(1)
		regions[reviser].Gens[0].InService = false
		return regions
	}
	return s
}

func TestOnlyAPoolThatIsShortOfTimeForItsSolvesTakesARegionsDataOnce(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, c := range []struct {
		deadline   time.Duration
		patienceMs int64
		short      bool
	}{
		{20 * time.Second, 400, true}, // a solve outlasts that patience
		{20 * time.Second, 0, false},
		{time.Minute, 0, false},
	} {
		s := threeCentralSolves(c.deadline)
		s.Settings.PatienceMs = c.patienceMs
		r := play(t, s, onlyAbsent(2, reviser))
		if reason := r.Reasons[pool.Agent(r.Pool.Current().Region(reviser))]; strings.Contains(reason, "other data") != c.short {
			t.Errorf("with %+v the agent is left out because %s", c, reason)
		}
	}
}

// The sum counts a solve and its check as one. A witness once began its own only after the leader's, if a dispatch had just failed.
func TestAWitnessSolvesBesideTheLeaderAfterADispatchHasFailed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var now func() time.Duration
	slow := Harm{"long jobs", func(w *world, n *node) func() {
		now, n.slower = func() time.Duration { return w.now }, 20
		return func() { n.slower = 0 }
	}}
	var since time.Duration
	var solves []time.Duration
	s := threeCentralSolves(5*time.Minute, Fault{At: Moment{Interval: 1}, Whom: AllReplicas, What: slow})
	s.Events = func(by pool.Party, e machine.Event) {
		switch {
		case by != pool.Replica(1) || e.Interval != 2:
		case e.Kind == machine.Disclosed || e.Kind == machine.Absent:
			since = now()
		case e.Kind == machine.Certified && since != 0:
			solves, since = append(solves, now()-since), 0
		}
	}
	play(t, s, onlyAbsent(2, reviser), keepsItsLeader)
	if len(solves) != 2 || solves[0] < 2*time.Second || solves[1] > solves[0]*5/4 {
		t.Error("the first solve and the last took", solves)
	}
}
