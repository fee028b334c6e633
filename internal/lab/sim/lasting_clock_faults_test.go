package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

func TestAnAgentWhoseClockLeapsAheadStaysIn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	play(t, onTheClock(ClockJump(time.Hour), 100*time.Second), allSaved)
	play(t, onTheClock(ClockJump(5*time.Minute), 200*time.Second), allSaved) // it outlasts its probation
}

func TestAnAgentWhoseClockLeapsWithinOnePeriodStaysIn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, leap := range []time.Duration{20 * time.Second, 59900 * time.Millisecond, 65 * time.Second} {
		play(t, onTheClock(ClockJump(leap), 100*time.Second), allSaved)
	}
}

func TestALastingLeapOfEveryClockUsesUpNoFuture(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the ledger ends at`) {
		return
	}
	p := newHandPool(t, 4)
	p.reach(1, p.nodes...)
	p.unjudged = true
	for _, n := range p.nodes {
		n.skew = 10 * time.Minute
	}
	p.idle(70 * time.Second)
	if last, open := p.replicas[0].committed(), p.pool.Current().Settings.IntervalAt(epoch.Add(p.now)); last > open {
		t.Errorf("in interval %d the ledger ends at %d", open, last)
	}
}

func TestAPoolThatStartsOnClocksThatAreBehindGoesOnOnceTheyAreRight(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	startsOnClocksThatAreBehind(t, newHandPool(t, 4))
}

// In about one run of ten, the agents that started behind do not follow the correction.
func TestClocksThatStartBehindAreFollowedWhateverTheOrderOfMessages(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if openbug.Expect(t, `is not saved, though every clock has been right for five periods`) {
		return
	}
	for seed := uint64(1); seed <= 100 && !t.Failed(); seed++ {
		p := newHandPool(t, 4)
		p.rng = rand.New(rand.NewPCG(seed, 0))
		startsOnClocksThatAreBehind(t, p)
	}
}

func startsOnClocksThatAreBehind(t *testing.T, p handPool) {
	p.reach(1, p.nodes...)
	p.unjudged = true
	const outage = time.Hour
	for _, n := range p.nodes {
		p.stop(n, true)
	}
	p.after(outage, func() {}) // so that the agenda reaches that far
	p.idle(outage)
	behind := []*node{p.replicas[0], p.replicas[1], p.agents[0], p.agents[1]}
	for _, n := range behind {
		n.skew = -outage
	}
	for _, n := range p.nodes {
		p.start(n)
	}
	p.idle(5 * time.Second)
	for _, n := range behind {
		n.skew = 0
	}
	due := p.pool.Current().Settings.IntervalAt(epoch.Add(p.now)) + 5
	p.untilDeadline(due)
	if o := p.outcomeAt(p.replicas[2], due); o == nil || !o.Saved() {
		t.Errorf("interval %d is not saved, though every clock has been right for five periods", due)
	}
}
