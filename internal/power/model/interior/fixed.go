package interior

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Fixed region is a stand-in that has been taken apart, so that its equipment can be changed.
// Every processor gets the same bits from Thaw and Freeze, so every party can check the result by its digest.
type Fixed struct {
	// Equipment has the region's number, its lines in service, its ties, links, interfaces and obligations.
	Equipment grid.Region
	Buses     map[int]FixedBus
	Trade     grid.Trade
	Stated    grid.OutsideFigures
	Open      []model.Ends
	Supplies  map[int]model.Supply // by tie
	HVDC      model.LinksMW
	Awards    model.Awards
	// These are as in a stand-in.
	AwardsPerH []float64
	Given      grid.Given
	GivesWay   bool
}

// A FixedBus is what a stand-in says of one bus.
type FixedBus struct {
	NetMW      float64 // its injection, without phase shifts and links
	LossesMW   float64
	CapacityMW float64
	Idle       bool
	Guess      model.Guess
}

// Thaw takes a stand-in apart. Its sender may be hostile.
func Thaw(f *model.Frozen) (*Fixed, error) {
	if f.Wiring == nil {
		return nil, errors.New("the stand-in has no network")
	}
	if err := cmp.Or(checkFigures(f), f.Ratings.Validate(f.Equivalent.Ties)); err != nil {
		return nil, err
	}
	study, err := Study(f.Wiring, f.Equivalent.Region, f.Equivalent.Ties)
	if err != nil {
		return nil, err
	}
	if len(f.InjectionsMW) != len(study.network.Equivalent.Buses) {
		return nil, errors.New("a stand-in needs one injection for each boundary bus")
	}
	x := &Fixed{
		Equipment: grid.Region{
			ID: f.Equivalent.Region, Interfaces: f.Ratings.Interfaces,
			Links: slices.Clone(f.Ratings.HVDC), Obligations: f.Ratings.Obligations,
		},
		Buses: study.network.fixedBuses(f), Open: f.Wiring.Open, Supplies: map[int]model.Supply{},
		HVDC: f.HVDC, Awards: f.Awards, AwardsPerH: f.AwardsPerH, Given: f.AllGiven(), GivesWay: f.GivesWay,
	}
	x.Trade, x.Stated = f.Trade, f.Ratings.Outside
	for i, line := range f.Wiring.Lines {
		line.LimitMW, line.EmergencyMW = f.LineRatings[i].LimitMW, f.LineRatings[i].EmergencyMW
		x.Equipment.Lines = append(x.Equipment.Lines, line)
	}
	for i, tie := range f.Equivalent.Ties {
		tie.LimitMW, tie.EmergencyMW = f.Ratings.Ties[i].LimitMW, f.Ratings.Ties[i].EmergencyMW
		x.Equipment.Ties, x.Supplies[tie.ID] = append(x.Equipment.Ties, tie), f.Ratings.Supplies.At(i)
	}
	return x, nil
}

func (n *Network) fixedBuses(f *model.Frozen) map[int]FixedBus {
	// The injections at the boundary balance exactly, and those at the buses only as well as the rounds converged.
	netMW := slices.Clone(f.BusMW)
	for at, mw := range n.Spread(n.Vector(slices.Clone(f.BusMW)), sparse.Vector{}) {
		netMW[n.Factor().Kept[at]] += f.InjectionsMW[at] - mw
	}
	capacitiesMW := map[int]float64{}
	for _, c := range f.Capacities {
		capacitiesMW[c.Bus] = c.MW
	}
	buses, shiftsMW := map[int]FixedBus{}, n.Withdrawals(new(grid.Region))
	for at, id := range n.Buses {
		bus := FixedBus{NetMW: netMW[at] - shiftsMW[at], CapacityMW: capacitiesMW[at], Idle: f.Idle.Has(at), Guess: f.GuessAt(at)}
		if len(f.LossesMW) > 0 {
			bus.LossesMW = f.LossesMW[at]
		}
		buses[id] = bus
	}
	return buses
}

// Freeze makes the stand-in for a pool with some contingencies. It leaves out what those have no use for,
// but for the emergency ratings, which a later amendment may need again.
func (x *Fixed) Freeze(c grid.Contingencies) (*model.Frozen, error) {
	data := x.Equipment.Clone()
	for _, id := range slices.Sorted(maps.Keys(x.Buses)) {
		data.Buses = append(data.Buses, grid.Bus{ID: id})
	}
	network := &grid.Region{ID: data.ID, Buses: data.Buses, Lines: data.Lines, Ties: data.Ties}
	if err := network.Validate(); err != nil {
		return nil, err
	}
	n, err := NewWithin(data, OrdinaryWork(len(data.Lines)))
	if err != nil {
		return nil, err
	}
	n.StateGain()
	f := &model.Frozen{
		Equivalent: *n.Equivalent, Angles: make([]float64, len(n.Equivalent.Buses)),
		Ratings: Ratings(data, n), HVDC: x.HVDC, Awards: x.Awards, AwardsPerH: x.AwardsPerH, GivesWay: x.GivesWay,
		Wiring: &model.Wiring{
			Buses: n.Buses, Open: x.Open, Terminals: n.terminals, Screened: c.On(), Listed: ListedOf(c, data.Lines),
		},
	}
	for _, line := range data.Lines {
		f.Wiring.Lines = append(f.Wiring.Lines, model.Unrated(line))
		f.LineRatings = append(f.LineRatings, model.RatingOf(&line))
	}
	f.Ratings.Supplies, f.Ratings.Outside, f.Trade = x.supplies(), x.Stated, x.Trade
	f.SetGiven(x.Given)
	x.freezeBuses(f, n, c)
	return f, nil
}

func (x *Fixed) freezeBuses(f *model.Frozen, n *Network, c grid.Contingencies) {
	f.BusMW = n.Withdrawals(new(grid.Region))
	for at, id := range n.Buses {
		bus := x.Buses[id]
		f.BusMW[at] += bus.NetMW
		f.LossesMW = append(f.LossesMW, bus.LossesMW)
		if x.GivesWay {
			f.Guesses = append(f.Guesses, bus.Guess)
		}
		if bus.CapacityMW > 0 {
			f.Capacities = append(f.Capacities, contingency.Capacity{Bus: at, MW: min(bus.CapacityMW, contingency.MaxCapacityMW)})
		}
	}
	f.InjectionsMW = n.Spread(n.Vector(slices.Clone(f.BusMW)), sparse.Vector{})
	if dense.Within(0, f.LossesMW...) {
		f.LossesMW = nil
	}
	if !c.LosesGens() {
		f.Capacities = nil
	}
	if c.On() {
		f.Idle = contingency.BitmapOf(len(n.Buses), func(at int) bool { return x.Buses[n.Buses[at]].Idle })
	}
}

func (x *Fixed) supplies() (list model.Supplies) {
	for _, tie := range x.Equipment.Ties {
		list = append(list, x.Supplies[tie.ID])
	}
	if len(list) == 0 || slices.Max(list) == model.Fed {
		return nil
	}
	return list
}
