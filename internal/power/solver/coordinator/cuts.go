package coordinator

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/ipm"
)

// A stand-in that GivesWay is held whole while the pool can bear that. If the pool then has a violation or no dispatch, a second
// central solve may move output among its units, and shed its loads just before any other. A third holds the result, and is the
// dispatch. So a cut sets no price, and a region that is cut is checked like any other that is held.
// One that is Stranded was signed. It is cut only if the pool has no dispatch, and after all that has a price.
// Witnesses repeat all three. journal/decisions/cuts.md has the reasons.

const (
	unitCutShare = 0.1 // of the least penalty price, for each MW that a unit moves
	loadCutShare = 0.9 // of the price of a shortage, or of a surplus if the load is negative
)

// strandedCutFactor times the sum of the penalty prices is added for a stand-in that was signed. That is twice a firm loop flow's.
const strandedCutFactor = 20

// A load's price is halved at this size, which few real ones reach. So a false one cannot make up in size for being far from a line.
const largeLoadMW = 2000

// cutTilt, in $/MWh, has equal buses give way by equal shares.
const cutTilt = 1e-3

// The second solve leaves this much room under every limit, and uses only this share of an island's relaxation.
// The third would otherwise have limits that are full though nothing can move them, whose prices could be anything.
const cutRoomMW, cutRelaxationShare = 1e-3, 0.01

// leastCutMW is the smallest injection that gives way. An exchange may pass its bounds by as much, since the method needs room.
const leastCutMW = 1e-8

// leastPenalty is at most that of a new pool, which also serves where every limit is hard.
func leastPenalty(p grid.Penalties) float64 {
	least := grid.DefaultMarket().SurplusPrice
	for _, price := range []float64{p.ShortagePrice, p.SurplusPrice, p.LinePriceCap, p.ContingencyPriceCap} {
		if price > 0 {
			least = min(least, price)
		}
	}
	return least
}

func anyGivesWay(m *market.Problem) bool { return slices.ContainsFunc(m.In, model.Input.GivesWay) }

// A cutGroup is those buses of a stand-in that are in one island. Its exchange may shrink, and never grow or turn round.
// Its units never make more in all, since nobody would tell them to.
type cutGroup struct {
	input, island      int
	uncut              *model.StandIn
	moves              []cutMove
	exchangeMW, madeMW float64
}

// A cutMove adds up to so many MW to a bus's injection, or takes them if they are negative.
type cutMove struct {
	at        int // in the region's network
	mw, price float64
	ofUnits   bool
	offer     ipm.Response
}

func movesAt(at int, netMW float64, g model.Guess, p grid.Penalties) []cutMove {
	usual, loadMW := grid.DefaultMarket(), g.MW-netMW
	unitPrice, loadPrice := unitCutShare*leastPenalty(p), cmp.Or(p.ShortagePrice, usual.ShortagePrice)
	if loadMW < 0 {
		loadPrice = cmp.Or(p.SurplusPrice, usual.SurplusPrice)
	}
	size := loadMW / largeLoadMW
	return slices.DeleteFunc([]cutMove{
		{at: at, mw: -g.MW, price: unitPrice, ofUnits: true},
		{at: at, mw: g.SpareMW, price: unitPrice, ofUnits: true},
		{at: at, mw: loadMW, price: loadCutShare * loadPrice / (1 + float64(size*size))},
	}, func(x cutMove) bool { return math.Abs(x.mw) < leastCutMW })
}

func cutGroups(m *market.Problem) (groups []*cutGroup) {
	for i, in := range m.In {
		if !in.GivesWay() {
			continue
		}
		n, byIsland := interior.StandInNetwork(in.StandIn), map[int]*cutGroup{}
		homes := n.Homes()
		for at, mw := range n.Unshifted(in.StandIn.BusMW) {
			guess, island := in.StandIn.GuessAt(at), m.Island[m.Start[i]+homes[at]]
			moves := movesAt(at, mw, guess, m.Penalties)
			if len(moves) == 0 {
				continue
			}
			if p := m.Penalties; in.StandIn.Stranded {
				for k := range moves {
					moves[k].price += float64(strandedCutFactor * (p.ShortagePrice + p.SurplusPrice + p.LinePriceCap + p.ContingencyPriceCap))
				}
			}
			if byIsland[island] == nil {
				byIsland[island] = &cutGroup{input: i, island: island, uncut: in.StandIn}
				groups = append(groups, byIsland[island])
			}
			g := byIsland[island]
			g.moves, g.exchangeMW, g.madeMW = append(g.moves, moves...), g.exchangeMW+mw, g.madeMW+guess.MW
		}
	}
	return groups
}

// mayPay reports whether some moves might save more than they cost, at the prices of the region's buses.
func (g *cutGroup) mayPay(prices []float64) bool {
	less, more := math.Inf(-1), math.Inf(-1) // the most that is saved by injecting a MW so
	if g.exchangeMW > leastCutMW {
		more = 0
	} else if g.exchangeMW < -leastCutMW {
		less = 0
	}
	for _, x := range g.moves {
		if x.mw < 0 {
			less = max(less, -prices[x.at]-x.price)
		} else {
			more = max(more, prices[x.at]-x.price)
		}
	}
	return less+more > 0
}

// callsForCuts reports whether an update that fits has some price as high as a penalty's, and a cut would pay at its prices.
// It depends only on signed figures, so all replicas decide alike.
func (s *Solver) callsForCuts(m *market.Problem, u *model.Update) bool {
	const nearly = 0.99 // flat offers are tilted
	least := leastPenalty(m.Penalties)
	strained := func(s model.Slice) bool {
		return !dense.Within(nearly*least, s.Prices...) || len(s.Curtail) > 0 ||
			slices.ContainsFunc(s.Sums, func(sum model.PricedSum) bool { return sum.Shadow > nearly*least })
	}
	if s.advisory || !anyGivesWay(m) || !slices.ContainsFunc(u.Slices, strained) {
		return false
	}
	return slices.ContainsFunc(cutGroups(m), func(g *cutGroup) bool {
		s, slice := m.In[g.input].StandIn, &u.Slices[g.input]
		if s.Stranded || len(slice.LineShadows) != len(s.LineLimits) { // or the region was present in that round
			return false
		}
		n, lines := interior.StandInNetwork(s), make([]int, len(s.LineLimits))
		for k, limit := range s.LineLimits {
			lines[k], _ = n.Line(limit.Branch)
		}
		return g.mayPay(n.Prices(slice.Prices, lines, slice.LineShadows))
	})
}

// endsInCuts reports whether a market's inputs are answers that would end the interval, but that their round calls for cuts.
func (s *Solver) endsInCuts(m *market.Problem) bool {
	u := closedOn(m)
	return u != nil && !u.Slices[0].Disclose && !m.Early() && s.callsForCuts(m, u)
}

// violates reports whether a schedule has an overload, a shortage or a surplus.
func (c *copies) violates(u *model.Update) bool {
	for i, r := range c.regions {
		if slices.ContainsFunc(u.Slices[i].Sums, func(s model.PricedSum) bool { return s.OverMW > 0 }) {
			return true
		}
		if r == nil {
			continue
		}
		if claim, err := r.ClaimOn(&u.Slices[i]); err == nil && len(claim.Result.Outputs.Shortages)+len(claim.Result.Outputs.Surpluses) > 0 {
			return true
		}
	}
	return false
}

// withSignedWhole returns the market in which only guesses give way.
func withSignedWhole(m *market.Problem) *market.Problem {
	in := slices.Clone(m.In)
	for i := range in {
		if in[i].GivesWay() && in[i].StandIn.Stranded {
			whole := *in[i].StandIn
			whole.GivesWay, in[i].StandIn = false, &whole
		}
	}
	return withInputs(m, in)
}

// solveCut makes the second and the third solve. It returns nil if nothing gives way, or there is still no dispatch.
func (s *Solver) solveCut(m *market.Problem) *model.Update {
	in := s.cutInputs(m)
	if in == nil {
		return nil
	}
	_, u, err := s.tryWhole(withInputs(m, in), false)
	if err != nil {
		return nil
	}
	return u
}

// cutInputs returns the disclosures with the stand-ins as the second solve cuts them, or nil if it cuts none.
func (s *Solver) cutInputs(m *market.Problem) []model.Input {
	c, err := openCopiesUnder(m, s.Contingencies)
	if err != nil {
		return nil
	}
	opening, err := c.survey()
	if err != nil {
		return nil
	}
	c.cuts = cutGroups(opening)
	w := c.whole(opening, 1)
	if len(c.cuts) == 0 || w.solve() != nil {
		return nil
	}
	in := slices.Clone(m.In)
	if !w.cutStandIns(in, w.problem.Value) {
		return nil
	}
	return in
}

func (c *copies) isCutting(input int) bool { return len(c.cuts) > 0 && c.in[input].GivesWay() }

// cutBuses is how many buses of its own each group has. No line ends at those, so their balances add up its units' moves, and all its moves.
const cutBuses = 2

// addCuts takes the first of those buses.
func (w *whole) addCuts(first int) {
	for k, g := range w.cuts {
		units, all := first+cutBuses*k, first+cutBuses*k+1
		for j := range g.moves {
			x, sum := &g.moves[j], all
			sign, mw := math.Copysign(1, x.mw), math.Abs(x.mw)
			if x.ofUnits {
				sum, mw = units, min(mw, g.madeMW+leastCutMW)
			}
			x.offer = w.problem.AddTransfer([2]int{w.buses[g.input][x.at], sum}, []float64{sign, sign}, 0, mw, x.price, cutTilt/max(mw, 1))
		}
		w.problem.AddTransfer([2]int{units, all}, []float64{1, -1}, -leastCutMW, g.madeMW+leastCutMW, 0, 0)
		w.problem.AddOffer(all, min(g.exchangeMW, 0)-leastCutMW, max(g.exchangeMW, 0)+leastCutMW, 0, 0)
	}
}

// cutStandIns gives some inputs their stand-ins as the solve has cut them so far, and reports whether it has cut any.
func (w *whole) cutStandIns(in []model.Input, valueMW func(ipm.Response) float64) (some bool) {
	all := map[int]model.Cuts{}
	for _, g := range w.cuts {
		if all[g.input] == nil {
			all[g.input], in[g.input].StandIn = make(model.Cuts, len(g.uncut.BusMW)), g.uncut
		}
		for _, x := range g.moves {
			if mw := valueMW(x.offer); mw > 4*leastCutMW {
				all[g.input][x.at] += math.Copysign(mw, x.mw)
			}
		}
	}
	for i, cuts := range all {
		s := in[i].StandIn
		for at, mw := range w.networks[i].Unshifted(s.BusMW) {
			low, high := s.GuessAt(at).Reach(mw)
			cuts[at] = min(max(cuts[at], low), high)
		}
		in[i].StandIn = s.Cut(cuts)
		some = some || in[i].StandIn != s
	}
	return some
}

// roomMW is what the solve leaves under every limit.
func (c *copies) roomMW() float64 {
	if len(c.cuts) > 0 {
		return cutRoomMW
	}
	return 0
}
