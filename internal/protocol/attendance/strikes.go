package attendance

import (
	"cmp"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
)

// Agents that collude can use up any deadline, since each looks honest until its turn comes: see overrun.go. Only the past
// tells them apart. So an agent that holds up a refused interval after its cutoff gets a strike, and a later interval that
// is still unsaved at its cutoff goes on without that agent. Every further refusal then costs the colluders a strike, and they have few.
//
// An honest agent that fails just then gets a strike too. So one strike counts only in an interval that has overrun the sum.
// Two also count once the suspect has held it up. Colluders must be dropped before the third of them acts, so two others suffice
// if a strike came of an overrun. A pool in which no interval overruns the sum therefore never leaves a punctual region out.

// A record is what the register remembers of an agent from interval to interval.
type record struct {
	strikes  int
	struckAt time.Duration
	overran  bool // an interval in which it got one of them overran the sum
}

// strike is called once the interval's time is up.
func (r *Register) strike(now time.Duration) {
	var due []*agent
	for i := range r.agents {
		if a := &r.agents[i]; a.hinderedLate {
			due = append(due, a)
		}
	}
	if len(due) > r.roster.MaxAbsent() { // that is an outage, and no dispatch could leave them all out
		return
	}
	for _, a := range due {
		r.struck = true
		standing := a.record.standing(now)
		a.record = record{standing + 1, now, r.overrun() || standing > 0 && a.record.overran}
	}
}

// standing counts the strikes that have not lapsed.
func (c record) standing(now time.Duration) int {
	if now-c.struckAt > limits.StrikeLife {
		return 0
	}
	return c.strikes
}

// suspects lists the agents that the interval would go without after its cutoff, the last to get a strike first.
func (r *Register) suspects() (indices []int) {
	for i := range r.agents {
		a := &r.agents[i]
		strikes, heldUp := a.record.standing(r.tickedAt), a.hindered || a.record.overran && r.hindering >= limits.PartiesInTheSum
		if strikes > 1 && heldUp || strikes > 0 && r.overrun() {
			indices = append(indices, i)
		}
	}
	slices.SortStableFunc(indices, func(i, j int) int {
		return cmp.Compare(r.agents[j].record.struckAt, r.agents[i].record.struckAt)
	})
	return indices
}

// dropSuspects leaves out as many of them as the pool can do without, beside the regions that are out anyway.
// A witness agrees a little sooner, and to all of them.
func (r *Register) dropSuspects() {
	if r.age < r.timing.Cutoff()-r.timing.ClockError() {
		return
	}
	room := r.roster.MaxAbsent()
	for i := range r.agents {
		if r.agents[i].out {
			room--
		}
	}
	for _, index := range r.suspects() {
		a := &r.agents[index]
		a.suspected = true
		if a.out {
			continue
		}
		r.setDropped(index, room > 0 && r.age >= r.timing.Cutoff() && !r.recalled)
		room--
	}
}

func (r *Register) setDropped(index int, dropped bool) {
	a := &r.agents[index]
	if a.dropped == dropped {
		return
	}
	a.dropped, a.reason = dropped, ""
	if dropped {
		a.reason = "time is short, and it has lately held up an interval until that was refused"
	}
	r.changes = append(r.changes, Change{r.roster.Region(index), dropped, a.reason})
}
