package coordinator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/ipm"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/sparse"
)

// Outputs are published to the watt. A region checks its lines at its own rounded outputs, with its boundary held, and a network
// that resonates is not solved at all. But capacitors inside regions can magnify an output on its way to the boundary, and a flow
// on its way in. Each of those may be within its bound while their product is not. Only the central solve has the whole
// network. So an interval ends there if a limit is very sensitive, and that solve works out what the rounding does.

// sensitive reports whether a branch that a market limits carries so much of a transfer that only the central solve may end the interval.
func sensitive(m *market.Problem) bool { return m.MostCarried() > mostCarriedInRounds }

// A boundedFlow is a rating, an interface's limit or a pair, as bounds on what the whole's angles drive. It has no absent region's
// line in it. Those are that region's word, and could otherwise have others left out for as long as it stayed away.
type boundedFlow struct {
	flow          ipm.Flow
	lowMW, highMW float64
}

// checkRounding returns an *Unfit if the optimum's outputs, once rounded, would move a flow that is at its limit by more than a dispatch may be wrong by.
func (w *whole) checkRounding() error {
	if !w.hasCapacitor() {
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
	change := w.change(roundingMW)
	for _, b := range w.bounded {
		if w.movesWhenFull(b, change) {
			return w.magnifier(b, change, roundingMW)
		}
	}
	limits := slices.Concat(w.bounded, w.boundedPairs())
	for _, change := range []sparse.Vector{change, w.balancedAtFirstBuses(roundingMW)} {
		if unfit := w.checkOverloads(limits, change); unfit != nil {
			return unfit
		}
	}
	return nil
}

func (w *whole) hasCapacitor() bool {
	return slices.ContainsFunc(w.edges, func(e sparse.Edge) bool { return e.Weight < 0 })
}

// markMagnified has all of a schedule's shadow prices published with nine decimals, if an error in their sixth would be
// magnified in the bus prices that a reader works out from them. It tries arbitrary errors twice, since those of twins could cancel.
func (w *whole) markMagnified(u *model.Update) {
	if !w.hasCapacitor() {
		return
	}
	random, magnified := rand.New(rand.NewPCG(1, 1)), false
	for range 2 {
		var all boundedFlow
		for i, slice := range u.Slices {
			for _, s := range slice.ListedBy(w.in[i].Region).Sums {
				flow, _ := w.limitOf(&s.Sum)
				weight := math.Copysign(1+random.Float64(), random.Float64()-0.5)
				for _, e := range flow {
					all.flow = append(all.flow, sparse.Edge{From: e.From, To: e.To, Weight: weight * e.Weight})
				}
			}
		}
		magnified = magnified || !dense.Within(interior.CoarseMagnification, w.shares(all).Coarse...)
	}
	for _, slice := range u.Slices {
		for k := range slice.Sums {
			slice.Sums[k].Magnified = magnified
		}
	}
}

// change returns the angles that some small injections make. Those are by region, and then by bus.
func (w *whole) change(injectionsMW [][]float64) sparse.Vector {
	change := sparse.NewVector(make([]float64, w.size), true)
	for i := range injectionsMW {
		for at, mw := range injectionsMW[i] {
			change.Coarse[w.buses[i][at]] += mw
		}
	}
	w.flow(change)
	return change
}

func (b boundedFlow) movedMW(change sparse.Vector) (mw float64) {
	for _, e := range b.flow {
		mw += float64(e.Weight * change.Between(e.From, e.To))
	}
	return mw
}

func (b boundedFlow) overMW(mw float64) float64 { return max(0, b.lowMW-mw, mw-b.highMW) }

// movesWhenFull reports whether a change of angles moves a flow that is at its limit by over mostRoundedMW, either way.
func (w *whole) movesWhenFull(b boundedFlow, change sparse.Vector) bool {
	movedMW := b.movedMW(change)
	if math.Abs(movedMW) <= mostRoundedMW {
		return false
	}
	mw := w.problem.FlowMW(b.flow).Coarse
	return min(mw, mw+movedMW) < b.lowMW+model.LastDecimal || max(mw, mw+movedMW) > b.highMW-model.LastDecimal
}

// checkOverloads fails if a change of angles makes any limit's overload differ from the one that is listed by more than a dispatch may be wrong by.
//
// It leaves out only the owner of the capacitor that does it. If that region is absent, it would not help to leave out
// another. A region could also have others left out so, merely by staying away.
func (w *whole) checkOverloads(limits []boundedFlow, change sparse.Vector) *Unfit {
	mostMW := mostOverloadedMW - w.market.RelaxationMW
	for _, b := range limits {
		movedMW := b.movedMW(change)
		if math.Abs(movedMW) <= mostMW {
			continue
		}
		if mw := w.problem.FlowMW(b.flow).Coarse; math.Abs(b.overMW(mw+movedMW)-b.overMW(mw)) <= mostMW {
			continue
		}
		if owner := w.ownerOf(w.capacitorBehind(b, change)); owner >= 0 {
			return w.unfitToRound(owner)
		}
	}
	return nil
}

// capacitorBehind returns the capacitor on whose reactance it most depends how far a change of angles moves a flow.
func (w *whole) capacitorBehind(b boundedFlow, change sparse.Vector) (capacitor sparse.Edge) {
	shares, mostMW := w.shares(b), -1.0
	for _, e := range w.edges {
		if mw := math.Abs(e.Weight * change.Between(e.From, e.To) * shares.Between(e.From, e.To)); e.Weight < 0 && mw > mostMW {
			capacitor, mostMW = e, mw
		}
	}
	return capacitor
}

// ownerOf returns the first input that is present and has an end of an edge, or -1.
func (w *whole) ownerOf(e sparse.Edge) int {
	return slices.IndexFunc(w.buses, func(buses []int) bool { return slices.Contains(buses, e.From) || slices.Contains(buses, e.To) })
}

// shares returns what a flow carries of 1 MW put in at each bus.
func (w *whole) shares(b boundedFlow) sparse.Vector {
	shares := sparse.NewVector(make([]float64, w.size), true)
	for _, e := range b.flow {
		shares.Move(e.From, e.To, e.Weight, -1)
	}
	w.flow(shares)
	return shares
}

func (w *whole) unfitToRound(input int) *Unfit {
	return &Unfit{Region: w.in[input].Region, Loop: fmt.Sprintf(
		"series compensation all but cancels a loop: the outputs' last decimals would move a flow that is at its limit by over %v MW", mostRoundedMW)}
}

// boundedPairs returns the pairs that the solve holds, or has seen to be nearly full, and that a dispatch will publish as checked.
func (w *whole) boundedPairs() (list []boundedFlow) {
	var all, priced []contingency.Pair
	for _, s := range w.pairs {
		p, _ := s.Pair()
		all = append(all, p)
		if w.problem.Value(w.sums[market.KeyOfSum(&s)]) != 0 {
			priced = append(priced, p)
		}
	}
	checked := map[int]bool{}
	for _, p := range append(all, w.screened...) {
		if _, known := checked[p.Outage]; !known {
			checked[p.Outage] = slices.ContainsFunc(w.regions, func(r *region.Copy) bool { return r != nil && r.Checks(p.Outage, priced) })
		}
		if w.isHeldLine(p.Regions[0], p.Line) || p.Factor != 0 && !checked[p.Outage] {
			continue
		}
		flow, highMW := w.limitOf(new(model.SumOfPair(p, 0)))
		if !slices.ContainsFunc(priced, func(q contingency.Pair) bool { return q.Name == p.Name }) { // only a priced pair must be at its line's overload
			highMW.Coarse += w.pairOverloadMW(p.Line)
		}
		list = append(list, boundedFlow{flow, math.Inf(-1), highMW.Coarse})
	}
	return list
}

// isHeldLine reports whether one of a region's branches is inside it, while it is absent.
func (w *whole) isHeldLine(id, branch int) bool {
	at, _ := slices.BinarySearchFunc(w.in, id, func(in model.Input, id int) int { return in.Region - id })
	_, isTie := model.FindTie(w.in[at].Ward().Ties, branch)
	return w.regions[at] == nil && !isTie
}

// balancedAtFirstBuses has each island's lowest-numbered bus take up the watts by which its rounded outputs miss its load. Our own slack bus is
// the island's root, but an ordinary power flow takes that one, and a capacitor can magnify the watts on their way between the two.
//
// It counts at least heldImbalanceMW. A region that passes now may be held later, when the imbalance is larger, and nobody can then leave it out.
//
// A held region's boundary buses count among the island's, or it could have another's bus taken for the first, merely by staying away. It returns the change of angles.
func (w *whole) balancedAtFirstBuses(roundingMW [][]float64) sparse.Vector {
	piece, firsts := sparse.Pieces(w.edges, w.size)
	surplusMW, firstID, first := make([]float64, len(firsts)), make([]int, len(firsts)), make([]int, len(firsts))
	for island, root := range w.market.Roots {
		surplusMW[piece[root]] -= w.problem.Value(w.imbalances[island])
	}
	change := sparse.NewVector(make([]float64, w.size), true)
	add := func(bus, id int, mw float64) {
		k := piece[bus]
		change.Coarse[bus] += mw
		surplusMW[k] += mw
		if firstID[k] == 0 || id < firstID[k] {
			first[k], firstID[k] = bus, id
		}
	}
	for i, r := range w.regions {
		if r == nil {
			for at, id := range w.market.Equivalents[i].Buses {
				add(w.market.Start[i]+at, id, 0)
			}
		}
		for at, mw := range roundingMW[i] {
			add(w.buses[i][at], r.Region.Network.Buses[at], mw)
		}
	}
	for k, bus := range first {
		if firstID[k] != 0 {
			change.Coarse[bus] -= math.Copysign(max(math.Abs(surplusMW[k]), heldImbalanceMW), surplusMW[k])
		}
	}
	w.flow(change)
	return change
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
	shares := w.shares(b)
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
	return w.unfitToRound(blamed)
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
