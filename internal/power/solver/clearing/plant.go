package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A plant is the bids that share some rooms: a generator's output, and its awards of reserve. Thousands of rooms may bind, and as
// rows of the auction's factor they would cost the cube of that. So each plant keeps its own rooms, and prices them itself.
//
// A plant is always at its best response. While its prices move along a line, that response moves along straight stretches. Each ends when a
// member meets a bound or leaves one, or a room fills or loses its price. This is the parametric method for a quadratic programme.
type plant struct {
	members []member
	rooms   []room
	weights []float64 // by member, and then by room

	// tableau has a row for each room: its weights by member, and then a unit vector by room. The full rooms' have been solved for their keys.
	tableau []float64
	modes   modes

	reach   float64 // of its present stretch, from a search until its next move
	lastGap float64 // as the last shortlist found it
	events  int     // in its last move

	factored modes // those that the auction's factor has
	guards   guards
	terms    []term // of those

	listed, watched, resting bool
	changed                  bool // it is among the auction's changedPlants
}

// A member has its own copy of all that a step needs of its offer, so that a plant lies in one piece of memory.
type member struct {
	offer                *offer
	column               *column
	slope, lowMW, highMW float64
	move                 float64 // of its price, without the rooms'
	restedAt             float64 // its column's travel

	mw     float64
	margin float64 // its price less the rooms' and its offer, which is 0 if it is free
	free   bool
	rate   float64 // of its MW if it is free, and otherwise of its margin

	countedMW float64 // what the active rows' flows have of mw
}

type room struct {
	row    int
	mostMW float64 // that the members may take
	price  sparse.Wide
	rate   float64 // of that
	full   bool
	key    int // the free member that keeps a full room so
}

// modes are the independent ways in which a plant's free members can move while its full rooms stay so. Each answers to
// its price like a marginal offer. The list has, for each, its MW of every member and then its slope.
type modes []float64

func (p *plant) eachMode(list modes, do func(perMW []float64, slope float64)) {
	for n := len(p.members); len(list) > 0; list = list[n+1:] {
		do(list[:n], list[n])
	}
}

func (p *plant) weight(member, room int) float64 { return p.weights[member*len(p.rooms)+room] }

func (p *plant) tableauRow(room int) []float64 {
	width := len(p.members) + len(p.rooms)
	return p.tableau[room*width:][:width]
}

// cancelled is the share of some terms that their sum must reach to be more than rounding.
const cancelled = 1e-13

// arrange follows a change of the free members, the full rooms or the slopes.
func (p *plant) arrange() {
	p.findKeys()
	n := len(p.members)
	p.modes = p.modes[:0]
	for i := range p.members {
		if !p.members[i].free || slices.ContainsFunc(p.rooms, func(r room) bool { return r.full && r.key == i }) {
			continue
		}
		earlier := len(p.modes)
		p.modes = append(p.modes, make([]float64, n+1)...)
		mode := p.modes[earlier:]
		mode[i] = 1
		for k, r := range p.rooms {
			if r.full {
				mode[r.key] = -p.tableauRow(k)[i]
			}
		}
		p.eachMode(p.modes[:earlier], func(other []float64, slope float64) { dense.AddScaled(mode, -slope*p.rise(mode, other), other) })
		mode[n] = 1 / p.rise(mode, mode)
	}
}

// rise is how far the offer of one move rises for each MW of another.
func (p *plant) rise(a, b []float64) (rise float64) {
	for i := range p.members {
		rise += a[i] * b[i] / p.members[i].slope
	}
	return rise
}

// findKeys is the method of Gauss and Jordan. The flattest offers are the keys, so that no small slope is lost beside theirs.
func (p *plant) findKeys() {
	clear(p.tableau)
	for k := range p.rooms {
		if row := p.tableauRow(k); p.rooms[k].full {
			for i := range p.members {
				row[i] = p.weight(i, k)
			}
			row[len(p.members)+k] = 1
		}
	}
	for k := range p.rooms {
		r, row := &p.rooms[k], p.tableauRow(k)
		if !r.full {
			continue
		}
		r.key = -1
		for i := range p.members {
			if p.members[i].free && math.Abs(row[i]) > cancelled && (r.key < 0 || p.members[i].slope > p.members[r.key].slope) {
				r.key = i
			}
		}
		if r.key < 0 { // only rounding fills a room that follows from the others
			r.full = false
			continue
		}
		for i, pivot := 0, row[r.key]; i < len(row); i++ {
			row[i] /= pivot
		}
		for other := range p.rooms {
			if times := p.tableauRow(other)[r.key]; other != k && times != 0 {
				dense.AddScaled(p.tableauRow(other), -times, row)
			}
		}
	}
}

// aim works out the rates for the members' moves. It returns how fast their response uses up a step's gain.
func (p *plant) aim() (response float64) {
	members := p.members
	for i := range members {
		v := &members[i]
		v.rate = v.move
		if v.free {
			v.rate = 0
		}
	}
	p.eachMode(p.modes, func(perMW []float64, slope float64) {
		move := p.moveOf(perMW)
		response += slope * move * move
		for i, mw := range perMW {
			members[i].rate += slope * move * mw
		}
	})
	if slices.ContainsFunc(p.rooms, func(r room) bool { return r.full }) {
		p.aimRooms()
	}
	return response
}

// aimRooms works out the rates of the full rooms' prices, and takes those off the margins'.
func (p *plant) aimRooms() {
	for k := range p.rooms {
		p.rooms[k].rate = 0
	}
	for k := range p.rooms {
		if r := &p.rooms[k]; r.full {
			key := &p.members[r.key]
			earned := key.move - key.rate/key.slope
			for other, share := range p.tableauRow(k)[len(p.members):] {
				p.rooms[other].rate += share * earned
			}
		}
	}
	for i := range p.members {
		if v := &p.members[i]; !v.free {
			size := math.Abs(v.rate)
			for k := range p.rooms {
				charge := p.weight(i, k) * p.rooms[k].rate
				v.rate, size = v.rate-charge, size+math.Abs(charge)
			}
			if !(math.Abs(v.rate) > cancelled*size) {
				v.rate = 0
			}
		}
	}
}

// takeMoves gives the members those of their columns.
func (p *plant) takeMoves() {
	for i := range p.members {
		p.members[i].move = p.members[i].column.move
	}
}

// moveOf is that of a mode's price.
func (p *plant) moveOf(perMW []float64) (move float64) {
	for i, mw := range perMW {
		move += mw * p.members[i].move
	}
	return move
}

// An event is a member's index, or a room's after those.
const noEvent = -1

// next follows aim. It returns the length of the present stretch, and what ends it. Only rounding could undo the last event at once.
func (p *plant) next(last int) (length float64, event int) {
	length, event = math.Inf(1), noEvent
	note := func(at int, left, rate float64) {
		if undoes := at == last && (at >= len(p.members) || left == 0); rate > 0 && left < length*rate && !undoes {
			length, event = max(left, 0)/rate, at
		}
	}
	for i := range p.members {
		switch v := &p.members[i]; {
		case v.free && v.rate > 0:
			note(i, v.highMW-v.mw, v.rate)
		case v.free:
			note(i, v.mw-v.lowMW, -v.rate)
		case v.mw < v.highMW:
			note(i, -v.margin, v.rate)
		case v.mw > v.lowMW:
			note(i, v.margin, -v.rate)
		}
	}
	for k := range p.rooms {
		r := &p.rooms[k]
		if r.full {
			note(len(p.members)+k, r.price.Coarse, -r.rate)
		} else if rate := p.fillRate(k); rate > 0 {
			note(len(p.members)+k, p.leftMW(k), rate)
		}
	}
	return length, event
}

func (p *plant) leftMW(room int) float64 {
	usedMW := 0.0
	for i := range p.members {
		usedMW += p.weight(i, room) * p.members[i].mw
	}
	return p.rooms[room].mostMW - usedMW
}

func (p *plant) fillRate(room int) float64 {
	if !p.hasModes() {
		return 0
	}
	rate, size := 0.0, 0.0
	for i := range p.members {
		if v := &p.members[i]; v.free {
			rate, size = rate+p.weight(i, room)*v.rate, size+math.Abs(v.rate)
		}
	}
	if rate > cancelled*size {
		return rate
	}
	return 0
}

// slide moves along the present stretch.
func (p *plant) slide(length float64) {
	for i := range p.members {
		if v := &p.members[i]; v.free {
			v.mw = clip(v.mw+length*v.rate, v.lowMW, v.highMW)
		} else {
			v.margin += length * v.rate
		}
	}
	for k := range p.rooms {
		if r := &p.rooms[k]; r.full {
			r.price = r.price.Plus(sparse.Wide{Coarse: length * r.rate})
		}
	}
}

// turn begins the stretch that follows an event.
func (p *plant) turn(event int) {
	if event >= len(p.members) {
		r := &p.rooms[event-len(p.members)]
		r.full, r.price = !r.full, sparse.Wide{}
	} else {
		v := &p.members[event]
		if v.free {
			v.mw = clip(v.rate*math.Inf(1), v.lowMW, v.highMW)
		}
		v.free, v.margin = !v.free, 0
	}
	p.arrange()
}

// follow moves the plant's prices by so many times its offers' moves, and returns how many events that took. It tells
// stretch, unless that is nil, where each starts, its length and its response, and stops if that returns false.
func (p *plant) follow(length float64, stretch func(start, length, response float64) bool) (events int) {
	const eventsEach = 4 // far more than any but a hostile plant needs
	for start, last := 0.0, noEvent; events < eventsEach*(len(p.members)+len(p.rooms)); events++ {
		response := p.aim()
		step, event := p.next(last)
		if stretch != nil && !stretch(start, step, response) {
			break
		}
		if event == noEvent || step > length {
			p.slide(length)
			break
		}
		p.slide(step)
		p.turn(event)
		start, length, last = start+step, length-step, event
	}
	return events
}

// chargeRooms takes the rooms' prices off its offers' lifts.
func (p *plant) chargeRooms() {
	for k := range p.rooms {
		for i := 0; i < len(p.members) && p.rooms[k].full; i++ {
			p.members[i].offer.lift -= p.weight(i, k) * p.rooms[k].price.Coarse
		}
	}
}

// aimAtLifts sets the moves that take the plant to its offers' slopes and lifts. Those must count the rooms' prices.
func (p *plant) aimAtLifts() {
	for i := range p.members {
		p.members[i].slope = p.members[i].offer.slope
	}
	p.arrange()
	for i := range p.members {
		v := &p.members[i]
		margin := v.offer.lift - v.mw/v.slope
		v.margin, v.move = 0, margin
		if !v.free && (margin < 0) == (v.mw == v.lowMW) {
			v.margin, v.move = margin, 0
		}
	}
}

// report gives a point what is taken of the plant, and its rooms' prices. It first removes the rounding that the full rooms have gathered.
func (p *plant) report(point *market.Point) {
	for k, r := range p.rooms {
		if r.price.Coarse < 0 {
			r.price, p.rooms[k].price = sparse.Wide{}, sparse.Wide{}
		}
		point.SetMultiplier(r.row, r.price)
		if !r.full {
			continue
		}
		key := &p.members[r.key]
		mw := key.mw
		for other, share := range p.tableauRow(k)[len(p.members):] {
			if share != 0 {
				mw += share * p.leftMW(other)
			}
		}
		key.mw = clip(mw, key.lowMW, key.highMW)
	}
	for i := range p.members {
		v := &p.members[i]
		point.TakenMW[v.offer.index], v.countedMW = v.mw, v.mw
	}
}

// gap is about how far its prices must move before more or less of the plant is taken.
func (p *plant) gap() float64 {
	if p.resting {
		return p.guards.gap()
	}
	if len(p.modes) > 0 {
		return 0
	}
	gap := math.Inf(1)
	for i := range p.members {
		if v := &p.members[i]; !v.free {
			gap = min(gap, math.Abs(v.margin))
		}
	}
	for _, r := range p.rooms {
		if r.full {
			gap = min(gap, r.price.Coarse)
		}
	}
	return gap
}

// copyTo makes another plant the same, in its own memory.
func (p *plant) copyTo(q *plant) {
	q.weights = p.weights
	q.members, q.rooms = append(q.members[:0], p.members...), append(q.rooms[:0], p.rooms...)
	q.tableau, q.modes = append(q.tableau[:0], p.tableau...), append(q.modes[:0], p.modes...)
}
