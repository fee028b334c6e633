package barrier

// A pair is one bus's unknowns, or the residuals that go with them.
type pair struct{ angle, price float64 }

// A block is the matrix [a b; c d]. As a right-hand side, its second column is
// what one unit of mu adds to the first.
type block struct{ a, b, c, d float64 }

func (x pair) minus(y pair) pair { return pair{x.angle - y.angle, x.price - y.price} }
func (x pair) plus(y pair) pair  { return pair{x.angle + y.angle, x.price + y.price} }

func (m block) plus(n block) block  { return block{m.a + n.a, m.b + n.b, m.c + n.c, m.d + n.d} }
func (m block) minus(n block) block { return block{m.a - n.a, m.b - n.b, m.c - n.c, m.d - n.d} }
func (m block) transposed() block   { return block{m.a, m.c, m.b, m.d} }

func (m block) times(n block) block {
	return block{m.a*n.a + m.b*n.c, m.a*n.b + m.b*n.d, m.c*n.a + m.d*n.c, m.c*n.b + m.d*n.d}
}

func (m block) of(x pair) pair { return pair{m.a*x.angle + m.b*x.price, m.c*x.angle + m.d*x.price} }

// A system is K step + rhs (1, mu) = 0, with K laid out by its pattern.
type system struct {
	*pattern
	k, rhs []block
}

func (p *pattern) system() system {
	return system{p, make([]block, len(p.row)), make([]block, len(p.position))}
}

// reduce factors the eliminated columns in place as L D L', and leaves in the
// others their Schur complement. A pivot is [h b; b -g] with h, g >= 0, so its
// determinant has no cancellation and no pivot search is needed. unscaled is
// scratch space, as long as k.
func (s system) reduce(unscaled []block) {
	work := make([]block, len(s.rhs))
	for j := range s.rhs {
		first, end := s.start[j], s.start[j+1]
		for slot := first; slot < end; slot++ {
			work[s.row[slot]] = s.k[slot]
		}
		for _, f := range s.feeds[j] {
			subtract(work, s.row[f.slot:f.end], s.k[f.slot:f.end], unscaled[f.slot].transposed())
		}
		work[j].b = work[j].c
		for slot := first; slot < end; slot++ {
			s.k[slot] = work[s.row[slot]]
		}
		if j >= s.count {
			continue
		}
		pivot := work[j]
		det := pivot.a*pivot.d - pivot.c*pivot.c
		inverse := block{pivot.d / det, -pivot.c / det, -pivot.c / det, pivot.a / det}
		for slot := first + 1; slot < end; slot++ {
			unscaled[slot], s.k[slot] = s.k[slot], s.k[slot].times(inverse)
		}
		subtract(s.rhs, s.row[first+1:end], s.k[first+1:end], s.rhs[j])
		s.rhs[j] = inverse.times(s.rhs[j])
	}
}

// subtract takes column times t from those rows of work. The coordinator spends
// nearly all its time here.
func subtract(work []block, rows []int32, column []block, t block) {
	column = column[:len(rows)]
	for i, row := range rows {
		w, l := &work[row], &column[i]
		w.a -= l.a*t.a + l.b*t.c
		w.b -= l.a*t.b + l.b*t.d
		w.c -= l.c*t.a + l.d*t.c
		w.d -= l.c*t.b + l.d*t.d
	}
}

// extend fills in the step of a reduced system's eliminated nodes, given the others'.
func (s system) extend(step []pair, mu float64) {
	for j := s.count - 1; j >= 0; j-- {
		sum := s.rhs[j].of(pair{1, mu})
		for slot := s.start[j] + 1; slot < s.start[j+1]; slot++ {
			sum = sum.plus(s.k[slot].transposed().of(step[s.row[slot]]))
		}
		step[j] = pair{}.minus(sum)
	}
}
