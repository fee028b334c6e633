package coordinator

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/clearing"
	"tieline.dev/tieline/internal/power/solver/ipm"
	"tieline.dev/tieline/internal/power/solver/takeback"
)

// A wholeBack is the takeback.Equations of a central solve. They are in the buses' angles and prices, so each use of them costs less
// than one of the solve's own iterations, however many limits have a price.
type wholeBack struct {
	*whole
	linear   *ipm.Linear
	bids     []wholeBid   // the regions' units, and then the links' bids
	limits   []wholeLimit // the islands' balances come first
	groups   []wholeGroup
	watched  map[model.PairLimit]bool // pairs that the solve did not need
	rooms    map[model.EntryName]int  // the limit of each that has a price
	movers   []takeback.Mover
	debts    []takeback.Debt
	changes  []ipm.Change // by lever, in the last Solve
	untilted bool         // likewise
	tilted   *wholePrices // see KeepTilted
}

// wholePrices are what one Solve adds to those.
type wholePrices struct {
	changes     []ipm.Change
	multipliers map[market.RowKey]float64
}

type wholeBid struct {
	model.Bid
	lever, input, unit int
	takenMW, price     float64
}

type wholeLimit struct {
	market.Standing
	key          market.RowKey
	lever, input int
}

type wholeGroup struct {
	key           market.RowKey
	lever, input  int
	overMW, spare float64
}

const (
	// A priced limit yields by so many MW for each $/MWh by which its price moves. Limits that bound the same flow then leave
	// the equations regular. If those are owed different amounts their prices run off, which is a breach like any other.
	yield = 1e-12
	// runOffPrice bounds the move of a multiplier, since one of a hard limit or a balance may have no other bound.
	runOffPrice = 1e4
	// rigid is the slope of an imbalance that has no price, and of the unused price of an overload of nothing.
	rigid = 1e30
	// Moves of multipliers are rounded to shadowGrain. Those that cancel on a line then do so exactly, as its region demands.
	shadowGrain = 0x1p-64
)

func (w *whole) back(multipliers map[market.RowKey]float64) *wholeBack {
	b := &wholeBack{whole: w, linear: w.problem.Linearise(), watched: map[model.PairLimit]bool{}}
	b.addBids()
	b.addBalances(multipliers)
	b.addRatings(multipliers)
	for _, r := range w.market.Rows[w.market.FirstSum():] {
		if !r.Key.Kind.HasEntry() {
			b.addSum(r.Sum.Sum, r.Input, multipliers[r.Key])
		}
	}
	for k := range w.pairs {
		s := &w.pairs[k]
		b.addSum(s, w.inputOf(s.Parts[0].Region), multipliers[market.KeyOfSum(s)])
	}
	b.addGroups()
	b.addBudgets(multipliers)
	b.addLosses()
	b.watch(w.screened)
	return b
}

func (w *whole) inputOf(region int) int {
	i, _ := slices.BinarySearchFunc(w.in, region, func(in model.Input, id int) int { return in.Region - id })
	return i
}

func (b *wholeBack) addBids() {
	add := func(bid model.Bid, at ipm.Response, input, unit int, takenMW float64) {
		b.bids = append(b.bids, wholeBid{bid, b.linear.Add(at), input, unit, takenMW, b.problem.Signal(at)})
	}
	for i, r := range b.regions {
		for k := 0; r != nil && k < len(r.Region.Bidders); k++ {
			if u := &r.Region.Bidders[k]; u.Movable() {
				add(u.Bid(b.outputsMW[i][k]), b.outputs[i][k][0], i, k, 0)
			}
		}
	}
	for k, l := range b.market.HVDCBids() {
		add(l.Bid, b.links[k], l.Input, k, min(max(b.problem.Value(b.links[k]), l.LowMW), l.HighMW))
	}
	for k := range b.bids {
		if bid := &b.bids[k]; bid.BackSlope(bid.takenMW) > 0 {
			b.movers = append(b.movers, takeback.Mover{Bid: &bid.Bid, TakenMW: bid.takenMW, Index: k, Input: bid.input})
		}
	}
}

// addBalances adds each island's. Its lever is the offer of its imbalance, whose value and signal are minus the row's and its multiplier.
func (b *wholeBack) addBalances(multipliers map[market.RowKey]float64) {
	for island, owner := range takeback.IslandOwners(b.market.Network) {
		r, at := &b.market.Rows[island], b.imbalances[island]
		mw, lever := -b.problem.Value(at), b.linear.Add(at)
		s := market.Standing{BelowMW: mw - r.LowMW, AboveMW: r.HighMW - mw, GiveMW: r.HighMW, Multiplier: multipliers[r.Key]}
		b.limits = append(b.limits, wholeLimit{s, r.Key, lever, r.Input})
		b.linear.SetSlope(lever, rigid)
		if owedMW, held := s.OwedMW(); held {
			b.linear.SetSlope(lever, yield)
			b.debts = append(b.debts, takeback.Debt{MW: owedMW, Index: island, Input: owner})
		}
	}
}

func (b *wholeBack) addRatings(multipliers map[market.RowKey]float64) {
	m, rowOf := b.market, b.market.BranchRows()
	for _, r := range b.ratings {
		s := market.Standing{BelowMW: b.problem.RoomMW(r.lower), AboveMW: b.problem.RoomMW(r.upper), Multiplier: multipliers[r.key],
			GiveMW: model.BranchRelaxationMW(r.key.Branch, m.RelaxationMW), Ceiling: cmp.Or(m.LinePriceCap, model.MaxMultiplier)}
		s.Overloaded = math.Abs(s.Multiplier) == s.Ceiling
		input := b.inputOf(r.key.Region)
		if j, hasRow := rowOf[r.key.Branch]; hasRow {
			input = m.Rows[j].Input
		}
		b.addLimit(wholeLimit{s, r.key, b.linear.Add(r.upper), input})
	}
}

func (b *wholeBack) addSum(s *model.Sum, input int, multiplier float64) {
	key := market.KeyOfSum(s)
	at := b.sums[key]
	b.addLimit(wholeLimit{b.standing(s, b.problem.RoomMW(at), multiplier), key, b.linear.Add(at), input})
}

func (b *wholeBack) standing(s *model.Sum, roomMW, multiplier float64) market.Standing {
	return market.Standing{BelowMW: math.Inf(1), AboveMW: roomMW, GiveMW: s.GiveMW(b.market.RelaxationMW), Multiplier: multiplier, Ceiling: model.MaxMultiplier}
}

func (b *wholeBack) addLimit(l wholeLimit) {
	if mw, held := l.OwedMW(); held {
		b.linear.SetSlope(l.lever, 1/yield)
		b.debts = append(b.debts, takeback.Debt{MW: mw, Index: len(b.limits), Input: l.input})
	}
	b.limits = append(b.limits, l)
}

func groupKey(key market.RowKey) market.RowKey {
	return market.RowKey{Kind: key.Kind, Branch: key.Branch}
}

func (b *wholeBack) addGroups() {
	index := map[market.RowKey]int{}
	for _, l := range b.limits[len(b.imbalances)+len(b.ratings):] {
		key := groupKey(l.key)
		o := b.overloads[key]
		if o == nil {
			continue
		}
		if _, known := index[key]; !known {
			g := wholeGroup{key, b.linear.Add(o.Idle()), l.input, b.problem.OverloadMW(o), o.Price()}
			if g.overMW == 0 {
				b.linear.SetSlope(g.lever, rigid)
			}
			index[key], b.groups = len(b.groups), append(b.groups, g)
		}
		b.groups[index[key]].spare -= l.Multiplier
	}
}

// watch bounds those of some pairs that are new, and reports whether any is.
func (b *wholeBack) watch(pairs []contingency.Pair) (added bool) {
	for _, p := range pairs {
		if limit := model.LimitOf(p); !b.held[limit] && !b.watched[limit] {
			s := model.SumOfPair(p, 0)
			flow, highMW := b.limitOf(&s)
			key, roomMW := market.KeyOfSum(&s), highMW.Minus(b.problem.FlowMW(flow)).Coarse+b.pairOverloadMW(s.Group)
			lever := b.linear.Watch(flow, b.overloads[groupKey(key)])
			b.addLimit(wholeLimit{b.standing(&s, roomMW, 0), key, lever, b.inputOf(s.Parts[0].Region)})
			b.watched[limit], added = true, true
		}
	}
	return added
}

// screen watches the pairs that the last Solve leaves nearly full, and reports whether any is new.
func (b *wholeBack) screen() bool {
	if !b.solver.Contingencies.On() {
		return false
	}
	var found []contingency.Pair
	var moved error
	b.problem.Moved(b.linear, func() { found, moved = b.whole.screen() })
	_, restored := b.whole.screen() // of the regions' notes
	return moved == nil && restored == nil && b.watch(found)
}

func (b *wholeBack) isBalance(limit int) bool { return limit < len(b.imbalances) }

// moved returns what the last Solve adds to a limit, and to its multiplier.
func (b *wholeBack) moved(limit int) (mw, multiplier float64) {
	c := b.changes[b.limits[limit].lever]
	if b.isBalance(limit) {
		return -c.Value, -c.Signal
	}
	if b.limits[limit].key.Kind.HasEntry() {
		return c.Value, c.Signal
	}
	return c.Signal, c.Value
}

// weights is the reverse of moved.
func (b *wholeBack) weights(limit int, mw, multiplier float64) ipm.Change {
	if b.isBalance(limit) {
		return ipm.Change{Value: -mw, Signal: -multiplier}
	}
	if b.limits[limit].key.Kind.HasEntry() {
		return ipm.Change{Value: mw, Signal: multiplier}
	}
	return ipm.Change{Signal: mw, Value: multiplier}
}

func (b *wholeBack) Factorise(slopes []float64) {
	for n, v := range b.movers {
		b.linear.SetSlope(b.bids[v.Index].lever, slopes[n])
	}
	b.linear.Factorise()
}

func (b *wholeBack) Discount(prices []float64) (mw []float64) {
	pushes := make([]ipm.Change, b.linear.Levers())
	for n, v := range b.movers {
		pushes[b.bids[v.Index].lever].Signal = -prices[n]
	}
	changes := b.linear.Solve(pushes)
	for _, v := range b.movers {
		mw = append(mw, changes[b.bids[v.Index].lever].Value)
	}
	return mw
}

func (b *wholeBack) Solve(pushesMW, paidMW []float64, untilted bool) []market.Breach {
	pushes := make([]ipm.Change, b.linear.Levers())
	for n, v := range b.movers {
		pushes[b.bids[v.Index].lever].Value = pushesMW[n]
	}
	for n, debt := range b.debts {
		pushes[b.limits[debt.Index].lever] = b.weights(debt.Index, paidMW[n], 0)
	}
	b.changes, b.untilted = b.linear.Solve(pushes), untilted
	b.market.Meter.Add(b.linear.TakeWork(), 1)
	rooms, plantOf := slices.Collect(maps.Values(b.rooms)), func(limit int) int { return b.limits[limit].key.Branch }
	return takeback.Rooms{Rows: rooms, PlantOf: plantOf, UsesOf: b.roomsOf, Reprice: b.repriceRooms, Breaches: b.breaches}.Settle(b.movers)
}

func (b *wholeBack) SolveTilted(pushesMW, paidMW []float64) { b.Solve(pushesMW, paidMW, false) }

func (b *wholeBack) KeepTilted(keep bool) {
	b.tilted = nil
	if keep {
		b.tilted = &wholePrices{b.changes, b.multiplierMoves()}
	}
}

// multiplierMoves are those of the last Solve.
func (b *wholeBack) multiplierMoves() map[market.RowKey]float64 {
	multipliers := b.energyMoves()
	for _, debt := range b.debts {
		_, multiplier := b.moved(debt.Index)
		multipliers[b.limits[debt.Index].key] = float64(math.Round(multiplier/shadowGrain)*shadowGrain) + 0
	}
	return multipliers
}

// breaches are those of the last Solve.
func (b *wholeBack) breaches() []market.Breach {
	bounds := market.Bounds{K: takeback.Tolerance, Untilted: b.untilted}
	for k := range b.bids {
		bid, tiltedPrice := &b.bids[k], 0.0
		if b.tilted != nil {
			tiltedPrice = b.tilted.changes[bid.lever].Signal
		}
		bounds.Bid(k, &bid.Bid, bid.takenMW, bid.price, b.changes[bid.lever].Value, b.changes[bid.lever].Signal, tiltedPrice)
	}
	for k, g := range b.groups {
		c := g.changeOf(b.changes[g.lever])
		bounds.Group(k, g.overMW, g.spare, c.Value, c.Signal)
	}
	for k := range b.limits {
		mw, multiplier := b.moved(k)
		bounds.Flow(k, &b.limits[k].Standing, mw)
		if !b.isBalance(k) {
			bounds.Shadow(k, &b.limits[k].Standing, multiplier)
		}
		if !dense.Within(runOffPrice, multiplier) {
			bounds.Breaches = append(bounds.Breaches, market.Breach{Figure: market.Figure{Kind: market.RowMultiplier, Index: k}, By: multiplier, Move: multiplier})
		}
	}
	return bounds.Breaches
}

func (b *wholeBack) Move(mover int) (mw, price float64) {
	c := b.changes[b.bids[b.movers[mover].Index].lever]
	return c.Value, c.Signal
}

// locate returns a figure's input, and states the figure by the two changes of a lever.
func (b *wholeBack) locate(f market.Figure) (input, lever int, weights ipm.Change) {
	switch f.Kind {
	case market.BidOutput:
		return b.bids[f.Index].input, b.bids[f.Index].lever, ipm.Change{Value: 1}
	case market.BidMargin:
		return b.bids[f.Index].input, b.bids[f.Index].lever, ipm.Change{Value: -b.bids[f.Index].Rise, Signal: 1}
	case market.GroupOverload:
		return b.groups[f.Index].input, b.groups[f.Index].lever, b.groups[f.Index].changeOf(ipm.Change{Value: 1})
	case market.GroupShadow:
		return b.groups[f.Index].input, b.groups[f.Index].lever, b.groups[f.Index].changeOf(ipm.Change{Signal: 1})
	case market.RowFlow:
		return b.limits[f.Index].input, b.limits[f.Index].lever, b.weights(f.Index, 1, 0)
	}
	return b.limits[f.Index].input, b.limits[f.Index].lever, b.weights(f.Index, 0, 1)
}

func (b *wholeBack) Owner(f market.Figure) int {
	input, _, _ := b.locate(f)
	return input
}

func (b *wholeBack) SensitivitiesNs() int64 { return b.linear.SolveNs() }

func (b *wholeBack) Sensitivities(f market.Figure) (byPush, byDebt []float64) {
	_, lever, weights := b.locate(f)
	byLever := b.linear.Sensitivities(lever, weights)
	for _, v := range b.movers {
		byPush = append(byPush, byLever[b.bids[v.Index].lever].Value)
	}
	for _, debt := range b.debts {
		push, per := b.weights(debt.Index, 1, 0), byLever[b.limits[debt.Index].lever]
		byDebt = append(byDebt, float64(push.Value*per.Value)+float64(push.Signal*per.Signal))
	}
	return byPush, byDebt
}

// addTo returns a schedule with the take-back of the last Solve. m is the market from which the schedule was cut.
// The prices are worked out again on that, so that they agree to the last digit with the rounded shadow prices.
func (b *wholeBack) addTo(m *market.Problem, u *model.Update) *model.Update {
	multipliers, oversMW := b.multiplierMoves(), map[market.RowKey]float64{}
	for _, g := range b.groups {
		if g.overMW > 0 {
			oversMW[g.key] = g.changeOf(b.changes[g.lever]).Value
		}
	}
	d := m.NewPoint()
	d.Untilted = b.untilted
	for bus := range d.Angles {
		d.WideAngles().Set(bus, b.linear.Angle(bus))
	}
	for j, r := range m.Rows {
		d.Multipliers[j] = multipliers[r.Key]
		if r.Sum != nil && r.Sum.Overload >= 0 {
			m.OverMW(d.TakenMW)[r.Sum.Overload] = oversMW[groupKey(r.Key)]
		}
		if r.Sum == nil && j >= m.FirstLine[0] && b.regions[r.Input] != nil {
			m.SetMovedMW(d, j, b.linear.FlowMW(b.branches[r.Key.Branch].driven))
		}
	}
	units := len(b.bids) - len(b.links)
	for k, bid := range b.bids[units:] {
		m.OfLinks(d.TakenMW)[k] = b.changes[bid.lever].Value
	}
	b.readLosses(m, d)
	moves := b.entryMoves()
	m.SetEntryMoves(d, moves)
	m.Reprice(d)
	if b.untilted && b.tilted != nil {
		d.Tilted = m.NewPoint()
		for j, r := range m.Rows {
			d.Tilted.Multipliers[j] = b.tilted.multipliers[r.Key]
		}
		m.Reprice(d.Tilted)
	}
	back := clearing.AddTakeBack(m, answeredPoint(m, u), d, u)
	for i := range back.Slices {
		back.Slices[i].BackMW = dense.Copy(make([]float64, len(b.outputsMW[i])))
	}
	for _, bid := range b.bids[:units] {
		back.Slices[bid.input].BackMW[bid.unit] = b.changes[bid.lever].Value
	}
	m.TallyWith(back, moves)
	return back
}
