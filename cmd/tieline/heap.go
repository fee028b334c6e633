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
	garbagePerAgent                         = 12 << 20
)

// sizeHeap sets the collector's pace around the start of some agents, unless the
// operator has. In a small pool they keep so little that Go would collect several
// times an interval. In a large one the roster alone takes tens of megabytes, and
// the same percentage would multiply that.
func sizeHeap(agents int) (started func()) {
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
