package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// A block is a plant as a barrier has it. Its rooms concern only its own members, so it removes them from each iteration's
// equations itself. The fronts then see one offer at its bus, which also adds to some requirements for reserve.
type block struct {
	*plant // the auction's, for its weights and its rooms' sizes
	rooms  []roomPair
	output *offer    // one that injects, or nil
	lower  []float64 // the Cholesky factor of how its members' prices rise with their MW, row by row
}

// A roomPair is what is left of a room, and its price.
type roomPair struct {
	pair
	misfitMW float64
}

// stiffness is how far the room's price rises for each MW that is taken of it.
func (r *roomPair) stiffness() float64 { return 1 / (r.give() + leastGive) }

// pushMW is what a course must take out of the room, if its price is to stay.
func (r *roomPair) pushMW() float64 { return r.misfitMW + r.aim/r.price }

// addBlocks gives each part those of its plants, with their rooms half used.
func (b *barrier) addBlocks(plants []*plant, multipliers []float64) {
	for _, p := range plants {
		if len(p.members) == 0 {
			continue
		}
		x, sizeMW := &block{plant: p, rooms: make([]roomPair, len(p.rooms))}, 1e-3
		for _, v := range p.members {
			b.bids[v.offer.index].inBlock, sizeMW = true, max(sizeMW, v.highMW-v.lowMW)
			if len(v.offer.shiftFactors) > 0 {
				x.output = v.offer
			}
		}
		for k, r := range p.rooms {
			weight := weightOf(sizeMW)
			price := max(2*weight*b.gap/sizeMW, multipliers[r.row])
			x.rooms[k].pair = pair{mw: weight * b.gap / price, price: price, weight: weight}
			b.pairs = append(b.pairs, &x.rooms[k].pair)
		}
		part := &b.parts[p.members[0].offer.input]
		part.blocks, b.blocks = append(part.blocks, x), append(b.blocks, x)
	}
}

// blockWork is what the blocks take in each iteration. A region can make one as large as all its bids.
func (b *barrier) blockWork() (work int64) {
	ports := int64(1 + len(b.askedOf))
	for _, x := range b.blocks {
		members := int64(len(x.members))
		work += members * (members + ports) * (members + ports + int64(len(x.rooms))) / 2
	}
	return work
}

// eachBlock's calls run side by side. Each is lent a list by member.
func (b *barrier) eachBlock(do func(x *block, scratch []float64)) {
	dense.InRuns(len(b.blocks), 2*plantNs, func(from, to int) {
		var scratch []float64
		for _, x := range b.blocks[from:to] {
			scratch = resized(scratch, len(x.members))
			do(x, scratch)
		}
	})
}

// measureBlock works out its rooms' misfits and its factor, once its members have their slopes.
func (b *barrier) measureBlock(x *block, takenMW []float64) {
	for i, v := range x.members {
		takenMW[i] = b.bids[v.offer.index].takenMW
	}
	for k := range x.rooms {
		x.rooms[k].misfitMW = x.usedMW(k, takenMW) + x.rooms[k].mw - x.plant.rooms[k].mostMW
	}
	n := len(x.members)
	x.lower = resized(x.lower, n*(n+1)/2)
	for i, v := range x.members {
		row, own := x.row(i), 1/b.offers[v.offer.index].slope
		for j := range row {
			rise := 0.0
			for k := range x.rooms {
				rise += x.weight(i, k) * x.weight(j, k) * x.rooms[k].stiffness()
			}
			rise -= dense.Dot(row[:j], x.row(j))
			if j < i {
				row[j] = rise / x.row(j)[j]
			} else {
				row[j] = math.Sqrt(own + max(rise, 0))
			}
		}
	}
}

func (x *block) row(i int) []float64 { return x.lower[i*(i+1)/2:][:i+1] }

// usedMW is what some MW of each member take of a room.
func (x *block) usedMW(room int, byMember []float64) (mw float64) {
	for i, each := range byMember {
		mw += x.weight(i, room) * each
	}
	return mw
}

// forward divides a list by member by the factor.
func (x *block) forward(y []float64) {
	for i := range y {
		y[i] = (y[i] - dense.Dot(x.row(i)[:i], y)) / x.row(i)[i]
	}
}

// answer turns a change of each member's price into that of its MW.
func (x *block) answer(y []float64) {
	x.forward(y)
	for i := len(y) - 1; i >= 0; i-- {
		y[i] /= x.row(i)[i]
		dense.AddScaled(y, -y[i], x.row(i)[:i])
	}
}

// pushBlock sets its members' moves at unchanged prices, given what pushes each.
func (b *barrier) pushBlock(x *block, y []float64) {
	for i, v := range x.members {
		y[i] = b.bids[v.offer.index].push
		for k := range x.rooms {
			y[i] -= x.weight(i, k) * x.rooms[k].pushMW() * x.rooms[k].stiffness()
		}
	}
	x.answer(y)
	for i, v := range x.members {
		b.bids[v.offer.index].moveMW = y[i]
	}
}

// followBlock adds what the moves of its members' prices call for, which are now their pushes, and has its rooms follow.
func (b *barrier) followBlock(x *block, y []float64) {
	for i, v := range x.members {
		y[i] = b.bids[v.offer.index].push
	}
	x.answer(y)
	for i, v := range x.members {
		own := &b.bids[v.offer.index]
		own.move(y[i])
		y[i] = own.moveMW
	}
	for k := range x.rooms {
		r := &x.rooms[k]
		r.priceMove = (x.usedMW(k, y) + r.pushMW()) * r.stiffness()
		r.followPrice()
	}
}

// response returns how the block's output, and then what it adds to each of some requirements, answer to the prices of the same.
// It is a square, row by row. Both that and scratch use the memory that they are given.
func (x *block) response(requirements []use, square, scratch []float64) (_, _ []float64) {
	n, ports := len(x.members), 1+len(requirements)
	square, scratch = resized(square, ports*ports), resized(scratch, ports*n)
	for port := range ports {
		y := scratch[port*n:][:n]
		for i, v := range x.members {
			y[i] = float64(min(len(v.offer.shiftFactors), 1))
			if port > 0 {
				y[i] = -v.offer.uses.On(requirements[port-1].row)
			}
		}
		x.forward(y)
		for other := range port + 1 {
			sum := dense.Dot(y, scratch[other*n:])
			square[port*ports+other], square[other*ports+port] = sum, sum
		}
	}
	return square, scratch
}
