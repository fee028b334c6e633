package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

// An outlook is a party's second state machine at work on the advisory intervals after one dispatch. It has its own
// goroutines, inbox and log, and no disk. It shares only the links with the binding run: see outlook_links.go.
type outlook struct {
	signer.Outlook
	links // its own, with no connections
	outer *links
	known *pool.Roster // the newest that the binding run had when it began

	ctx     context.Context
	end     context.CancelCauseFunc
	reached atomic.Uint64 // the newest interval that has its outcome

	mu    sync.Mutex
	feeds map[pool.Party]*feed
}

// These are why an outlook ends.
var (
	errOutlookOver  = errors.New("it is complete")
	errOutlookLate  = errors.New("the next opening is near")
	errOutlookStale = errors.New("the pool has moved on")
	errOutlookLeft  = errors.New("it goes on without this region")
)

// beginOutlook runs one until its time is up. run must return once the outlook's context has ended.
func (h *host) beginOutlook(ctx context.Context, terms signer.Outlook, now time.Time, run func(*outlook) error) {
	left := terms.Pool.Current().Ends().Sub(now)
	if left <= 0 {
		return
	}
	self := h.self.Member()
	o := &outlook{Outlook: terms, outer: &h.links, known: h.pool.Load().Newest(), feeds: map[pool.Party]*feed{}, links: links{
		self: self, inbox: newInbox(), spawn: h.spawn, log: newEventLog(slog.New(slog.DiscardHandler), self),
	}}
	o.pool.Store(terms.Pool)
	o.reached.Store(terms.Base.Interval)
	o.ctx, o.end = context.WithCancelCause(ctx)
	late := time.AfterFunc(left, func() { o.end(errOutlookLate) })
	context.AfterFunc(o.ctx, func() { // at once, though a step may be under way
		late.Stop()
		h.outlook.CompareAndSwap(o, nil)
		o.dropQueued(0)
	})
	h.outlook.Store(o)
	o.guard(func() {
		o.end(run(o))
		if why := context.Cause(o.ctx); o.reached.Load() < o.Last && ctx.Err() == nil {
			h.log.Info("the outlook has ended early", "after", o.Base.Interval, "reached", o.reached.Load(), "why", why.Error())
		}
	})
}

// guard runs some of the outlook's work on a goroutine. A fault in that ends only the outlook.
func (o *outlook) guard(work func()) {
	o.spawn(func() {
		defer func() {
			if cause := recover(); cause != nil {
				o.outer.log.Error("the outlook has failed", "error", fmt.Sprintf("%s: %v\n%s", machine.Panicked, cause, debug.Stack()))
				o.end(errors.New(machine.Panicked))
			}
		}()
		work()
	})
}

// yieldOutlook ends the outlook, if there is one, as soon as the binding run has anything to do.
// p is nil if that has no machine. busy says that it has an interval open, whatever the clock has said.
func (h *host) yieldOutlook(p *pool.Pool, committed uint64, busy bool) {
	if o := h.outlook.Load(); o != nil && (p == nil || p.Newest() != o.known || committed != o.Base.Interval || busy) {
		o.end(errOutlookStale)
	}
}

// emit lets out what a step of the outlook's machine has said. committed is as in host.emit.
func (o *outlook) emit(out *machine.Output, committed uint64, begun time.Time) {
	for _, e := range out.Events {
		level := slog.LevelDebug
		if e.Kind == machine.Proved || e.Kind == machine.Refused { // the log is all that shows either
			level = slog.LevelWarn
		}
		o.outer.log.Log(o.ctx, level, "in the outlook", "what", string(e.Kind), "for", e.Interval, "step", e.Round, "who", e.Party.String(), "detail", e.Detail)
	}
	if before := o.reached.Swap(committed); before < committed {
		o.dropQueued(committed)
		if before < o.Last && committed >= o.Last {
			o.outer.log.Info("the outlook is complete", "after", o.Base.Interval, "elapsed_ms", time.Since(begun).Milliseconds())
		}
	}
	o.post(out.Send)
}
