package market

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A descent minimises a convex quadratic cost on a simplex's tableau, by Beale's method. A column may stop between its bounds,
// where it gains no more. Later moves are then made conjugate to that one, so that it still gains nothing after them.
type descent struct {
	*simplex
	prices, rises []float64 // by column: one more costs price + rise × value
	stopped       []int     // the columns that have stopped so, since a bound was last met
	moves         [][]float64
}

// run leaves the simplex with the values and the reduced costs of the optimum.
func (d *descent) run() {
	for steps := (stepsPerColumn + len(d.columns)) * len(d.columns); ; steps-- {
		entering := d.entering(d.reduce())
		if entering < 0 || steps == 0 {
			return
		}
		if slices.Contains(d.stopped, entering) { // rounding has undone its stop
			d.stopped, d.moves = nil, nil
		}
		d.follow(entering, d.conjugate(entering))
	}
}

// reduce works out the reduced costs afresh, and returns how far rounding may have moved each.
func (d *descent) reduce() (noise []float64) {
	const leastPrice, roundedShare = 1e-11, 1e-14
	noise = make([]float64, len(d.columns))
	for j, c := range d.columns {
		risen := float64(d.rises[j] * c.value)
		d.costs[j], noise[j] = d.prices[j]+risen, leastPrice+float64(roundedShare*(math.Abs(d.prices[j])+math.Abs(risen)))
	}
	prices, noises := slices.Clone(d.costs), slices.Clone(noise)
	for i, basic := range d.basic {
		for j, rate := range d.rows[i] {
			d.costs[j] -= float64(rate * prices[basic])
			noise[j] += float64(math.Abs(rate) * noises[basic])
		}
	}
	return noise
}

// entering finds the first column that can lower the cost, or -1. Those that are between their bounds come before the others.
func (d *descent) entering(noise []float64) int {
	first := -1
	for j, c := range d.columns {
		if math.Abs(d.costs[j]) <= noise[j] || (c.towards(-d.costs[j])-c.value)*d.costs[j] >= 0 {
			continue
		}
		if c.low < c.value && c.value < c.high {
			return j
		}
		if first < 0 {
			first = j
		}
	}
	return first
}

// conjugate returns how each column moves, for each unit by which the entering one goes downhill.
func (d *descent) conjugate(entering int) []float64 {
	move, direction := make([]float64, len(d.columns)), -math.Copysign(1, d.costs[entering])
	move[entering] = direction
	for i, basic := range d.basic {
		move[basic] = -direction * d.rows[i][entering]
	}
	for _, earlier := range d.moves {
		dense.AddScaled(move, -d.curvature(move, earlier)/d.curvature(earlier, earlier), earlier)
	}
	return move
}

func (d *descent) curvature(a, b []float64) (sum float64) {
	for j, rise := range d.rises {
		sum += float64(rise * a[j] * b[j])
	}
	return sum
}

// follow makes a move until it gains no more, or some column meets a bound.
func (d *descent) follow(entering int, move []float64) {
	step, leaving := math.Abs(d.costs[entering])/d.curvature(move, move), -1
	for j, c := range d.columns {
		if room := max((c.towards(move[j])-c.value)/move[j], 0); math.Abs(move[j]) > leastCost && room < step {
			step, leaving = room, j
		}
	}
	for j := range d.columns {
		c := &d.columns[j]
		c.value = min(max(c.value+float64(step*move[j]), c.low), c.high)
	}
	if leaving < 0 {
		d.stopped, d.moves = append(d.stopped, entering), append(d.moves, move)
		return
	}
	d.columns[leaving].value = d.columns[leaving].towards(move[leaving])
	if row := slices.Index(d.basic, leaving); row >= 0 {
		for _, j := range d.stopped {
			if math.Abs(d.rows[row][j]) >= math.Abs(d.rows[row][entering]) {
				entering = j
			}
		}
		d.pivot(row, entering)
	}
	d.stopped, d.moves = nil, nil
}
