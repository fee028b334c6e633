package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A secondRun is a party's second state machine at work in the idle time after one dispatch: on the advisory intervals
// of an outlook, or on a past interval for a correction. It has its own goroutines, inbox and log, and no disk.
// It shares only the links with the binding run: see second_links.go.
type secondRun struct {
	runTerms
	links // its own, with no connections
	outer *links
	begun time.Time
	acted bool // its agent has answered a round; this belongs to its loop

	ctx     context.Context
	end     context.CancelCauseFunc
	reached atomic.Uint64 // the newest interval that has its outcome

	mu    sync.Mutex
	feeds map[pool.Party]*feed
}

// runTerms say what a second run is for.
type runTerms struct {
	Pool       *pool.Pool // its own: see pool/second.go
	Base       pool.Base  // the binding dispatch that it follows
	Last       uint64     // its last interval
	correction pool.Hash  // zero for an outlook
}

// tag tells the run's frames from any other's in a link's queue.
func (t *runTerms) tag() uint64 { return binary.BigEndian.Uint64(t.Pool.Current().Hash[:]) | 1 }

// name is for the log.
func (t *runTerms) name() string {
	if t.correction.IsZero() {
		return "outlook"
	}
	return "rerun"
}

// These are why a second run ends.
var (
	errRunOver  = errors.New("it is complete")
	errRunLate  = errors.New("the next opening is near")
	errRunStale = errors.New("the pool has moved on")
	errRunLeft  = errors.New("it goes on without this region")
)

// A recess is the idle time after one dispatch. Every second run ends with its recess.
type recess struct {
	after pool.Base
	known *pool.Roster // the newest that the binding run had when it began
	ctx   context.Context
	end   context.CancelCauseFunc

	reruns reruns
}

// beginRecess returns nil if its time is up already. heed is as in reruns.
func (h *host) beginRecess(ctx context.Context, after pool.Base, now time.Time, heed heedFunc) *recess {
	p := h.pool.Load()
	left := p.Current().Settings.IdleEnds(after.Interval + 1).Sub(now)
	if left <= 0 {
		return nil
	}
	s := &recess{after: after, known: p.Newest(), reruns: reruns{heed: heed}}
	s.ctx, s.end = context.WithCancelCause(ctx)
	late := time.AfterFunc(left, func() { s.end(errRunLate) })
	context.AfterFunc(s.ctx, func() {
		late.Stop()
		h.recess.CompareAndSwap(s, nil)
	})
	h.recess.Store(s)
	return s
}

// endRecess ends the recess, if there is one, as soon as the binding run has anything to do.
// p is nil if that has no machine. busy says that it has an interval open, whatever the clock has said.
func (h *host) endRecess(p *pool.Pool, committed uint64, busy bool) {
	if s := h.recess.Load(); s != nil && (p == nil || p.Newest() != s.known || committed != s.after.Interval || busy) {
		s.end(errRunStale)
	}
}

// newSecondRun makes one, to which the links pass nothing yet.
func (h *host) newSecondRun(s *recess, terms runTerms) *secondRun {
	self := h.self.Member()
	o := &secondRun{runTerms: terms, outer: &h.links, begun: time.Now(), feeds: map[pool.Party]*feed{}, links: links{
		self: self, inbox: newInbox(), spawn: h.spawn, log: newEventLog(slog.New(slog.DiscardHandler), self),
	}}
	o.pool.Store(terms.Pool)
	o.reached.Store(terms.Pool.Current().FirstInterval - 1)
	o.ctx, o.end = context.WithCancelCause(s.ctx)
	context.AfterFunc(o.ctx, func() { o.dropQueued(0) }) // at once, though a step may be under way
	return o
}

// finish ends the run, once its loop has returned.
func (o *secondRun) finish(err error) {
	o.end(err)
	if why := context.Cause(o.ctx); o.reached.Load() < o.Last && !errors.Is(why, context.Canceled) {
		o.outer.log.Info("the "+o.name()+" has ended early", "after", o.Base.Interval, "reached", o.reached.Load(), "why", why.Error())
	}
}

// guard runs some of the run's work on a goroutine. A fault in that ends only this run.
func (o *secondRun) guard(work func()) { o.outer.guard("the "+o.name()+" has failed", o.end, work) }

func (ls *links) guard(complaint string, end context.CancelCauseFunc, work func()) {
	ls.spawn(func() {
		defer func() {
			if cause := recover(); cause != nil {
				ls.log.Error(complaint, "error", fmt.Sprintf("%s: %v\n%s", machine.Panicked, cause, debug.Stack()))
				end(errors.New(machine.Panicked))
			}
		}()
		work()
	})
}

// emit lets out what a step of the run's machine has said. committed is as in host.emit.
func (o *secondRun) emit(out *machine.Output, committed uint64) {
	for _, e := range out.Events {
		level := slog.LevelDebug
		if e.Kind == machine.Proved || e.Kind == machine.Refused { // the log is all that shows either
			level = slog.LevelWarn
		}
		o.outer.log.Log(o.ctx, level, "in the "+o.name(), "what", string(e.Kind), "for", e.Interval, "step", e.Round, "who", e.Party.String(), "detail", e.Detail)
	}
	if before := o.reached.Swap(committed); before < committed {
		o.dropQueued(committed)
		if before < o.Last && committed >= o.Last {
			o.outer.log.Info("the "+o.name()+" is complete", "after", o.Base.Interval, "elapsed_ms", time.Since(o.begun).Milliseconds())
		}
	}
	o.post(out.Send)
}
