package limits

import (
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// This file adds the time limits up, to show that an interval is saved by its deadline: see "The sum" in docs/protocol.md.

// What the sum of the limits assumes, and how many answers it counts from the slowest region.
const (
	// SlowRegion is how late every answer of an honest region may be.
	SlowRegion = time.Second
	slowAnswer = SlowRegion + SlowRegion/20 // with a little to spare
	// RoundTime is a round with nobody late: two round trips of 40 ms, and the solve.
	RoundTime = 100 * time.Millisecond
	// Margin is left over when every other term of the sum is used up.
	Margin = time.Second
	// Refusing is what a new leader needs for a refusal, if the whole quorum is slow. It takes three
	// answers: that the agents follow it, their shares, and their confirmations.
	Refusing = 3 * (SlowRegion + RoundTime)
	// RefusingTurn is a leader's share once the refusal is due. The confirmations count even if its turn has ended.
	RefusingTurn = 2 * (SlowRegion + RoundTime)
	// StrikeLife is for how long it is held against an agent that it has had an interval refused.
	StrikeLife = 24 * time.Hour
	// Ending is what it takes to end an interval with a central solve of a real grid, if nobody is late.
	Ending = 4 * time.Second

	// PartiesInTheSum may hold an interval up: a hostile one, and one with an ordinary fault.
	PartiesInTheSum = 2
	// FlightsToRejoin are the messages of a restarted agent that come between its challenge and its result: its opening, and its data.
	FlightsToRejoin = 2
	// AnswersToEnd end an interval from any point: the answer that is under way, the region's
	// data, its result, and its share of the seal.
	AnswersToEnd = 4
	// AnswersToRestart are the last three of those, which a region gives again after a restart.
	AnswersToRestart = 3
	// AnswersToReseal are the last two, which all give again after a restart, or without a region.
	AnswersToReseal = 2
	// Dispatches may be needed once the pool hurries: the first, one after a hostile agent's restart,
	// one without that agent, and one after a fault. Each has a central solve and its check.
	Dispatches = 4
	// JobsToEnd are the solves and checks of the request for the data, the schedule and the dispatch.
	JobsToEnd = 6
)

// answer (1.15 s) is what the pool waits for an agent that takes all its allowed delay. A small pool
// may wait three times: for a slow region's share, for its report, and for a hostile agent after that.
func (t Timing) answer() time.Duration {
	if t.Small {
		return 3*t.AllowedDelay + RoundTime
	}
	return t.AllowedDelay + RoundTime
}

// LastCall (5.4 s) is how far into its share a leader may begin an update. The rest holds the results,
// an audit and the seal, with one answer to spare. If a small pool's share cannot hold those at their
// worst, it goes by a large pool's answers: shorter turns would only bring a hostile leader round sooner.
func (t Timing) LastCall() time.Duration {
	if t.Turn-4*t.answer() < t.Turn/3 {
		t.Small = false
	}
	return max(t.Turn-4*t.answer(), t.Turn/3)
}

// LastWait (49.55 s) is the last age at which a region can be left out, and the interval still be saved without it.
// That takes a solve and its check, the results, an audit and the seal. It is never before the pool hurries.
func (t Timing) LastWait() time.Duration {
	return max(t.GiveUp-t.LongestSolve()-(AnswersToReseal+1)*t.answer(), t.Hurry)
}

// Cutoff (36.85 s) is the last age from which a dispatch is sure to be made, if no agent holds it up any more. That leaves
// time for the bad leaders' shares, a grace, a solve and its check, and for results, an audit and a seal that are all but Tardy.
func (t Timing) Cutoff() time.Duration {
	return max(t.LastWait()-t.badLeaders*t.Turn-LongGrace-(AnswersToReseal+1)*Tardy, t.Hurry)
}

// HurryWith is Hurry for a pool in which every solve and check takes so long. It leaves time for the
// round that is under way, for the ending, and for one leader that wastes its share and four jobs.
//
// A short deadline has no room for that leader even with quick jobs. Such a pool must not hurry at
// once, so the jobs are counted back from two thirds of the deadline at the earliest.
func (t Timing) HurryWith(job time.Duration) time.Duration {
	latest := max(t.GiveUp-AnswersToEnd*t.answer()-t.Turn, 2*t.Deadline/3)
	return min(t.Hurry, latest-(2+JobsToEnd+4)*job)
}

// Reserve is the most that an interval can take once the pool hurries, with one hostile
// party, one ordinary fault and a slow region, if no audit is long.
func (t Timing) Reserve() time.Duration { return t.reserve(LongGrace) + t.forRejoining() }

// forSize is what large regions add to that: the work of each answer that is given or repeated, and one agent's bytes.
func (t Timing) forSize() time.Duration {
	const answers = AnswersToEnd + (Dispatches-1)*AnswersToReseal
	return answers*t.work + t.carrying
}

// HurryToAudit ends the rounds of an interval from which a region with a stand-in of so many bytes is absent. It leaves time
// for that region's audits, and for the fault of a second region, since an absence may last for hours.
// Only the audits may bring it before one leader's share ends. Hurrying sooner is of use only if all
// else adds up. And a pool that is held to many rounds would have to make a central solve of each.
func (t Timing) HurryToAudit(bytes int) time.Duration {
	if TransferTime(bytes) <= LongGrace || !t.Fits() || t.heldToRounds {
		return t.Hurry
	}
	latest := t.GiveUp - t.reserve(t.auditTravel(bytes))
	return min(latest-t.forRejoining(), max(latest-t.fault(), t.Turn+t.Silence*3/2))
}

func (t Timing) auditTravel(bytes int) time.Duration {
	return min(max(TransferTime(bytes), LongGrace), t.LongestAudit())
}

// Rejoining (2.1 s) is the allowance that a slow region needs from when it is first heard after a restart.
func (t Timing) Rejoining() time.Duration { return FlightsToRejoin * t.AllowedDelay }

// forRejoining is what the sum needs for that. A hostile agent takes it all. A faulty one that takes it stays in, which spares the pool an audit.
func (t Timing) forRejoining() time.Duration {
	return t.Rejoining() + max(t.Rejoining()-t.answer()-LongGrace, 0)
}

// RefusalShare is how long a leader has to refuse an interval, after so many others have failed to. It
// doubles only once one of those must have been honest, since the pool is then slower than the limits assume.
func (t Timing) RefusalShare(failed int) time.Duration {
	const mostDoublings = 4
	share := min(RefusingTurn, t.Objection+2*RoundTime)
	doublings := min(max(failed-int(t.badLeaders), 0), mostDoublings)
	return min(share<<doublings+lagsToCommit*t.lag, max(t.Turn, 2*share))
}

// fault is what a region that falls silent costs the pool.
func (t Timing) fault() time.Duration { return t.Patience + AnswersToReseal*t.answer() }

// reserve is Reserve if an audit's stand-ins take so long to travel, and nobody has to rejoin.
func (t Timing) reserve(travel time.Duration) time.Duration {
	reseal := AnswersToReseal * t.answer()
	fault := t.fault()
	// If the fault leaves its region absent, every dispatch after the first is audited. A hostile agent may draw each
	// audit out, but what it is given beyond the Objection comes out of one LongestAudit: see Register.Auditing.
	const audited = Dispatches - 1
	audits := audited*t.answer() + min(audited*travel, t.LongestAudit()+(audited-1)*t.Objection)
	hostileAgent := reseal + t.Allowance() + reseal + fault + audits
	// A witness that restarts times a hostile leader afresh.
	hostileLeader := t.Turn + max(fault+t.answer()+travel, t.Turn)
	work := AnswersToEnd*t.answer() + max(hostileAgent, hostileLeader)
	changes := 1 + work/t.LastCall()
	return work + t.forSize() + changes*RoundTime + Dispatches*t.LongestSolve() + Margin
}

// HasLargeRegion reports whether some region is given time for its work or its reports, beyond the allowed delay.
func (t Timing) HasLargeRegion() bool { return t.forSize() > 0 }

// Fits reports whether the limits add up: an interval is then saved in spite of one hostile
// party and one ordinary fault, with a slow region still in it.
func (t Timing) Fits() bool {
	return t.AllowedDelay > SlowRegion && t.Hurry+t.Reserve() <= t.GiveUp && t.LastCall()+4*t.answer() <= t.Turn
}

// ShortestDeadline is the least, in whole seconds, that Fits a pool with its other settings as
// they are. It is 0 if none does, which takes a patience that is too short for a slow region.
func ShortestDeadline(r *pool.Roster) time.Duration {
	settings := r.Settings
	for settings.DeadlineMs = 1000; settings.Deadline() <= 24*time.Hour; settings.DeadlineMs += 1000 {
		if timingOf(settings, r).Fits() {
			return settings.Deadline()
		}
	}
	return 0
}

// UsualDeadline is that of a new pool, unless it needs more.
const UsualDeadline = time.Minute

// DefaultDeadline is for a pool whose founders name none: the shortest that Fits, but at
// least the usual one. No deadline can be longer than the period, which they have chosen.
func DefaultDeadline(r *pool.Roster) time.Duration {
	deadline := max(ShortestDeadline(r), UsualDeadline)
	if r.Settings.OnDemand() {
		return deadline
	}
	return min(deadline, time.Duration(r.Settings.PeriodMs)*time.Millisecond)
}
