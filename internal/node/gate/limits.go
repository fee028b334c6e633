package gate

import (
	"runtime"
	"time"
)

const (
	// baseDescriptors are kept for the store, the ledger, logs and listeners.
	baseDescriptors = 64
	// A connection holds up to about 60 kB, so memory sets the largest room.
	minPlaces, maxPlaces = 8, 1024

	// Grace is what a handshake and a request may take on a long link.
	Grace = time.Second

	// Requests in a second. Each costs tens of microseconds before it takes a turn.
	guestRequests, memberRequests = 2000, 10000
	// TLS handshakes in a second, for each worker. With RSA, one takes 1 to 2 ms.
	handshakesPerWorker = 250

	// So many guests, and as many members, may hold a large answer in memory.
	// answerGrace is how long one who holds few may be kept waiting by one who holds many.
	largeAnswers = 32
	answerGrace  = 3 * time.Second
	// stallGraces is how many graces a client may take over one piece while others wait.
	// Kernels show a slow reader's progress only in steps of some 100 kB, so this must allow for such a step.
	stallGraces = 5
	// deadlockGraces is how many graces a full room may go with no place coming free.
	deadlockGraces = 10

	// unsentBytes is how much of an answer may wait in the kernel. Its default is
	// megabytes, out of memory that the pool's links need too.
	unsentBytes = 64 << 10

	// pacedShare leaves room on a line for packet headers and for urgent frames.
	pacedShare = 0.9
	paceBurst  = 20 * time.Millisecond
	thickMbitS = 1000
	// A peer's head start on a paced line: one round trip for its answer, and one for a lost packet.
	tripsAhead, maxHeadStart = 2, 200 * time.Millisecond
	// While rounds run, guests get this share of the line, and members as much
	// again. If its rate is not known, it is taken to be what a replica should have.
	clientShare  = 0.125
	assumedMbitS = 100
	busyFor      = time.Second // after the last frame of a round

	maxHeaderBytes = 8 << 10
	headerTimeout  = 10 * time.Second
	requestTimeout = time.Minute
	idleTimeout    = 2 * time.Minute
	writeTimeout   = 30 * time.Second // for each piece of an answer
	pieceBytes     = 16 << 10
	acceptPause    = 20 * time.Millisecond
)

// Workers is how many requests may compute at once: a quarter of the cores.
func Workers() int { return min(max(runtime.GOMAXPROCS(0)/4, 1), 4) }

// Places sizes the rooms of a process whose own links and folders need so many
// descriptors. A process has at most four rooms of connections, and together
// they get half of what is left. The other half is for a pool that grows. If
// enough is false, the limit on open files is too low even without strangers.
func Places(needed int) (places int, enough bool) {
	places = (descriptorLimit() - baseDescriptors - needed) / 8
	return min(max(places, minPlaces), maxPlaces), places >= minPlaces
}
