package coordinator

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/ipm"
	"tieline.dev/tieline/internal/power/sparse"
)

// A whole is the pool's problem as a central solve states it for package ipm. It has every bus and line of the
// regions that are present, and the equivalent of each that is absent, unless that is large: see held.go. Its first buses are the market's.
type whole struct {
	*copies
	market  *market.Problem // of the copies' opening reports
	problem *ipm.Problem
	// costs is 1, or 0 if the solve only looks for the least overload of the limits that are hard.
	costs float64

	networks   []*interior.Network // by region; nil for one that enters by its equivalent
	buses      [][]int             // of those
	firstEdge  []int               // of each region's lines
	branches   map[int]wholeFlow   // by ID
	outputs    [][][]ipm.Response  // by region, unit and piece
	imbalances []ipm.Response      // by island
	links      []ipm.Response      // by link bid
	losses     []*ipm.Losses
	budgets    budgets
	ratings    []wholeRating
	sums       map[market.RowKey]ipm.Response
	overloads  map[market.RowKey]*ipm.Overload // by group
	pairs      []model.Sum
	screened   []contingency.Pair // those that were over or nearly full at the last screening
	outputsMW  [][]float64        // by region and unit, once it is solved
	held       map[model.PairLimit]bool
	slips      slips
	cascade    cascade
	spacing    spacing
	refined    *contingency.WholeGrid // nil until the solve meets a large factor
}

// A wholeFlow is a branch's: what the angles drive through it, and the rest.
type wholeFlow struct {
	driven  ipm.Flow
	fixedMW float64
}

type wholeRating struct {
	key          market.RowKey
	lower, upper ipm.Response
}

func (c *copies) whole(m *market.Problem, costs float64) *whole {
	w := &whole{copies: c, market: m, costs: costs, branches: map[int]wholeFlow{}, outputs: make([][][]ipm.Response, len(c.in)),
		sums: map[market.RowKey]ipm.Response{}, overloads: map[market.RowKey]*ipm.Overload{}, held: map[model.PairLimit]bool{}, cascade: newCascade(), spacing: spacing{}}
	w.join()
	w.slips = w.newSlips()
	w.addBudgets()
	for i, r := range c.regions {
		if r != nil {
			w.addRegion(i, w.buses[i])
		}
	}
	w.addLinks()
	w.addLosses()
	movable := w.movableIslands()
	for j := range m.Rows {
		switch r := &m.Rows[j]; {
		case j < len(m.Roots): // an island's relaxation is an offer at no price
			room := 1.0
			if !movable[j] {
				room = 2
			}
			if slices.ContainsFunc(c.cuts, func(g *cutGroup) bool { return g.island == j }) {
				room = cutRelaxationShare
			}
			w.imbalances = append(w.imbalances, w.problem.AddOffer(m.Roots[j], room*r.LowMW, room*r.HighMW, 0, 0))
		case m.HasEntry(j):
		case r.Sum != nil:
			w.addSum(r.Sum.Sum)
		case j < m.FirstLine[0] || c.regions[r.Input] == nil:
			flow := w.drivenOn(j)
			w.branches[r.Key.Branch] = wholeFlow{flow, r.ShiftMW + r.HeldMW}
			if r.HighMW-r.LowMW < model.MaxUnitMW {
				w.addRating(r.Key, flow, r.RatingMW, r.LowMW-r.ShiftMW, r.HighMW-r.ShiftMW)
			}
		}
	}
	return w
}

// movableIslands marks those that have some offer. The imbalance of any other is fixed, and a held region may have signed for its whole
// relaxation. The method needs room beyond that, or else the island's price grows without bound. tryWhole has seen that it is no more.
func (w *whole) movableIslands() []bool {
	m := w.market
	movable := make([]bool, len(m.Roots))
	for _, b := range m.LinkBids {
		for _, bus := range b.At {
			movable[m.Island[bus]] = true
		}
	}
	for i, r := range w.regions {
		if r == nil {
			continue
		}
		homes := r.Region.Network.Homes()
		for k, pieces := range w.outputs[i] {
			if len(pieces) > 0 {
				movable[m.Island[m.Start[i]+homes[r.Region.Bidders[k].BusIndex]]] = true
			}
		}
	}
	return movable
}

// addLinks adds the HVDC links' bids. Under hard limits, islands that they join may be unable to balance all at once, which
// no bound shows beforehand. So each gives way like any hard limit, by as much as the links could have done for it.
func (w *whole) addLinks() {
	m := w.market
	baseMW, rangesMW := make([]float64, len(m.Island)), make([]float64, len(m.Roots))
	m.AddLinksMW(baseMW, make([]float64, m.BidCount()))
	for bus, mw := range baseMW {
		if mw != 0 {
			w.problem.Inject(bus, mw)
		}
	}
	for _, b := range m.HVDCBids() {
		w.links = append(w.links, w.problem.AddTransfer([2]int(b.At), b.ShiftFactors, b.LowMW, b.HighMW, w.costs*b.Price, w.costs*b.Rise))
		for _, bus := range b.At {
			rangesMW[m.Island[bus]] += b.HighMW - b.LowMW
		}
	}
	for island, mw := range rangesMW {
		if mw > 0 && len(m.Roots) > 1 && (m.ShortagePrice == 0 || m.SurplusPrice == 0) {
			w.problem.AddOffer(m.Roots[island], 0, mw, w.hardCap(), 0)
			w.problem.AddOffer(m.Roots[island], -mw, 0, -w.hardCap(), 0)
		}
	}
}

// join makes the network.
func (w *whole) join() {
	m, buses := w.market, make([][]int, len(w.in))
	injectionsMW, edges := make([]float64, len(m.ShiftMW)), slices.Clone(m.Edges[len(m.Edges)-len(m.Ties):])
	for i, r := range w.regions {
		w.firstEdge = append(w.firstEdge, len(edges))
		n := interior.HeldNetwork(w.in[i].StandIn)
		switch s := w.in[i].StandIn; {
		case r != nil:
			n = r.Region.Network
		case w.isCutting(i):
			n = interior.StandInNetwork(s)
			copy(m.Buses(injectionsMW, i), s.InjectionsMW)
		default:
			dense.AddScaled(m.Buses(injectionsMW, i), 1, m.HeldMW(i))
		}
		w.networks = append(w.networks, n)
		if n != nil {
			buses[i] = make([]int, len(n.Buses))
			for at, id := range n.Buses {
				boundary, kept := slices.BinarySearch(n.Equivalent.Buses, id)
				buses[i][at] = m.Start[i] + boundary
				if !kept {
					buses[i][at], injectionsMW = len(injectionsMW), append(injectionsMW, 0)
				}
				if r != nil {
					injectionsMW[buses[i][at]] += r.Region.IdleMW[at]
				}
			}
			for _, l := range n.Lines {
				edges = append(edges, edgeOf(n, buses[i], l))
			}
		}
		for _, l := range m.Equivalents[i].Links {
			if n == nil || l.Weight == interior.FaintMWPerRad {
				edges = append(edges, sparse.Edge{From: m.Start[i] + l.From, To: m.Start[i] + l.To, Weight: l.Weight})
			}
		}
	}
	w.problem, w.buses = ipm.New(edges, append(injectionsMW, make([]float64, cutBuses*len(w.cuts))...)), buses
	w.addCuts(len(injectionsMW))
	for bus, mw := range m.ShiftMW { // a tie's shift may be so large that a plain sum would round the bus's own load
		w.problem.Inject(bus, mw)
	}
}

func edgeOf(n *interior.Network, buses []int, l grid.Branch) sparse.Edge {
	return sparse.Edge{From: buses[n.Index(l.From)], To: buses[n.Index(l.To)], Weight: l.MWPerRad}
}

// drivenOn is the flow that the angles drive through the tie or the absent region's line in a row.
func (w *whole) drivenOn(row int) ipm.Flow {
	r := &w.market.Rows[row]
	if n := w.networks[r.Input]; n != nil && row >= w.market.FirstLine[0] && (len(r.Terms) > 0 || w.isCutting(r.Input)) {
		l, _ := n.Line(r.Key.Branch)
		return ipm.Flow{edgeOf(n, w.buses[r.Input], n.Lines[l])}
	}
	return drivenBy(r.Terms, r.Start)
}

// drivenBy restates the terms of a tie or of an absent region's line as FlowAt sums them.
func drivenBy(terms []model.Term, start int) (flow ipm.Flow) {
	origin := contingency.LargestTerm(terms)
	for _, t := range terms {
		flow = append(flow, sparse.Edge{From: start + t.Bus, To: start + terms[origin].Bus, Weight: t.MWPerRad})
	}
	return flow
}

func (w *whole) addRegion(i int, buses []int) {
	r := w.regions[i]
	for k := range r.Region.Bidders {
		w.outputs[i] = append(w.outputs[i], w.addUnit(&r.Region.Bidders[k], buses[r.Region.Bidders[k].BusIndex]))
	}
	for _, line := range r.Region.Network.Lines {
		flow := ipm.Flow{edgeOf(r.Region.Network, buses, line)}
		w.branches[line.ID] = wholeFlow{flow, line.ShiftMW}
		if line.LimitMW > 0 {
			bound := model.BoundMW(line.LimitMW, model.BranchRelaxationMW(line.ID, w.market.RelaxationMW))
			w.addRating(market.RowKey{Region: r.Region.Data.ID, Branch: line.ID}, flow, line.LimitMW, -bound-line.ShiftMW, bound-line.ShiftMW)
		}
	}
}

// addUnit tilts a unit's offer as its bid would be, so that equal offers are shared alike by either method. Over
// a vast range that tilt would add up to more than a region accepts. So it all but ends at model.TiltedMW either way.
func (w *whole) addUnit(u *interior.Unit, bus int) (pieces []ipm.Response) {
	bid, middleMW := u.Bid(0), u.Clip(0)
	lowMW, highMW := u.Clip(middleMW-model.TiltedMW), u.Clip(middleMW+model.TiltedMW)
	// A piece is measured from an output at which it joins the piece in the middle.
	add := func(fromMW, lowMW, highMW, rise float64) {
		if lowMW < highMW {
			price := bid.Price + float64(bid.Rise*fromMW)
			at := w.addOffer(u, bus, lowMW-fromMW, highMW-fromMW, w.costs*price, w.costs*rise)
			pieces = append(pieces, at)
		}
	}
	outerRise := max(u.Rise, model.TieRise/(u.MaxMW-u.MinMW))
	add(lowMW, u.MinMW, lowMW, outerRise)
	add(0, lowMW, highMW, bid.Rise)
	add(highMW, highMW, u.MaxMW, outerRise)
	if lowMW == highMW {
		w.problem.Inject(bus, lowMW)
		w.problem.Spend(w.budgets.drawsOf(u), lowMW)
	}
	w.problem.Spend(w.budgets.drawsOf(u), u.OffsetMW)
	return pieces
}

// outputMW is that of a unit, whose pieces fill in order.
func (w *whole) outputMW(u *interior.Unit, pieces []ipm.Response) float64 {
	mw := 0.0
	for _, piece := range pieces {
		mw += w.problem.Value(piece)
	}
	return u.Clip(mw)
}

func (w *whole) addRating(key market.RowKey, flow ipm.Flow, ratingMW, lowMW, highMW float64) {
	if priceCap := w.market.LinePriceCap; priceCap == 0 || w.costs > 0 {
		mw := w.spacing.add(fullLimit{ratingMW: ratingMW, relaxationMW: model.BranchRelaxationMW(key.Branch, w.market.RelaxationMW)}) - w.roomMW()
		lower, upper := w.problem.AddRating(flow, lowMW-mw, highMW+mw, cmp.Or(priceCap, w.hardCap()))
		w.ratings = append(w.ratings, wholeRating{key, lower, upper})
		w.slips.follow(key.Branch, lower, -1)
		w.slips.follow(key.Branch, upper, 1)
	}
}

// hardCap is the price at which a hard limit gives way. A schedule that needs it cannot be published.
func (w *whole) hardCap() float64 { return max(2*model.MaxPublishedPrice*w.costs, model.ProbePrice) }

// limitOf restates a sum as a bound on what the angles drive. It rounds no product. A phase shift may all but cancel what the angles
// drive through its line, and a region that checks a pair knows only the flow that is left.
func (w *whole) limitOf(s *model.Sum) (flow ipm.Flow, highMW sparse.Wide) {
	highMW.Coarse = s.HighMW + s.RelaxationMW(w.market.RelaxationMW)
	for _, part := range s.Parts {
		branch := w.branches[part.Branch]
		highMW = highMW.Minus(sparse.Wide{Coarse: branch.fixedMW}.Times(part.Weight))
		if line := w.slips.lines[part.Branch]; line != nil {
			highMW = highMW.Minus(line.mw.Times(part.Weight))
		}
		for _, e := range branch.driven {
			weight := sparse.Wide{Coarse: e.Weight}.Times(part.Weight)
			flow = append(flow, sparse.Edge{From: e.From, To: e.To, Weight: weight.Coarse}, sparse.Edge{From: e.From, To: e.To, Weight: weight.Fine})
		}
	}
	return flow, highMW
}

func (w *whole) addSum(s *model.Sum) {
	flow, highMW := w.limitOf(s)
	highMW = highMW.Plus(sparse.Wide{Coarse: w.spacing.add(fullSum(w.market, s, 0)) - w.roomMW()})
	switch group := (market.RowKey{Kind: s.Kind, Branch: s.Group}); {
	case s.Cap == 0:
		w.sums[market.KeyOfSum(s)] = w.problem.AddLimit(flow, highMW, w.hardCap())
	case w.costs > 0:
		if w.overloads[group] == nil {
			w.overloads[group] = w.problem.AddOverload(s.Cap)
		}
		w.sums[market.KeyOfSum(s)] = w.problem.AddSharedLimit(flow, highMW, w.overloads[group])
	default:
		return
	}
	for _, part := range s.Parts {
		w.slips.follow(part.Branch, w.sums[market.KeyOfSum(s)], part.Weight)
	}
}
