package coordinator

import (
	"cmp"
	"math"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/solver/ipm"
	"tieline.dev/tieline/internal/power/solver/takeback"
	"tieline.dev/tieline/internal/power/sparse"
)

// budgets are a central solve's sums that have an entry for their part: see model/entry.go.
type budgets struct {
	all     []budget
	byKey   map[market.RowKey]*ipm.Budget
	byEntry map[model.EntryName][]ipm.Draw
}

type budget struct {
	*ipm.Budget
	sum    *model.Sum
	input  int
	heldMW float64 // what stand-ins add to the sum
}

// addBudgets adds the requirements and every plant's rooms. It comes before the units, which draw on them.
func (w *whole) addBudgets() {
	w.budgets = budgets{byKey: map[market.RowKey]*ipm.Budget{}, byEntry: map[model.EntryName][]ipm.Draw{}}
	var all []budget
	sizesMW := map[model.EntryName]float64{}
	for input, r := range w.regions {
		if r == nil {
			continue
		}
		for _, p := range interior.PlantsOf(r.Region.Bidders) {
			for _, room := range p.Rooms {
				all = append(all, budget{sum: room.Room(), input: input})
			}
			for _, i := range p.Units {
				u := &r.Region.Bidders[i]
				for _, x := range u.Coupling.Weights {
					sizesMW[x.Entry] += math.Abs(x.PerMW) * max(math.Abs(u.MinMW+u.OffsetMW), math.Abs(u.MaxMW+u.OffsetMW))
				}
			}
		}
	}
	for j, r := range w.market.Rows {
		if w.market.HasEntry(j) && r.Key.Kind != model.LossSum && (r.Sum.Cap == 0 || w.costs > 0) {
			all = append(all, budget{sum: r.Sum.Sum, input: r.Input, heldMW: r.ShiftMW})
		}
	}
	for _, b := range all {
		s := b.sum
		name, weight := s.Entry()
		highMW, priceCap := sparse.Wide{Coarse: s.HighMW + s.RelaxationMW(w.market.RelaxationMW)}, 0.0
		if s.Kind != model.RoomSum { // a room can always be kept
			highMW, priceCap = highMW.Plus(sparse.Wide{Coarse: w.spacing.add(fullSum(w.market, s, 0))}), cmp.Or(s.Cap, w.hardCap())
		}
		highMW = highMW.Minus(sparse.Wide{Coarse: b.heldMW})
		b.Budget = w.problem.AddBudget(highMW, 1+math.Abs(highMW.Coarse)+sizesMW[name], priceCap)
		w.budgets.all, w.budgets.byKey[market.KeyOfSum(s)] = append(w.budgets.all, b), b.Budget
		w.budgets.byEntry[name] = append(w.budgets.byEntry[name], ipm.Draw{Budget: b.Budget, PerMW: weight})
	}
}

// drawsOf returns what each MW of a unit takes from the budgets.
func (b *budgets) drawsOf(u *interior.Unit) (draws []ipm.Draw) {
	if u.Coupling == nil {
		return nil
	}
	for _, x := range u.Coupling.Weights {
		for _, d := range b.byEntry[x.Entry] {
			draws = append(draws, ipm.Draw{Budget: d.Budget, PerMW: d.PerMW * x.PerMW})
		}
	}
	return draws
}

// addOffer adds a piece of a unit's offer.
func (w *whole) addOffer(u *interior.Unit, bus int, lowMW, highMW, atZero, rise float64) ipm.Response {
	if u.Coupling == nil {
		return w.problem.AddOffer(bus, lowMW, highMW, atZero, rise)
	}
	return w.problem.AddDrawing(bus, u.Injects(), w.budgets.drawsOf(u), lowMW, highMW, atZero, rise)
}

// withoutAwards returns tallies that have only what no rounding can move.
func withoutAwards(list model.Tallies) (bare model.Tallies) {
	for _, t := range list {
		for _, c := range []*model.Cover{&t.Own, &t.Below, &t.Whole} {
			c.MW, c.BackMW = 0, 0
		}
		bare = append(bare, t)
	}
	return bare
}

// addBudgets adds each as a limit whose lever is what is left of it. One that has a cap is a group too.
func (b *wholeBack) addBudgets(multipliers map[market.RowKey]float64) {
	b.rooms = map[model.EntryName]int{}
	for _, x := range b.budgets.all {
		key := market.KeyOfSum(x.sum)
		l := wholeLimit{b.standing(x.sum, -b.problem.Value(x.Unused), multipliers[key]), key, b.linear.Add(x.Unused), x.input}
		b.linear.SetSlope(l.lever, rigid)
		if mw, held := l.OwedMW(); held {
			b.linear.SetSlope(l.lever, yield)
			b.debts = append(b.debts, takeback.Debt{MW: mw, Index: len(b.limits), Input: takeback.Debtor(key, x.input)})
		}
		if name, _ := x.sum.Entry(); name.Kind == model.RoomSum && l.Multiplier != 0 {
			b.rooms[name] = len(b.limits)
		}
		b.limits = append(b.limits, l)
		if x.sum.Cap > 0 {
			g := wholeGroup{key, b.linear.Add(*x.Bought), x.input, b.problem.BoughtMW(x.Budget), x.sum.Cap - l.Multiplier}
			if g.overMW > 0 {
				b.linear.SetSlope(g.lever, rigid)
			}
			b.groups = append(b.groups, g)
		}
	}
}

// roomsOf gives the priced rooms that a bid takes, by their limits.
func (b *wholeBack) roomsOf(bid int) (uses market.Uses) {
	if bid >= len(b.bids)-len(b.links) {
		return nil
	}
	if c := b.regions[b.bids[bid].input].Region.Bidders[b.bids[bid].unit].Coupling; c != nil {
		for _, w := range c.Weights {
			if limit, priced := b.rooms[w.Entry]; priced {
				uses = append(uses, market.Use{Row: limit, PerMW: w.PerMW})
			}
		}
	}
	return uses
}

func (b *wholeBack) repriceRooms(byLimit map[int]float64) {
	for limit, move := range byLimit {
		b.changes[b.limits[limit].lever].Signal += move
	}
	for k := 0; k < len(b.bids) && len(byLimit) > 0; k++ {
		for _, u := range b.roomsOf(k) {
			b.changes[b.bids[k].lever].Signal -= float64(u.PerMW * byLimit[u.Row])
		}
	}
}

// changeOf turns a change of the group's lever into those of its overload and its shadow prices, as a Value and a Signal. It is its own inverse.
func (g *wholeGroup) changeOf(c ipm.Change) ipm.Change {
	if g.key.Kind.HasEntry() {
		return c
	}
	return ipm.Change{Value: 0 - c.Signal, Signal: 0 - c.Value}
}

// entryMoves returns what the last Solve adds to each input's entries.
func (b *wholeBack) entryMoves() []map[model.EntryName]float64 {
	moves := make([]map[model.EntryName]float64, len(b.regions))
	for _, bid := range b.bids[:len(b.bids)-len(b.links)] {
		r, mw := b.regions[bid.input].Region, b.changes[bid.lever].Value
		u := &r.Bidders[bid.unit]
		if moves[bid.input] == nil {
			moves[bid.input] = map[model.EntryName]float64{}
		}
		if e := r.Network.Losses().Effect(u.BusIndex); e.PerMW != 0 {
			moves[bid.input][model.LossEntry(e.Entry)] += float64(e.PerMW * u.Injects() * mw)
		}
		for i := 0; u.Coupling != nil && i < len(u.Coupling.Weights); i++ {
			moves[bid.input][u.Coupling.Weights[i].Entry] += float64(u.Coupling.Weights[i].PerMW * mw)
		}
	}
	return moves
}
