package clearing

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

const (
	// Lines in series or parallel make the rows dependent. Each row therefore
	// resists a change of its own multiplier a little more than it really does.
	// That only slows a step down, and the next pass makes up for it.
	relativeDamping = 1e-14
	absoluteDamping = 1e-14

	activateMW = 2e-9 // a smaller breach is left alone
)

// A dual is a market cut down to a working set of rows: a small dense convex
// problem, solved by an active-set method that starts from the last solution.
type dual struct {
	rows []dualRow
	// response[i][j] is how far row i's flow falls as row j's multiplier rises.
	response [][]float64
	active   []int // the rows held at a bound, in the order of factor
	factor   cholesky

	// Following every inactive row's flow through every step would be most of the
	// work, and few of them ever come back. So only the candidates are followed,
	// and the rest catch up on the missed changes once no candidate is left to activate.
	candidates []int
	missed     []float64 // by row: the change of its multiplier since the last catchUp

	work, budget int64     // multiplications so far, and at most
	step, moves  []float64 // scratch
}

type dualRow struct {
	lowMW, highMW float64
	ceiling       float64 // on the size of its multiplier
	flowMW        float64
	multiplier    float64
	change        float64 // of the multiplier, including what was too small to alter it
	side          float64 // the sign that the multiplier has, or is about to take
	active        bool
	followed      bool // it is active or a candidate, so its flow is up to date
	refused       bool // see advance
}

func (r *dualRow) targetMW() float64 {
	if r.side > 0 {
		return r.highMW
	}
	return r.lowMW
}

// room returns how much of a step the multiplier can take, and where it then
// stops: at zero, unless the row is an equation, or at the ceiling.
func (r *dualRow) room(step float64) (share, stop float64) {
	stop = math.Copysign(r.ceiling, step)
	if step*r.side < 0 && r.lowMW != r.highMW {
		stop = 0
	}
	if step == 0 {
		return 1, stop
	}
	return (stop - r.multiplier) / step, stop
}

// wish returns by how many MW an inactive row wants to become active.
func (r *dualRow) wish() (mw, side float64) {
	switch {
	case r.multiplier > 0: // at the ceiling, and perhaps no longer in need of it
		return r.highMW - r.flowMW, 1
	case r.multiplier < 0:
		return r.flowMW - r.lowMW, -1
	case r.flowMW > r.highMW:
		return r.flowMW - r.highMW, 1
	}
	return r.lowMW - r.flowMW, -1
}

func damping(response float64) float64 { return relativeDamping*response + absoluteDamping }

func (d *dual) activate(j int, side float64) {
	d.rows[j].active, d.rows[j].side = true, side
	d.active = append(d.active, j)
	d.candidates = slices.DeleteFunc(d.candidates, func(i int) bool { return i == j })
	row := make([]float64, len(d.active))
	for k, i := range d.active {
		row[k] = d.response[j][i]
	}
	d.factor.grow(row, damping(d.response[j][j]))
}

func (d *dual) deactivate(k int) {
	d.rows[d.active[k]].active = false
	d.candidates = append(d.candidates, d.active[k])
	d.active = slices.Delete(d.active, k, k+1)
	d.factor.shrink(k)
}

// solve moves the multipliers to the optimum for the rows' present flows, or
// as near as its bounds on work allow.
func (d *dual) solve() {
	for j := range d.rows {
		d.rows[j].refused, d.rows[j].followed = false, true
	}
	d.missed, d.moves = make([]float64, len(d.rows)), make([]float64, len(d.rows))
	d.catchUp()
	for changes := 0; changes < 4*len(d.rows)+200 && d.work < d.budget; changes++ {
		d.work += int64(len(d.active) * len(d.rows))
		if k := d.advance(); k >= 0 {
			d.deactivate(k)
			continue
		}
		j, side := d.keenest()
		if j < 0 {
			d.catchUp()
			j, side = d.keenest()
			if j < 0 {
				return
			}
		}
		d.activate(j, side)
	}
}

// catchUp brings every row's flow up to date, and takes as candidates the
// inactive rows that wish to be active.
func (d *dual) catchUp() {
	d.candidates = d.candidates[:0]
	for j := range d.rows {
		r := &d.rows[j]
		if !r.followed {
			r.flowMW -= dense.Dot(d.response[j], d.missed)
		}
		mw, _ := r.wish()
		r.followed = r.active || mw > activateMW
		if r.followed && !r.active {
			d.candidates = append(d.candidates, j)
		}
	}
	clear(d.missed)
}

// advance moves the active rows towards their bounds. If a multiplier meets
// zero or the ceiling on the way, it stops there and returns that row's
// index in active; otherwise -1.
func (d *dual) advance() (blocker int) {
	step := d.step[:0]
	for _, j := range d.active {
		step = append(step, d.rows[j].flowMW-d.rows[j].targetMW())
	}
	d.factor.solve(step)
	share, blocker, stop := 1.0, -1, 0.0
	for k, j := range d.active {
		if room, at := d.rows[j].room(step[k]); room < share {
			share, blocker, stop = room, k, at
		}
	}
	clear(d.moves)
	for k, j := range d.active {
		r, move := &d.rows[j], share*step[k]
		r.multiplier = min(max(r.multiplier+move, -r.ceiling), r.ceiling)
		r.change, d.moves[j], d.missed[j] = r.change+move, move, d.missed[j]+move
		r.flowMW -= share * (r.flowMW - r.targetMW()) // the step was chosen for where it takes this row
	}
	for _, j := range d.candidates {
		d.rows[j].flowMW -= dense.Dot(d.response[j], d.moves)
	}
	if blocker >= 0 {
		// Only rounding makes a row leave as soon as it came. Letting it try
		// again would go round in a circle.
		r := &d.rows[d.active[blocker]]
		r.multiplier, r.refused = stop, share == 0 && blocker == len(d.active)-1
	}
	d.step = step
	return blocker
}

// keenest returns the candidate that would gain most from being active.
func (d *dual) keenest() (row int, side float64) {
	row, best := -1, 0.0
	for _, j := range d.candidates {
		if r := &d.rows[j]; !r.refused {
			if mw, s := r.wish(); mw > activateMW && mw*mw > best*d.response[j][j] {
				row, side, best = j, s, mw*mw/d.response[j][j]
			}
		}
	}
	return row, side
}
