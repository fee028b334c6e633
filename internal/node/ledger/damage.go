package ledger

import (
	"cmp"
	"slices"
)

// maxDamaged bounds the spans of damage that are remembered, and the intervals
// that Damaged lists. What is forgotten, Get or Scrub will find again.
const maxDamaged = 1024

// A span is the intervals first to last. The zero span is empty.
type span struct{ first, last uint64 }

func (s span) overlaps(t span) bool { return s.first <= t.last && t.first <= s.last }

// including returns the smallest span that holds both.
func (s span) including(t span) span {
	if s == (span{}) {
		return t
	}
	return span{min(s.first, t.first), max(s.last, t.last)}
}

// spans are sorted and do not overlap.
type spans []span

func (all spans) without(cut span) spans {
	if !slices.ContainsFunc(all, cut.overlaps) {
		return all
	}
	var rest spans
	for _, s := range all {
		if s.first < cut.first {
			rest = append(rest, span{s.first, min(s.last, cut.first-1)})
		}
		if s.last > cut.last {
			rest = append(rest, span{max(s.first, cut.last+1), s.last})
		}
	}
	return rest
}

// note records the latest finding about some intervals.
func (l *Ledger) note(s span, intact bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.damaged = l.damaged.without(s)
	if !intact {
		at, _ := slices.BinarySearchFunc(l.damaged, s, func(a, b span) int { return cmp.Compare(a.first, b.first) })
		l.damaged = slices.Insert(l.damaged, at, s)
	}
	l.damaged = l.damaged[:min(len(l.damaged), maxDamaged)]
}

// Damaged lists, in order, the first 1,024 intervals that Open, Get or Scrub
// have found damaged and that have not been repaired.
func (l *Ledger) Damaged() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var intervals []uint64
	for _, s := range l.damaged {
		for n := s.first; n <= s.last && len(intervals) < maxDamaged; n++ {
			intervals = append(intervals, n)
		}
	}
	return intervals
}
