package schedule

import (
	"iter"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Confine leaves the changes that count under a region's file, and gives each of its Unfed buses a load of 0.
// Changes to equipment that the file lacks may stay, since Inputs and Changes pass over those.
func (s *Schedule) Confine(r *grid.Region) {
	for _, e := range r.Register.Buses {
		s.loads.dropBefore(e.ID, e.InputsFrom)
	}
	for _, e := range r.Register.Gens {
		s.dropGenBefore(e.ID, e.InputsFrom)
	}
	for _, e := range r.Register.Branches {
		s.outages.dropBefore(e.ID, e.InputsFrom)
		s.ratings.dropBefore(e.ID, e.InputsFrom)
		s.flows.dropBefore(e.ID, e.InputsFrom)
	}
	for _, e := range r.Register.Links {
		s.links.dropBefore(e.ID, e.InputsFrom)
	}
	buses, fed := s.unfed(r, 0)
	for _, bus := range buses {
		s.loads.add(bus, fed, grid.Load{Bus: bus})
	}
}

func (s *Schedule) dropGenBefore(gen int, first uint64) {
	s.limits.dropBefore(gen, first)
	s.statuses.dropBefore(gen, first)
	s.costs.dropBefore(gen, first)
	s.ramps.dropBefore(gen, first)
	s.telemetry.dropBefore(gen, first)
	s.stores.dropBefore(gen, first)
	for product := 1; product <= grid.MaxProducts; product++ {
		s.reserves.offers.dropBefore(offerKey(gen, product), first)
	}
}

func (t timeline[T]) dropBefore(id int, first uint64) {
	if changes := t[id]; first > 1 && len(changes) > 0 {
		t[id] = changes[through(changes, int(min(first, grid.MaxID))-1):]
	}
}

func (t twoSided[T]) dropBefore(id int, first uint64) {
	t[0].dropBefore(id, first)
	t[1].dropBefore(id, first)
}

// firstFed is the first interval with a load for a bus that the region has or has had. It is 0 if there is none.
func (s *Schedule) firstFed(r *grid.Region, gateways map[int]bool) (first int) {
	for bus, changes := range s.loads {
		if len(changes) == 0 || gateways[bus] {
			continue
		}
		if first != 0 && changes[0].interval >= first {
			continue
		}
		if r.Has(grid.BusKind, bus) || r.IsRetired(grid.BusKind, bus) {
			first = changes[0].interval
		}
	}
	return first
}

// Unfed lists the buses whose loads in the file must not be bid in an interval. A later model has added them to a
// region that is fed its loads, and the feed has yet to name them. So it may still send their loads for other buses.
func (s *Schedule) Unfed(r *grid.Region, interval int) []int {
	buses, fed := s.unfed(r, interval)
	if interval < fed {
		return nil
	}
	return buses
}

// unfed is Unfed for the later of an interval and the first in which the region is fed, which it returns too.
func (s *Schedule) unfed(r *grid.Region, interval int) (buses []int, fed int) {
	if len(r.Register.Buses) == 0 {
		return nil, 0
	}
	gateways := r.Gateways()
	fed = s.firstFed(r, gateways)
	if fed == 0 {
		return nil, 0
	}
	for _, e := range r.Register.Buses {
		at, listed := slices.BinarySearchFunc(r.Buses, e.ID, func(b grid.Bus, id int) int { return b.ID - id })
		if !e.Added || !listed || gateways[e.ID] {
			continue
		}
		given := s.loads.newest(e.ID, max(interval, fed)).interval
		if r.Buses[at].LoadMW != 0 && uint64(given) < max(e.InputsFrom, 1) {
			buses = append(buses, e.ID)
		}
	}
	return buses, fed
}

// Limits goes through a generator's offered limits, by interval.
func (s *Schedule) Limits(gen int) iter.Seq2[int, grid.Limits] {
	return func(yield func(int, grid.Limits) bool) {
		for _, c := range s.limits[gen] {
			if !yield(c.interval, c.value) {
				return
			}
		}
	}
}

// CapLimits holds the chosen ones of a generator's offered limits to some MW.
func (s *Schedule) CapLimits(gen int, mw float64, chosen func(interval int, l grid.Limits) bool) {
	changes := slices.Clone(s.limits[gen]) // a Clone shares them
	for i, c := range changes {
		if c.value.MaxMW > mw && chosen(c.interval, c.value) {
			changes[i].value = grid.Limits{MinMW: min(c.value.MinMW, mw), MaxMW: mw}
			s.limits[gen] = changes
		}
	}
}

// A Figure is one that a schedule can change by itself, such as a generator's status or a branch's rate_c.
type Figure struct {
	Name string
	Noun string // of what IDs[0] numbers, such as "bus"
	IDs  [2]int // the second is a reserve product's, or 0
}

// Newest has, for each figure that has changed by an interval, the last interval in which it did.
func (s *Schedule) Newest(by int) map[Figure]int {
	all := map[Figure]int{}
	of := func(name, noun string) func(id int) Figure {
		return func(id int) Figure { return Figure{name, noun, [2]int{id}} }
	}
	ofReserve := func(name string) func(key int) Figure {
		return func(key int) Figure {
			gen, product := offerOf(key)
			return Figure{name, "generator", [2]int{gen, product}}
		}
	}
	ofObligation := func(key int) Figure {
		o := s.reserves.obligations[key][0].value
		return Figure{"obligation", "zone", [2]int{o.Zone, o.Product}}
	}
	maps.Insert(all, s.loads.newestOfEach(by, of("load", "bus")))
	maps.Insert(all, s.limits.newestOfEach(by, of("pmax", "generator")))
	maps.Insert(all, s.statuses.newestOfEach(by, of("status", "generator")))
	maps.Insert(all, s.costs.newestOfEach(by, of("cost", "generator")))
	maps.Insert(all, s.ramps.newestOfEach(by, of("ramp rate", "generator")))
	maps.Insert(all, s.telemetry.newestOfEach(by, of("telemetry", "generator")))
	maps.Insert(all, s.outages.newestOfEach(by, of("status", "branch")))
	maps.Insert(all, s.ratings[0].newestOfEach(by, of("rate_a", "branch")))
	maps.Insert(all, s.ratings[1].newestOfEach(by, of("rate_c", "branch")))
	maps.Insert(all, s.flows.newestOfEach(by, of("flow", "branch")))
	maps.Insert(all, s.interfaces[0].newestOfEach(by, of("min_mw", "interface")))
	maps.Insert(all, s.interfaces[1].newestOfEach(by, of("max_mw", "interface")))
	maps.Insert(all, s.interchange.newestOfEach(by, of("export", "network")))
	maps.Insert(all, s.links.newestOfEach(by, of("setting", "link")))
	maps.Insert(all, s.reserves.offers[0].newestOfEach(by, ofReserve("offer of reserve")))
	maps.Insert(all, s.reserves.offers[1].newestOfEach(by, ofReserve("price of reserve")))
	maps.Insert(all, s.reserves.obligations.newestOfEach(by, ofObligation))
	s.stores.noteNewest(all, by, of)
	return all
}

func (t timeline[T]) newestOfEach(by int, figure func(id int) Figure) iter.Seq2[Figure, int] {
	return func(yield func(Figure, int) bool) {
		for id := range t {
			if n := t.newest(id, by).interval; n > 0 && !yield(figure(id), n) {
				return
			}
		}
	}
}
