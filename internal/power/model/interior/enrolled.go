package interior

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// Enrolled is the stand-in that a region gives with its enrolment. It does not know the pool's
// settings, so it has all that any of them could need.
type Enrolled struct {
	// Frozen has the ratings and the limits as filed, which take no account of angle limits. It lists no open line.
	Frozen model.Frozen
	Units  []FixedUnit   // one for each generator
	Out    []grid.Branch // the lines that are out of service, which an input may yet close
	Notes  []BranchNote  // ascending
}

// A FixedUnit is a generator's part of its bus's injection, and its weight in picking up a lost unit.
type FixedUnit struct{ MW, CapacityMW float64 }

// Code implements wire.Value.
func (e *Enrolled) Code(c *wire.Coder) {
	e.Frozen.Code(c)
	wire.Each(c, &e.Units, model.MaxEntries, func(c *wire.Coder, u *FixedUnit) {
		c.Float(&u.MW)
		c.Float(&u.CapacityMW)
	})
	wire.Each(c, &e.Out, model.MaxEntries, func(c *wire.Coder, l *grid.Branch) {
		for _, id := range []*int{&l.ID, &l.From, &l.To} {
			wire.Uint(c, id)
		}
		for _, figure := range []*float64{&l.MWPerRad, &l.ShiftMW, &l.LimitMW, &l.EmergencyMW} {
			c.Float(figure)
		}
	})
	wire.List(c, &e.Notes, model.MaxEntries)
}

// Enrol fixes a valid region as it runs while nobody dispatches it. It serves its own load as far as it can, with
// every unit at the same share of its capacity. It schedules nothing on a link in the pool.
func Enrol(data *grid.Region) (*Enrolled, error) {
	market := grid.Market{Contingencies: grid.Contingencies{All: true}}
	e := &Enrolled{Notes: notesOn(data)}
	for i := range data.Gens {
		e.Units = append(e.Units, FixedUnit{CapacityMW: capacityMW(&data.Gens[i])})
	}
	loopFlow, file := data.LoopFlow(), data
	data = data.Under(market, nil)
	for _, b := range file.Places(grid.BranchKind) { // Under has put the angle limits in these
		data.Branch(b.ID).LimitMW = file.Branch(b.ID).LimitMW
	}
	n, err := NewWithin(data, OrdinaryWork(len(data.Lines)))
	if err != nil {
		return nil, err
	}
	x := &Fixed{
		Equipment: grid.Region{ID: data.ID, Lines: n.InService, Ties: data.Ties},
		Buses:     map[int]FixedBus{}, Supplies: map[int]model.Supply{}, Trade: data.Trade(),
	}
	e.Out = slices.DeleteFunc(slices.Clone(data.Lines), func(l grid.Branch) bool { return l.InService })
	idle, atTies := Idle(data, n), supplies(data, n)
	for at, mw := range n.servingItself(data, loopFlow, e.Units) {
		x.Buses[n.Buses[at]] = FixedBus{NetMW: mw, Idle: idle.Has(at) && mw == 0}
	}
	for i, tie := range data.Ties {
		x.Supplies[tie.ID] = atTies.At(i)
	}
	f, err := x.Freeze(market.Contingencies)
	if err != nil {
		return nil, err
	}
	e.Frozen = *f
	e.Frozen.Ratings.Interfaces = file.Interfaces
	return e, nil
}

func capacityMW(g *grid.Gen) float64 {
	if !g.InService {
		return 0
	}
	return max(g.MaxMW, 0)
}

// A pieceBalance is that of some buses which a region's own lines join.
type pieceBalance struct {
	loadMW, capacityMW float64
	tied               bool
}

// shares says how much of its capacity the piece runs, and how much of its load is served.
// What it lacks or cannot use crosses its ties, if any is closed.
func (p pieceBalance) shares() (run, served float64) {
	madeMW := min(max(p.loadMW, 0), p.capacityMW)
	if madeMW > 0 {
		run = madeMW / p.capacityMW
	}
	if p.tied || p.loadMW == 0 {
		return run, 1
	}
	return run, madeMW / p.loadMW
}

// servingItself returns each bus's injection, and fills in the units' MW.
// A gateway's loop flow is not the region's to serve. Nor is its share of the schedules, if a tie can carry that.
func (n *Network) servingItself(data *grid.Region, loopFlow []grid.Load, units []FixedUnit) []float64 {
	netMW, loadsMW := make([]float64, len(n.Buses)), make([]float64, len(n.Buses))
	for at, bus := range data.Buses {
		loadsMW[at] = bus.LoadMW + bus.ShuntMW
	}
	piece, pieces := newGraph(&model.Wiring{Buses: n.Buses, Lines: n.InService}).piece, make([]pieceBalance, len(n.Buses))
	for i, tie := range data.Ties {
		if at, _ := model.OwnEnd(n.Buses, &data.Ties[i]); tie.InService {
			pieces[piece[at]].tied = true
		}
	}
	for _, l := range loopFlow {
		at, othersMW := n.Index(l.Bus), l.MW
		if pieces[piece[at]].tied {
			othersMW = loadsMW[at]
		}
		netMW[at] = -othersMW
		loadsMW[at] -= othersMW
	}
	for at, mw := range loadsMW {
		pieces[piece[at]].loadMW += mw
	}
	for i, g := range data.Gens {
		pieces[piece[n.Index(g.Bus)]].capacityMW += capacityMW(&data.Gens[i])
	}
	for at, mw := range loadsMW {
		_, served := pieces[piece[at]].shares()
		netMW[at] -= served * mw
	}
	for i, g := range data.Gens {
		run, _ := pieces[piece[n.Index(g.Bus)]].shares()
		units[i].MW = run * capacityMW(&data.Gens[i])
		netMW[n.Index(g.Bus)] += units[i].MW
	}
	return netMW
}

// CheckHoldable makes the checks of a signed stand-in for one that no dispatch has tried.
func CheckHoldable(f *model.Frozen) error {
	s, err := Open(f)
	if err != nil {
		return err
	}
	return GainsOf(s.Wiring, &s.Equivalent).CheckStandIn(s)
}

// Stated is what an enrolled stand-in says of the outside's schedules.
func (e *Enrolled) Stated() (grid.OutsideFigures, error) {
	f := e.Frozen.Trade.Stated()
	if len(e.Frozen.Trade.Unserved) > 0 || len(f.Interchange) > grid.MaxInterchange || !model.Ascending(f.Interchange, func(x grid.Interchange) int { return x.Network }) {
		return f, errors.New("its schedules for the outside are cut, too many, or out of order")
	}
	return f, (&model.Ratings{Outside: f}).Validate(nil)
}

// CheckStatus sees that an enrolled stand-in, which Thaw has taken, calls nothing idle or dead that makes or takes power.
func (e *Enrolled) CheckStatus() error {
	f := &e.Frozen
	border := &model.Boundary{Buses: f.Equivalent.Buses, Ties: f.Equivalent.Ties, Ratings: f.Ratings}
	s := Status{StandIn: &model.StandIn{Frozen: *f}, Boundary: border, Outputs: new(model.Outputs)}
	study, _ := Study(f.Wiring, f.Equivalent.Region, f.Equivalent.Ties) // Thaw has done so
	if !slices.Equal(study.network.Equivalent.Buses, border.Buses) || s.HidesBusyBus() || s.HidesSupply() {
		return errors.New("it misstates its boundary buses, or which buses are idle or have no supply")
	}
	return nil
}
