// Package operator is the border between an agent and the company that runs it:
// loads, offers, ramp rates, telemetry, outages, ratings and interface limits go in, and
// the set points and prices in force come out. Nothing in it talks to the pool.
//
// Inputs come from the schedule.Files in the region's inputs
// folder, or over HTTP with the region's bearer token:
//
//	PUT /v1/regions/{region}/inputs/{interval}[?after={interval}]
//
// A request replaces only the lists that it has. GET and DELETE read them and take them back.
// docs/agent-openapi.yaml describes that and the rest of the API.
//
// Either way an input is a change that holds from its interval on. For each
// bus, generator and branch the change with the newest interval counts; within
// one interval, the API's. Telemetry is the exception: it holds for its own
// interval alone.
//
// A dispatch says from which interval each region's loads date, and calls it
// stale unless that is its own. An operator with nothing to change says so by
// putting {} for the interval, or by repeating any one load under its number.
package operator

import "time"

const (
	// maxInputBytes bounds the files together, and also all that is kept
	// of what the API was given.
	maxInputBytes = 16 << 20
	// smallBodyBytes is about what a connection holds anyway.
	smallBodyBytes = 64 << 10
	// maxAhead bounds the intervals to come that have inputs: two weeks' worth.
	maxAhead = 4096
	// keptWhole is how many past intervals' inputs stay exactly as they were
	// given, so that a late retry is still recognised as one.
	keptWhole = 4
	// So many rejections are remembered, each with this much of its reason.
	keptRejections, maxReasonBytes = 20, 500
	// consoleTurns is how many outcomes the consoles of one process may fetch and verify at
	// once. It is more than one browser asks for.
	consoleTurns = 8
	// confirmPatience is how long a change waits for the agent to catch up, and for the pool to store its note.
	confirmPatience = 20 * time.Second
	// keepAlive is how often an idle stream shows that it is still there.
	keepAlive = 15 * time.Second

	// PollEvery is how often to call Inputs.Poll.
	PollEvery = 500 * time.Millisecond
)
