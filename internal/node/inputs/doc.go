// Package inputs is the store of one region's loads, offers, ramp rates, telemetry, outages, ratings and interface
// limits. It has no HTTP and polls nothing: requests come from package operator, and files from package spool.
// What it accepts is kept in the region's vault, at the replicas.
//
// An input is a change that holds from its interval on. For each bus, generator and branch the change with the newest
// interval counts; within one interval, the API's. Telemetry is the exception: it holds for its own interval alone.
//
// A dispatch says from which interval each region's loads date, and calls it stale unless that is its own. An operator
// with nothing to change says so by putting {} for the interval, or by repeating any one load under its number.
//
// In reading order:
//
//	store.go     the states that a run goes through
//	contents.go  what the vault holds, and under which keys
//	book.go      how changes get there, and are confirmed
//	given.go     requests, and admit.go, room.go and prune.go: which are taken and kept
//	filed.go     files, and cancelled.go: what older ones would undo
//	waiting.go   far rows for which the vault has no room
//	bid.go       what an interval opens with, and commitment.go: how the region is bound to that
//	rivals.go    an interval that is bid more than once
//	disclosed.go a bid that an earlier run showed the replicas
//	contest.go   an interval that an earlier run may have bid, in a pool on demand
//	setup.go     the region's file and the settings, which the vault keeps too
//	loss.go      a vault that lacks a confirmed change, as count.go, vouch.go or legacy.go may show
//	format3.go   a run before or after this one that is of the last format's program
//	read.go      reading back, by lookup.go and archive.go
//
// bounds.go and rejected.go hold inputs to what the operator thinks plausible. outlook.go holds the
// region's next file until its time. inforce.go says which inputs count under a file, and uncounted.go names the rest.
// lowered.go holds old offers to a lower rating, and arrivals.go awaits the inputs for what another owner had.
// convert.go reads the inputs of earlier formats, by earlier_notes.go, and aside.go keeps those that it takes out.
// offers.go keeps the pool's offer cap and floor. warnings.go and telemetry.go say what the
// operator should look at.
package inputs

import "time"

const (
	// MaxBytes bounds one request, the files together, and all that is kept of what the API was given.
	MaxBytes = 16 << 20
	// MaxAhead bounds the intervals to come that the API was given inputs for: two weeks' worth.
	MaxAhead = 4096
	// comingIntervals is how many of the next intervals always have room. It is more than one
	// because a feed may send an interval's inputs just before the one before it opens.
	comingIntervals = 2
	// scarceRevisions is how often a list may change in an interval, once the quota is nearly used up.
	scarceRevisions = 3
	// KeptWhole is how many past intervals' inputs stay at hand exactly as they were
	// given, so that a late retry is still recognised as one.
	KeptWhole = 4
	// maxMissed is how many intervals that have passed without the region stay so too: a day's worth.
	maxMissed = 288
	// KeptRejections are remembered, each with maxReasonBytes of its reason.
	KeptRejections, maxReasonBytes = 20, 500
	// confirmPatience is how long a change waits for the agent to catch up, and for the replicas to store it.
	confirmPatience = 20 * time.Second
)
