package attendance

import (
	"fmt"
	"time"

	"tieline.dev/tieline/internal/protocol"
)

const (
	// witnessPercent is the part of each allowance after which a witness agrees.
	witnessPercent = 80
	// headStartPercent is the part of the patience after which the rounds begin
	// without a region that has not opened the interval.
	headStartPercent = 55
	// goneWait is all the patience that there is for a region that was gone
	// before it was asked. It lets one in whose link has only just come back.
	goneWait = 500 * time.Millisecond
)

// Tick charges each agent for the time since the last call, and leaves out those
// whose allowances are used up. age is how long the interval has been open.
//
// There are two allowances. One answer may be as late as the patience. And all
// answers together may be late, beyond the slack, by twice the patience, which
// stops an agent that is always nearly too late. An agent could still be as slow
// as the slack, and draw out the optimisation by other means. So as the deadline
// nears, the slack and the second allowance shrink until the rest is sure to fit.
func (r *Register) Tick(now, age time.Duration) {
	if !r.hurried && age > r.timing.Hurry {
		r.hurried = true
		for i := range r.agents {
			r.agents[i].late = 0
		}
	}
	elapsed, budget := now-r.tickedAt, 2*r.timing.Patience
	if r.tickedAt, r.slack = now, r.timing.SlackAt(age); r.hurried {
		budget = min(r.timing.Patience/2, (r.timing.GiveUp-r.timing.Hurry)/4)
	}
	if r.heldUp = false; !r.HearsQuorum(now) {
		r.deafAt = now
	}
	for i := range r.agents {
		a := &r.agents[i]
		spared := a.spare(elapsed)
		oldest, inherited := a.seal, a.unsealed
		if len(a.debts) > 0 && (oldest == nil || a.debts[0].since < oldest.since) {
			oldest, inherited = &a.debts[0], a.unanswered
		}
		if a.silence = 0; oldest == nil {
			continue
		}
		a.silence = now - oldest.since + inherited
		a.late += min(elapsed-spared, max(a.silence-r.slack, 0))
		r.heldUp = r.heldUp || !a.out && a.silence > r.slack

		patience, headStart := r.timing.Patience, r.timing.Patience*headStartPercent/100
		if r.gone(a, now) {
			patience, headStart = min(patience, goneWait), 0
		}
		a.mayBeOut = a.mayBeOut || a.silence >= patience*witnessPercent/100 || a.late >= budget*witnessPercent/100
		if a.lives == 0 {
			a.missing, a.mayLag = a.silence >= headStart, a.mayLag || a.silence >= headStart*witnessPercent/100
		}
		switch {
		case a.out:
		case a.silence >= patience:
			r.leaveOut(i, a.owed(oldest), now)
		case a.late >= budget:
			r.leaveOut(i, "its answers keep coming seconds after the others'", now)
		}
	}
	if r.heldUp {
		r.heldUpFor += elapsed
	}
}

// HeldUp reports whether some agent is being charged for lateness. The leader is not
// charged for that time as well. The agents' allowances bound it, whoever leads.
func (r *Register) HeldUp() bool { return r.heldUp }

// TimeHeldUp is for how long that has been so, in all.
func (r *Register) TimeHeldUp() time.Duration { return r.heldUpFor }

// Excuse says, for the next Tick, that an agent's answer is here but cannot be read
// until so many bytes of its topology have come. The agent has to send those to every
// replica, once for each change of its topology. Its clock stands for as long as that
// takes on the slowest link that a pool allows for, once in an interval, and never
// when the deadline is near.
func (r *Register) Excuse(position, bytes int) {
	need := time.Duration(bytes*len(r.roster.Replicas)) * (time.Second / protocol.SlowestLinkBytesPerS)
	if r.agents[position].allowance = min(need, r.timing.Deadline/3); r.hurried {
		r.agents[position].allowance = 0
	}
}

// spare makes the agent's debts younger by as much of elapsed as is excused.
func (a *agent) spare(elapsed time.Duration) time.Duration {
	spared := min(elapsed, a.allowance-a.excused)
	if a.allowance = 0; spared <= 0 || len(a.debts) == 0 {
		return 0
	}
	a.excused += spared
	for i := range a.debts {
		a.debts[i].since += spared
	}
	return spared
}

func (a *agent) owed(d *debt) string {
	switch {
	case d == a.seal:
		return fmt.Sprintf("it gave no good share of the seal in round %d", d.round)
	case d.round == 0:
		return "it has not opened the interval"
	}
	return fmt.Sprintf("it has not answered round %d", d.round)
}

// gone reports whether an agent has used up its patience by saying nothing at all,
// whatever it owed meanwhile. An agent with nothing to answer still sends its Standing,
// so regions that fall silent together share one patience, even if each is missed at a
// different step. One that has opened the interval is given the benefit of any time in
// which the replica's own links may have been at fault.
func (r *Register) gone(a *agent, now time.Duration) bool {
	if a.lives == 0 {
		return now-a.heardAt >= r.timing.Patience+protocol.IdleStanding
	}
	return now-max(a.heardAt, r.deafAt) >= r.timing.Patience+protocol.NudgeAfter(len(r.agents))
}

// NeedsHelp reports whether this replica should send an agent what it owes an
// answer to, without being asked. That is early enough for an agent whom the
// leader starves to answer within the slack, so that it is charged nothing.
func (r *Register) NeedsHelp(position int) bool {
	return !r.agents[position].out && r.agents[position].silence > r.HelpAfter()
}

// HelpAfter is how late an agent is when it NeedsHelp.
func (r *Register) HelpAfter() time.Duration { return r.slack / 4 }
