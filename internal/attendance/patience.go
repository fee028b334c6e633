package attendance

import (
	"fmt"
	"time"

	"tieline.dev/tieline/internal/protocol"
)

const (
	// witnessPercent is the part of each allowance after which a witness agrees.
	witnessPercent = 80
	// headStartPercent is the part of the patience after which the rounds go on
	// without a region that has not opened the interval, or has fallen silent.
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
		r.charge(i, now, elapsed, budget)
	}
	if r.heldUp {
		r.heldUpFor += elapsed
	}
}

// charge does that for one agent. budget is its second allowance.
func (r *Register) charge(position int, now, elapsed, budget time.Duration) {
	a := &r.agents[position]
	spared := a.spare(elapsed)
	oldest, inherited := a.seal, a.unsealed
	if len(a.debts) > 0 && (oldest == nil || a.debts[0].since < oldest.since) {
		oldest, inherited = &a.debts[0], a.unanswered
	}
	if a.silence = 0; oldest != nil {
		a.silence, a.owing = now-oldest.since+inherited, oldest.round
		a.owingSeal, a.missed = oldest == a.seal, a.missed || now-oldest.since >= goneWait
	}
	patience, headStart := r.timing.Patience, r.timing.Patience*headStartPercent/100
	lagging := a.silence // for how long the rounds could have done without it
	switch {
	case a.lives > 0:
		mute := r.mute(a, now)
		if mute >= headStart*witnessPercent/100 {
			a.silence = max(a.silence, mute)
		}
		lagging = mute - r.Transfer(position) // its heartbeats wait behind a large report
	case oldest == nil:
		return
	case a.gone || now-max(a.heardAt, r.deafAt) >= patience+protocol.IdleStanding:
		// It was gone before the opening, and not merely unheard while this replica's own links were down.
		patience, headStart = min(patience, goneWait), 0
	}
	a.late += min(elapsed-spared, max(a.silence-r.slackOf(position), 0))
	r.heldUp = r.heldUp || !a.out && a.silence > r.slackOf(position)
	a.mayBeOut = a.mayBeOut || a.silence >= patience*witnessPercent/100 || a.late >= budget*witnessPercent/100
	a.missing, a.mayLag = lagging >= headStart, a.mayLag || lagging >= headStart*witnessPercent/100
	switch {
	case a.out:
	case a.silence >= patience:
		r.leaveOut(position, a.owed(), now)
	case a.late >= budget:
		r.leaveOut(position, "its answers keep coming seconds after the others'", now)
	}
}

// HeldUp reports whether some agent is being charged for lateness. The leader is not
// charged for that time as well. The agents' allowances bound it, whoever leads.
func (r *Register) HeldUp() bool { return r.heldUp }

// TimeHeldUp is for how long that has been so, in all.
func (r *Register) TimeHeldUp() time.Duration { return r.heldUpFor }

// owed words the debt that the agent was last charged for.
func (a *agent) owed() string {
	switch {
	case a.owingSeal:
		return fmt.Sprintf("it gave no good share of the seal in round %d", a.owing)
	case a.owing == 0:
		return "it has not opened the interval"
	}
	return fmt.Sprintf("it has not answered round %d", a.owing)
}

// mute is for how long nothing at all has come from an agent that has been missed, or 0.
// An agent with nothing to answer still sends its Standing. So its patience runs from its
// last word, and regions that fall silent together share one, even if each is missed at a
// different step. Time in which the replica's own links may have been at fault does not count.
func (r *Register) mute(a *agent, now time.Duration) time.Duration {
	if !a.missed {
		return 0
	}
	return now - max(a.heardAt, r.deafAt)
}

// NeedsHelp reports whether this replica should send an agent what it owes an
// answer to, without being asked. That is early enough for an agent whom the
// leader starves to answer within the slack, so that it is charged nothing.
func (r *Register) NeedsHelp(position int) bool {
	return !r.agents[position].out && r.agents[position].silence > r.HelpAfter()
}

// HelpAfter is how late an agent is when it NeedsHelp.
func (r *Register) HelpAfter() time.Duration { return r.slack / 4 }
