package main

import (
	"cmp"
	"slices"
	"sort"
)

// A span is from one time to another. All times here are in seconds.
type span struct{ from, to float64 }

func (s span) length() float64 { return max(s.to-s.from, 0) }

// spans are a union of spans: in order, and apart.
type spans []span

func union(list []span) (all spans) {
	slices.SortFunc(list, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range list {
		if n := len(all); n > 0 && s.from <= all[n-1].to {
			all[n-1].to = max(all[n-1].to, s.to)
		} else if s.length() > 0 {
			all = append(all, s)
		}
	}
	return all
}

// after leaves out the spans that are over by some time.
func (all spans) after(t float64) spans {
	return all[sort.Search(len(all), func(i int) bool { return all[i].to > t }):]
}

func (all spans) has(t float64) bool {
	rest := all.after(t)
	return len(rest) > 0 && rest[0].from <= t
}

// within is how much of a span they cover.
func (all spans) within(w span) (covered float64) {
	for _, s := range all.after(w.from) {
		if s.from >= w.to {
			break
		}
		covered += span{max(s.from, w.from), min(s.to, w.to)}.length()
	}
	return covered
}

// A tally adds up amounts by name.
type tally map[string]float64

func (t tally) add(other tally, weight float64) {
	for name, amount := range other {
		t[name] += amount * weight
	}
}

func (t tally) total() (sum float64) {
	for _, amount := range t {
		sum += amount
	}
	return sum
}

// ranked has the names, the largest amount's first.
func (t tally) ranked() (names []string) {
	for name := range t {
		names = append(names, name)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(t[b], t[a]), cmp.Compare(a, b)) })
	return names
}

// rank is how many of n it takes to reach some percentage.
func rank(n, percent int) int { return (n*percent + 99) / 100 }

// percentile is that of a sorted list, which must not be empty.
func percentile[T any](sorted []T, percent int) T { return sorted[rank(len(sorted), percent)-1] }
