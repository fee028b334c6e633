package workload

import (
	"cmp"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/grid"
)

// A Schedule holds loads.csv, offers.csv and outages.csv: how a grid's inputs
// change from interval to interval. The zero value changes nothing.
type Schedule struct {
	loads   timeline[grid.Load]
	offers  timeline[grid.Offer]
	outages timeline[grid.Outage]

	intervals []int // ascending
}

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

// appendInForce appends the newest change to id as of an interval, if any.
func (t timeline[T]) appendInForce(list []T, id, interval int) []T {
	if n := through(t[id], interval); n > 0 {
		return append(list, t[id][n-1].value)
	}
	return list
}

// rows lists every change, by interval and then by ID.
func (t timeline[T]) rows(values func(T) []float64) [][]float64 {
	var rows [][]float64
	for id, changes := range t {
		for i, c := range changes {
			if through(changes, c.interval) == i+1 { // not overruled within its interval
				rows = append(rows, append([]float64{float64(c.interval), float64(id)}, values(c.value)...))
			}
		}
	}
	slices.SortFunc(rows, slices.Compare)
	return rows
}

// Add records changes that hold from an interval on. It does not check them.
func (s *Schedule) Add(interval int, in grid.Inputs) {
	if at, known := slices.BinarySearch(s.intervals, interval); !known {
		s.intervals = slices.Insert(s.intervals, at, interval)
	}
	for _, l := range in.Loads {
		s.loads.add(l.Bus, interval, l)
	}
	for _, o := range in.Offers {
		s.offers.add(o.Gen, interval, o)
	}
	for _, o := range in.Outages {
		s.outages.add(o.Branch, interval, o)
	}
}

// Inputs returns all the changes to r up to and including an interval. They
// are cumulative, so r.With gives that interval's data whatever came before.
func (s *Schedule) Inputs(r *grid.Region, interval int) grid.Inputs {
	var in grid.Inputs
	for _, b := range r.Buses {
		in.Loads = s.loads.appendInForce(in.Loads, b.ID, interval)
	}
	for _, g := range r.Gens {
		in.Offers = s.offers.appendInForce(in.Offers, g.ID, interval)
	}
	for _, b := range r.Lines {
		in.Outages = s.outages.appendInForce(in.Outages, b.ID, interval)
	}
	for _, t := range r.Ties {
		in.Outages = s.outages.appendInForce(in.Outages, t.ID, interval)
	}
	return in
}

// Last is the newest interval in which something changes, or 0.
func (s *Schedule) Last() int { return s.LastThrough(grid.MaxID) }

// LastThrough is the newest interval, up to this one, that Add was given, or 0.
func (s *Schedule) LastThrough(interval int) int {
	if n := sort.SearchInts(s.intervals, interval+1); n > 0 {
		return s.intervals[n-1]
	}
	return 0
}

// Intervals lists the intervals that Add was given, in order.
func (s *Schedule) Intervals() []int { return slices.Clone(s.intervals) }

// Clone returns a schedule that can be added to without changing s.
func (s *Schedule) Clone() *Schedule {
	return &Schedule{s.loads.clone(), s.offers.clone(), s.outages.clone(), s.Intervals()}
}

func (t timeline[T]) clone() timeline[T] {
	c := make(timeline[T], len(t))
	for id, changes := range t {
		c[id] = slices.Clip(changes) // so an insertion must copy
	}
	return c
}

// Only returns the part of the schedule that r's operator may know.
func (s *Schedule) Only(r *grid.Region) *Schedule {
	own, e := new(Schedule), equipmentOf(r)
	for id := range e.buses {
		for _, c := range s.loads[id] {
			own.Add(c.interval, grid.Inputs{Loads: []grid.Load{c.value}})
		}
	}
	for id := range e.gens {
		for _, c := range s.offers[id] {
			own.Add(c.interval, grid.Inputs{Offers: []grid.Offer{c.value}})
		}
	}
	for id := range e.branches {
		for _, c := range s.outages[id] {
			own.Add(c.interval, grid.Inputs{Outages: []grid.Outage{c.value}})
		}
	}
	return own
}

// Write writes the three files into dir, which must exist.
func (s *Schedule) Write(dir string) error {
	return cmp.Or(
		loadsCSV.write(dir, s.loads.rows(func(l grid.Load) []float64 { return []float64{l.MW} })),
		offersCSV.write(dir, s.offers.rows(func(o grid.Offer) []float64 { return []float64{o.MinMW, o.MaxMW, o.C2, o.C1} })),
		outagesCSV.write(dir, s.outages.rows(func(o grid.Outage) []float64 {
			if o.InService {
				return []float64{1}
			}
			return []float64{0}
		})))
}
