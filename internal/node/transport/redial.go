package transport

import (
	"context"
	"time"

	"tieline.dev/tieline/internal/sleep"
)

// When packets are lost, TCP waits twice as long before each new try. So after a
// blackout of two seconds a link can stay dead for nearly two more, though a new
// connection would work at once. The dialling end therefore prepares a spare link
// as soon as TCP begins to back off, and uses whichever works first.
//
// It goes by TCP's own state, not by silence alone. A peer that is busy, or a
// line that is full, is silent too, and a new link would only lose what the old
// one had carried so far.

// A tcpState is what the kernel says of a connection's sending side.
type tcpState struct {
	inFlight   bool // something is sent and not acknowledged
	unsent     bool // something waits behind that
	backingOff bool // a timeout has passed, and nothing was acknowledged since

	roundTrip time.Duration // the shortest that it has seen
	resent    uint32        // packets, in all
}

// full reports whether the connection is working through a backlog.
func (s tcpState) full() bool { return s.unsent && !s.backingOff }

// awaitSpare returns a link that should replace l, or nil once l has ended. dial
// must ask wanted just before the step that makes the peer drop the old link.
func (l *Link) awaitSpare(ctx context.Context, dial func(ctx context.Context, wanted func() bool) (*Link, error)) *Link {
	for l.awaitBackOff() {
		// Each direction backs off by itself. Ours works again when TCP says so,
		// and the peer's when something arrives.
		heard := l.heard.Load()
		l.owe(ask)
		broken := func() bool { return l.heard.Load() == heard || stateOf(l.raw).backingOff }
		wanted := func() bool { return broken() && !stateOf(l.raw).full() }
		for sleep.For(l.life, answerWait) && broken() {
			if !wanted() {
				continue
			}
			attempt, cancel := context.WithTimeout(ctx, spareTimeout)
			spare, err := dial(attempt, wanted)
			cancel()
			if err == nil {
				return spare
			}
		}
	}
	return nil
}

// awaitBackOff reports false if the link ends first. It looks at the connection
// only while that is in use, so a quiet link costs nothing.
func (l *Link) awaitBackOff() bool {
	for {
		select {
		case <-l.wrote:
		case <-l.life.Done():
			return false
		}
		for active := true; active && sleep.For(l.life, sleep.Beat(watchEvery)); {
			select {
			case <-l.wrote:
			default:
				active = false
			}
			s := stateOf(l.raw)
			if s.backingOff {
				return true
			}
			active = active || s.inFlight || s.unsent
		}
	}
}
