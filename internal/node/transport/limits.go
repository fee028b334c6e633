package transport

import (
	"cmp"
	"context"
	"time"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/network"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/sleep"
	"tieline.dev/tieline/internal/trace"
)

const (
	defaultMaxFrameBytes = 4 << 20
	defaultMaxQueueBytes = 16 << 20

	// A read limit lets a peer that has been quiet send this much time's worth at once.
	burst = 4 * time.Second
	// However short a peer says its IdleTimeout is, it gets no more keepalives than this.
	minKeepalivePeriod = 20 * time.Millisecond

	// unsentBytes is about how much may wait in the kernel, beyond what TCP has in flight.
	unsentBytes = 16 << 10
	// A write's batch grows to maxBatchBytes, and starts again from one chunk
	// whenever the kernel has taken longer than slowWrite to make room.
	firstBatchBytes, maxBatchBytes = 8 << 10, 64 << 10
	slowWrite                      = 20 * time.Millisecond
	// grantBytes is the most that a link takes of a paced uplink in one turn.
	grantBytes = 16 << 10
	// backgroundGrantBytes is the most for what no round waits for, while rounds are running. Lanes order only one link's frames.
	// Without this, a region's inputs on their way to two witnesses would take two thirds of its line from its report.
	backgroundGrantBytes = grantBytes / 16
	// backgroundWindowBytes bounds the history in flight while rounds are running,
	// and so what it can add to any queue on the way: 20 ms at 100 Mbit/s.
	backgroundWindowBytes = 256 << 10

	// resendMargin is the least that TCP adds to a round trip before it takes a packet for lost, in
	// place of Linux's 200 ms. The other end delays an acknowledgement for at most half of it.
	resendMargin = 20 * time.Millisecond
	// watchEvery is how often a dialler looks whether TCP is backing off.
	watchEvery = 400 * time.Millisecond
	// answerWait is the old link's head start over a spare.
	answerWait   = 150 * time.Millisecond
	spareTimeout = 4 * time.Second
	// A lost connection request is better made afresh than left to TCP's backoff.
	connectEvery     = 200 * time.Millisecond
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// An honest handshake is about 2 kB each way. TLS by itself would buffer 256 kB.
	maxHandshakeBytes = 8 << 10
	// Handshakes in a second, for all strangers together and for each member.
	strangerHandshakes, memberHandshakes = 50, 20
	// knockMemory is how long a member's next knock must have a later stamp.
	knockMemory = 10 * time.Second
	// A member's newest connections win: the old ones may be what is left of a crash.
	maxHandshakesPerKey, maxLinksPerKey = 2, 2

	minBackoff = 20 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
)

// Limits bound what a peer can cost this end of a link. The two ends may differ.
type Limits struct {
	// MaxFrameBytes is the largest frame to receive; a larger one closes the
	// link. 0 means 4 MiB.
	MaxFrameBytes int
	// Admit, if set, is asked about each frame that is not empty, as soon as its first byte is
	// known. A frame that it refuses is read and thrown away, and the link goes on.
	Admit func(first byte, bytes int) bool
	// MaxUnfinishedBytes, if set, bounds the frames that are arriving at once. A new frame
	// that breaks it has the others thrown away as far as need be, the least urgent first.
	MaxUnfinishedBytes func() int
	// MaxQueueBytes bounds what has been given to Post but not yet to the
	// network. An empty queue takes one frame of any size. 0 means 16 MiB.
	MaxQueueBytes int
	// These throttle a flooding peer by not reading, so nothing is lost and it
	// is the peer's queue that fills. Four seconds' worth may come at once.
	// 0 means no limit.
	ReadBytesPerSecond, ReadFramesPerSecond int
	// IdleTimeout closes the link when Receive has waited this long for a byte.
	// The peer learns it in the handshake and sends keepalives by itself, so a
	// link that is merely quiet stays up. 0 means never.
	IdleTimeout time.Duration

	// Trace, if set, gets a record of each frame that is sent. Describe must then say there what the frame is, and for whom.
	Trace    *trace.Log
	Describe func(r *trace.Record, frame []byte)

	// Format, if set, gives the format in which this end speaks. It is asked at each handshake.
	Format func() int

	// Network, if set, is what this end dials over, in place of TCP.
	Network network.Network
	// Uplink, if set, is the line that this link shares with others. Those with
	// the same Share take one turn on it between them.
	Uplink *gate.Uplink
	Share  string
	// Pack says that the line is thin enough to be worth packing for. Either end packs once the other has.
	Pack bool
	// PackedInBytes and PackedOutBytes bound the packed frames that each direction remembers. A peer that
	// sends more than PackedInBytes allows closes the link. With 0, nothing is packed that way.
	PackedInBytes, PackedOutBytes int
	// Watch, if set, hears what becomes of each frame that is posted. It is called
	// under the link's lock.
	Watch func(frame []byte, fate outbox.Fate)
}

func (lim Limits) withDefaults() Limits {
	lim.MaxFrameBytes = cmp.Or(lim.MaxFrameBytes, defaultMaxFrameBytes)
	lim.MaxQueueBytes = cmp.Or(lim.MaxQueueBytes, defaultMaxQueueBytes)
	return lim
}

// throttle spends n units of a read limit, and waits until they are within it.
func throttle(ctx context.Context, b *gate.Bucket, n int) {
	if b.PerSecond <= 0 {
		return
	}
	if wait := b.Spend(n); wait > 0 {
		sleep.For(ctx, wait)
	}
}
