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
//	given.go     requests, and changes.go, admit.go, room.go and prune.go: which are taken and kept
//	filed.go     files, and cancelled.go: what older ones would undo
//	waiting.go   far rows for which the vault has no room
//	outlook.go   the region's next files, until their time
//	inforce.go   which inputs count under a file, and uncounted.go: how the rest are named
//	lowered.go   old offers under a lower rating, and arrivals.go: equipment from another owner
//	returns.go   equipment whose going was called off too late
//	bid.go       what an interval opens with, and commitment.go: how the region is bound to that
//	advisory.go  what it would open with, for the pool's outlook
//	rivals.go    an interval that is bid more than once
//	disclosed.go a bid that an earlier run showed the replicas
//	contest.go   an interval that an earlier run may have bid, in a pool on demand
//	following.go what a follower holds of its feed, until it speaks
//	setup.go     the region's file and the settings, which the vault keeps too
//	loss.go      a vault that lacks a confirmed change, as count.go, vouch.go or legacy.go may show
//	read.go      reading back, by lookup.go and archive.go, and holdings.go: reading a copy offline
//	convert.go   the inputs of earlier formats, by earlier_notes.go, and aside.go: those that it takes out
//	format3.go   a bid that format 3's program made
//
// bounds.go, jumps.go and rejected.go hold inputs to what the operator thinks plausible, and offers.go to the pool's
// cap and floor. warnings.go and telemetry.go say what the operator should look at.
//
// What needs no state is in three packages below this one: lists, plausible and bids.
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
