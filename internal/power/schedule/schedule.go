// Package schedule holds how a grid's inputs change from interval to interval, as an operator's
// folder or a workload gives them in CSV files.
package schedule

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"tieline.dev/tieline/internal/power/grid"
)

// A Schedule holds the Files: how a grid's inputs change from interval to
// interval. The zero value changes nothing.
type Schedule struct {
	loads timeline[grid.Load]
	// An offer's limits, cost and status change apart.
	limits     timeline[grid.Limits]
	statuses   timeline[bool]
	costs      timeline[cost]
	ramps      timeline[grid.Ramp]
	telemetry  timeline[grid.Telemetry]
	outages    timeline[grid.Outage]
	ratings    twoSided[float64]    // rate_a and rate_c
	interfaces twoSided[grid.Bound] // min_mw and max_mw

	interchange timeline[grid.Interchange]
	links       linkSettings
	reserves    reserves
	flows       timeline[grid.Flow]
	stores      stores

	intervals []int // ascending
}

// A cost is a polynomial or a curve. Either replaces the other.
type cost struct {
	polynomial *grid.Polynomial
	curve      grid.Curve
}

// Add records changes that hold from an interval on, over any that it was given for that
// interval before. It does not check them.
func (s *Schedule) Add(interval int, in grid.Inputs) {
	s.note(interval)
	s.reserves.add(interval, in)
	s.stores.add(interval, in)
	for _, l := range in.Loads {
		s.loads.add(l.Bus, interval, l)
	}
	for _, o := range in.Offers {
		if o.Limits != nil {
			s.limits.add(o.Gen, interval, *o.Limits)
		}
		if o.InService != nil {
			s.statuses.add(o.Gen, interval, *o.InService)
		}
		if o.Polynomial != nil {
			s.costs.add(o.Gen, interval, cost{polynomial: o.Polynomial})
		}
	}
	for _, c := range in.Curves {
		s.costs.add(c.Gen, interval, cost{curve: c.Points})
	}
	for _, r := range in.Ramps {
		s.ramps.add(r.Gen, interval, r)
	}
	for _, t := range in.Telemetry {
		s.telemetry.add(t.Gen, interval, t)
	}
	for _, o := range in.Outages {
		s.outages.add(o.Branch, interval, o)
	}
	for _, f := range in.Flows {
		s.flows.add(f.Branch, interval, f)
	}
	for _, r := range in.Ratings {
		s.ratings.add(r.Branch, interval, r.RateA, r.RateC)
	}
	for _, l := range in.Interfaces {
		s.interfaces.add(l.Interface, interval, l.MinMW, l.MaxMW)
	}
	for _, l := range in.Links {
		s.links.add(interval, l)
	}
	for _, x := range in.Interchange {
		s.interchange.add(x.Network, interval, x)
	}
}

func (s *Schedule) note(interval int) {
	if at, known := slices.BinarySearch(s.intervals, interval); !known {
		s.intervals = slices.Insert(s.intervals, at, interval)
	}
}

// MeteredIntervals lists, in order, those that have any telemetry.
func (s *Schedule) MeteredIntervals() []int {
	metered := map[int]bool{}
	for _, readings := range s.telemetry {
		for _, reading := range readings {
			metered[reading.interval] = true
		}
	}
	return slices.Sorted(maps.Keys(metered))
}

// Inputs returns all the changes to r up to and including an interval. They
// are cumulative, so r.With gives that interval's data whatever came before. The telemetry
// and the readings of energy are those of this interval alone.
func (s *Schedule) Inputs(r *grid.Region, interval int) grid.Inputs {
	var in grid.Inputs
	for _, b := range r.Buses {
		in.Loads = s.loads.appendInForce(in.Loads, b.ID, interval)
	}
	for _, g := range r.Gens {
		s.appendOfferInForce(&in, g.ID, interval)
		s.stores.appendInForce(&in, g.ID, interval)
		in.Ramps = s.ramps.appendInForce(in.Ramps, g.ID, interval)
		if t := s.telemetry.newest(g.ID, interval); t.interval > 0 && t.interval == interval {
			in.Telemetry = append(in.Telemetry, t.value)
		}
	}
	addBranch := func(id int) {
		in.Outages = s.outages.appendInForce(in.Outages, id, interval)
		in.Flows = s.flows.appendInForce(in.Flows, id, interval)
		if rateA, rateC := s.ratings.inForce(id, interval); rateA != nil || rateC != nil {
			in.Ratings = append(in.Ratings, grid.Rating{Branch: id, RateA: rateA, RateC: rateC})
		}
	}
	for _, b := range r.Lines {
		addBranch(b.ID)
	}
	for _, t := range r.Ties {
		addBranch(t.ID)
	}
	for _, f := range r.Interfaces {
		if minMW, maxMW := s.interfaces.inForce(f.ID, interval); minMW != nil || maxMW != nil {
			in.Interfaces = append(in.Interfaces, grid.InterfaceLimit{Interface: f.ID, MinMW: minMW, MaxMW: maxMW})
		}
	}
	for _, l := range r.InputLinks() {
		in.Links = append(in.Links, s.links.inForce(l.ID, interval)...)
	}
	for _, o := range r.Outside {
		in.Interchange = s.interchange.appendInForce(in.Interchange, o.ID, interval)
	}
	s.reserves.appendInForce(&in, r, interval)
	return in
}

// appendOfferInForce gives some inputs a generator's limits, status and cost, as far as they have changed by an interval.
func (s *Schedule) appendOfferInForce(in *grid.Inputs, gen, interval int) {
	if offer, given := s.offer(gen, 1, interval); given {
		in.Offers = append(in.Offers, offer)
	}
	if cost := s.costs.newest(gen, interval).value; cost.curve != nil {
		in.Curves = append(in.Curves, grid.OfferCurve{Gen: gen, Points: cost.curve})
	}
}

// Changes returns what changes in r in each interval, in time that grows only with the rows and the equipment.
// To apply them in order gives the same data as Inputs does.
func (s *Schedule) Changes(r *grid.Region) map[int]*grid.Inputs {
	changes := map[int]*grid.Inputs{}
	for _, n := range s.intervals {
		changes[n] = new(grid.Inputs)
	}
	for _, b := range r.Buses {
		gather(changes, s.loads[b.ID], func(in *grid.Inputs, l grid.Load) { in.Loads = append(in.Loads, l) })
	}
	for _, g := range r.Gens {
		for _, n := range s.offered(g.ID) {
			if offer, given := s.offer(g.ID, 1, n); given {
				changes[n].Offers = append(changes[n].Offers, offer)
			}
		}
		for _, c := range s.costs[g.ID] {
			if curve := s.costs.newest(g.ID, c.interval).value.curve; curve != nil {
				changes[c.interval].Curves = append(changes[c.interval].Curves, grid.OfferCurve{Gen: g.ID, Points: curve})
			}
		}
		gather(changes, s.ramps[g.ID], func(in *grid.Inputs, ramp grid.Ramp) { in.Ramps = append(in.Ramps, ramp) })
		gather(changes, s.telemetry[g.ID], func(in *grid.Inputs, t grid.Telemetry) { in.Telemetry = append(in.Telemetry, t) })
		s.stores.gather(changes, g.ID)
	}
	addBranch := func(id int) {
		gather(changes, s.outages[id], func(in *grid.Inputs, o grid.Outage) { in.Outages = append(in.Outages, o) })
		gather(changes, s.flows[id], func(in *grid.Inputs, f grid.Flow) { in.Flows = append(in.Flows, f) })
		s.ratings.gather(changes, id, func(in *grid.Inputs, rateA, rateC *float64) {
			in.Ratings = append(in.Ratings, grid.Rating{Branch: id, RateA: rateA, RateC: rateC})
		})
	}
	for _, b := range r.Lines {
		addBranch(b.ID)
	}
	for _, t := range r.Ties {
		addBranch(t.ID)
	}
	for _, f := range r.Interfaces {
		s.interfaces.gather(changes, f.ID, func(in *grid.Inputs, minMW, maxMW *grid.Bound) {
			in.Interfaces = append(in.Interfaces, grid.InterfaceLimit{Interface: f.ID, MinMW: minMW, MaxMW: maxMW})
		})
	}
	for _, l := range r.InputLinks() {
		gather(changes, s.links.timeline[l.ID], func(in *grid.Inputs, x grid.LinkSetting) { in.Links = append(in.Links, x) })
	}
	for _, o := range r.Outside {
		gather(changes, s.interchange[o.ID], func(in *grid.Inputs, x grid.Interchange) { in.Interchange = append(in.Interchange, x) })
	}
	s.reserves.gather(changes, r)
	return changes
}

// Interchange returns an outside network's interchange in an interval. It is empty if none is given.
func (s *Schedule) Interchange(network, interval int) []grid.Interchange {
	return s.interchange.appendInForce(nil, network, interval)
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
	return &Schedule{s.loads.clone(), s.limits.clone(), s.statuses.clone(), s.costs.clone(), s.ramps.clone(),
		s.telemetry.clone(), s.outages.clone(), s.ratings.clone(), s.interfaces.clone(), s.interchange.clone(), linkSettings{s.links.clone()},
		s.reserves.clone(), s.flows.clone(), s.stores.clone(), s.Intervals()}
}

// Without returns a schedule that lacks the rows of one of the Files, which is named without its ".csv". It has the same Intervals.
func (s *Schedule) Without(list string) *Schedule {
	rest := s.Clone()
	dropCosts := func(curves bool) {
		for id, changes := range rest.costs {
			rest.costs[id] = slices.DeleteFunc(slices.Clone(changes), func(c change[cost]) bool { return (c.value.polynomial == nil) == curves })
		}
	}
	switch list + ".csv" {
	case loadsCSV.Name:
		rest.loads = nil
	case offersCSV.Name:
		rest.limits, rest.statuses = nil, nil
		dropCosts(false)
	case curvesCSV.Name:
		dropCosts(true)
	case rampsCSV.Name:
		rest.ramps = nil
	case telemetryCSV.Name:
		rest.telemetry = nil
	case outagesCSV.Name:
		rest.outages = nil
	case ratingsCSV.Name:
		rest.ratings = twoSided[float64]{}
	case interfacesCSV.Name:
		rest.interfaces = twoSided[grid.Bound]{}
	case linksCSV.Name:
		rest.links = linkSettings{}
	case flowsCSV.Name:
		rest.flows = nil
	case reservesCSV.Name:
		rest.reserves.offers = twoSided[float64]{}
	case obligationsCSV.Name:
		rest.reserves.obligations = nil
	case interchangeCSV.Name:
		rest.interchange = nil
	case storesCSV.Name:
		rest.stores = stores{readings: rest.stores.readings, worths: rest.stores.worths}
	case energyCSV.Name:
		rest.stores.readings = nil
	case worthCSV.Name:
		rest.stores.worths = nil
	}
	return rest
}

// Only returns the part of the schedule that r's operator may know.
func (s *Schedule) Only(r *grid.Region) *Schedule {
	own, e := new(Schedule), equipmentOf(r)
	own.loads, own.outages = only(s.loads, e.buses, own.note), only(s.outages, e.branches, own.note)
	own.limits, own.costs = only(s.limits, e.gens, own.note), only(s.costs, e.gens, own.note)
	own.statuses = only(s.statuses, e.gens, own.note)
	own.ramps, own.telemetry = only(s.ramps, e.gens, own.note), only(s.telemetry, e.gens, own.note)
	own.interchange = only(s.interchange, e.outside, own.note)
	own.links.timeline = only(s.links.timeline, e.links, own.note)
	own.reserves = s.reserves.only(r, own.note)
	own.stores = s.stores.only(e.gens, own.note)
	own.flows = only(s.flows, e.branches, own.note)
	for side := range 2 {
		own.ratings[side] = only(s.ratings[side], e.branches, own.note)
		own.interfaces[side] = only(s.interfaces[side], e.interfaces, own.note)
	}
	return own
}

// Write writes the Files into dir, which must exist.
func (s *Schedule) Write(dir string) error {
	return cmp.Or(
		loadsCSV.Write(dir, s.loads.rows(func(_ int, l grid.Load) [][]float64 { return [][]float64{{l.MW}} })),
		offersCSV.Write(dir, s.offerRows()),
		curvesCSV.Write(dir, s.costs.rows(curveRows)),
		rampsCSV.Write(dir, s.ramps.rows(func(_ int, r grid.Ramp) [][]float64 { return [][]float64{{r.Up, r.Down}} })),
		telemetryCSV.Write(dir, s.telemetry.rows(func(_ int, t grid.Telemetry) [][]float64 { return [][]float64{{t.MW}} })),
		interchangeCSV.Write(dir, s.interchange.rows(func(_ int, x grid.Interchange) [][]float64 { return [][]float64{{x.ExportMW}} })),
		linksCSV.Write(dir, s.links.rows(linkRow)),
		s.reserves.write(dir),
		s.stores.write(dir),
		flowsCSV.Write(dir, s.flows.rows(func(_ int, f grid.Flow) [][]float64 { return [][]float64{{f.MW}} })),
		ratingsCSV.Write(dir, s.ratings.rows()),
		interfacesCSV.Write(dir, s.interfaces.rows()),
		outagesCSV.Write(dir, s.outages.rows(func(_ int, o grid.Outage) [][]float64 { return [][]float64{{status(o.InService)}} })))
}

func status(inService bool) float64 {
	if inService {
		return 1
	}
	return 0
}

func curveRows(_ int, c cost) (rows [][]float64) {
	for _, p := range c.curve {
		rows = append(rows, []float64{p.MW, p.Price})
	}
	return rows
}
