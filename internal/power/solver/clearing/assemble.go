package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// softened is the weight that a front has for a link or a term. A front has no fine parts, so a closed breaker counts
// as a very short line. That only bends a step a little, since the misfits are measured on the true network.
func softened(mwPerRad float64) float64 {
	const breakerShare = 1e-10 // breakers in a loop keep their proportions
	if !sparse.Stiff(mwPerRad) {
		return mwPerRad
	}
	return math.Copysign(max(sparse.StiffWeight, breakerShare*math.Abs(mwPerRad)), mwPerRad)
}

// laplacianOf returns that of a region's links, row by row.
func laplacianOf(m *market.Problem, i int) []float64 {
	buses := m.Start[i+1] - m.Start[i]
	cells := make([]float64, buses*buses)
	for _, l := range m.Equivalents[i].Links {
		weight := softened(l.Weight)
		cells[l.From*(buses+1)] += weight
		cells[l.To*(buses+1)] += weight
		cells[l.From*buses+l.To] -= weight
		cells[l.To*buses+l.From] -= weight
	}
	return cells
}

// assemble adds a part to the upper half of its front.
func (b *barrier) assemble(i int, cells []float64, stride int, place []int32) {
	m, p := b.problem, &b.parts[i]
	const held = -1 // a root's angle is no unknown
	angleOf := func(bus int) int {
		if m.Roots[m.Island[bus]] == bus {
			return held
		}
		return int(place[2*bus+1])
	}
	pull := func(at, angle int, mwPerRad float64) {
		if angle != held {
			cells[min(at, angle)*stride+max(at, angle)] -= mwPerRad
		}
	}
	to, angles := make([]int, 0, p.buses+len(p.limits)), make([]int, p.buses)
	for bus := range p.buses {
		to, angles[bus] = append(to, int(place[2*(m.Start[i]+bus)])), angleOf(m.Start[i]+bus)
	}
	for _, limit := range p.limits {
		to = append(to, int(place[2*len(m.Island)+int(limit)]))
	}
	addUpper(cells, stride, p.response, p.stride, to)
	if p.laplacian == nil {
		p.laplacian = laplacianOf(m, i)
	}
	for bus, at := range to[:p.buses] {
		for other, weight := range p.laplacian[bus*p.buses:][:p.buses] {
			pull(at, angles[other], weight)
		}
	}
	pullTie := func(at int, t *market.Tie, times float64) {
		pull(at, angleOf(t.Terms[0].Bus), times*softened(t.MWPerRad))
		pull(at, angleOf(t.Terms[1].Bus), -times*softened(t.MWPerRad))
	}
	for _, k := range p.ties {
		t := &m.Ties[k]
		pullTie(int(place[2*t.Terms[0].Bus]), t, 1)
		pullTie(int(place[2*t.Terms[1].Bus]), t, -1)
	}
	for _, u := range p.uses {
		r, at := &m.Rows[u.row], to[p.buses+u.limit]
		if u.row < m.FirstLine[0] {
			pullTie(at, &m.Ties[u.row-len(m.Roots)], u.weight)
			continue
		}
		sum := 0.0 // the largest term is whatever cancels the others
		for _, t := range r.Terms {
			if t.Bus != r.Origin {
				mwPerRad := u.weight * softened(t.MWPerRad)
				pull(at, angles[t.Bus], mwPerRad)
				sum += mwPerRad
			}
		}
		if len(r.Terms) > 0 {
			pull(at, angles[r.Origin], -sum)
		}
	}
	for bus, angle := range angles {
		if island := m.Island[m.Start[i]+bus]; angle == held {
			cells[to[bus]*(stride+1)] += b.limits[island].give() + b.limits[island].over.give()
			cells[int(place[2*(m.Start[i]+bus)+1])*(stride+1)] = -1
		}
	}
}
