package clearing

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// A fleet is an auction's plants. Their members are among its offers, but in none of its lists of those.
type fleet struct {
	plants, listedPlants []*plant
	changedPlants        []*plant // since the factor had their modes

	unsettled bool // the plants are not yet at their offers' lifts

	trial     plant    // scratch for a search
	firsts    []*plant // likewise
	stretches []offer  // likewise
}

// memberWork counts the multiplications that it takes to move a plant's member.
const memberWork = 25

// gatherPlants groups the bids by the generator whose rooms they take. A plant starts from its report's base, which keeps its rooms.
func (a *auction) gatherPlants() {
	m := a.problem
	for i := range m.In {
		for _, p := range a.plantsOf(i) {
			a.adopt(p)
		}
	}
}

func (a *auction) plantsOf(input int) (plants []*plant) {
	m, byGen := a.problem, map[int]*plant{}
	for row, mw := range m.Rooms(input) {
		gen := m.Rows[row].Key.Branch
		if byGen[gen] == nil {
			byGen[gen] = new(plant)
			plants = append(plants, byGen[gen])
		}
		byGen[gen].rooms = append(byGen[gen].rooms, room{row: row, mostMW: mw})
	}
	for k := m.FirstBid[input]; k < m.FirstBid[input+1] && len(plants) > 0; k++ {
		if o := &a.offers[k]; o.genOf(m) != 0 {
			own := byGen[o.genOf(m)]
			own.members = append(own.members, member{offer: o, index: k, free: o.lowMW < 0 && o.highMW > 0})
		}
	}
	return plants
}

// adopt moves the members' uses of a new plant's rooms from their offers to the plant.
func (a *auction) adopt(p *plant) {
	weights := make([]float64, len(p.members)*len(p.rooms))
	for i := range p.members {
		v := &p.members[i]
		v.weights, v.inPlant = weights[i*len(p.rooms):][:len(p.rooms)], true
		uses := v.uses
		v.uses = nil
		for _, u := range uses {
			if k := slices.IndexFunc(p.rooms, func(r room) bool { return r.row == u.Row }); k >= 0 {
				v.weights[k] = u.PerMW
			} else {
				v.uses = append(v.uses, u)
			}
		}
	}
	p.tableau = make([]float64, len(p.rooms)*(len(p.members)+len(p.rooms)))
	a.plants = append(a.plants, p)
}

// genOf is the generator whose rooms an offer uses, or 0.
func (o *offer) genOf(m *market.Problem) int {
	for _, u := range o.uses {
		if m.IsRoom(u.Row) {
			return m.Rows[u.Row].Key.Branch
		}
	}
	return 0
}

// reportPlants brings the auction's point in line with them.
func (a *auction) reportPlants() {
	a.settle()
	for _, p := range a.plants {
		p.report(a.point)
	}
}

// chargeRooms takes the rooms' prices off the members' lifts.
func (f *fleet) chargeRooms() {
	for _, p := range f.plants {
		for _, v := range p.members {
			for k, weight := range v.weights {
				v.lift -= weight * p.rooms[k].price.Coarse
			}
		}
	}
}

// unsettle follows a change of the offers' lifts, and perhaps of their slopes.
func (a *auction) unsettle() {
	a.unsettled = true
	for _, p := range a.plants {
		p.arrange()
		p.aimAtLifts()
	}
}

// settle moves the plants to their offers' lifts, unless they are there.
func (a *auction) settle() {
	if a.unsettled {
		a.unsettled = false
		a.movePlants(a.plants, 1)
	}
}

// movePlants moves some plants' prices by so many times their offers' moves.
func (a *auction) movePlants(plants []*plant, length float64) {
	a.followEach(plants, func(p *plant) int { return p.follow(length, nil) })
}

// moveSearched is movePlants for those of the last search. Most stay on the stretch that it found.
func (a *auction) moveSearched(plants []*plant, length float64) {
	a.followEach(plants, func(p *plant) int {
		if p.reach <= length {
			return p.follow(length, nil)
		}
		p.slide(length)
		return 0
	})
}

func (a *auction) followEach(plants []*plant, follow func(*plant) (events int)) {
	eachPlant(plants, func(p *plant) { p.events, p.reach = follow(p), 0 })
	for _, p := range plants {
		a.problem.Work += p.work(p.events)
		if p.events > 0 && !p.changed {
			p.changed, a.changedPlants = true, append(a.changedPlants, p)
		}
	}
}

// eachPlant's calls run side by side.
func eachPlant(plants []*plant, do func(*plant)) {
	const plantNs = 250
	dense.InRuns(len(plants), plantNs, func(from, to int) {
		for _, p := range plants[from:to] {
			do(p)
		}
	})
}

// work is that of following the plant through so many events.
func (p *plant) work(events int) int64 {
	size := len(p.modes)/(len(p.members)+1) + len(p.rooms)
	return int64((1+2*events)*memberWork*len(p.members) + len(p.modes) + events*size*size*len(p.members))
}

// searchPlants gives a search an offer for each stretch that its step could reach. Each uses up the gain just as its plant does there.
// It follows ever more plants beyond their present stretches, the soonest first, until no step that reaches another would pay.
// pays says whether the gain is not yet used up at a length. It returns the longest step that is left.
func (a *auction) searchPlants(plants []*plant, longest float64, add func(*offer), pays func(length float64) bool) float64 {
	a.firsts, a.stretches = a.firsts[:0], a.stretches[:0]
	addStretch := func(start, length, response float64) {
		if response > 0 && length > 0 {
			a.stretches = append(a.stretches, offer{slope: response, highMW: response * length, lift: -start, move: 1})
			add(&a.stretches[len(a.stretches)-1])
		}
	}
	eachPlant(plants, func(p *plant) {
		p.response = p.aim()
		p.reach, _ = p.next(noEvent)
	})
	for _, p := range plants {
		a.problem.Work += p.work(0)
		addStretch(0, p.reach, p.response)
		if p.reach < longest {
			a.firsts = append(a.firsts, p)
		}
	}
	slices.SortStableFunc(a.firsts, func(x, y *plant) int { return cmp.Compare(x.reach, y.reach) })
	for n, p := range a.firsts {
		if isPowerOfTwo := n&(n-1) == 0; isPowerOfTwo && p.reach > 0 && !pays(p.reach) {
			return p.reach
		}
		p.copyTo(&a.trial)
		present := true
		a.problem.Work += p.work(a.trial.follow(longest, func(start, length, response float64) {
			if !present {
				addStretch(start, length, response)
			}
			present = false
		}))
	}
	return longest
}

// enlistPlants gives the members of some plants their columns, unless they have them.
func (a *auction) enlistPlants(plants []*plant) {
	var offers []*offer
	for _, p := range plants {
		if !p.listed {
			p.listed, a.listedPlants = true, append(a.listedPlants, p)
			for _, v := range p.members {
				offers = append(offers, v.offer)
			}
		}
	}
	a.giveEffects(offers)
}

// keepPlants takes the others off the shortlist.
func (a *auction) keepPlants(keep func(*plant) bool) {
	a.listedPlants = slices.DeleteFunc(a.listedPlants, func(p *plant) bool {
		p.listed = keep(p)
		for _, v := range p.members {
			v.listed = p.listed
		}
		return !p.listed
	})
	a.dropColumns()
}

// unlistFarPlants is only for a new stage. One that left the list in the middle of a stage could spoil the same guess again and again.
func (a *auction) unlistFarPlants() {
	if len(a.plants) > 0 {
		near := a.sampleGaps()(nearOffers)
		a.keepPlants(func(p *plant) bool { return p.hasModes() || p.gap() < near })
	}
}

// plantsMove is about how far a step of length 1 moves the price of a listed plant.
func (a *auction) plantsMove() float64 {
	squares := 0.0
	for _, p := range a.listedPlants {
		for _, v := range p.members[:min(1, len(p.members))] {
			squares += v.move * v.move
		}
	}
	return math.Sqrt(squares / float64(len(a.listedPlants)+1))
}

func plantsWhere(plants []*plant, is func(*plant) bool) (some []*plant) {
	for _, p := range plants {
		if is(p) {
			some = append(some, p)
		}
	}
	return some
}

func (p *plant) hasModes() bool { return len(p.modes) > 0 }

// appendModes appends a marginal offer for each of some modes of a listed plant. Their columns last only until the active rows change.
func (a *auction) appendModes(offers []*offer, p *plant, list modes) []*offer {
	p.eachMode(list, func(perMW []float64, slope float64) {
		effects := make([]float64, len(a.active))
		for i, mw := range perMW {
			if mw != 0 {
				dense.AddScaled(effects, mw, p.members[i].column.effects)
			}
		}
		offers = append(offers, &offer{slope: slope, move: p.moveOf(perMW), marginal: true, column: &column{effects: effects}})
	})
	return offers
}

// factoredModes returns those that the factor has.
func (a *auction) factoredModes() (offers []*offer) {
	for _, p := range a.listedPlants {
		offers = a.appendModes(offers, p, p.factored)
	}
	return offers
}

// renewModes returns all the plants' modes, for a new factor.
func (a *auction) renewModes() []*offer {
	a.changedPlants = a.changedPlants[:0]
	for _, p := range a.plants {
		p.factored, p.changed = append(p.factored[:0], p.modes...), false
	}
	a.enlistPlants(plantsWhere(a.plants, (*plant).hasModes))
	return a.factoredModes()
}

// exchangeModes appends the modes that the factor is to gain and to lose.
func (a *auction) exchangeModes(joining, leaving []*offer) (_, _ []*offer) {
	a.enlistPlants(plantsWhere(a.changedPlants, (*plant).hasModes))
	for _, p := range a.changedPlants {
		if !slices.Equal(p.modes, p.factored) {
			joining, leaving = a.appendModes(joining, p, p.modes), a.appendModes(leaving, p, p.factored)
		}
		p.factored, p.changed = append(p.factored[:0], p.modes...), false
	}
	a.changedPlants = a.changedPlants[:0]
	return joining, leaving
}

// hasMoved reports whether the active rows' flows lack some move of the plant, or soon will.
func (p *plant) hasMoved() bool {
	for i := range p.members {
		if p.members[i].mw != p.members[i].countedMW {
			return true
		}
	}
	return p.hasModes()
}

// countPlants adds what some listed plants have moved to a list by slot.
func (a *auction) countPlants(flowsMW []float64, plants []*plant) {
	for _, p := range plants {
		for i := range p.members {
			if v := &p.members[i]; v.mw != v.countedMW {
				dense.AddScaled(flowsMW, v.mw-v.countedMW, v.column.effects)
				v.countedMW = v.mw
				a.problem.Work += int64(len(flowsMW) / 3)
			}
		}
	}
}
