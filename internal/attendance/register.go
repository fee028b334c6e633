// Package attendance decides which regions an interval goes on without.
//
// Each replica keeps its own register, and a region is left out only if a
// majority of the registers say so: the leader's, and those of the witnesses that
// countersign. An honest replica charges an agent only for answers that the
// replica itself has made sure it could give, so no leader can make one look late.
//
// Lateness is always measured from the moment at which a quorum had answered. A
// slow network or a busy machine delays everyone, and so makes nobody late.
package attendance

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A Register is one replica's account of the agents in one interval. Agents are
// named by their position in the roster.
type Register struct {
	roster *pool.Roster
	timing protocol.Timing
	agents []agent

	opening   Roll
	hurried   bool
	slack     time.Duration
	tickedAt  time.Duration
	deafAt    time.Duration // when the replica last heard less than a quorum
	heldUp    bool          // at the last Tick
	heldUpFor time.Duration
	settledBy time.Duration // see Adjusting
	graceLost time.Duration // in rolls that ended with someone still missing
	changes   []Change
}

// An agent is what the register holds of one.
type agent struct {
	heardAt   time.Duration
	gone      bool // it had its patience in the interval before, and has not been heard since
	lives     int  // how often it has opened the interval
	keepingUp bool
	missed    bool          // it has failed to give an answer since it was last heard
	awaited   time.Duration // by rolls, beyond their short grace

	debts     []debt        // the reports that it owes, oldest first
	seal      *debt         // a share of the seal that it owes
	silence   time.Duration // the age of the oldest of those, with what it inherited
	owing     uint64        // the round of the oldest, which is kept when that is cancelled
	owingSeal bool
	// An unpaid debt that is cancelled shortens the patience for the next one, or an
	// agent could start its clock afresh by restarting, or with each new dispatch.
	unanswered, unsealed time.Duration
	late                 time.Duration // all the time that it has owed something for more than the slack

	largeBytes int // the size of its newest report, if that is large: see Transfer
	// While its answer waits for its topology to arrive, its clock stands: see Excuse.
	allowance, excused time.Duration

	// The leader goes by the first two. A witness goes by the others, which come
	// sooner and are never taken back, so that it has made up its mind when asked.
	out, missing     bool
	mayBeOut, mayLag bool

	reason   string
	outAt    time.Duration
	atFault  bool // it has signed something that no honest agent does
	returned bool
}

// A debt is an answer that a quorum has given. Round 0 is the opening.
type debt struct {
	round uint64
	since time.Duration
}

// A Change is a region that has been left out, with the reason, or taken back.
type Change struct {
	Region int
	Out    bool
	Reason string
}

// New starts the register of an interval. From the one before, if any, it takes
// over only when each agent was last heard, and when this replica last heard no quorum.
func New(roster *pool.Roster, before *Register, now time.Duration) *Register {
	r := &Register{roster: roster, timing: protocol.TimingOf(roster), agents: make([]agent, len(roster.Agents)), tickedAt: now}
	r.slack = r.timing.Slack
	if before != nil {
		r.deafAt = before.deafAt
	}
	for i := range r.agents {
		r.agents[i] = agent{heardAt: now, keepingUp: true}
		if before == nil {
			continue
		}
		if j, ok := before.roster.Position(roster.Region(i)); ok {
			last := &before.agents[j]
			r.agents[i].heardAt, r.agents[i].gone = last.heardAt, last.out && now-last.heardAt >= r.timing.Patience/2
		}
	}
	return r
}

// Heard notes any message from an agent. One that was left out while it was
// silent is taken back, but only once, and not once the deadline is near, so that
// it cannot come and go until then.
func (r *Register) Heard(position int, now time.Duration) {
	a := &r.agents[position]
	if a.out && !a.atFault && !a.returned && !r.hurried && now-a.heardAt >= r.timing.Patience/2 {
		a.returned = true
		r.takeBack(position, now)
	}
	a.heardAt, a.missed, a.gone = now, false, false
}

// Recall takes back every region that has been heard since it was left out. The
// leader does so when there can be no dispatch without them.
func (r *Register) Recall(now time.Duration) {
	for i := range r.agents {
		if a := &r.agents[i]; a.out && !a.atFault && a.heardAt > a.outAt {
			r.takeBack(i, now)
		}
	}
}

func (r *Register) takeBack(position int, now time.Duration) {
	a := &r.agents[position]
	a.out, a.missing, a.missed, a.debts, a.seal = false, false, false, nil, nil
	a.silence, a.unanswered, a.unsealed, a.late = 0, 0, 0, 0
	if a.lives == 0 && r.opening.quorate {
		a.debts = []debt{{0, now}}
	}
	r.changes = append(r.changes, Change{Region: r.roster.Region(position)})
}

// Reported notes a good report on a round, which pays for all rounds up to it.
// A report of a new life cancels every debt, since the agent has forgotten what
// it was asked. It also sets the optimisation back, so lives are limited.
func (r *Register) Reported(position int, round uint64, newLife bool, now time.Duration) {
	r.Heard(position, now)
	a := &r.agents[position]
	before := a.unanswered
	if a.unanswered = 0; newLife && a.lives > 0 {
		a.unanswered = max(a.silence, before)
	}
	a.debts = slices.DeleteFunc(a.debts, func(d debt) bool { return newLife || d.round <= round })
	if a.silence, a.missing = 0, false; !newLife {
		return
	}
	a.seal, a.lives = nil, a.lives+1
	switch {
	case a.lives == 1:
		r.noteOpening(position, now)
	case a.lives >= protocol.MaxLives:
		r.Fault(position, fmt.Sprintf("it has started the interval over %d times", a.lives-1), now)
	case a.lives > 2 && r.hurried:
		r.leaveOut(position, "it keeps starting the interval over, and the deadline is near", now)
	}
}

// noteOpening enters an agent's first report. The pool has had to wait for that in any case.
// If the wait outlasted a grace, the agent is a known straggler, and gets no second one.
func (r *Register) noteOpening(position int, now time.Duration) {
	if r.enter(&r.opening, position, now); r.opening.QuorateFor(r.longGrace(&r.opening), now) {
		r.agents[position].keepingUp = false
	}
	if r.opening.count != r.roster.Quorum() {
		return
	}
	for i := range r.agents {
		if a := &r.agents[i]; a.lives == 0 {
			a.debts = []debt{{0, now}}
		}
	}
}

// Owe notes that an agent has not answered a round that a quorum has. Call it in
// rising order of rounds, and only if this replica can send the agent that round.
func (r *Register) Owe(position int, round uint64, now time.Duration) {
	if a := &r.agents[position]; len(a.debts) < protocol.MaxRounds {
		a.debts = append(a.debts, debt{round, now})
	}
}

// Forgive cancels an agent's debts for rounds, though not that for its opening.
func (r *Register) Forgive(position int) {
	a := &r.agents[position]
	a.debts = slices.DeleteFunc(a.debts, func(d debt) bool { return d.round > 0 })
}

// OweSeal says whether an agent owes a share of the seal of the final round with
// this number, which is 0 if no dispatch is being sealed. The debt dates from the
// first call that says so.
//
// A dispatch may be given up when this replica, as a witness, already agrees that the agent
// has had its time. The region is then out here too, or the replica would wait for it all over
// again if it came to lead.
func (r *Register) OweSeal(position int, round uint64, owes bool, now time.Duration) {
	a := &r.agents[position]
	if a.seal != nil && a.seal.round != round && a.silence >= r.timing.Patience*witnessPercent/100 {
		r.leaveOut(position, a.owed(), now)
	}
	if a.seal != nil && (!owes || a.seal.round != round) {
		a.seal, a.unsealed = nil, a.unsealed+max(now-a.seal.since-r.slack, 0)
	}
	if owes && a.seal == nil {
		a.seal = &debt{round, now}
	}
}

// Fault leaves a region out for the rest of the interval, at once.
func (r *Register) Fault(position int, reason string, now time.Duration) {
	if a := &r.agents[position]; !a.atFault {
		a.out, a.atFault = false, true
		r.leaveOut(position, reason, now)
	}
}

func (r *Register) leaveOut(position int, reason string, now time.Duration) {
	if a := &r.agents[position]; !a.out {
		a.out, a.mayBeOut, a.reason, a.outAt = true, true, reason, now
		r.settledBy = now + r.timing.Patience/2
		r.changes = append(r.changes, Change{r.roster.Region(position), true, reason})
	}
}

// Changes returns who has been left out or taken back since the last call.
func (r *Register) Changes() (changes []Change) {
	changes, r.changes = r.changes, nil
	return changes
}

// Out reports whether this replica, as leader, would leave a region out of the
// dispatch, and why.
func (r *Register) Out(position int) (out bool, reason string) {
	return r.agents[position].out, r.agents[position].reason
}

// Missing reports whether the leader should run the rounds without a region
// that has not opened the interval, or has fallen silent. The dispatch is then ready if the region does
// turn out to be absent, but must not be issued until then.
func (r *Register) Missing(position int) bool { return r.agents[position].missing }

// Agrees reports whether this replica, as a witness, lets a round leave a region
// out. It is stricter about a final round.
func (r *Register) Agrees(position int, final bool) bool {
	return r.agents[position].mayBeOut || r.agents[position].mayLag && !final
}

// HearsQuorum reports whether a quorum of the agents has been heard lately.
func (r *Register) HearsQuorum(now time.Duration) bool {
	count := 0
	for i := range r.agents {
		if now-r.agents[i].heardAt < protocol.IdleStanding+r.timing.Silence {
			count++
		}
	}
	return count >= r.roster.Quorum()
}

// AtFault reports whether a region is out for good.
func (r *Register) AtFault(position int) bool { return r.agents[position].atFault }

// Owes reports whether an agent owes an answer that a quorum has given.
func (r *Register) Owes(position int) bool {
	return len(r.agents[position].debts) > 0 || r.agents[position].seal != nil
}

// Awaits reports whether the next step is up to the agents, because too few have
// opened the interval, or because one that is not left out owes an answer.
func (r *Register) Awaits() bool {
	for i := range r.agents {
		if !r.agents[i].out && (r.Owes(i) || r.agents[i].missed) {
			return true
		}
	}
	return !r.opening.quorate
}

// AwaitsSeal reports whether an agent that is not left out owes a share of the seal.
func (r *Register) AwaitsSeal() bool {
	return slices.ContainsFunc(r.agents, func(a agent) bool { return !a.out && a.seal != nil })
}

// Adjusting reports whether a region has been left out so lately that the rounds have not
// had a fair chance to do without it. There is no time for that once the pool hurries.
func (r *Register) Adjusting(now time.Duration) bool { return now < r.settledBy && !r.hurried }

// Hurried reports whether the deadline is near.
func (r *Register) Hurried() bool { return r.hurried }

// Late reports whether an agent is holding up, or falling behind, the rest.
func (r *Register) Late(position int) bool {
	return !r.agents[position].keepingUp || r.agents[position].silence > protocol.LongGrace
}
