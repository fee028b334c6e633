package clearing

import (
	"cmp"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// A fleet is an auction's plants. Their members are among its offers, but in none of its lists of those.
type fleet struct {
	plants, listedPlants []*plant
	awakePlants          []*plant // and the listed ones that rest
	changedPlants        []*plant // since the factor had their modes

	unsettled bool // the plants are not yet at their offers' lifts

	outlooks []outlook // of the plants that have been aimed since the columns' moves were set
	firsts   []outlook // those of them that may end within a search's step
}

// An outlook is a plant's present stretch. A search reads these, since the plants themselves lie in other cores' caches.
type outlook struct {
	plant           *plant
	response, reach float64
	work            int64
}

// memberWork counts the multiplications that it takes to move a plant's member.
const memberWork = 15

// gatherPlants groups the bids by the generator whose rooms they take. A plant starts from its report's base, which keeps its rooms.
func (a *auction) gatherPlants() {
	byInput := make([][]plant, len(a.problem.In))
	eachInput(a.problem, func(i int) { byInput[i] = a.plantsOf(i) })
	for _, plants := range byInput {
		for k := range plants {
			a.plants = append(a.plants, &plants[k])
		}
	}
	a.awakePlants = slices.Clone(a.plants)
}

func (a *auction) plantsOf(input int) []plant {
	m := a.problem
	var rooms []room
	for row, mw := range m.Rooms(input) {
		rooms = append(rooms, room{row: row, mostMW: mw})
	}
	if len(rooms) == 0 {
		return nil
	}
	genOf := func(r room) int { return m.Rows[r.row].Key.Branch }
	slices.SortStableFunc(rooms, func(x, y room) int { return cmp.Compare(genOf(x), genOf(y)) })
	type owned struct {
		gen int
		*offer
	}
	bids := make([]owned, 0, m.FirstBid[input+1]-m.FirstBid[input])
	for k := m.FirstBid[input]; k < m.FirstBid[input+1]; k++ {
		if gen := a.offers[k].genOf(m); gen != 0 {
			bids = append(bids, owned{gen, &a.offers[k]})
		}
	}
	slices.SortStableFunc(bids, func(x, y owned) int { return cmp.Compare(x.gen, y.gen) })

	plants, members := make([]plant, 0, len(rooms)), make([]member, 0, len(bids))
	for len(rooms) > 0 {
		gen, count, first := genOf(rooms[0]), 1, len(members)
		for count < len(rooms) && genOf(rooms[count]) == gen {
			count++
		}
		for ; len(bids) > 0 && bids[0].gen == gen; bids = bids[1:] {
			o := bids[0].offer
			members = append(members, member{offer: o, lowMW: o.lowMW, highMW: o.highMW, free: o.lowMW < 0 && o.highMW > 0})
		}
		plants, rooms = append(plants, newPlant(members[first:], rooms[:count])), rooms[count:]
	}
	return plants
}

// newPlant moves the members' uses of the rooms from their offers to the plant.
func newPlant(members []member, rooms []room) plant {
	weights := len(members) * len(rooms)
	cells := make([]float64, 2*weights+len(rooms)*len(rooms))
	p := plant{members: members, rooms: rooms, weights: cells[:weights], tableau: cells[weights:]}
	p.guards, p.terms = make(guards, 0, usualGuards), make([]term, 0, 2*usualGuards)
	others := make(market.Uses, 0, 2*len(members))
	for i, v := range members {
		first := len(others)
		for _, u := range v.offer.uses {
			if k := slices.IndexFunc(rooms, func(r room) bool { return r.row == u.Row }); k >= 0 {
				p.weights[i*len(rooms)+k] = u.PerMW
			} else {
				others = append(others, u)
			}
		}
		v.offer.uses, v.offer.inPlant = others[first:], true
	}
	return p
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

// reportPlants brings the auction's point in line with them, but for the prices of the resting ones' rooms.
func (a *auction) reportPlants() {
	a.settle()
	eachPlant(a.awakePlants, func(p *plant) { p.report(a.point) })
}

// restPlants is for some that are not listed.
func (a *auction) restPlants(plants []*plant) {
	plants = slices.DeleteFunc(slices.Clone(plants), (*plant).isResting)
	eachPlant(plants, (*plant).rest)
	for _, p := range plants {
		a.problem.Work += p.work(1)
	}
	a.awakePlants = slices.DeleteFunc(a.awakePlants, (*plant).sleeps)
}

// wakePlants is for some that rest.
func (a *auction) wakePlants(plants []*plant) {
	a.awakePlants = append(a.awakePlants, plantsWhere(plants, (*plant).sleeps)...)
	a.followEach(plants, (*plant).wake)
}

func (a *auction) wakeAllPlants() { a.wakePlants(plantsWhere(a.plants, (*plant).isResting)) }

// loosePlants are awake, and not listed.
func (a *auction) loosePlants() []*plant {
	return plantsWhere(a.awakePlants, func(p *plant) bool { return !p.listed })
}

// unsettle follows a change of the offers' lifts, and perhaps of their slopes.
func (a *auction) unsettle() {
	a.unsettled = true
	eachPlant(a.plants, (*plant).aimAtLifts)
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

// moveSearched is movePlants for those of the last search. Most stay on the stretch that it found. Their columns must not have travelled yet.
func (a *auction) moveSearched(plants []*plant, length float64) {
	a.followEach(plants, func(p *plant) int {
		switch {
		case p.reach <= length && p.resting:
			events := p.wake()
			p.takeMoves()
			return events + p.follow(length, nil)
		case p.reach <= length:
			return p.follow(length, nil)
		case !p.resting:
			p.slide(length)
		}
		return 0
	})
}

func (a *auction) followEach(plants []*plant, follow func(*plant) (events int)) {
	type run struct {
		changed []*plant
		work    int64
	}
	for _, r := range dense.MapRuns(len(plants), plantNs, func(from, to int) (r run) {
		for _, p := range plants[from:to] {
			p.events, p.reach = follow(p), 0
			r.work += p.work(p.events)
			if p.events > 0 && !p.changed {
				p.changed, r.changed = true, append(r.changed, p)
			}
		}
		return r
	}) {
		a.problem.Work, a.changedPlants = a.problem.Work+r.work, append(a.changedPlants, r.changed...)
	}
}

// plantNs is about how long it takes to aim one, or to move it.
const plantNs = 60

// eachPlant's calls run side by side.
func eachPlant(plants []*plant, do func(*plant)) {
	dense.InRuns(len(plants), plantNs, func(from, to int) {
		for _, p := range plants[from:to] {
			do(p)
		}
	})
}

// work is that of following the plant through so many events.
func (p *plant) work(events int) int64 {
	if p.resting && events == 0 {
		return int64(glanceWork * len(p.terms))
	}
	size := len(p.modes)/(len(p.members)+1) + len(p.rooms)
	return int64((1+2*events)*memberWork*len(p.members) + len(p.modes) + events*size*size*len(p.members))
}

// aimPlants begins a search. It returns the response of those that stay on their present stretches throughout.
// Another search in the same direction must begin with the same plants, and aims only the rest.
func (a *auction) aimPlants(plants []*plant, longest float64) (response float64) {
	aimed := len(a.outlooks)
	a.outlooks = slices.Grow(a.outlooks, len(plants)-aimed)[:len(plants)]
	dense.InRuns(len(plants)-aimed, plantNs, func(from, to int) {
		for k := aimed + from; k < aimed+to; k++ {
			a.outlooks[k] = plants[k].outlook()
		}
	})
	a.firsts = a.firsts[:0]
	for _, o := range a.outlooks {
		a.problem.Work += o.work
		if o.reach < longest {
			a.firsts = append(a.firsts, o)
		} else {
			response += o.response
		}
	}
	return response
}

// outlook aims the plant by its columns' moves.
func (p *plant) outlook() outlook {
	if !p.resting && !p.hasModes() && p.events == 0 && p.listed {
		p.rest()
	}
	response := 0.0
	if p.resting {
		p.reach = p.guards.reach()
	} else {
		p.takeMoves()
		response = p.aim()
		p.reach, _ = p.next(noEvent)
	}
	return outlook{p, response, p.reach, p.work(0)}
}

// searchPlants gives a search a ramp for each stretch of the others that its step could reach. Each uses up the gain just as its plant
// does there. It follows ever more plants beyond their present stretches, the soonest first, until no step that reaches another would pay.
// pays says whether the gain is not yet used up at a length. It returns the longest step that is left.
func (a *auction) searchPlants(gain, longest float64, add func(...ramp), pays func(length float64) bool) float64 {
	reaches, present := make([]float64, len(a.firsts)), make([]ramp, 0, len(a.firsts))
	for n, o := range a.firsts {
		reaches[n], present = o.reach, appendStretch(present, 0, o.reach, o.response)
	}
	add(present...)
	for from, batch := nthLeast(reaches, 0), 1; from < longest; batch *= 4 {
		if from > 0 && !pays(from) {
			return from
		}
		to := nthLeast(reaches, batch)
		var plants []*plant
		for _, o := range a.firsts {
			if o.reach >= from && o.reach < to {
				plants = append(plants, o.plant)
			}
		}
		if to > from && to < longest && !pays(to) {
			longest = to
		}
		for _, t := range dense.MapRuns(len(plants), trialNs, func(from, to int) trial { return tryPlants(plants[from:to], gain, longest) }) {
			add(t.stretches...)
			a.problem.Work, longest = a.problem.Work+t.work, min(longest, t.longest)
		}
		from = to
	}
	return longest
}

func appendStretch(list []ramp, start, length, response float64) []ramp {
	if response > 0 && length > 0 {
		return append(list, ramp{slope: response, highMW: response * length, lift: -start, move: 1})
	}
	return list
}

// A trial has the stretches that some plants would follow after their present ones.
type trial struct {
	stretches []ramp
	work      int64
	longest   float64 // no step that is longer can pay
}

const trialNs = 700 // for each plant

var sparePlants = sync.Pool{New: func() any { return new(plant) }}

// tryPlants follows each until it has used up twice the gain by itself.
func tryPlants(plants []*plant, gain, longest float64) trial {
	t, spare := trial{longest: longest}, sparePlants.Get().(*plant)
	defer sparePlants.Put(spare)
	for _, p := range plants {
		if p.reach >= t.longest {
			continue
		}
		p.copyTo(spare)
		if p.resting {
			t.work += spare.work(spare.wake())
			spare.takeMoves()
		}
		present, left := true, 2*gain
		t.work += spare.work(spare.follow(t.longest, func(start, length, response float64) bool {
			if !present && response > 0 {
				t.stretches, left = appendStretch(t.stretches, start, length, response), left-response*length
			}
			if left < 0 {
				t.longest = min(t.longest, start+length)
			}
			present = false
			return left >= 0
		}))
	}
	return t
}

// enlistPlants gives the members of some plants their columns, unless they have them.
func (a *auction) enlistPlants(plants []*plant) {
	var offers []*offer
	for _, p := range plants {
		if p.sleeps() {
			a.awakePlants = append(a.awakePlants, p)
		}
		if !p.listed {
			p.listed, a.listedPlants = true, append(a.listedPlants, p)
			for _, v := range p.members {
				if n := len(offers); n == 0 || offers[n-1].column != v.column {
					offers = append(offers, v.offer)
				}
			}
		}
	}
	a.giveEffects(offers)
}

// keepPlants takes the others off the shortlist.
func (a *auction) keepPlants(keep func(*plant) bool) {
	a.listedPlants = slices.DeleteFunc(a.listedPlants, func(p *plant) bool {
		p.listed = keep(p)
		return !p.listed
	})
}

func plantsWhere(plants []*plant, is func(*plant) bool) (some []*plant) {
	for _, p := range plants {
		if is(p) {
			some = append(some, p)
		}
	}
	return some
}

func (p *plant) isResting() bool { return p.resting }

func (p *plant) sleeps() bool { return p.resting && !p.listed }

func (p *plant) hasModes() bool { return len(p.modes) > 0 }

// appendModes appends a response for each of some modes of a listed plant.
func (a *auction) appendModes(responses []response, p *plant, list modes) []response {
	p.eachMode(list, func(perMW []float64, slope float64) {
		first := slices.IndexFunc(perMW, func(mw float64) bool { return mw != 0 })
		if perMW[first] == 1 && dense.Within(0, perMW[first+1:]...) {
			responses = append(responses, response{p.members[first].column.effects, slope})
			return
		}
		effects := make([]float64, len(a.active))
		for i, mw := range perMW {
			if mw != 0 {
				dense.AddScaled(effects, mw, p.members[i].column.effects)
			}
		}
		responses = append(responses, response{effects, slope})
	})
	return responses
}

// renewModes gives the factor all the plants' modes. The caller must then compute that afresh.
func (a *auction) renewModes() {
	a.changedPlants = a.changedPlants[:0]
	for _, p := range a.plants {
		p.factored, p.changed = append(p.factored[:0], p.modes...), false
	}
	a.enlistPlants(plantsWhere(a.awakePlants, (*plant).hasModes))
}

// countChangedModes counts those that exchangeModes would append.
func (a *auction) countChangedModes() (n int) {
	for _, p := range a.changedPlants {
		if !slices.Equal(p.modes, p.factored) {
			n += (len(p.modes) + len(p.factored)) / (len(p.members) + 1)
		}
	}
	return n
}

// exchangeModes appends the modes that the factor is to gain and to lose.
func (a *auction) exchangeModes(joining, leaving []response) (_, _ []response) {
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
