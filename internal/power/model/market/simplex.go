package market

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// A simplex is the tableau of a small linear program with bounded columns, whose rows are each kept at 0.
// It follows Bland's rule, so it cannot cycle, and every processor takes the same steps.
type simplex struct {
	columns []column
	rows    [][]float64
	basic   []int     // by row
	costs   []float64 // reduced, by column
}

type column struct{ low, high, value float64 }

const (
	// leastCost is the least reduced cost, and the least pivot, that is not rounding.
	leastCost = 1e-12
	// stepsPerColumn bounds the work. Under one is usual.
	stepsPerColumn = 20
)

func newSimplex(rows, columns int) *simplex {
	s := &simplex{columns: make([]column, columns), basic: make([]int, rows), costs: make([]float64, columns)}
	for range rows {
		s.rows = append(s.rows, make([]float64, columns))
	}
	return s
}

// pivot makes a column the basic one of a row.
func (s *simplex) pivot(row, entering int) {
	own, by := s.rows[row], s.rows[row][entering]
	for j := range own {
		own[j] /= by
	}
	for i, other := range s.rows {
		if i != row && other[entering] != 0 {
			dense.AddScaled(other, -other[entering], own)
		}
	}
	dense.AddScaled(s.costs, -s.costs[entering], own)
	s.basic[row] = entering
}

// minimise starts from values that keep every row and bound, with a basic column for each row.
func (s *simplex) minimise() {
	for range stepsPerColumn * len(s.columns) {
		entering, direction := s.improving()
		if direction == 0 {
			return
		}
		s.move(entering, direction)
	}
}

// improving finds the first column that can lower the cost. The direction is 0 if there is none.
func (s *simplex) improving() (entering int, direction float64) {
	for j, c := range s.columns {
		switch {
		case s.costs[j] < -leastCost && c.value < c.high:
			return j, 1
		case s.costs[j] > leastCost && c.value > c.low:
			return j, -1
		}
	}
	return 0, 0
}

// move takes a column as far as its own bound and those of the basic ones allow.
func (s *simplex) move(entering int, direction float64) {
	leaving, row, bound := entering, -1, s.columns[entering].towards(direction)
	step := math.Abs(bound - s.columns[entering].value)
	for i, j := range s.basic {
		rate, c := -direction*s.rows[i][entering], s.columns[j]
		if math.Abs(rate) <= leastCost {
			continue
		}
		if room := max((c.towards(rate)-c.value)/rate, 0); room < step || room == step && j < leaving {
			leaving, row, bound, step = j, i, c.towards(rate), room
		}
	}
	s.columns[entering].value += float64(direction * step)
	for i, j := range s.basic {
		s.columns[j].value -= float64(direction * step * s.rows[i][entering])
	}
	s.columns[leaving].value = bound
	if row >= 0 {
		s.pivot(row, entering)
	}
}

// towards is the bound that lies in some direction.
func (c column) towards(direction float64) float64 {
	if direction > 0 {
		return c.high
	}
	return c.low
}
