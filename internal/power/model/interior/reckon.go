package interior

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A Reckoning is what a region's stand-in and its boundary values make of its prices and payments.
type Reckoning struct {
	Outputs model.Outputs // without dead buses
	Prices  []float64     // by bus, unrounded
	// SizePerH is that of the terms in the loads' payment. MarginalPerH is the most that one MW more of each would add.
	SizePerH, MarginalPerH float64
	Losses                 *Losses
}

// Points returns those that a region states with its result.
func Points(data *grid.Region, n *Network) (p model.LossPoints) {
	if n.Losses() == nil {
		return p
	}
	branches := make([]*grid.Branch, 0, len(n.InService)+len(data.Ties))
	for _, line := range AsIn(data, n.InService) {
		branches = append(branches, line)
	}
	for i := range data.Ties {
		branches = append(branches, &data.Ties[i].Branch)
	}
	for _, b := range branches {
		p.Resistances, p.MW = append(p.Resistances, b.Resistance+0), append(p.MW, b.PointMW+0)
	}
	return p
}

// Reckon works out again what a region that is present must publish. s must be open, with a network, and r valid and for it.
// genBuses has the bus of each of its outputs.
func Reckon(s *model.StandIn, r *model.Result, genBuses []int) (*Reckoning, error) {
	study, err := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties)
	if err != nil {
		return nil, err
	}
	losses, err := study.network.lossesAt(r.Points, s.Equivalent.Ties, newLosses)
	if err != nil {
		return nil, err
	}
	return study.network.reckon(losses, s, r.Outputs.Unpriced(), r.Boundary.Published(), genBuses)
}

// lossesAt takes points from a sender who may be hostile. It returns what measure, such as newLosses, makes of them.
func (n *Network) lossesAt(p model.LossPoints, ties []grid.Tie, measure func(*Network, []grid.Tie) *Losses) (*Losses, error) {
	if len(p.Resistances) == 0 {
		return nil, nil
	}
	if count := len(n.InService) + len(ties); len(p.Resistances) != count || len(p.MW) != count {
		return nil, errors.New("it needs a resistance and a point for each of its lines and ties, or for none")
	}
	data := &grid.Region{Lines: slices.Clone(n.InService), Ties: slices.Clone(ties)}
	for i, resistance := range p.Resistances {
		var b *grid.Branch
		if i < len(data.Lines) {
			b = &data.Lines[i]
		} else {
			b = &data.Ties[i-len(data.Lines)].Branch
		}
		b.Resistance, b.PointMW = resistance, p.MW[i]
		if err := b.CheckLosses(); err != nil {
			return nil, grid.About("branch", b.ID, err)
		}
	}
	rerated := *n
	rerated.rerateLines(data)
	return measure(&rerated, data.Ties), nil
}

// reckon prices unpriced outputs. b is as published, and x is nil unless the region's own losses count.
func (n *Network) reckon(x *Losses, s *model.StandIn, o model.Outputs, b *model.Boundary, genBuses []int) (*Reckoning, error) {
	lines, shadows := make([]int, len(b.Binding)), make([]float64, len(b.Binding))
	for i, c := range b.Binding {
		l, ok := n.Line(c.Branch)
		if !ok {
			return nil, errors.New("a branch has a shadow price, but is not in the stand-in's network")
		}
		lines[i], shadows[i] = l, c.Shadow
	}
	r := &Reckoning{Prices: x.Charge(n.Prices(b.Prices, lines, shadows), b.Losses, model.PieceLosses.Energy), Losses: x}
	o.Constraints, o.Parts = b.Constraints(), priceParts(n, x, b.Losses)
	// What is served is what is made, less the losses, the surpluses and the net injection.
	serve := func(at int, mw float64) {
		perH := float64(r.Prices[at] * mw)
		o.LoadPaymentPerH += perH
		r.SizePerH, r.MarginalPerH = r.SizePerH+math.Abs(perH), r.MarginalPerH+math.Abs(r.Prices[at])
	}
	cutOffMW := n.cutOffMW(s)
	for at, shiftMW := range n.Withdrawals(new(grid.Region)) {
		o.AddPrice(n.Buses[at], r.Prices[at])
		serve(at, shiftMW-s.BusMW[at]+cutOffMW[at]) // that is credited as a curtailment
		r.SizePerH += math.Abs(float64(r.Prices[at] * shiftMW))
	}
	for at, mw := range s.LossesMW {
		serve(at, -mw)
	}
	for i, g := range o.Gens {
		if at := n.Index(genBuses[i]); at >= 0 {
			o.GenRevenuePerH += float64(model.RoundedFigure(r.Prices[at]) * g.MW)
			serve(at, g.MW)
		}
	}
	for _, v := range o.Surpluses {
		if at := n.Index(v.Bus); at >= 0 {
			serve(at, -v.MW)
		}
	}
	o.LoadPaymentPerH, o.GenRevenuePerH = model.RoundedPerH(o.LoadPaymentPerH), model.RoundedPerH(o.GenRevenuePerH)
	r.Outputs = o
	return r, nil
}

// SignedMW is LinesMW for the flows that a stand-in was signed at.
func (x *Losses) SignedMW(s *model.StandIn) (sumsMW, sizesMW []float64) {
	n := x.network
	angles := n.Vector(slices.Clone(s.BusMW))
	n.Spread(angles, s.WideAngles())
	return x.LinesMW(func(l int) float64 { return n.FlowMW(l, angles) })
}
