package schedule

import (
	"math"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/grid"
)

// A timeline holds each bus's, generator's or branch's changes, in order.
type timeline[T any] map[int][]change[T]

type change[T any] struct {
	interval int
	value    T
}

// through counts the changes made in or before an interval.
func through[T any](changes []change[T], interval int) int {
	return sort.Search(len(changes), func(i int) bool { return changes[i].interval > interval })
}

func (t *timeline[T]) add(id, interval int, value T) {
	if *t == nil {
		*t = timeline[T]{}
	}
	changes := (*t)[id]
	(*t)[id] = slices.Insert(changes, through(changes, interval), change[T]{interval, value})
}

// newest returns the last change to id as of an interval. If there is none, its interval is 0.
func (t timeline[T]) newest(id, interval int) change[T] {
	if n := through(t[id], interval); n > 0 {
		return t[id][n-1]
	}
	return change[T]{}
}

// appendInForce appends the newest change to id as of an interval, if any.
func (t timeline[T]) appendInForce(list []T, id, interval int) []T {
	if c := t.newest(id, interval); c.interval > 0 {
		return append(list, c.value)
	}
	return list
}

// rows lists every change, by interval and then by ID. A change may have any number of rows,
// which keep their order.
func (t timeline[T]) rows(values func(interval int, value T) [][]float64) [][]float64 {
	var rows [][]float64
	for id, changes := range t {
		for i, c := range changes {
			if through(changes, c.interval) > i+1 { // overruled within its interval
				continue
			}
			for _, v := range values(c.interval, c.value) {
				rows = append(rows, append([]float64{float64(c.interval), float64(id)}, v...))
			}
		}
	}
	slices.SortStableFunc(rows, func(a, b []float64) int { return slices.Compare(a[:2], b[:2]) })
	return rows
}

func (t timeline[T]) clone() timeline[T] {
	c := make(timeline[T], len(t))
	for id, changes := range t {
		c[id] = slices.Clip(changes) // so an insertion must copy
	}
	return c
}

// only returns the changes to some IDs, and tells note the interval of each.
func only[T, V any](t timeline[T], ids map[int]V, note func(interval int)) (part timeline[T]) {
	for id := range ids {
		for _, c := range t[id] {
			part.add(id, c.interval, c.value)
			note(c.interval)
		}
	}
	return part
}

// gather has add put each change among the inputs of its interval.
func gather[T any](into map[int]*grid.Inputs, changes []change[T], add func(*grid.Inputs, T)) {
	for _, c := range changes {
		add(into[c.interval], c.value)
	}
}

// A twoSided timeline is that of a file whose rows have two values, either of which may be
// left as it is.
type twoSided[T ~float64] [2]timeline[T]

func (t *twoSided[T]) add(id, interval int, first, second *T) {
	for side, value := range []*T{first, second} {
		if value != nil {
			t[side].add(id, interval, *value)
		}
	}
}

// inForce returns each newest value as of an interval, or nil if it has never changed.
func (t twoSided[T]) inForce(id, interval int) (first, second *T) {
	var values [2]*T
	for side := range t {
		if c := t[side].newest(id, interval); c.interval > 0 {
			values[side] = new(c.value)
		}
	}
	return values[0], values[1]
}

// gather has add put the values in force among the inputs of each interval in which either changes.
func (t twoSided[T]) gather(into map[int]*grid.Inputs, id int, add func(in *grid.Inputs, first, second *T)) {
	for _, c := range slices.Concat(t[0][id], t[1][id]) {
		first, second := t.inForce(id, c.interval)
		add(into[c.interval], first, second)
	}
}

// rows has one row for each ID and interval in which either value changes.
func (t twoSided[T]) rows() [][]float64 {
	var both timeline[[]float64]
	for side := range t {
		for id, changes := range t[side] {
			for _, c := range changes {
				if both.newest(id, c.interval).interval != c.interval {
					both.add(id, c.interval, []float64{math.NaN(), math.NaN()})
				}
				both.newest(id, c.interval).value[side] = float64(c.value)
			}
		}
	}
	return both.rows(func(_ int, row []float64) [][]float64 { return [][]float64{row} })
}

func (t twoSided[T]) clone() twoSided[T] { return twoSided[T]{t[0].clone(), t[1].clone()} }
