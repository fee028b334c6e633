package limits

import (
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// This file has the protocol's time limits: seven about networks, which are the
// same in every pool, and the eight of a Timing. Every other wait is worked out from those.
// None affects safety, only how soon the pool moves on.
const (
	// LongGrace is how long a round waits, after a quorum, for agents that have been keeping
	// up. Once an interval has lost its GraceBudget to such waits, a round waits ShortGrace.
	LongGrace  = 300 * time.Millisecond
	ShortGrace = 10 * time.Millisecond
	// Tick is how often a replica takes attendance, and meets one peer's requests.
	Tick = 25 * time.Millisecond
	// Heartbeat is how often replicas send their ReplicaStatus.
	Heartbeat = 100 * time.Millisecond
	// IdleHeartbeat is how often an agent sends its AgentStatus between intervals.
	IdleHeartbeat = time.Second
	// InFlight is the age below which a message may still be on its way, so
	// that a party's lacking it is no reason to send it again.
	InFlight = 150 * time.Millisecond
	// Retry is how long a party waits before it repeats itself, or asks again.
	Retry = 250 * time.Millisecond
)

const (
	// GraceBudget bounds the time that an interval loses to graces that end in nothing.
	GraceBudget = 2 * LongGrace
	// LongestStep is the longest gap between a replica's steps that counts as running. Any more was a pause.
	LongestStep = Retry
	// LongJob is how long a solve or check has taken when a replica tells its peers that it is at work.
	LongJob = Retry
	// Tardy is further beyond the allowed delay than a replica can put one answer, by withholding the round and then an audit's reply.
	Tardy = LongGrace + 2*Retry
	// DetourLife is the age at which a message that has come by a detour is stale. It holds a heartbeat, and a slow region's answer.
	DetourLife = 4 * IdleHeartbeat
)

// RetryOf is Retry for an agent's message of some size. Replicas that keep asking must not fill a
// thin line, so none gets a large message again until the line could have carried it to each.
func RetryOf(r *pool.Roster, bytes int) time.Duration {
	if !Large(r, bytes) {
		return Retry
	}
	return TransferTime(len(r.Replicas) * bytes)
}

// LongestResend is the longest wait before a replica sends an agent a round of some size again. The agent is
// charged for that wait, so it grows only until all the replicas' copies take under half of the slowest line.
func LongestResend(r *pool.Roster, bytes int) time.Duration {
	return max(2*Retry, 2*TransferTime(len(r.Replicas)*bytes))
}

// sendingToAll is how long a replica may need merely to send something to every agent.
func sendingToAll(agents int) time.Duration { return time.Duration(agents) * time.Millisecond / 2 }

// Paced lengthens, in a pool of over 500 agents, the wait before a replica repeats something that it may be sending to all of
// them. The repeats would otherwise delay the very answers that they ask for, until none came in time.
func Paced(wait time.Duration, agents int) time.Duration {
	return wait + max(sendingToAll(agents)-Retry, 0)
}

// NudgeAfter is how long an agent waits for the next step before it sends its
// AgentStatus. A large pool's agents wait longer, so that a slow step brings a replica no more of those than a quick one brings answers.
func NudgeAfter(agents int) time.Duration {
	const statusesPerS = 400
	return min(max(Retry+InFlight, time.Duration(agents)*time.Second/statusesPerS), IdleHeartbeat)
}

// AuditReplyWait is how long an agent waits for a small audit reply before it asks another
// replica. In a very large pool a witness takes longer to get the dispatch, and has
// thousands of audit requests to answer. Asking the others too would only triple those.
func AuditReplyWait(agents int) time.Duration { return max(LongGrace, sendingToAll(agents)) }

// Timing holds the limits that follow from a pool's deadline. The figures in the comments
// are for the usual 60 s, with three replicas and small regions. "The time limits" in docs/protocol.md adds them up.
type Timing struct {
	Deadline time.Duration
	// GiveUp (54.5 s) is how long after its opening an unsaved interval is
	// refused: early enough for the refusal to be read by the deadline.
	GiveUp time.Duration
	// Hurry (19.45 s) is when rounds that have led nowhere are ended with a central solve, and agents get no
	// more second chances. It leaves the Reserve, if the deadline is long enough.
	// The rounds alone end sooner while a large region is absent: see HurryToAudit.
	Hurry time.Duration
	// Turn (10 s) is a leader's share of the interval.
	Turn time.Duration

	// Patience (5 s) is how long a region may owe an answer that a quorum has
	// given. It leaves room for a machine that is gone for two seconds and then
	// has to restart.
	Patience time.Duration
	// AllowedDelay (1.05 s) is how late every one of an agent's answers may be, at no cost.
	AllowedDelay time.Duration

	// Silence (1 s) is how long a replica may go unheard before it counts as down.
	Silence time.Duration
	// LeaderSilence (1 s) is how long a leader may, before it loses its turn. Among over 2,000 agents one of its steps can take longer.
	LeaderSilence time.Duration
	// Idle (1.5 s) is how long a leader may leave the whole pool with nothing to do. It is
	// longer among more than 3,000 agents, where merely sending an update to all takes a while.
	Idle time.Duration
	// Objection (2 s) is how long a witness lets a leader go on with something
	// that an honest leader would have put right in one round trip.
	Objection time.Duration

	// Small says that the pool has no quorum without three of its agents: a hostile one,
	// a faulty one and a slow one. With the usual quorum it then has under ten.
	Small bool

	heldToRounds bool
	lag          time.Duration // see Lagging
	work         time.Duration // the largest region's WorkTime
	carrying     time.Duration // what an agent's large reports, lines and briefs may take once the pool hurries
	solve        time.Duration // see solveTime
	badLeaders   time.Duration // how many may lead one after another
}

// BenefitOfDoubt is how many times longer than Idle a leader may keep the pool waiting for
// a reason that the other replicas cannot confirm.
const BenefitOfDoubt = 5

// Stall (7.5 s) is that time, for the first leader of an interval.
func (t Timing) Stall() time.Duration { return BenefitOfDoubt * t.Idle }

// TimingOf works out a roster's limits.
func TimingOf(r *pool.Roster) Timing { return timingOf(r.Settings, r) }

func timingOf(settings pool.Settings, r *pool.Roster) Timing {
	deadline, agents, replicas := settings.Deadline(), len(r.Agents), len(r.Replicas)
	t := Timing{Deadline: deadline, Patience: PatienceOf(settings), Small: agents-r.Quorum() < 3}
	t.badLeaders = time.Duration(max(replicas/2, 1))
	t.solve = solveTime(settings, r)
	t.work = t.WorkTime(r.Extents.Widest.Buses)
	if Large(r, reportBytes(r.Extents.Widest)) {
		t.carrying = t.Patience
	}
	t.GiveUp = deadline - min(deadline/5, t.badLeaders*RefusingTurn+Refusing)
	t.AllowedDelay = max(t.Patience/5, min(t.Patience/2, slowAnswer))
	t.Silence = min(max(deadline/20, 5*Heartbeat), time.Second)
	t.Objection = max(min(deadline/10, 2*time.Second), t.Silence)
	t.LeaderSilence = max(t.Silence, min(sendingToAll(agents), t.Patience))
	t.Idle = max(t.Silence*3/2, t.LeaderSilence)
	// A share need not grow with a large grid's solves, since its clock stands for those: see turn.Watch.
	shared := max(deadline-Dispatches*t.beyondUsualSolve(), min(deadline, UsualDeadline))
	t.Turn = max(shared/time.Duration(max(replicas+1, 6)), min(deadline/2, 3*time.Second))
	// A central solve shows the replicas every region's data, so the rounds get more time than one bad leader can waste.
	// A large grid's cold start takes about as long as its central solve, and gets that too.
	// If that leaves no room even for small regions' reserve, little is gained by ending them early.
	t.Hurry = max(t.GiveUp-t.Reserve(), t.Turn+t.Objection+t.beyondUsualSolve())
	if t.Hurry+t.Reserve()-t.forSize() > t.GiveUp {
		t.Hurry = deadline / 3
	} else if deadline < UsualDeadline && !t.Fits() && fitsUsually(settings, r) {
		t.Hurry = t.GiveUp - t.Reserve() // large regions' time then comes out of the rounds
	}
	t.heldToRounds = settings.MinRounds > 0
	return t
}

func fitsUsually(settings pool.Settings, r *pool.Roster) bool {
	settings.DeadlineMs = UsualDeadline.Milliseconds()
	return timingOf(settings, r).Fits()
}

// StandInBytes guesses the size of a stand-in, with the outputs that it holds.
func StandInBytes(lines, ties int) int {
	const bytesPerBranch = 48
	return bytesPerBranch * (lines + ties)
}

// PatienceOf is a pool's own patience or else a twelfth of its deadline, up to 5 s. Only
// a short deadline gives more. A busy machine is late by a second, and so is a slow region,
// for which there is room from 19 s on.
func PatienceOf(settings pool.Settings) time.Duration {
	if settings.PatienceMs != 0 {
		return time.Duration(settings.PatienceMs) * time.Millisecond
	}
	deadline := settings.Deadline()
	return max(min(deadline/12, 5*time.Second), min(deadline/9, 2*slowAnswer), min(deadline/3, 1500*time.Millisecond))
}

// Takeover (1.5 s) is how long a region's speaker may be silent, or unable to bid, before its follower claims.
// That leaves the new speaker most of the patience. It is never less than a late heartbeat. A speaker that is at work is not silent.
func (t Timing) Takeover() time.Duration { return max(t.Patience*3/10, IdleHeartbeat+2*Retry) }

// Excuses reports whether a speaker may still say that it is busy, so far into a step and into a sync.
// The other copy would have the same to compute, but it has a disk of its own. So one that hangs loses the role within
// the patience. One whose syncs have been slow before is given longer, or two slow disks would pass the role to and fro.
func (t Timing) Excuses(step, sync, longestSync time.Duration) bool {
	return step < t.Deadline && sync < t.Patience/2+2*longestSync
}

// IntentLead is how long before an opening a speaker writes its intent to bid, so that its seal need not wait for that.
const IntentLead = 5 * time.Second

// Allowance (3.95 s) is how much lateness beyond the allowed delay an agent has for a whole interval.
func (t Timing) Allowance() time.Duration { return t.Patience - t.AllowedDelay }

// NoticeDelay (2 s) is how long a leader has to commit a refusal, before replicas that hear the agents give notice.
func (t Timing) NoticeDelay() time.Duration { return min(t.Objection, (t.Deadline-t.GiveUp)/2) }

// RestartPrice (0.4 s) comes out of the allowance of an agent that starts an interval over.
func (t Timing) RestartPrice() time.Duration { return t.Allowance() / 10 }

// RestingHeartbeat (0.2 s) is how often a replica sends its status while nothing else happens.
func (t Timing) RestingHeartbeat() time.Duration { return t.Silence / 5 }

// GoneWait (0.5 s) is how long a replica that has just started waits for the agents' links, before it names those that are away.
func (t Timing) GoneWait() time.Duration { return t.Silence / 2 }

// Absence (2.5 s) is how long a region must have been silent to be taken back when it speaks.
func (t Timing) Absence() time.Duration { return t.Patience / 2 }

// AwayWait (1.5 s) takes the place of the patience for a region that has been silent since the last interval left it out.
// One that starts within a second of the opening looks, until then, just like one that never does.
func (t Timing) AwayWait() time.Duration { return min(SlowRegion*3/2, t.Patience) }

// HelpAfter (0.26 s) is how late an agent is when the witnesses send it the round themselves.
func (t Timing) HelpAfter() time.Duration { return t.AllowedDelay / 4 }

// Slack is added to the waits of a pool in which the answers of a third of the agents come so far apart. There is none while
// a round takes no longer than the sum assumes. Nor is there in a small pool, whose third may be one hostile agent.
func (t Timing) Slack(spread time.Duration) time.Duration {
	if t.Small {
		return 0
	}
	return min(4*max(spread-RoundTime, 0), t.Patience)
}

// ClockError (1 s) is how far a witness lets the leader's clock be ahead of its own.
func (t Timing) ClockError() time.Duration { return min(t.Silence, t.Deadline/10) }

// Transfer is how long a witness waits for the leader to pass on a large report. The copies that
// faulty replicas could swallow, one after another, take at most two fifths of the patience.
func (t Timing) Transfer(bytes int, r *pool.Roster) time.Duration {
	faulty := time.Duration(max(len(r.Replicas)-r.Majority(), 1))
	return min(TransferTime(bytes)+LongGrace, t.AllowedDelay, t.Patience*2/5/faulty)
}

// LinesWait (15 s) is the most for which a large region's clock stands while its lines travel.
func (t Timing) LinesWait() time.Duration { return t.Deadline / 4 }

// LongestAudit (7 s) is the most that an audit's bytes are given to cross an agent's line.
func (t Timing) LongestAudit() time.Duration { return t.Objection + t.Patience }

// TransferTime is how long some bytes take on the slowest link that a pool allows for.
func TransferTime(bytes int) time.Duration {
	return time.Duration(bytes) * (time.Second / SlowestLinkBytesPerS)
}

// Large reports whether the witnesses' copies of a message would take longer on such
// a link than a round waits. Anything smaller goes to every replica at once, so that
// no one link can hold it up. But a pool that is held to many rounds sends those copies in
// each, and they may not take over a third of its deadline in all.
func Large(r *pool.Roster, bytes int) bool {
	copies := TransferTime(bytes * (len(r.Replicas) - 1))
	return copies > LongGrace || copies*time.Duration(r.Settings.MinRounds) > r.Settings.Deadline()/3
}
