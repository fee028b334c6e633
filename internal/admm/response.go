package admm

import (
	"math"
	"slices"
)

// This file keeps an auction's factor in step with its active rows and marginal offers.

// begin activates the rows that a warm start brings, and factors their response.
func (a *auction) begin(rows []int) {
	for i, factors := range a.factors.of(a.market, rows) {
		a.addRow(rows[i], math.Copysign(1, a.point.multipliers[rows[i]]), factors)
	}
	a.refactor()
}

func (a *auction) addRow(j int, side float64, factors []float64) *activeRow {
	r := &a.rows[j]
	a.isActive[j] = true
	a.active = append(a.active, activeRow{dualRow{lowMW: r.lowMW, highMW: r.highMW,
		flowMW: a.flowMW(a.point, j), multiplier: a.point.multipliers[j], side: side}, j, factors})
	return &a.active[len(a.active)-1]
}

// effect is what one MW of an offer adds to a row's flow.
func (a *auction) effect(o *offer, r *activeRow) float64 {
	first, end, v := a.firstLine[o.input], a.firstLine[o.input+1], o.footprint
	sum := 0.0
	if buses := len(v) - (end - first); buses > 0 {
		sum = dot(v[:buses], r.factors[a.start[o.input+1]-buses:])
	}
	if at := len(v) - (end - r.index); r.index >= first && r.index < end && at >= 0 {
		sum += v[at]
	}
	return sum
}

func (a *auction) fillColumn(o *offer) {
	o.column = slices.Grow(o.column[:0], len(a.active)+rowsPerPass)
	for i := range a.active {
		o.column = append(o.column, a.effect(o, &a.active[i]))
	}
}

// refactor computes the factor from nothing.
func (a *auction) refactor() {
	var marginal []*offer
	for k := range a.offers {
		o := &a.offers[k]
		if o.marginal = o.inside(); o.marginal {
			marginal = append(marginal, o)
		}
	}
	inParallel(len(marginal), func(k int) { a.fillColumn(marginal[k]) })
	images := make([]image, len(a.active))
	inParallel(len(images), func(i int) {
		values := make([]float64, len(marginal))
		for k, o := range marginal {
			values[k] = math.Sqrt(o.slope) * o.column[i]
		}
		images[i] = newImage(values)
	})
	response := extendResponse(nil, images)
	a.work += int64(len(images)) * int64(len(images)) * int64(len(marginal)+len(images)) / 6
	a.factor = a.factor[:0]
	for len(a.factor) < len(response) && a.damping < maxMoney {
		if !a.grow(slices.Clone(response[len(a.factor)][:len(a.factor)+1])) {
			a.factor, a.damping = a.factor[:0], 10*a.damping
		}
	}
}

// grow appends a row of the response to the factor. With damping no squared pivot can be
// smaller than that. If one is, rounding has overtaken the damping, and grow returns false.
func (a *auction) grow(row []float64) bool {
	last := len(row) - 1
	damping := max(a.damping, dampingShare*row[last])
	row[last] += damping
	a.factor = a.factor.grow(row, damping/4)
	return row[last]*row[last] > damping/2
}

func (a *auction) activate(j int, side float64, factors []float64) {
	r := a.addRow(j, side, factors)
	row := make([]float64, len(a.active))
	for k := range a.offers {
		if o := &a.offers[k]; o.marginal {
			effect := a.effect(o, r)
			if o.column = append(o.column, effect); effect != 0 {
				addScaled(row, o.slope*effect, o.column)
			}
			a.work += int64(len(row))
		}
	}
	if !a.grow(row) {
		a.refactor()
	}
	a.work += int64(len(row)*len(row) + len(a.island))
}

func (a *auction) deactivate(i int) {
	a.isActive[a.active[i].index] = false
	a.active, a.factor = slices.Delete(a.active, i, i+1), a.factor.shrink(i)
	for k := range a.offers {
		if o := &a.offers[k]; o.marginal {
			o.column = slices.Delete(o.column, i, i+1)
		}
	}
	a.work += int64(len(a.active) * len(a.active))
}

// amend brings the factor in line with the offers that are marginal now, and reports
// whether any had changed. Those that join go first, since the matrix may be all but
// singular without them.
func (a *auction) amend() bool {
	var joining, leaving []*offer
	marginal := 0
	for k := range a.offers {
		switch o := &a.offers[k]; {
		case o.inside() && !o.marginal:
			joining = append(joining, o)
		case !o.inside() && o.marginal:
			leaving = append(leaving, o)
		case o.marginal:
			marginal++
		}
	}
	changes := len(joining) + len(leaving)
	if changes > (3*marginal+len(a.active))/40+10 { // refactoring is then quicker
		a.refactor()
		return true
	}
	a.work += int64(changes * 2 * len(a.active) * len(a.active))
	for _, o := range joining {
		a.fillColumn(o)
		o.marginal = true
		a.factor.amend(o.column, o.slope)
	}
	for _, o := range leaving {
		if o.marginal = false; !a.factor.amend(o.column, -o.slope) {
			a.refactor()
			break
		}
	}
	return changes > 0
}

// amend turns the factor of M into that of M + weight v v'. It changes nothing and
// returns false if rounding leaves that matrix indefinite. The new factor is L times
// a triangular matrix that two vectors describe (Gill, Golub, Murray and Saunders, 1974).
func (c cholesky) amend(v []float64, weight float64) bool {
	p := slices.Clone(v)
	c.forward(p)
	// t[j] is 1/weight plus the squares of p's first j entries. It is summed in the
	// order in which nothing cancels.
	t := make([]float64, len(p)+1)
	if weight > 0 {
		t[0] = 1 / weight
		for j, x := range p {
			t[j+1] = t[j] + x*x
		}
	} else {
		if t[len(p)] = 1/weight + dot(p, p); !(t[len(p)] < 0) {
			return false
		}
		for j, x := range slices.Backward(p) {
			t[j] = t[j+1] - x*x
		}
	}
	scale, share := make([]float64, len(p)), make([]float64, len(p))
	for j, x := range p {
		scale[j] = math.Sqrt(t[j+1] / t[j])
		share[j] = x * scale[j] / t[j+1]
	}
	for _, row := range c {
		sum, p, scale, share := 0.0, p[:len(row)], scale[:len(row)], share[:len(row)]
		for j := len(row) - 1; j >= 0; j-- {
			x := row[j]
			row[j], sum = x*scale[j]+sum*share[j], sum+x*p[j]
		}
	}
	return true
}
