package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Go lets garbage build up in proportion to what a process keeps. A party keeps so little that it
// would collect several times an interval, so it asks for a high proportion. But that would also
// multiply whatever a hostile member makes it keep. So the garbage has a bound in bytes as well.
const (
	leastGarbagePercent = 15
	// sharesOfGarbage is that bound for a small process: 32 MiB at forty regions.
	sharesOfGarbage = 4
	// A share grows with the square of the largest region, and what honest parties keep does not.
	mostGarbageBytes = 256 << 20
)

func garbageBytes(r *pool.Roster) int {
	return min(sharesOfGarbage*limits.PeerShare(r), mostGarbageBytes)
}

// A garbage is how much a process may build up between collections.
type garbage struct{ mostPercent, mostBytes int }

// percent is the collector's pace for a process that keeps so many bytes.
func (g garbage) percent(liveBytes int) int {
	return min(max(100*g.mostBytes/(liveBytes+1), leastGarbagePercent), g.mostPercent)
}

// allow sets the collector's pace now and after every collection, unless the operator has set it.
func (g garbage) allow() {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(g.percent(int(live[0].Value.Uint64())))
	runtime.AddCleanup(new([64]byte), garbage.allow, g) // which the next collection frees
}

// sizeAgentHeap sets the pace around the start of some agents, which it keeps frugal. In a large
// pool the roster alone takes tens of megabytes.
func sizeAgentHeap(agents int) (started func(*pool.Roster)) {
	const startPercent, mostPercent, bytesPerAgent = 50, 400, 8 << 20
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(startPercent)
	}
	return func(r *pool.Roster) {
		garbage{mostPercent, max(agents*bytesPerAgent, garbageBytes(r))}.allow()
	}
}

// sizeReplicaHeap does the same for a replica, which keeps about 100 kB for each agent.
// It may take four times that, but thousands of agents get no more garbage than 1,700 do.
func sizeReplicaHeap(r *pool.Roster) {
	const bytesPerAgent, mostBytes = 300_000, 2 * mostGarbageBytes
	agents := len(r.Agents)
	garbage{min(max(600_000/agents, 100), 300), max(min(agents*bytesPerAgent, mostBytes), garbageBytes(r))}.allow()
}
