package bids

import (
	"iter"
	"slices"

	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// The agent keeps every write of its vault in files, for good. Not all of them lead to the vault's head: a run may have
// ended with writes that no replica took, and the vault may have been begun anew. The bids in those were made all
// the same, so the whole disk is the history. But only the head ever gives inputs that are in force.
//
// Every write says how far the intervals and their pruning had come. So an interval is found by bisection, with no index.

// ProgressKey is in every write, with its Progress.
const ProgressKey = "progress"

// A History reads the writes on an agent's disk. See vault.Reader.
type History interface {
	Relist() error
	Since(isLate func(vault.Write) (late, known bool)) iter.Seq2[vault.Write, error]
	At(write vault.Ref) (map[string][]byte, error) // the map is the caller's own
}

// Traces say where a disk has an interval.
type Traces struct {
	// Whole has, oldest first, the last write of each chain that has the interval opened and not yet pruned.
	Whole []vault.Ref
	// CutShort has the last write of each chain that ends just before it opens.
	CutShort []vault.Ref
	// Before is the write that the first to know of its opening builds on.
	Before vault.Ref
	Pruned bool    // some write has pruned it
	Gaps   []error // among those writes
}

// isFrom picks the writes that may be about an interval or a later one.
// A run may know of one opening fewer than the last did, but never of two.
func isFrom(interval uint64) func(vault.Write) (late, known bool) {
	return func(w vault.Write) (late, known bool) {
		p, known := progressOf(w)
		return p.Past+1 >= interval, known
	}
}

// Trace finds an interval in a history.
func Trace(h History, interval uint64) (t Traces) {
	var tip vault.Ref
	var at Progress
	endChain := func() {
		switch {
		case tip.IsZero():
		case at.Past >= interval:
			t.Whole = append(t.Whole, tip)
		default:
			t.CutShort = append(t.CutShort, tip)
		}
		tip, at = vault.Ref{}, Progress{}
	}
	for w, err := range h.Since(isFrom(interval)) {
		if err != nil {
			t.Gaps = append(t.Gaps, err)
			continue
		}
		if w.Before != tip {
			endChain()
		}
		p, known := progressOf(w)
		if !known {
			p = at
		}
		if p.Pruned >= interval {
			t.Pruned = true
			break
		}
		if at.Past < interval && len(t.Whole) == 0 {
			t.Before = w.Before
		}
		tip, at = w.Ref, p
	}
	endChain()
	return t
}

// progressOf fails only for a write of nothing.
func progressOf(w vault.Write) (p Progress, ok bool) {
	i := slices.IndexFunc(w.Changes, func(c vault.Change) bool { return c.Key == ProgressKey })
	ok = i >= 0 && wire.DecodeOwn(w.Changes[i].Value, &p) == nil
	return p, ok
}

// LastWrites is for a disk that ends well before an interval. It returns the last write of each of the newest chains.
func LastWrites(h History, interval uint64) (tips []vault.Ref) {
	for back := uint64(1); len(tips) == 0 && interval > 0; back *= 2 {
		interval -= min(back, interval)
		for w, err := range h.Since(isFrom(interval)) {
			if err == nil {
				tips = append(slices.DeleteFunc(tips, func(tip vault.Ref) bool { return tip == w.Before }), w.Ref)
			}
		}
	}
	return tips
}

// Progress says when a write was made.
type Progress struct {
	Pruned uint64 // up to here, inputs that were overruled may have been dropped
	Past   uint64 // the last interval that was known to have opened
}

// Code implements wire.Value.
func (p *Progress) Code(c *wire.Coder) {
	wire.Uint(c, &p.Pruned)
	wire.Uint(c, &p.Past)
}
