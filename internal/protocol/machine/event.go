package machine

import "tieline.dev/tieline/internal/protocol/pool"

// An Event is something that a state machine did or noticed, for logs, metrics
// and the record of a drill. Nothing in the protocol depends on events.
type Event struct {
	Kind     EventKind  `json:"event"`
	Interval uint64     `json:"interval,omitempty"`
	Round    uint64     `json:"round,omitempty"`
	Party    pool.Party `json:"party,omitzero"`  // whom it concerns, if not the reporter
	Digest   pool.Hash  `json:"digest,omitzero"` // of the header, dispatch, refusal or proof
	Detail   string     `json:"detail,omitempty"`
}

// An EventKind says what happened.
type EventKind string

// Events of both agents and replicas.
const (
	Rejoined EventKind = "rejoined" // it has caught up after a start
	Opened   EventKind = "opened"
	Saved    EventKind = "saved"
	Refused  EventKind = "refused"
	Noticed  EventKind = "noticed"  // it holds every replica's notice of the intervals up to this one
	Proved   EventKind = "proved"   // it holds a proof against Party
	Rejected EventKind = "rejected" // Party sent something bad that proves nothing
	Amended  EventKind = "amended"
	Trouble  EventKind = "trouble" // something that an operator should look at
)

// Events of agents.
const (
	Acted     EventKind = "acted"    // on a certified update
	Declined  EventKind = "declined" // its part of a dispatch failed its check
	Sealed    EventKind = "sealed"   // it passed, and the agent gave its share of the seal
	Confirmed EventKind = "confirmed"
	Withdrew  EventKind = "withdrew" // from an interval that its clock says is not open
	Claimed   EventKind = "claimed"  // the right to speak for its region; Detail says why
	Yielded   EventKind = "yielded"  // that right, to its other copy
	LeftOut   EventKind = "left_out" // of a saved dispatch; Detail has what the agent knows of the cause
)

// Events of replicas.
const (
	Following EventKind = "following" // Party's turn has begun; it may be the replica itself
	Deposed   EventKind = "deposed"   // the replica is done with Party's turn
	Recovered EventKind = "recovered" // a new leader took over an interval
	Certified EventKind = "certified"
	Absent    EventKind = "absent" // Detail says why Party is left out
	Returned  EventKind = "returned"
	Disclosed EventKind = "disclosed" // a certified round has asked the regions for their data
	Slow      EventKind = "slow"      // a solve or check took longer than the sum of the time limits allows for
	Receipted EventKind = "receipted"
)

// Panicked begins the detail of a Trouble event for a job that has panicked.
const Panicked = "a solve or check met a fault in the program"
