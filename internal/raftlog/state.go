package raftlog

import (
	"errors"

	"tieline.dev/tieline/internal/wire"
)

// Bounds on a log. An honest one holds a few entries, all for one interval.
const (
	maxEntries = 512
	maxBytes   = 128 << 20
	maxTerm    = 1 << 39
)

// maxIndex is as far as a log may reach in a term. The bound rises with the
// term, so a liar that takes a log right up to it costs one election. A fixed
// bound would stop the pool for good.
func maxIndex(term uint64) uint64 { return min(term, maxTerm) << 24 }

// State is all of Raft's durable state. It is small enough to be stored, and
// handed to a peer, in one piece.
type State struct {
	Term, Vote, Commit  uint64
	BaseIndex, BaseTerm uint64 // the last entry that was compacted away
	Entries             []Entry
}

// An Entry is one entry of the log. A leader starts its term with an empty one.
type Entry struct {
	Term uint64
	Data []byte
}

// Initial is the state in which every replica of a new pool starts.
func Initial() State { return State{Term: 1, Commit: 1, BaseIndex: 1, BaseTerm: 1} }

// Last is the index and the term of the last entry.
func (s *State) Last() (index, term uint64) {
	if n := len(s.Entries); n > 0 {
		return s.BaseIndex + uint64(n), s.Entries[n-1].Term
	}
	return s.BaseIndex, s.BaseTerm
}

// Ahead reports whether s has a more up-to-date log than t, by Raft's rule.
func (s *State) Ahead(t *State) bool {
	sIndex, sTerm := s.Last()
	tIndex, tTerm := t.Last()
	return sTerm > tTerm || sTerm == tTerm && sIndex > tIndex
}

// overfull reports whether the log has outgrown its bounds.
func (s *State) overfull() bool {
	bytes := 0
	for _, e := range s.Entries {
		bytes += len(e.Data)
	}
	return len(s.Entries) > maxEntries || bytes > maxBytes
}

func (s *State) check() error {
	last, lastTerm := s.Last()
	if s.BaseIndex == 0 || s.BaseTerm == 0 || max(s.BaseIndex, last) > maxIndex(s.Term) || s.Term > maxTerm ||
		s.Commit < s.BaseIndex || s.Commit > last || lastTerm > s.Term {
		return errors.New("its indexes or terms are out of range")
	}
	term := s.BaseTerm
	for _, e := range s.Entries {
		if e.Term < term {
			return errors.New("its terms go backwards")
		}
		term = e.Term
	}
	return nil
}

func (s *State) Code(c *wire.Coder) {
	for _, n := range []*uint64{&s.Term, &s.Vote, &s.Commit, &s.BaseIndex, &s.BaseTerm} {
		wire.Uint(c, n)
	}
	wire.Each(c, &s.Entries, maxEntries, func(c *wire.Coder, e *Entry) {
		wire.Uint(c, &e.Term)
		c.Bytes(&e.Data)
	})
	if c.Decoding() {
		if err := s.check(); err != nil {
			c.Fail("not a Raft log: %w", err)
		}
	}
}
