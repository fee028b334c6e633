// Package synth makes seeded workloads that look like real pools: a meshed,
// layered network on a map, very unequal regions, a mixed fleet of generators,
// and a day of changing loads.
//
// Every interval is feasible by construction. The lines are rated last, each
// above the most that it carries under a known dispatch: the pro rata one, in
// which every unit runs at the same fraction of its range. The exception is the
// tight hour of a workload with a market, which is meant to run short.
package synth

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
)

// Options describe a workload. Zero sizes take the Westmark pool's.
type Options struct {
	Buses     int
	Regions   int
	Intervals int
	Seed      int64

	// LargeRegion is about how many buses region 1 gets. With 0 it is drawn like the rest.
	LargeRegion int
	// Switchings is how many branches go out in turn. It needs Market, and changes nothing else.
	Switchings int

	// Ramps adds ramp rates, and the default market with its penalty prices.
	//
	// This and the next two gain workloads that reach those parts of the market, which was not measured. They are off
	// so that a plain workload is feasible in every interval. Turn on those that a test is about. See
	// journal/decisions/load-bounds.md.
	Ramps bool
	// Secure adds N-1 security, with emergency ratings at which tens of pairs bind.
	Secure bool
	// Market adds both of those, with offers of ten steps, telemetry and a tight hour.
	Market bool

	// Links is how many HVDC links to add, each between two buses drawn at random. The ratings take no account of them.
	Links int
	// Towers is how many named contingencies to add, each of two or three branches at one bus. Nor do the ratings allow for those.
	Towers int
	// LostUnits is how many more to add, each of which loses one of the largest generators.
	LostUnits int
	// Losses adds resistances, and a point for each branch in each interval.
	Losses bool
	// Reserves adds regulation either way and spinning reserve.
	Reserves bool
	// Stores is how many batteries to add. It needs Ramps or Market, and changes nothing else.
	Stores int
	// RampMinutes is for a pool on a fast clock, whose stores need that to be its period. The ramp rates are scaled to
	// it, so that a unit can move as far in an interval. The default is 5.
	RampMinutes float64

	// These go into the scenario, and change nothing else. Zero is the default.
	Replicas         int
	AgentsPerProcess int
	Network          workload.Network
}

// The Westmark pool, for an hour.
const (
	DefaultBuses     = 9000
	DefaultRegions   = 40
	DefaultIntervals = 12
)

const (
	minBuses, maxBuses = 10, 200_000
	maxBusIntervals    = 500_000_000 // about one in ten becomes a line of loads.csv
)

// Generate returns the workload that the options and their seed determine.
func Generate(opts Options) (*workload.Workload, error) {
	b, err := build(opts)
	if err != nil {
		return nil, err
	}
	return b.workload, nil
}

// A builder holds a workload under construction. Bus, generator and branch i
// all have the ID i+1.
type builder struct {
	*rand.Rand
	grid.Case
	places []workload.Point // in km, by bus
	region []int            // from 0, by bus
	// The lowest voltage has the first buses, and all the load. The rest are hubs.
	lowBuses int
	wind     []int         // the generators that follow the weather
	kinds    []technology  // by generator
	usages   []usage       // by branch
	changes  []grid.Inputs // those of each interval; the first is the case itself
	workload *workload.Workload
}

func build(opts Options) (*builder, error) {
	buses, regions := cmp.Or(opts.Buses, DefaultBuses), cmp.Or(opts.Regions, DefaultRegions)
	scenario := opts.scenario()
	if err := cmp.Or(scenario.Validate(), checkSize(buses, regions, scenario.Intervals), opts.checkExtras(buses, regions, scenario.Intervals)); err != nil {
		return nil, err
	}
	b := &builder{Rand: rand.New(rand.NewPCG(uint64(opts.Seed), 0)), Case: grid.Case{BaseMVA: 100},
		changes: make([]grid.Inputs, scenario.Intervals)}
	b.layNetwork(buses, regions, opts.LargeRegion)
	b.addLoads()
	b.varyLoads(regions)
	b.addGenerators()
	b.varyOffers()
	if err := b.rateLines(); err != nil {
		return nil, err
	}
	var market grid.Market
	if opts.Ramps || opts.Market {
		market = grid.DefaultMarket()
		usualMinutes := market.RampMinutes
		market.RampMinutes = cmp.Or(opts.RampMinutes, usualMinutes)
		b.addRampRates(usualMinutes / market.RampMinutes)
	}
	if opts.Losses {
		if err := b.addLosses(&market); err != nil {
			return nil, err
		}
	}
	if opts.Market {
		b.varyRampRates()
		b.addTightHour()
		b.addTelemetry()
		b.offerInSteps()
	}
	if opts.Secure || opts.Market {
		market.Contingencies.All = true
		if err := b.rateForOutages(); err != nil {
			return nil, err
		}
	} else {
		for i := range b.Branches {
			b.Branches[i].EmergencyMW = b.Branches[i].LimitMW // as in any case that has none
		}
	}
	if err := b.addLinks(opts.Links); err != nil {
		return nil, err
	}
	if err := b.switchLines(opts.Switchings); err != nil {
		return nil, err
	}
	if err := errors.Join(b.addTowers(&market, opts.Towers), b.addLostUnits(&market, opts.LostUnits)); err != nil {
		return nil, err
	}
	if opts.Reserves {
		b.addReserves(&market)
	}
	if err := b.addStores(&market, opts.Stores); err != nil {
		return nil, err
	}
	b.finish(scenario)
	b.workload.Market = market
	return b, nil
}

func (opts Options) scenario() workload.Scenario {
	s := workload.DefaultScenario(cmp.Or(opts.Intervals, DefaultIntervals))
	s.Seed, s.Network = opts.Seed, opts.Network
	s.Replicas = cmp.Or(opts.Replicas, s.Replicas)
	s.AgentsPerProcess = cmp.Or(opts.AgentsPerProcess, s.AgentsPerProcess)
	return s
}

func checkSize(buses, regions, intervals int) error {
	switch {
	case buses < minBuses || buses > maxBuses:
		return fmt.Errorf("cannot make a grid of %d buses: ask for %d to %d", buses, minBuses, maxBuses)
	case regions < 1 || regions > buses/2:
		return fmt.Errorf("cannot make %d regions of %d buses: ask for 1 to %d", regions, buses, buses/2)
	case intervals > maxBusIntervals/buses:
		return fmt.Errorf("%d intervals of %d buses would not fit in memory: ask for %d at most", intervals, buses, maxBusIntervals/buses)
	}
	return nil
}

func (opts Options) checkExtras(buses, regions, intervals int) error {
	mostBuses, mostSwitchings := max(0, buses-2*(regions-1)), max(0, intervals-firstSwitching)
	switch {
	case opts.LargeRegion != 0 && regions == 1:
		return errors.New("a large region needs other regions beside it")
	case opts.LargeRegion < 0 || opts.LargeRegion > mostBuses:
		return fmt.Errorf("cannot give one of %d regions %d buses: ask for %d at most", regions, opts.LargeRegion, mostBuses)
	case opts.Switchings != 0 && !opts.Market:
		return errors.New("switchings need the market, whose penalty prices keep every interval feasible")
	case opts.Switchings < 0 || opts.Switchings > mostSwitchings:
		return fmt.Errorf("cannot make %d switchings in %d intervals: ask for %d at most", opts.Switchings, intervals, mostSwitchings)
	}
	return nil
}

func (b *builder) finish(scenario workload.Scenario) {
	regionOf, coordinates := map[int]int{}, map[int]workload.Point{}
	for i := range b.Buses {
		b.Buses[i].Area = b.region[i] + 1
		regionOf[i+1] = b.region[i] + 1
		coordinates[i+1] = workload.Point{X: round(b.places[i].X, 2), Y: round(b.places[i].Y, 2)}
	}
	c := b.Case // a copy, so that the workload does not keep the builder alive
	b.workload = workload.New(&c, regionOf)
	b.workload.Scenario, b.workload.Coordinates = scenario, coordinates
	for i, in := range b.changes {
		b.workload.Schedule.Add(i+1, in)
	}
}

func (b *builder) chance(p float64) bool             { return b.Float64() < p }
func (b *builder) between(low, high float64) float64 { return low + (high-low)*b.Float64() }

// spread draws a lognormal factor with a median of 1, and no wild outliers.
func (b *builder) spread(sigma float64) float64 {
	return math.Exp(sigma * min(max(b.NormFloat64(), -2.5), 2.5))
}

// round keeps the files short. Every number is rounded before it is used, so
// what is written is exactly what was shown to be feasible.
func round(v float64, decimals int) float64 {
	scale := math.Pow10(decimals)
	return math.Round(v*scale) / scale
}
