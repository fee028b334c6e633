package coordinator

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/ipm"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// Outputs are published to the watt. A region checks its lines at its own rounded outputs, with its boundary held, and a network
// that resonates is not solved at all. But capacitors inside regions can magnify an output on its way to the boundary, and a flow
// on its way in. Each of those may be within its bound while their product is not. Only the central solve has the whole
// network. So an interval ends there if a limit is very sensitive, and that solve works out what the rounding does.

// sensitive reports whether a branch that a market limits carries so much of a transfer that only the central solve may end the interval.
func sensitive(m *market.Problem) bool { return m.MostCarried() > mostCarriedInRounds }

// A boundedFlow is a rating or an interface's limit, as bounds on what the whole's angles drive. It has no absent region's
// line in it. Those are that region's word, and could otherwise have others left out for as long as it stayed away.
type boundedFlow struct {
	flow          ipm.Flow
	lowMW, highMW float64
}

// checkRounding returns an *Unfit if the optimum's outputs, once rounded, would move a flow that is at its limit by more than a dispatch may be wrong by.
func (w *whole) checkRounding() error {
	if !slices.ContainsFunc(w.edges, func(e sparse.Edge) bool { return e.Weight < 0 }) {
		return nil
	}
	if err := w.market.Factorise(); err != nil {
		return err
	}
	roundingMW := make([][]float64, len(w.regions))
	for i, r := range w.regions {
		if r != nil {
			roundingMW[i] = r.RoundingMW(w.outputsMW[i])
		}
	}
	if unfit := w.checkMoved(roundingMW, mostRoundedMW, false); unfit != nil {
		return unfit
	}
	w.balanceAtFirstBuses(roundingMW)
	if unfit := w.checkMoved(roundingMW, mostOverloadedMW, true); unfit != nil {
		return unfit
	}
	return nil
}

// checkMoved fails if some small injections, by region and then by bus, move a flow that is at its limit by over mostMW.
// If overloadsOnly is set, just the part of a move that is beyond the limit counts.
func (w *whole) checkMoved(injectionsMW [][]float64, mostMW float64, overloadsOnly bool) *Unfit {
	change := sparse.NewVector(make([]float64, w.size), true)
	for i := range injectionsMW {
		for at, mw := range injectionsMW[i] {
			change.Coarse[w.buses[i][at]] += mw
		}
	}
	w.flow(change)
	for _, b := range w.bounded {
		movedMW := 0.0
		for _, e := range b.flow {
			movedMW += float64(e.Weight * change.Between(e.From, e.To))
		}
		if math.Abs(movedMW) <= mostMW {
			continue
		}
		mw := w.problem.FlowMW(b.flow).Coarse
		if overloadsOnly && math.Abs(b.overMW(mw+movedMW)-b.overMW(mw)) <= mostMW {
			continue
		}
		if min(mw, mw+movedMW) < b.lowMW+model.LastDecimal || max(mw, mw+movedMW) > b.highMW-model.LastDecimal {
			return w.magnifier(b, change, injectionsMW)
		}
	}
	return nil
}

func (b boundedFlow) overMW(mw float64) float64 { return max(0, b.lowMW-mw, mw-b.highMW) }

// balanceAtFirstBuses has each island's lowest-numbered bus take up the watts by which its rounded outputs miss its load. Our own slack bus is
// the island's root, but an ordinary power flow takes that one, and a capacitor can magnify the watts on their way between the two.
//
// It counts no more of an island's relaxation than there can be with every region present. A region could otherwise have another left out, by staying away.
func (w *whole) balanceAtFirstBuses(roundingMW [][]float64) {
	piece, firsts := sparse.Pieces(w.edges, w.size)
	surplusMW, firstID, first := make([]float64, len(firsts)), make([]int, len(firsts)), make([]*float64, len(firsts))
	for island, root := range w.market.Roots {
		surplusMW[piece[root]] -= min(max(w.problem.Value(w.imbalances[island]), -model.RelaxationMW), model.RelaxationMW)
	}
	for i := range roundingMW {
		for at, mw := range roundingMW[i] {
			k, id := piece[w.buses[i][at]], w.regions[i].Region.Network.Buses[at]
			surplusMW[k] += mw
			if first[k] == nil || id < firstID[k] {
				first[k], firstID[k] = &roundingMW[i][at], id
			}
		}
	}
	for k, mw := range first {
		if mw != nil {
			*mw -= surplusMW[k]
		}
	}
}

// flow turns injections at the whole's buses into angles. It goes through each region's own factor and then the market's,
// which are known to be sound. Eliminated in any other order, the buses that were left might all cancel.
func (w *whole) flow(x sparse.Vector) {
	inside := make([]sparse.Vector, len(w.regions))
	for i, r := range w.regions {
		if r == nil {
			continue
		}
		inside[i] = sparse.NewVector(make([]float64, len(w.buses[i])), true)
		for at, bus := range w.buses[i] {
			inside[i].Set(at, x.At(bus))
		}
		inside[i].Reduce(r.Region.Network.Factor())
		for _, at := range r.Region.Network.Factor().Kept {
			x.Set(w.buses[i][at], inside[i].At(at))
		}
	}
	x.Solve(w.market.Factor, sparse.Vector{}) // the market's buses come first
	for i, r := range w.regions {
		if r == nil {
			continue
		}
		for _, at := range r.Region.Network.Factor().Kept {
			inside[i].Set(at, x.At(w.buses[i][at]))
		}
		inside[i].Extend(r.Region.Network.Factor())
		for at, bus := range w.buses[i] {
			x.Set(bus, inside[i].At(at))
		}
	}
}

// magnifier picks the region to leave out for a flow that a change of angles moves too far. That is the one whose rounding moves it most, unless
// another's lines magnify what crosses that other by more than the rounding is beyond what any loop between regions could bear.
func (w *whole) magnifier(b boundedFlow, change sparse.Vector, roundingMW [][]float64) *Unfit {
	shares := sparse.NewVector(make([]float64, w.size), true)
	for _, e := range b.flow {
		shares.Move(e.From, e.To, e.Weight, -1)
	}
	w.flow(shares)
	blamed, mostMW := -1, 0.0
	for i := range roundingMW {
		movedMW := 0.0
		for at, mw := range roundingMW[i] {
			movedMW += float64(shares.Coarse[w.buses[i][at]] * mw)
		}
		if w.regions[i] != nil && (blamed < 0 || math.Abs(movedMW) > mostMW) {
			blamed, mostMW = i, math.Abs(movedMW)
		}
	}
	most := max(1, w.regions[blamed].Region.Network.AtBoundaryMW(roundingMW[blamed])*mostMagnification/mostRoundedMW)
	for i := range w.regions {
		if gain := w.gainOf(i, b.flow, change); gain > most {
			blamed, most = i, gain
		}
	}
	return &Unfit{Region: w.in[blamed].Region, Loop: fmt.Sprintf(
		"series compensation all but cancels a loop: the outputs' last decimals would move a flow that is at its limit by over %v MW", mostRoundedMW)}
}

// gainOf is the most that one of a region's lines in a flow carries, at some angles, for each MW on the region's ties. It is 0 if
// the region is absent. It goes by the disclosed lines, since the gain that a region states is only its word.
func (w *whole) gainOf(input int, flow ipm.Flow, angles sparse.Vector) float64 {
	if w.regions[input] == nil {
		return 0
	}
	own := map[int]bool{}
	for _, bus := range w.buses[input] {
		own[bus] = true
	}
	inFlow := map[[2]int]bool{}
	for _, e := range flow {
		inFlow[[2]int{e.From, e.To}] = true
	}
	mostMW, crossingMW := 0.0, model.LastDecimal
	for _, e := range w.edges {
		mw := math.Abs(e.Weight * angles.Between(e.From, e.To))
		if own[e.From] != own[e.To] {
			crossingMW += mw / 2
		} else if own[e.From] && inFlow[[2]int{e.From, e.To}] {
			mostMW = max(mostMW, mw)
		}
	}
	return mostMW / crossingMW
}
