package gate

import (
	"context"
	"sync/atomic"
	"time"
)

// An Uplink is the line that all of a party's links and clients share.
//
// Each connection's TCP knows only itself. When hundreds send at once, they fill
// the queue of the router at the far end of the line, and a heartbeat waits
// behind all of it. If the line's rate is known, large frames are paced a little
// below it, so that this queue stays empty. Known or not, while rounds are
// running the clients get only a part of the line.
type Uplink struct {
	pace            *Budget // nil if the rate is not known
	guests, members *Budget
	thin            bool
	busyUntil       atomic.Pointer[time.Time]
}

// NewUplink returns the uplink of a line of this rate, or of unknown rate if that is 0.
func NewUplink(mbitS float64) *Uplink {
	u := &Uplink{thin: 0 < mbitS && mbitS < thickMbitS}
	bytesPerSecond := func(share float64) int { return max(1, int(share*mbitS*1e6/8)) }
	if mbitS > 0 {
		u.pace = NewBudget(bytesPerSecond(pacedShare), paceBurst)
	} else {
		mbitS = assumedMbitS
	}
	u.guests, u.members = NewBudget(bytesPerSecond(clientShare), time.Second), NewBudget(bytesPerSecond(clientShare), time.Second)
	u.SetBusy(false)
	return u
}

// SetBusy says that a round has just been sent or received, or that the rounds are over.
func (u *Uplink) SetBusy(busy bool) {
	var until time.Time
	if busy {
		until = time.Now().Add(busyFor)
	}
	u.busyUntil.Store(&until)
}

// Busy reports whether rounds are running. A nil Uplink is never busy.
func (u *Uplink) Busy() bool { return u != nil && time.Now().Before(*u.busyUntil.Load()) }

// Paced reports whether large frames must call Spend.
func (u *Uplink) Paced() bool { return u != nil && u.pace != nil }

// Spend waits until the line has room for n bytes. Names are served in rotation.
//
// Within a name, the farthest peer goes first. A round waits for the last answer, so the far ones, and the
// repair of whatever is lost on the way, should travel while the near peers are served. A peer can
// feign distance, but passes only those who came less than maxHeadStart before it.
func (u *Uplink) Spend(ctx context.Context, name string, n int, roundTrip time.Duration) error {
	if !u.Paced() {
		return nil
	}
	return u.pace.spend(ctx, name, n, min(tripsAhead*roundTrip, maxHeadStart))
}

// Thin reports whether the line is known to be slower than packing is.
func (u *Uplink) Thin() bool { return u.thin }

func (u *Uplink) spendOnClient(ctx context.Context, member bool, name string, n int) error {
	if u.Busy() {
		budget := u.guests
		if member {
			budget = u.members
		}
		if err := budget.Spend(ctx, name, n); err != nil {
			return err
		}
	}
	return u.Spend(ctx, "clients", n, 0)
}

// Figures reports how often each of the uplink's budgets made a write wait.
func (u *Uplink) Figures() []Figure {
	figures := []Figure{u.guests.figure("guest_bytes"), u.members.figure("member_bytes")}
	if u.Paced() {
		figures = append(figures, u.pace.figure("rate"))
	}
	return figures
}
