package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// This file sums a part's offers, at their present slopes, into its response.

// A supply answers to its price along a straight line.
type supply struct {
	*offer           // for its shift factors
	covers []float64 // what each MW gives to each of its part's requirements, if to any
	slope  float64
}

func (b *barrier) respondAll() {
	dense.InParallel(len(b.parts), b.respond)
}

func (b *barrier) respond(i int) {
	p, placed := &b.parts[i], b.placings[i]
	n := p.buses + len(p.limits)
	p.stride = dense.Padded(n)
	p.response = resized(p.response, p.stride*p.stride)
	clearCells(p.response)
	p.supplies, p.work = p.blockSupplies(b.plainSupplies(p, p.supplies[:0])), 0
	supplies := p.supplies
	inMesh := func(s supply) bool { return s.index-p.first < placed.placed() }
	if count := countFunc(supplies, inMesh); count > 0 && p.meshWork(placed) < int64(count)*p.offerWork() {
		b.respondInMesh(i, supplies, inMesh)
		supplies, p.work = slices.DeleteFunc(supplies, inMesh), p.meshWork(placed)
	}
	p.work += int64(len(supplies)) * p.offerWork()
	//DBG if dbgLevel>2 && b.gap<30 && b.gap>10 {println(i,p.buses,len(p.limits),len(p.uses),len(p.supplies),len(supplies),p.work/1000,placed!=nil)}
	columns := dense.Matrix{Stride: dense.StrideFor(n)}
	held := zeroCells(len(supplies) * columns.Stride)
	defer freeCells(held)
	columns.Cells = *held
	dense.InRuns(len(supplies), p.buses+2*len(p.uses), func(from, to int) {
		for k := from; k < to; k++ {
			column, root := columns.Row(k, 0, n), math.Sqrt(supplies[k].slope)
			b.addEffects(column, i, root, supplies[k].shiftFactors)
			for r, perMW := range supplies[k].covers {
				column[p.buses+p.requirements[r].limit] = root * perMW
			}
		}
	})
	dense.AddUpperProducts(dense.Matrix{Cells: p.response, Stride: p.stride}, columns, columns, len(supplies), n)
	b.addGives(i)
}

func countFunc[T any](list []T, is func(T) bool) (count int) {
	for _, x := range list {
		if is(x) {
			count++
		}
	}
	return count
}

// addEffects adds a multiple of some shift factors to a list by a part's buses and then its limits.
func (b *barrier) addEffects(column []float64, i int, times float64, factors []float64) {
	m, p := b.problem, &b.parts[i]
	skipped := p.buses + m.FirstLine[i+1] - m.FirstLine[i] - len(factors)
	if skipped < p.buses {
		dense.AddScaled(column[skipped:], times, factors[:p.buses-skipped])
	}
	firstLine, shift := m.FirstLine[0], p.buses-m.FirstLine[i]-skipped
	for _, u := range p.uses {
		if at := u.row + shift; u.row >= firstLine && at >= 0 {
			column[p.buses+u.limit] -= times * u.weight * factors[at]
		}
	}
}

// addGives adds to a part's response those of the limits that are at home there, and of their overloads.
func (b *barrier) addGives(i int) {
	p := &b.parts[i]
	for r, index := range p.limits {
		if l, row := b.limits[index], p.response[(p.buses+r)*p.stride+p.buses:]; l.home == i {
			row[r] += l.give() + l.over.give() + leastGive
			for c := r + 1; c < len(p.limits) && l.over.limits > 1; c++ {
				if b.limits[p.limits[c]].over == l.over {
					row[c] += l.over.give()
				}
			}
		}
	}
}

// plainSupplies appends those of a part's offers that are in no block.
func (b *barrier) plainSupplies(p *part, list []supply) []supply {
	for k := range p.offers {
		o, own, last := &p.offers[k], &b.bids[p.first+k], len(list)-1
		switch {
		case own.inBlock:
		case own.awarded:
			covers := make([]float64, len(p.requirements))
			for r, u := range p.requirements {
				covers[r] = -o.uses.On(u.row)
			}
			list = append(list, supply{o, covers, o.slope})
		case last >= 0 && list[last].covers == nil && dense.SameList(o.shiftFactors, list[last].shiftFactors):
			list[last].slope += o.slope
		default:
			list = append(list, supply{o, nil, o.slope})
		}
	}
	return list
}

// blockSupplies appends one for the output of each block, with the awards that move along with that. What the
// awards do besides concerns only the requirements, and goes straight into the response.
func (p *part) blockSupplies(list []supply) []supply {
	if len(p.blocks) == 0 {
		return list
	}
	first, count := len(list), len(p.requirements)
	list = slices.Grow(list, len(p.blocks))[:first+len(p.blocks)]
	p.covers = resized(p.covers, len(p.blocks)*count)
	clear(p.covers)
	for _, besides := range dense.MapRuns(len(p.blocks), plantNs*(1+count), func(from, to int) []float64 {
		var square, scratch []float64
		besides := make([]float64, count*count)
		for n := from; n < to; n++ {
			square, scratch = p.blocks[n].response(p.requirements, square, scratch)
			s := supply{p.blocks[n].output, p.covers[n*count:][:count], square[0]}
			if s.slope > 0 {
				dense.AddScaled(s.covers, 1/s.slope, square[1:][:count])
			}
			for r := range count {
				for c := r; c < count; c++ {
					besides[r*count+c] += square[(1+r)*(1+count)+1+c] - s.slope*s.covers[r]*s.covers[c]
				}
			}
			list[first+n] = s
		}
		return besides
	}) {
		for r, u := range p.requirements {
			for c := r; c < count; c++ {
				p.addResponse(p.buses+u.limit, p.buses+p.requirements[c].limit, besides[r*count+c])
			}
		}
	}
	return slices.DeleteFunc(list, func(s supply) bool { return !(s.slope > 0) })
}

// addResponse adds to a cell of its upper half.
func (p *part) addResponse(i, j int, x float64) { p.response[min(i, j)*p.stride+max(i, j)] += x }

// offerWork is what one supply's shift factors take in respond.
func (p *part) offerWork() int64 {
	n := p.buses + len(p.limits)
	return int64(6*len(p.uses) + n*n/2/tiledProducts)
}

func (p *part) meshWork(placed *placing) int64 {
	n := p.buses + len(p.limits)
	return int64(placed.Mesh.Factor().ProductsNs(n) + n*len(p.uses) + len(p.requirements)*meshNodeWork*placed.Mesh.Nodes)
}

// respondInMesh sums some of a region's supplies by solves in its mesh.
func (b *barrier) respondInMesh(i int, supplies []supply, inMesh func(supply) bool) {
	m, p, placed := b.problem, &b.parts[i], b.placings[i]
	slopes, pushes := make([]float64, placed.Mesh.Nowhere()+1), make([]sparse.Push, 0, len(p.uses))
	covered := make([]sparse.Vector, len(p.requirements)) // how each bus's MW follow each requirement's price
	for r := range covered {
		covered[r] = placed.zeros()
	}
	for _, s := range supplies {
		if !inMesh(s) {
			continue
		}
		bus := placed.Buses[s.index-p.first]
		slopes[bus] += s.slope
		for r, perMW := range s.covers {
			covered[r].Coarse[bus] += s.slope * perMW
			for c := r; c < len(s.covers); c++ {
				p.addResponse(p.buses+p.requirements[r].limit, p.buses+p.requirements[c].limit, s.slope*perMW*s.covers[c])
			}
		}
	}
	for _, u := range p.uses {
		if u.row >= m.FirstLine[0] {
			line := placed.Lines[u.row-m.FirstLine[i]]
			pushes = append(pushes, sparse.Push{Solve: p.buses + u.limit, Edge: line, Amount: -u.weight * placed.Mesh.Edges[line].Weight})
		}
	}
	if p.tour == nil {
		p.tour = placed.Mesh.Paths().Everywhere()
	}
	n := p.buses + len(p.limits)
	p.tour.Products(dense.Matrix{Cells: p.response, Stride: p.stride}, n, pushes, slopes)
	columns := make([][]float64, len(covered))
	dense.InRuns(len(covered), offerNs*placed.Mesh.Nodes, func(from, to int) {
		factors := make([]float64, p.buses+len(placed.Lines))
		for r := from; r < to; r++ {
			placed.carry(factors, covered[r])
			columns[r] = make([]float64, n)
			b.addEffects(columns[r], i, 1, factors)
		}
	})
	for r, column := range columns {
		for at, x := range column {
			p.addResponse(at, p.buses+p.requirements[r].limit, x)
		}
	}
}
