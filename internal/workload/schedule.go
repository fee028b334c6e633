package workload

import (
	"cmp"
	"fmt"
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
	last    int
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
	s.last = max(s.last, interval)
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

// ReadSchedule reads whichever of the three files are in one region's own
// folder. Every row must be valid, and about that region's equipment.
func ReadSchedule(dir string, r *grid.Region) (*Schedule, error) {
	return readSchedule(dir, equipmentOf(r))
}

func readSchedule(dir string, e *equipment) (*Schedule, error) {
	r := scheduleReader{new(Schedule), e}
	err := cmp.Or(loadsCSV.readOptional(dir, r.addLoad), offersCSV.readOptional(dir, r.addOffer),
		outagesCSV.readOptional(dir, r.addOutage))
	if err != nil {
		return nil, err
	}
	return r.Schedule, nil
}

// equipment is what a schedule may mention.
type equipment struct {
	owner       string
	buses, gens map[int]bool
	branches    map[int]error // why the branch may not be switched in, or nil
}

func equipmentOf(r *grid.Region) *equipment {
	e := &equipment{fmt.Sprintf("region %d", r.ID), map[int]bool{}, map[int]bool{}, map[int]error{}}
	for _, b := range r.Buses {
		e.buses[b.ID] = true
	}
	for _, g := range r.Gens {
		e.gens[g.ID] = true
	}
	for _, b := range r.Lines {
		e.branches[b.ID] = b.CanSwitchIn()
	}
	for _, t := range r.Ties {
		e.branches[t.ID] = t.CanSwitchIn()
	}
	return e
}

func equipmentOfCase(c *grid.Case) *equipment {
	e := &equipment{"the case", map[int]bool{}, map[int]bool{}, map[int]error{}}
	for _, b := range c.Buses {
		e.buses[b.ID] = true
	}
	for _, g := range c.Gens {
		e.gens[g.ID] = true
	}
	for _, b := range c.Branches {
		e.branches[b.ID] = b.Branch(c.BaseMVA).CanSwitchIn()
	}
	return e
}

type scheduleReader struct {
	*Schedule
	*equipment
}

func (r scheduleReader) addLoad(row []float64) error {
	l := grid.Load{Bus: int(row[1]), MW: row[2]}
	if !r.buses[l.Bus] {
		return fmt.Errorf("%s has no bus %d", r.owner, l.Bus)
	}
	r.Add(int(row[0]), grid.Inputs{Loads: []grid.Load{l}})
	return l.Validate()
}

func (r scheduleReader) addOffer(row []float64) error {
	o := grid.Offer{Gen: int(row[1]), MinMW: row[2], MaxMW: row[3], C2: row[4], C1: row[5]}
	if !r.gens[o.Gen] {
		return fmt.Errorf("%s has no generator %d", r.owner, o.Gen)
	}
	r.Add(int(row[0]), grid.Inputs{Offers: []grid.Offer{o}})
	return o.Validate()
}

func (r scheduleReader) addOutage(row []float64) error {
	o := grid.Outage{Branch: int(row[1]), InService: row[2] == 1}
	unusable, known := r.branches[o.Branch]
	switch {
	case !known:
		return fmt.Errorf("%s has no branch %d", r.owner, o.Branch)
	case row[2] != 0 && row[2] != 1:
		return fmt.Errorf("status is %g, but must be 0 (out) or 1 (in)", row[2])
	case o.InService && unusable != nil:
		return unusable
	}
	r.Add(int(row[0]), grid.Inputs{Outages: []grid.Outage{o}})
	return nil
}
