package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A part is what one region, with the ties that it is the first to list, adds to its front.
type part struct {
	offers        []offer
	first         int // among all offers
	ties          []int
	limits        []int32
	uses          []use
	requirements  []use // those of its limits, which use no branch
	blocks        []*block
	entries       market.Uses // what the last sumEntries adds to each row that its offers use, but for the rooms
	entryUses     []entryUse
	buses, stride int
	work          int64
	tour          *sparse.Tour // of its mesh, once that is needed
	response      []float64    // of its buses' supplies and then its limits' flows, to their prices
}

// A use is of one of a part's branches by one of its limits.
type use struct {
	limit, row int // among the part's, and the market's
	weight     float64
}

// An entryUse is what each MW of one of a part's offers adds to one of its entries.
type entryUse struct {
	offer, entry int32
	perMW        float64
}

// listEntries leaves out the rooms, which only their blocks need.
func (p *part) listEntries(m *market.Problem) {
	places := map[int]int32{}
	for k := range p.offers {
		for _, u := range p.offers[k].uses {
			if m.IsRoom(u.Row) {
				continue
			}
			if _, known := places[u.Row]; !known {
				places[u.Row], p.entries = int32(len(p.entries)), append(p.entries, market.Use{Row: u.Row})
			}
			p.entryUses = append(p.entryUses, entryUse{int32(k), places[u.Row], u.PerMW})
		}
	}
}

func (p *part) sumEntries(takenMW func(k int) float64) {
	for n := range p.entries {
		p.entries[n].PerMW = 0
	}
	for _, u := range p.entryUses {
		p.entries[u.entry].PerMW += u.perMW * takenMW(p.first+int(u.offer))
	}
}

// respondAll takes the largest regions one by one, since each has work for every core.
func (b *barrier) respondAll() {
	var total int64
	for i := range b.parts {
		total += b.parts[i].work
	}
	var small []int
	for i := range b.parts {
		if 2*parallel.MostHands*b.parts[i].work > total {
			b.respond(i)
		} else {
			small = append(small, i)
		}
	}
	dense.InParallel(len(small), func(k int) { b.respond(small[k]) })
}

// respond sums a region's offers, at their present slopes.
func (b *barrier) respond(i int) {
	m, p := b.problem, &b.parts[i]
	n, lines := p.buses+len(p.limits), m.FirstLine[i+1]-m.FirstLine[i]
	p.stride = dense.Padded(n)
	p.response = slices.Grow(p.response[:0], p.stride*p.stride)[:p.stride*p.stride]
	clearCells(p.response)
	placed, summed := b.placings[i], 0
	p.work = 0
	if placed != nil && p.meshWork(placed) < int64(placed.placed())*p.offerWork() {
		b.respondInMesh(i, placed)
		summed, p.work = placed.placed(), p.meshWork(placed)
	}
	supplies := b.plainSupplies(p, summed)
	supplies = append(supplies, p.blockSupplies()...)
	p.work += int64(len(supplies)) * p.offerWork()
	columns := dense.Matrix{Stride: dense.StrideFor(n)}
	held := zeroCells(len(supplies) * columns.Stride)
	defer freeCells(held)
	columns.Cells = *held
	dense.InRuns(len(supplies), p.buses+2*len(p.uses), func(from, to int) {
		for k := from; k < to; k++ {
			v, column, root := supplies[k].shiftFactors, columns.Row(k, 0, n), math.Sqrt(supplies[k].slope)
			skipped := p.buses + lines - len(v)
			if skipped < p.buses {
				dense.AddScaled(column[skipped:], root, v[:p.buses-skipped])
			}
			firstLine, shift := m.FirstLine[0], p.buses-m.FirstLine[i]-skipped
			for _, u := range p.uses {
				if at := u.row + shift; u.row >= firstLine && at >= 0 {
					column[p.buses+u.limit] -= root * u.weight * v[at]
				}
			}
			for r, perMW := range supplies[k].covers {
				column[p.buses+p.requirements[r].limit] = root * perMW
			}
		}
	})
	dense.AddUpperProducts(dense.Matrix{Cells: p.response, Stride: p.stride}, columns, columns, len(supplies), n)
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

// A supply answers to its price along a straight line.
type supply struct {
	shiftFactors []float64
	covers       []float64 // what each MW gives to each of its part's requirements, if to any
	slope        float64
}

// plainSupplies are those of a part's offers that are in no block, less those of so many that its mesh has summed.
func (b *barrier) plainSupplies(p *part, summed int) (list []supply) {
	for k := range p.offers {
		o, own, last := &p.offers[k], &b.bids[p.first+k], len(list)-1
		switch {
		case own.inBlock:
		case own.awarded:
			covers := make([]float64, len(p.requirements))
			for r, u := range p.requirements {
				covers[r] = -o.uses.On(u.row)
			}
			list = append(list, supply{o.shiftFactors, covers, o.slope})
		case k < summed:
		case last >= 0 && list[last].covers == nil && dense.SameList(o.shiftFactors, list[last].shiftFactors):
			list[last].slope += o.slope
		default:
			list = append(list, supply{o.shiftFactors, nil, o.slope})
		}
	}
	return list
}

// blockSupplies has one for the output of each block, with the awards that move along with that. What the
// awards do besides concerns only the requirements, and goes straight into the response.
func (p *part) blockSupplies() (list []supply) {
	var square, scratch []float64
	ports := 1 + len(p.requirements)
	covers := make([]float64, len(p.blocks)*(ports-1))
	for n, x := range p.blocks {
		square, scratch = x.response(p.requirements, square, scratch)
		s := supply{x.shiftFactors, covers[n*(ports-1):][:ports-1], square[0]}
		if s.slope > 0 {
			dense.AddScaled(s.covers, 1/s.slope, square[1:ports])
			list = append(list, s)
		}
		for r, u := range p.requirements {
			row := p.response[(p.buses+u.limit)*p.stride+p.buses:]
			for c := r; c < len(p.requirements); c++ {
				row[p.requirements[c].limit] += square[(1+r)*ports+1+c] - s.slope*s.covers[r]*s.covers[c]
			}
		}
	}
	return list
}

// offerWork is what one offer's shift factors take in respond.
func (p *part) offerWork() int64 {
	n := p.buses + len(p.limits)
	return int64(2*len(p.uses) + n*n/2/tiledProducts)
}

func (p *part) meshWork(placed *placing) int64 {
	n := p.buses + len(p.limits)
	return int64(placed.Mesh.Factor().ProductsNs(n) + n*len(p.uses))
}

// respondInMesh sums a region's placed offers by solves in its mesh.
func (b *barrier) respondInMesh(i int, placed *placing) {
	m, p := b.problem, &b.parts[i]
	slopes, pushes := make([]float64, placed.Mesh.Nowhere()+1), make([]sparse.Push, 0, len(p.uses))
	for k, bus := range placed.Buses {
		if own := &b.bids[p.first+k]; !own.inBlock && !own.awarded {
			slopes[bus] += p.offers[k].slope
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
	p.tour.Products(dense.Matrix{Cells: p.response, Stride: p.stride}, p.buses+len(p.limits), pushes, slopes)
}
