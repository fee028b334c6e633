package main

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
)

// The garbage that a process of agents may build up between collections, as a
// percentage of what it keeps, and in bytes for each agent.
const (
	leastGarbagePercent, mostGarbagePercent = 50, 400
	garbagePerAgent                         = 8 << 20
)

// sizeAgentHeap sets the collector's pace around the start of some agents, unless the
// operator has. In a small pool they keep so little that Go would collect several
// times an interval. In a large one the roster alone takes tens of megabytes, and
// the same percentage would multiply that.
func sizeAgentHeap(agents int) (started func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	debug.SetGCPercent(leastGarbagePercent)
	return func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(live)
		percent := 100 * agents * garbagePerAgent / int(live[0].Value.Uint64()+1)
		debug.SetGCPercent(min(max(percent, leastGarbagePercent), mostGarbagePercent))
	}
}

// sizeReplicaHeap does the same for a replica, which keeps about 100 kB for each agent.
// It may take four times that, down to twice in a pool of 6,000.
func sizeReplicaHeap(agents int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(min(max(600_000/agents, 100), 300))
	}
}
