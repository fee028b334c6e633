package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A Fault is one thing that goes wrong in a drill. In a scenario that was read
// from a file, Round is never 0, and a kill's Disk is never empty.
type Fault struct {
	Kind     Kind  `json:"kind"`
	Interval int   `json:"interval"`
	Round    Round `json:"round,omitempty"`

	// The target: Agents (region numbers), a Replica, or, for Slow, a Share of
	// all agents' messages. The leader's lies name their victims in Agents.
	Agents  []int   `json:"agents,omitempty"`
	Replica Replica `json:"replica,omitempty"`
	Share   float64 `json:"share,omitempty"`

	// The end: after ForS seconds if that is set, or else with LastInterval.
	ForS          float64 `json:"for_s,omitempty"`
	UntilInterval int     `json:"until_interval,omitempty"`

	DelayMS float64 `json:"delay_ms,omitempty"` // Slow only
	Disk    Disk    `json:"disk,omitempty"`     // Kill only
}

// A Kind says what a fault does.
type Kind string

// The kinds of fault.
const (
	Slow        Kind = "slow"         // the target's messages are late
	Cut         Kind = "cut"          // nothing gets to or from the target
	Pause       Kind = "pause"        // the target's process is stopped, then continued
	Kill        Kind = "kill"         // the target's process is killed, then restarted
	Equivocate  Kind = "equivocate"   // the leader signs a skewed update for some agents
	Skew        Kind = "skew"         // the leader signs one skewed update for all
	Censor      Kind = "censor"       // the leader ignores agents and tries to call them absent
	Tamper      Kind = "tamper"       // someone without a key alters what agents receive
	Replay      Kind = "replay"       // agents are sent an earlier update and certificate
	FalseReport Kind = "false_report" // agents claim an update that nobody signed
	DoubleSign  Kind = "double_sign"  // agents sign two reports for one round
	BadShare    Kind = "bad_share"    // agents send an invalid signature share
	DiskFull    Kind = "disk_full"    // the target's disk takes no writes, and it runs on
	Star        Kind = "star"         // the other replicas reach each other only through the target
	Usurp       Kind = "usurp"        // a replica tries to take the lead, keep it, and commit nothing
	Desert      Kind = "desert"       // the leader sends the final round to half of the agents, and falls silent
	Spoil       Kind = "spoil"        // agents answer at once, but withhold their result or their share of the seal
	Churn       Kind = "churn"        // agents answer at once, with values that never converge
	Inflate     Kind = "inflate"      // agents publish twice their true outputs
)

// lasting are the kinds that go on until their interval ends, if given no end.
var lasting = []Kind{Slow, Cut, Pause, Kill, Censor, DiskFull, Star, Usurp, Desert, Spoil, Churn, Inflate}

// A Disk is what a killed process finds when it restarts.
type Disk string

// The states of a disk.
const (
	DiskKept  Disk = "kept"
	DiskEmpty Disk = "empty"
	DiskOld   Disk = "old" // a copy taken at least one saved dispatch earlier
)

// A Round is a round's place in its interval, from 1, or a word below. It is not the
// number in the round's header, which may jump when a leader restarts.
type Round int

// The rounds that end an interval.
const (
	Final   Round = -1 - iota // the signing of the final digest
	Confirm                   // the confirming round, which follows it
)

// A Replica is a replica's number, from 1, or one of the words below, or 0 if
// the fault hits none.
type Replica int

// Replicas chosen by their role when the fault starts.
const (
	Leader Replica = -1 - iota
	Follower
	AllReplicas
)

// Words that stand for -1, -2 and so on.
var (
	roundWords   = []string{"final", "confirm"}
	replicaWords = []string{"leader", "follower", "all"}
)

// MarshalJSON writes a number or a word.
func (r Round) MarshalJSON() ([]byte, error) { return marshalWord(int(r), roundWords) }

// UnmarshalJSON reads a number from 1, "final" or "confirm".
func (r *Round) UnmarshalJSON(text []byte) error {
	return unmarshalWord(text, (*int)(r), "round", roundWords)
}

// MarshalJSON writes a number or a word.
func (r Replica) MarshalJSON() ([]byte, error) { return marshalWord(int(r), replicaWords) }

// UnmarshalJSON reads a number from 1, "leader", "follower" or "all".
func (r *Replica) UnmarshalJSON(text []byte) error {
	return unmarshalWord(text, (*int)(r), "replica", replicaWords)
}

func marshalWord(v int, words []string) ([]byte, error) {
	if v < 0 && -v <= len(words) {
		return json.Marshal(words[-v-1])
	}
	return json.Marshal(v)
}

func unmarshalWord(text []byte, v *int, field string, words []string) error {
	var word string
	switch {
	case string(text) == "null":
	case json.Unmarshal(text, &word) == nil && slices.Contains(words, word):
		*v = -1 - slices.Index(words, word)
	case json.Unmarshal(text, v) != nil || *v < 1:
		return fmt.Errorf("%s must be a whole number from 1, or one of %q", field, words)
	}
	return nil
}

// Delay is how late a Slow fault makes a message.
func (f Fault) Delay() time.Duration { return duration(f.DelayMS, time.Millisecond) }

// For is how long the fault lasts, or 0 if it does not end by the clock.
func (f Fault) For() time.Duration { return duration(f.ForS, time.Second) }

// LastInterval is the interval with which the fault ends, unless For is set.
func (f Fault) LastInterval() int { return max(f.Interval, f.UntilInterval) }

// StrikesOnce reports whether the fault is one act rather than a condition.
func (f Fault) StrikesOnce() bool {
	return f.ForS == 0 && f.UntilInterval == 0 && !slices.Contains(lasting, f.Kind)
}

func parseFault(text []byte, s Scenario, isRegion func(int) bool) (Fault, error) {
	var f Fault
	if _, err := decodeStrictly(text, &f); err != nil {
		return f, err
	}
	f.Round = cmp.Or(f.Round, 1)
	if f.Kind == Kill {
		f.Disk = cmp.Or(f.Disk, DiskKept)
	}
	for _, id := range f.Agents {
		if !isRegion(id) {
			return f, fmt.Errorf("there is no region %d", id)
		}
	}
	return f, f.validate(s)
}

func (f Fault) validate(s Scenario) error {
	if err := f.validateTarget(); err != nil {
		return err
	}
	switch {
	case f.Interval < 1 || f.Interval > s.Intervals:
		return fmt.Errorf("interval is %d, but must be from 1 to %d", f.Interval, s.Intervals)
	case f.UntilInterval != 0 && f.UntilInterval < f.Interval:
		return fmt.Errorf("until_interval %d is before interval %d", f.UntilInterval, f.Interval)
	case f.Round < Confirm:
		return fmt.Errorf("there is no round %d", f.Round)
	case f.Round == Confirm && !slices.Contains([]Kind{Slow, Cut, Pause, Kill}, f.Kind):
		return errors.New("only a slow, cut, pause or kill fault can start at the confirming round")
	case f.Replica < AllReplicas || int(f.Replica) > s.Replicas || f.Replica == Follower && s.Replicas == 1:
		return fmt.Errorf("there is no such replica among %d", s.Replicas)
	case !(f.ForS >= 0 && f.ForS <= maxSeconds):
		return fmt.Errorf("for_s is %g, but must be from 0 to %d", f.ForS, maxSeconds)
	case f.Kind == Slow && !(f.DelayMS > 0 && f.DelayMS <= 1000*maxSeconds):
		return errors.New("a slow fault needs a positive delay_ms, of a day at most")
	case f.Kind != Slow && f.DelayMS != 0:
		return errors.New("only a slow fault has a delay_ms")
	case !(f.Share >= 0 && f.Share <= 1) || f.Share > 0 && f.Kind != Slow:
		return errors.New("share must be from 0 to 1, and only a slow fault has one")
	case !slices.Contains([]Disk{"", DiskKept, DiskEmpty, DiskOld}, f.Disk) || f.Disk != "" && f.Kind != Kill:
		return errors.New(`disk must be "kept", "empty" or "old", and only a kill has one`)
	}
	return nil
}

func (f Fault) validateTarget() error {
	agents, replica, share := len(f.Agents) > 0, f.Replica != 0, f.Share != 0
	otherThanLeader := replica && f.Replica != Leader
	switch f.Kind {
	case Slow, Cut, Pause, Kill, DiskFull:
		if agents && replica || share == (agents || replica) {
			return fmt.Errorf("a %s fault needs exactly one target: agents, a replica or, if slow, a share", f.Kind)
		}
	case Star, Usurp:
		if agents || !replica || f.Replica == AllReplicas {
			return fmt.Errorf("a %s fault needs one replica as its target", f.Kind)
		}
	case Skew, Desert:
		if agents || otherThanLeader {
			return fmt.Errorf("a %s fault is the leader's doing and concerns everyone, so it takes no target", f.Kind)
		}
	case Equivocate, Censor, Tamper, Replay, FalseReport, DoubleSign, BadShare, Spoil, Churn, Inflate:
		if !agents || otherThanLeader {
			return fmt.Errorf("a fault of kind %s needs agents as its target", f.Kind)
		}
	default:
		return fmt.Errorf("there is no kind of fault called %.40q", f.Kind)
	}
	return nil
}
