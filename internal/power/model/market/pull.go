package market

import (
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// Pull returns how hard the lines' multipliers pull on each bus's price.
func (m *Problem) Pull(multipliers []float64) sparse.Vector {
	return m.AddPull(m.NewVector(), multipliers, m.Net(multipliers))
}

// AddPull adds Pull to x, given the Net of the multipliers too.
func (m *Problem) AddPull(x sparse.Vector, multipliers, net []float64) sparse.Vector {
	pull := func(x sparse.Vector, first, from, to int) {
		for j := from; j < to; j++ {
			if r := &m.Rows[j]; net[j] != 0 && len(r.Terms) > 0 {
				model.PullFrom(x.From(r.Start-first), r.Terms, r.Origin, net[j])
			}
		}
	}
	zeros := func(buses int) sparse.Vector { return sparse.NewVector(make([]float64, buses), x.Fine != nil) }
	pullBranches(m, x, pull, zeros, func(first int, part sparse.Vector) { x.From(first).Add(part) })
	for _, lossy := range m.Lossy {
		m.Rows[lossy.Row].Sum.PullOn(x, multipliers[lossy.Row])
	}
	return x
}

// exactPull is Pull with all the digits of a point's multipliers, whose net ones are given.
func (m *Problem) exactPull(p *Point, net sparse.Vector) sparse.Balance {
	pull := func(b sparse.Balance, first, from, to int) {
		for j := from; j < to; j++ {
			r := &m.Rows[j]
			if net.Coarse[j] == 0 {
				continue
			}
			for _, t := range r.Terms {
				if start := r.Start - first; t.Bus != r.Origin { // see model.PullOn
					b.Move(sparse.Edge{From: start + t.Bus, To: start + r.Origin, Weight: t.MWPerRad}, net.At(j))
				}
			}
		}
	}
	all := sparse.NewBalance(len(m.Island))
	pullBranches(m, all, pull, sparse.NewBalance, all.Add)
	for _, x := range m.Lossy {
		for _, e := range m.Rows[x.Row].Sum.Driven {
			all.Move(e, p.Multiplier(x.Row))
		}
	}
	return all
}

// pullBranches has pull add some rows to a sum that begins at some first bus, until all has every branch. A line pulls only on its own
// region's buses, so the regions go side by side. A large one's lines are summed in runs, which add then takes in.
func pullBranches[Sum any](m *Problem, all Sum, pull func(sum Sum, first, from, to int), zeros func(buses int) Sum, add func(first int, part Sum)) {
	const manyTerms = 100_000
	pull(all, 0, 0, m.FirstLine[0])
	dense.InRuns(len(m.In), 1+(m.FirstSum()-m.FirstLine[0])*len(m.Island)/max(1, len(m.In)*len(m.In)), func(from, to int) {
		for i := from; i < to; i++ {
			first, buses, lines := m.Start[i], m.Start[i+1]-m.Start[i], m.FirstLine[i+1]-m.FirstLine[i]
			if buses*lines < manyTerms {
				pull(all, 0, m.FirstLine[i], m.FirstLine[i+1])
				continue
			}
			for _, part := range dense.MapRuns(lines, buses/8, func(from, to int) Sum {
				part := zeros(buses)
				pull(part, first, m.FirstLine[i]+from, m.FirstLine[i]+to)
				return part
			}) {
				add(first, part)
			}
		}
	})
}
