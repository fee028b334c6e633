// Package waits keeps a replica's account of an interval: whom it awaited, for how long, and for what.
//
// An account is for people, and is only that replica's word. Nothing signs it, and nothing in the protocol
// depends on it. It cannot tell a slow party from a slow link, which may be the replica's own.
package waits

import (
	"errors"
	"regexp"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A Step is something that an interval waits for.
type Step string

// What agents are awaited for.
const (
	Opening      Step = "opening report"
	Signature    Step = "signature" // on a round's header
	Answer       Step = "answer"    // to a certified round
	Seal         Step = "seal"
	Confirmation Step = "confirmation"
	Quorum       Step = "quorum" // so many are silent that nothing can be asked
)

// What replicas are awaited for. A replica's own job goes by the name of its task, such as "solve".
const (
	NextRound  Step = "next round" // of the leader
	Check      Step = "check"      // of a witness
	Receipt    Step = "receipt"
	CatchingUp Step = "catching up"
	Pause      Step = "pause" // its process or its disk stood still
)

// What is put down to nobody.
const (
	Skeleton Step = "skeleton" // is being sent to the agents
	Pacing   Step = "pacing"   // the leader waits on a time limit, or for the pool to follow it
	Unseen   Step = "unseen"   // the interval was open before the replica knew
)

// These bound an account, whatever the pool's size.
const (
	MostAgents = 10
	mostWaits  = MostAgents + pool.MaxReplicas
	mostSteps  = 24
)

// An Account is one replica's word on one committed interval.
type Account struct {
	Led       bool  `json:"led"`        // it was the leader at the end
	ElapsedMs int64 `json:"elapsed_ms"` // from the opening until it had committed the outcome
	// Steps divide that time among what the interval was waiting for, the longest first.
	Steps []Spent `json:"steps"`
	// Awaited has the replicas that it waited for, and the MostAgents agents that it waited for longest. The longest wait is first.
	// Several parties may be awaited at once, so these do not add up.
	Awaited []Wait `json:"awaited"`
	// MoreLate counts the further agents that were over a grace behind a quorum.
	MoreLate int `json:"more_late"`
}

// Spent is the time that went on one step.
type Spent struct {
	Step Step  `json:"step"`
	Ms   int64 `json:"ms"`
}

// A Wait is all the time for which one party was awaited. For an agent it counts from when another had given the same answer.
type Wait struct {
	Party   pool.Party `json:"party"`
	Ms      int64      `json:"ms"`
	For     Step       `json:"for"`                // what took the most of that
	LateMs  int64      `json:"late_ms"`            // of an agent: the part in which a quorum had answered
	LeftOut bool       `json:"left_out,omitempty"` // the replica gave up on it
}

// A Word is what one replica gives when it is asked for its account.
type Word struct {
	Replica int    `json:"replica"`       // 0 if that is not known
	URL     string `json:"url,omitempty"` // where it was asked, unless it has served this itself
	// One of these is set.
	Account *Account `json:"account,omitempty"`
	Missing string   `json:"missing,omitempty"` // why there is none
}

// Words are the API's answer.
type Words struct {
	Interval uint64 `json:"interval"`
	Words    []Word `json:"words"`
}

// A step that this program does not know is still shown, so it must be plain words.
var stepName = regexp.MustCompile(`^[a-z ]{1,24}$`)

// Check holds a stranger's account to the form of an honest one. It cannot say that the account is true.
func (a *Account) Check() error {
	badStep := func(s Spent) bool { return s.Ms < 0 || !stepName.MatchString(string(s.Step)) }
	badWait := func(w Wait) bool { return w.Party.ID < 1 || w.LateMs < 0 || badStep(Spent{w.For, w.Ms}) }
	switch {
	case a.Steps == nil || a.Awaited == nil:
		return errors.New("the account lacks a list")
	case len(a.Steps) > mostSteps || len(a.Awaited) > mostWaits:
		return errors.New("the account is too long")
	case a.ElapsedMs < 0 || a.MoreLate < 0:
		return errors.New("the account has a negative figure")
	case slices.ContainsFunc(a.Steps, badStep) || slices.ContainsFunc(a.Awaited, badWait):
		return errors.New("the account has a malformed entry")
	}
	return nil
}
