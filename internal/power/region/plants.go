package region

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// This file has what bids need for plants, which are the generators that offer reserve. A plant's output and awards share
// its rooms, so it is offered whole, and its rooms become entries of the report. One that is not offered has each unit at a limit.

// fullMW is how near its limit a room counts as full, in a plant that is not offered. The exact checks allow more.
const fullMW = 2e-10

// startAwards gives a new book the awards of the last interval, as far as its outputs leave room, and their prices.
// Before the first interval it has only the prices of a slice, which may be nil.
func (r *Region) startAwards(b *book, slice *model.Slice) {
	if r.kept == nil {
		if slice != nil {
			b.paid = slice.EntryPrices().Paid()
		}
		return
	}
	b.paid = r.kept.paid
	for i := len(r.Units); i < len(r.Bidders); i++ {
		b.fromMW[i] = snap(&r.Bidders[i], r.kept.injectedMW[r.Bidders[i].Source])
	}
	for _, p := range r.plants {
		p.MakeRoom(b.fromMW)
	}
}

// ResumeReserves follows Resume, with the requirements of the same dispatch.
func (r *Region) ResumeReserves(list model.Requirements) {
	if r.kept.supplies != nil { // it has kept a round of its own
		return
	}
	r.kept.paid = model.EntryPrices{}
	for _, c := range list {
		r.kept.paid[model.RequirementEntry(c.Requirement)] = c.Shadow
	}
}

// offerPlants gives a new book the rest of each plant that is restless, or has a unit that is wanted.
func (r *Region) offerPlants(b *book, known, wanted []bool, prices []float64) {
	for _, p := range r.plants {
		want := slices.ContainsFunc(p.Units, func(i int) bool { return wanted[i] }) || r.restless(p, b, prices, r.method.WindowAt)
		for _, i := range p.Units {
			if want && !known[i] && r.Bidders[i].Movable() {
				b.offered = append(b.offered, i)
			}
		}
	}
}

// restless reports whether a plant could not stay as a book has it, if each of its prices were out by a window.
func (r *Region) restless(p *interior.Plant, b *book, prices []float64, window func(price float64) float64) bool {
	if p.OverMW(b.fromMW) > fullMW || slices.ContainsFunc(p.Units, func(i int) bool { return r.Bidders[i].Marginal(b.fromMW[i]) }) {
		return true
	}
	return p.Regret(b.fromMW, fullMW, func(i int, direction float64) float64 {
		price := r.Bidders[i].Worth(prices, b.paid)
		return r.Bidders[i].Gain(b.fromMW[i], direction, price) + window(price)
	}) > 0
}

// plantsContent reports whether a book offers the whole of every plant that would move at these prices. Whether the round
// has cleared those that it does offer is for the exact checks.
func (r *Region) plantsContent(b *book, offered []bool, prices []float64) bool {
	withheld := func(i int) bool { return !offered[i] && r.Bidders[i].Movable() }
	return !slices.ContainsFunc(r.plants, func(p *interior.Plant) bool {
		return slices.ContainsFunc(p.Units, withheld) && r.restless(p, b, prices, func(float64) float64 { return 0 })
	})
}

// An entryList gives a report its entries, as its bids come to need them.
type entryList struct {
	report *model.Report
	fromMW []float64
	index  map[model.EntryName]int
	losses *interior.Losses
	last   *interior.Plant // whose rooms were added
}

// newEntryList follows the report's losses with every requirement that the region's awards could count toward.
func (r *Region) newEntryList(report *model.Report, fromMW []float64) *entryList {
	l, first := &entryList{report, fromMW, map[model.EntryName]int{}, r.Network.Losses(), nil}, len(report.Entries)
	if len(r.plants) == 0 {
		return l
	}
	for name, mw := range interior.EntryMoves(r.Bidders, fromMW) {
		if name.Kind == model.RequirementSum {
			report.Entries = append(report.Entries, model.Entry{EntryName: name, BaseMW: mw})
		}
	}
	slices.SortFunc(report.Entries[first:], func(a, b model.Entry) int { return a.ID - b.ID })
	for at, e := range report.Entries {
		l.index[e.EntryName] = at
	}
	return l
}

// addRooms adds those of a plant, unless the report has them.
func (l *entryList) addRooms(p *interior.Plant) {
	for _, room := range p.Rooms {
		if _, known := l.index[room.EntryName]; !known {
			room.BaseMW = p.UsedMW(&room, l.fromMW)
			l.index[room.EntryName] = len(l.report.Entries)
			l.report.Entries = append(l.report.Entries, room.Entry)
		}
	}
}

// effectsOf returns those of a unit's bid.
func (l *entryList) effectsOf(u *interior.Unit) (effects []model.Effect) {
	if u.Coupling != nil && len(u.Coupling.Weights) > 0 {
		effects = make([]model.Effect, 0, 1+len(u.Coupling.Weights))
	}
	if e := l.losses.Effect(u.BusIndex); e.PerMW != 0 && u.Injects() != 0 {
		effects = append(effects, e)
	}
	if u.Coupling == nil {
		return effects
	}
	if u.Coupling.Plant != l.last {
		l.last = u.Coupling.Plant
		l.addRooms(l.last)
	}
	for _, w := range u.Coupling.Weights {
		effects = append(effects, model.Effect{Entry: l.index[w.Entry], PerMW: w.PerMW})
	}
	slices.SortFunc(effects, func(a, b model.Effect) int { return a.Entry - b.Entry })
	return effects
}

// pooledEffects returns those of an aggregate. It takes no room, since its members are chosen to have some.
func (r *Region) pooledEffects(l *entryList, p pool) (effects []model.Effect) {
	if r.Bidders[p.members[0].unit].Injects() != 0 {
		return nil
	}
	sizeMW, shares := r.sizeMW(p), map[int]float64{}
	for _, m := range p.members {
		u := &r.Bidders[m.unit]
		for _, w := range u.Coupling.Weights {
			if w.Entry.Kind == model.RequirementSum {
				shares[l.index[w.Entry]] += w.PerMW * interior.SpanMW(u.Gen) / sizeMW
			}
		}
	}
	for _, at := range slices.Sorted(maps.Keys(shares)) {
		effects = append(effects, model.Effect{Entry: at, PerMW: shares[at]})
	}
	return effects
}

// awayFromLimit is the direction in which a unit that is at a limit can move.
func awayFromLimit(u *interior.Unit, mw float64) float64 {
	if mw == u.MaxMW {
		return -1
	}
	return 1
}

// blocked reports whether a full room keeps a piece of a plant at its limit.
func blocked(u *interior.Unit, b *book, i int) bool {
	return u.Coupling != nil && u.Coupling.Plant.Blocks(b.fromMW, fullMW, awayFromLimit(u, b.fromMW[i]), i, 0)
}

// awardPools sorts out the awards that a book does not offer, by product and then as pools does. An award that has no room
// takes it from its plant's output, and asks for what that would lose too.
func (r *Region) awardPools(b *book, offered []bool, prices []float64) (pools []pool) {
	type band struct {
		product int
		edge    float64
	}
	bands := map[band][]member{}
	for i := len(r.Units); i < len(r.Bidders); i++ {
		if offered[i] {
			continue
		}
		u, injects := r.Bidders[i], 0.0
		if p, direction := u.Coupling.Plant, awayFromLimit(&u, b.fromMW[i]); p.Blocks(b.fromMW, fullMW, 0, i, direction) {
			injects = -p.SignOf(i)
			gain := math.Inf(-1)
			for _, piece := range p.Pieces {
				gain = max(gain, r.Bidders[piece].Gain(b.fromMW[piece], injects, 0))
			}
			if math.IsInf(gain, -1) || p.Blocks(b.fromMW, fullMW, injects, i, direction) {
				continue
			}
			u.C1 -= gain
		}
		edge, price, rise := bandOf(&u, b.fromMW[i], u.Worth(prices, b.paid)+injects*prices[u.BusIndex])
		key := band{u.Product(), edge}
		bands[key] = append(bands[key], member{i, price, rise, injects})
	}
	order := func(a, b band) int { return cmp.Or(a.product-b.product, cmp.Compare(a.edge, b.edge)) }
	for _, key := range slices.SortedFunc(maps.Keys(bands), order) {
		pools = append(pools, pool{math.Copysign(1, key.edge), bands[key]})
	}
	return pools
}

// supportAwards adds what the awards could earn of the hard requirements' prices to a state's support.
func (r *Region) supportAwards(support *model.Support, s *state, prices []float64) {
	paid := model.EntryPrices{}
	for _, sum := range s.slice.OfKind(model.RequirementSum) {
		if name, _ := sum.Entry(); sum.Cap == 0 {
			paid[name] = sum.Shadow
			support.Requirements = append(support.Requirements, model.Constraint{Branch: sum.Group, Shadow: sum.Shadow})
		}
	}
	if len(paid) == 0 {
		return
	}
	for _, p := range r.plants {
		perH := p.MostGained(prices, paid)
		support.PerH, support.SparePerH = support.PerH+perH, support.SparePerH+perH
	}
	for i := len(r.Units); i < len(s.supplies); i++ {
		support.SparePerH -= r.Bidders[i].Worth(prices, paid) * s.supplies[i].mw
	}
}
