package node

import (
	"errors"
	"sync"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

// A heedFunc checks a summons, and runs its rerun to the end. Its error says why that could not begin.
type heedFunc func(*recess, *message.Summons) error

// reruns are those of one recess. Any replica may call for one, and a party heeds one summons from each.
// So a liar can neither crowd out another's, nor start many.
type reruns struct {
	heed heedFunc

	callers sync.Map // has the parties that have called
	runs    sync.Map // has each *secondRun, by its correction
}

// summoned takes a summons off a link's goroutine. A party ignores it until it has the dispatch that began that recess.
func (ls *links) summoned(from pool.Party, frame []byte) {
	s := ls.recess.Load()
	if s == nil || !from.IsReplica() || !message.IsSummonsAfter(frame, s.after.Interval) {
		return
	}
	if _, again := s.reruns.callers.LoadOrStore(from, true); again {
		return
	}
	ls.guardRerun(s, func() error {
		m, err := ls.verified(ls.pool.Load(), from, frame)
		if err != nil {
			ls.reject(from, err)
			return nil
		}
		return s.reruns.heed(s, m.(*message.Summons))
	})
}

// guardRerun gives a rerun a goroutine, and tells the operator if it cannot begin.
func (ls *links) guardRerun(s *recess, run func() error) {
	ls.guard("a rerun has failed", func(error) {}, func() {
		if err := run(); err != nil && !errors.Is(err, signer.ErrRerunTwice) && s.ctx.Err() == nil {
			ls.log.Warn("cannot take part in the rerun for a correction", "after", s.after.Interval, "error", err.Error())
		}
	})
}

// newRerun makes the second run for a correction, and has the links pass it its messages. p is the rerun's pool.
func (h *host) newRerun(s *recess, correction pool.Hash, p *pool.Pool) *secondRun {
	o := h.newSecondRun(s, runTerms{Pool: p, Base: s.after, Last: p.Current().FirstInterval, correction: correction})
	s.reruns.runs.Store(correction, o)
	return o
}

// rerunOf returns the one for a correction, or nil if the party has not joined it, or it has ended.
func (ls *links) rerunOf(correction pool.Hash) *secondRun {
	s := ls.recess.Load()
	if s == nil {
		return nil
	}
	if o, joined := s.reruns.runs.Load(correction); joined && o.(*secondRun).ctx.Err() == nil {
		return o.(*secondRun)
	}
	return nil
}
