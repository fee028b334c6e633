package interior

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// An award of reserve is a unit too, though it injects nothing. It runs from 0 up to what is offered, and is
// tilted like any flat offer. So equal offers share a requirement, and none is taken beyond need.

// A Plant is a generator that offers reserve. Its output and its awards compete for its rooms, so they answer to their
// prices together. It names its units by their indices in the list that WithAwards returns, as do the lists of outputs that it takes.
type Plant struct {
	Units  []int // its pieces, and then its awards
	Pieces []int
	Rooms  []Room
	awards [2][]int // up and then down, each with the fastest first
	all    []Unit
}

// A Room keeps the fastest of a plant's awards in one direction, and perhaps its output in that direction, to a limit.
type Room struct {
	model.Entry
	side       int // 0 for up, and 1 for down
	awards     int // how many count
	withOutput bool
}

// signs are those of the two sides.
var signs = [2]float64{1, -1}

// A Coupling is what a plant's unit has beyond an ordinary one.
type Coupling struct {
	Plant   *Plant
	Weights []Weight
}

// A Weight is what each MW of a unit adds to an entry: see model/entry.go.
type Weight struct {
	Entry model.EntryName
	PerMW float64
}

// Injects is what each MW of the unit puts into its bus.
func (u *Unit) Injects() float64 {
	if u.Kind >= firstAward {
		return 0
	}
	return 1
}

// Worth is what each MW of the unit earns, given the prices of the buses and of the entries.
func (u *Unit) Worth(byBus []float64, entries model.EntryPrices) float64 {
	price := float64(u.Injects() * byBus[u.BusIndex])
	if u.Coupling != nil {
		for _, w := range u.Coupling.Weights {
			price += float64(w.PerMW * entries[w.Entry])
		}
	}
	return price
}

func awardOf(gen, product int) Source { return Source{firstAward + kind(product-1), gen} }

// WithAwards appends a valid region's awards to its Units, and returns its plants too.
func WithAwards(data *grid.Region, units []Unit) (all []Unit, plants []*Plant) {
	all, first := slices.Grow(units, len(data.Reserves)), 0
	for offers := data.Reserves; len(offers) > 0; {
		g, count := data.Gen(offers[0].Gen), 1
		for count < len(offers) && offers[count].Gen == g.ID {
			count++
		}
		own := offers[:count]
		offers = offers[count:]
		if !g.InService {
			continue
		}
		p := new(Plant)
		first += slices.IndexFunc(units[first:], func(u Unit) bool { return u.Source == Source{Generator, g.ID} })
		for i := first; i < len(units) && units[i].Source == units[first].Source; i++ {
			p.Pieces = append(p.Pieces, i)
		}
		for side := range signs {
			all = p.addSide(all, data, g, side, own)
		}
		p.Units = slices.Concat(p.Pieces, p.awards[0], p.awards[1])
		if len(p.Units) > len(p.Pieces) {
			plants = append(plants, p)
		}
	}
	for _, p := range plants {
		p.couple(all, data.ReserveRules)
	}
	return all, plants
}

// addSide appends the awards of one direction to some units, and gives the plant their rooms.
func (p *Plant) addSide(all []Unit, data *grid.Region, g *grid.Gen, side int, offers []grid.ReserveOffer) []Unit {
	rules, c := data.ReserveRules, data.CapabilityOf(g)
	minutes := func(o grid.ReserveOffer) float64 { return cmp.Or(rules.Products[o.Product-1].Minutes, math.Inf(1)) }

	// These are all measured in the side's direction.
	leastMW, reachMW, limitMW, rate := g.MinMW, g.MaxMW, c.MaxMW, c.RampUp
	if side == 1 {
		leastMW, reachMW, limitMW, rate = 0-g.MaxMW, 0-g.MinMW, 0-c.MinMW, c.RampDown
	}
	// An award, with all that are as fast, has a limit with the output and one without.
	limitsMW := func(o grid.ReserveOffer) (with, without float64) {
		if minutes(o) <= c.RampMinutes {
			return reachMW, cmp.Or(rate, math.Inf(1)) * minutes(o)
		}
		return limitMW, cmp.Or(rate, math.Inf(1)) * minutes(o)
	}

	offers = slices.DeleteFunc(slices.Clone(offers), func(o grid.ReserveOffer) bool {
		return !rules.HasProduct(o.Product) || rules.Products[o.Product-1].Sign() != signs[side]
	})
	slices.SortStableFunc(offers, func(a, b grid.ReserveOffer) int { return cmp.Compare(minutes(a), minutes(b)) })
	totalMW := 0.0
	for _, o := range offers {
		with, without := limitsMW(o)
		line := grid.Gen{ID: g.ID, Bus: g.Bus, MaxMW: min(o.MW, with-leastMW, without), C1: o.Price}
		if line.MaxMW < leastRangeMW {
			continue
		}
		p.awards[side], totalMW = append(p.awards[side], len(all)), totalMW+line.MaxMW
		all = append(all, NewUnit(line, UnitKey{Source: awardOf(g.ID, o.Product)}, all[p.Pieces[0]].BusIndex, 0, o.Price))
		if reachMW+totalMW > with { // otherwise the units' own bounds keep it
			p.addRoom(side, true, with)
		}
		if totalMW > without {
			p.addRoom(side, false, without)
		}
	}
	return all
}

// addRoom limits the awards that a side has so far. It takes the place of an earlier room with the same limit.
func (p *Plant) addRoom(side int, withOutput bool, highMW float64) {
	p.Rooms = slices.DeleteFunc(p.Rooms, func(r Room) bool { return r.side == side && r.withOutput == withOutput && r.HighMW == highMW })
	p.Rooms = append(p.Rooms, Room{model.Entry{HighMW: highMW}, side, len(p.awards[side]), withOutput})
}

// couple names a plant's rooms, and gives its units their weights.
func (p *Plant) couple(all []Unit, rules grid.ReserveRules) {
	p.all = all
	weigh := func(units []int, w Weight) {
		for _, i := range units {
			all[i].Coupling.Weights = append(all[i].Coupling.Weights, w)
		}
	}
	const usualWeights = 4
	couplings, weights := make([]Coupling, len(p.Units)), make([][usualWeights]Weight, len(p.Units))
	for k, i := range p.Units {
		couplings[k] = Coupling{p, weights[k][:0]}
		all[i].Coupling = &couplings[k]
	}
	for _, i := range p.Awards() {
		for _, q := range rules.Served(all[i].ID, all[i].Product()) {
			weigh([]int{i}, Weight{model.RequirementEntry(q), 1})
		}
	}
	for n := range p.Rooms {
		r := &p.Rooms[n]
		// The name stays from one interval to the next, so that an auction can start from its last price.
		r.EntryName = model.EntryName{Kind: model.RoomSum, ID: all[p.Pieces[0]].ID, Case: all[p.awards[r.side][r.awards-1]].Product() - 1}
		if r.withOutput {
			r.Case += grid.MaxProducts
			weigh(p.Pieces, Weight{r.EntryName, signs[r.side]})
		}
		weigh(p.awards[r.side][:r.awards], Weight{r.EntryName, 1})
	}
}

// Awards returns those of the plant's units that are.
func (p *Plant) Awards() []int { return p.Units[len(p.Pieces):] }

// SignOf is 1 for one of the plant's awards that is up, and -1 for one that is down.
func (p *Plant) SignOf(award int) float64 {
	if slices.Contains(p.awards[0], award) {
		return 1
	}
	return -1
}

// PlantsOf lists the plants of the units that WithAwards returned.
func PlantsOf(units []Unit) (plants []*Plant) {
	for i := range units {
		if c := units[i].Coupling; c != nil && c.Plant.Pieces[0] == i {
			plants = append(plants, c.Plant)
		}
	}
	return plants
}

// UsedMW is how much of one of the plant's rooms some outputs take.
func (p *Plant) UsedMW(r *Room, outputsMW []float64) (mw float64) {
	if r.withOutput {
		for _, i := range p.Pieces {
			mw += float64(signs[r.side] * (outputsMW[i] + p.all[i].OffsetMW))
		}
	}
	for _, i := range p.awards[r.side][:r.awards] {
		mw += outputsMW[i]
	}
	return mw
}

// EntryMoves returns what some change of each unit's output adds to each entry. Awards start from 0, so this is
// also what some outputs give the requirements.
func EntryMoves(units []Unit, movesMW []float64) map[model.EntryName]float64 {
	sums := map[model.EntryName]float64{}
	for i, mw := range movesMW {
		if c := units[i].Coupling; c != nil {
			for _, w := range c.Weights {
				sums[w.Entry] += float64(w.PerMW * mw)
			}
		}
	}
	return sums
}

// publishAwards lists a region's awards and obligations, and adds the awards' cost.
func publishAwards(o *model.Outputs, data *grid.Region, amountsMW map[Source]float64) {
	o.Obligations = data.Obligations
	for _, offer := range data.Reserves {
		if mw := model.PublishedAwardMW(amountsMW[awardOf(offer.Gen, offer.Product)]); mw > 0 {
			o.Awards = append(o.Awards, model.Award{Gen: offer.Gen, Product: offer.Product, MW: mw})
			o.CostPerH += offer.Price * mw
		}
	}
}
