package protocol

import "time"

// Sizes. Whatever a peer sends, these bound what a node keeps.
const (
	// MaxPeerFrameBytes bounds what a replica sends.
	MaxPeerFrameBytes = 256 << 20
	// MaxAgentFrameBytes bounds what an agent sends. A report holds a matrix
	// over the region's boundary, and a stand-in a row for each of its lines.
	MaxAgentFrameBytes = 32 << 20
	// MaxProofBytes bounds a proof. A liar chooses the size of its own lie, and
	// a record with the proofs that excuse a minority must still fit a frame.
	MaxProofBytes = 48 << 20
	// MaxReasonBytes bounds the text of a refusal.
	MaxReasonBytes = 1024
	// MaxRounds is the most rounds that a leader runs for one interval.
	MaxRounds = 2500
	// RoundWindow is how many recent rounds a party remembers. An answer to an
	// older round still informs the next update, but cannot end the interval.
	RoundWindow = 32
	// MaxRoundJump is how far past the last certified round a new one may lie.
	MaxRoundJump = 64
	// MaxUncertified is how many headers of one term an agent signs in a row
	// without seeing a certificate, so that a liar cannot use up round numbers.
	MaxUncertified = 4
	// MaxLives is how often an agent may start over within an interval.
	MaxLives = 8
	// MaxFinalTries is how often a leader goes back to the rounds because an
	// agent declined the dispatch. After that, declining counts as silence.
	MaxFinalTries = 3
	// A replica adopts a Raft term on the word of one other if it is at most
	// TermsPerSecond times the Unix time, or at most MaxTermJump past its own.
	// Such jumps come twice a second at most, so the clock outruns them.
	TermsPerSecond = 64
	MaxTermJump    = 8
	// MaxShownPerSecond is how many headers of one replica an agent shows the
	// others without signing them.
	MaxShownPerSecond = 32
	// HeadersKept is how many headers of each replica a party remembers, to
	// compare with those that turn up late.
	HeadersKept = 4096
	// FetchBytes is roughly how much history one Records message carries.
	FetchBytes = 4 << 20
	// FetchRecords is the most records that it carries.
	FetchRecords = 1024

	maxPathLength = 32
	maxBlobs      = 1 << 16
	maxAmendments = 1 << 16
)

// Times. None of them affects safety, only how soon the pool moves on.
const (
	// Patience is how long a leader waits for an agent, after a quorum of the
	// others has answered, before it calls the region absent. It leaves room
	// for a machine that is gone for two seconds and then has to restart.
	Patience = 5 * time.Second
	// LatePatience replaces Patience LateAfter the opening, so that an agent
	// that is always nearly that late cannot run out the deadline.
	LatePatience = 3 * time.Second
	LateAfter    = 20 * time.Second
	// HeadStartPercent is the part of its patience after which a leader begins
	// the rounds without a region that has not opened the interval, so that the
	// dispatch is ready if the region does turn out to be absent.
	HeadStartPercent = 55
	// WitnessPercent is the part of the leader's patience after which a
	// witness agrees, so that it has made up its mind when it is asked.
	WitnessPercent = 80

	// LongGrace is how long a round waits, after a quorum, for agents that
	// have been keeping up. GraceBudget bounds the time that an interval loses
	// to such waits that end in nothing; after that a round waits ShortGrace.
	LongGrace   = 300 * time.Millisecond
	GraceBudget = 600 * time.Millisecond
	ShortGrace  = 10 * time.Millisecond

	// IdleStanding is how often an agent sends its Standing between intervals.
	IdleStanding = 3 * time.Second
	// InFlight is the age below which a message may still be on its way, so
	// that an agent's lacking it is no reason to send it again.
	InFlight = 150 * time.Millisecond
	// Retry is how often a replica repeats itself to other replicas.
	Retry = 250 * time.Millisecond
	// AskAgain is how often a leader asks witnesses for answers that it lacks.
	AskAgain = 50 * time.Millisecond
	// AnswerEvery is how often a replica meets one peer's requests.
	AnswerEvery = 20 * time.Millisecond

	// Heartbeat is how often replicas send their Status.
	Heartbeat = 100 * time.Millisecond
	// LeaderTimeout is the silence after which a witness gives up on a leader.
	LeaderTimeout = time.Second
	// ForwardAfter is when a witness forwards a report that the leader has not
	// used. Not using it for ShutOutAfter more is censorship.
	ForwardAfter = time.Second
	ShutOutAfter = 2 * time.Second
	// StallTimeout is how long a witness lets a leader get nowhere. It exceeds
	// Patience, which is the longest that an honest leader waits.
	StallTimeout = 8 * time.Second
	// SealTimeout replaces it once every agent has approved the dispatch. It
	// leaves room for a second attempt with an agent that is a second late.
	SealTimeout = 3 * time.Second
	// Distrust is how long a witness shuns a leader that it has deposed
	// without proof: long enough for another to be elected.
	Distrust = 3 * time.Second
)

// NudgeAfter is how long an agent waits for the next step before it sends its
// Standing. Rounds take longer in a very large pool, and nudges would slow them
// further. It stays well below the patience of a witness, which answers them.
func NudgeAfter(agents int) time.Duration {
	return min(max(400*time.Millisecond, time.Duration(agents)*time.Millisecond/2), 1500*time.Millisecond)
}

// GiveUp is how long after its opening an unsaved interval is refused: early
// enough for the refusal to be read by the deadline.
func GiveUp(deadline time.Duration) time.Duration {
	return deadline - min(deadline/5, 4*time.Second)
}
