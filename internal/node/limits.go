package node

import (
	"time"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	// A member's frames may hold only a window of its loop's inbox, and then it
	// waits. The window is counted in credits: a frame takes one, and one more
	// for each creditBytes, up to the whole window.
	windowCredits = 32
	creditBytes   = 64 << 10
	// badFramePause follows a frame that fails its checks, so that forgeries
	// cannot be sent as fast as they can be checked.
	badFramePause = 20 * time.Millisecond
	// Checking a member's frames gets at most this share of a core, beyond a burst for each part of its weight.
	// The spare core rests for so many times as long as it has worked. See ration.
	largestRation = 0.25
	rationBurst   = 500 * time.Millisecond
	spareRest     = 3
	// prepareWait is how long a link waits for a core on which to check a report. All regions' reports come at once, and
	// whatever gives up falls to the loop's one core. It is under half of the delay that costs an agent nothing.
	prepareWait = 500 * time.Millisecond
	// linger lets a party whose key was retired receive the amendment that says so.
	linger      = 100 * time.Millisecond
	idleTimeout = 5 * time.Second

	// A loop steps after so much input, even if more is waiting: see batchTime.
	leastBatchTime, mostBatchTime = 5 * time.Millisecond, limits.Heartbeat
	replicaTick                   = 10 * time.Millisecond
	// Between intervals an agent's only timers are the opening, which it wakes
	// for, and its nudges, which are slow. Thousands may share a machine.
	agentTick     = 50 * time.Millisecond
	idleAgentTick = 250 * time.Millisecond
	// The vault syncs, and the agent thinks ahead, in the step after an answer. By then the other agents of the process have sent theirs.
	afterAnswer = 10 * time.Millisecond

	rebuildPause = time.Second
	// A replica that disagrees about keys is visited this often, for at most this long.
	visitEvery, visitTimeout = time.Second, 20 * time.Second

	// A peer has a link, and while that is replaced a second one and a handshake.
	descriptorsPerPeer = 3
	// An agent keeps two folders open, and a file in each while it writes.
	descriptorsPerAgent = 4
	profilePlaces       = 4

	maxCalls = 256 // taken from the API for each step
	// callEvery is how often clients can make the loop pass the read barrier, or
	// describe itself, however many they are.
	callEvery   = 10 * time.Millisecond
	readTimeout = 3 * time.Second
	viewTimeout = time.Second

	// The scrub reads seven years of dispatches in half a day.
	scrubEvery   = time.Second
	scrubRecords = 16
	scrubRest    = time.Minute // between passes

	// complaintEvery is how often one kind of complaint about a party is logged.
	complaintEvery = 10 * time.Second
	shutdownGrace  = 2 * time.Second
)

// limitsFrom bounds what a party in this role can cost the other end of a link. The size of its
// frames follows from the roster: see links.limits.
func limitsFrom(peer, self pool.Role) transport.Limits {
	lim := transport.Limits{MaxFrameBytes: limits.MaxFrameBytes, MaxQueueBytes: 2 * limits.MaxFrameBytes, IdleTimeout: idleTimeout}
	switch {
	case peer != pool.ReplicaRole:
		lim.PackedInBytes = limits.PackedFromAgentBytes
		// An agent sends two frames a round: room for a thousand rounds a second.
		lim.MaxQueueBytes = limits.MaxQueuedForAgentBytes
		lim.ReadFramesPerSecond, lim.ReadBytesPerSecond = 2000, 2*limits.MaxQueuedForAgentBytes
	case self != pool.ReplicaRole:
		lim.MaxQueueBytes = 2 * limits.MaxQueuedForAgentBytes
		lim.ReadFramesPerSecond, lim.PackedOutBytes = 4000, limits.PackedFromAgentBytes
	default:
		lim.PackedInBytes, lim.PackedOutBytes = limits.PackedFromReplicaBytes, limits.PackedFromReplicaBytes
	}
	return lim
}
