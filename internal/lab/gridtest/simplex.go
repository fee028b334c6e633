package gridtest

import (
	"math"
	"slices"
)

// A span is the range that a variable or a sum must lie in. Ends may be infinite.
type span struct{ low, high float64 }

func around(v, tolerance float64) span { return span{v - tolerance, v + tolerance} }

// beyond is how far v lies outside the span; it is not positive if v is inside.
func (s span) beyond(v float64) float64 { return max(s.low-v, v-s.high) }

func (s span) negated() span { return span{-s.high, -s.low} }

func (s span) nearest(v float64) float64 { return min(max(v, s.low), s.high) }

// A condition bounds a weighted sum of the variables.
type condition struct {
	weights []float64
	span
}

func dot(a, b []float64) (sum float64) {
	for i := range a {
		sum += a[i] * b[i]
	}
	return sum
}

// roundoff is the size below which the simplex method takes a number for zero.
const roundoff = 1e-9

// satisfy finds variables within their spans that meet every condition, or
// returns false. Few conditions ever matter, so it adds the worst one at a time.
func satisfy(variables []span, conditions []condition) ([]float64, bool) {
	var active []condition
	for conditions = slices.Clone(conditions); ; {
		x, ok := simplex(variables, active)
		if !ok {
			return nil, false
		}
		worst, most := -1, roundoff
		for i, c := range conditions {
			if by := c.beyond(dot(c.weights, x)); by > most {
				worst, most = i, by
			}
		}
		if worst < 0 {
			return x, true
		}
		active, conditions = append(active, conditions[worst]), slices.Delete(conditions, worst, worst+1)
	}
}

// simplex is the method of Dutertre and de Moura. Each condition's sum is one
// more variable. The tableau gives the basic variables in terms of the others,
// which are always within their spans. A basic one that is not is put on its
// bound, and swapped for one that has room to make up the difference.
func simplex(variables []span, conditions []condition) ([]float64, bool) {
	spans := slices.Clone(variables)
	var value []float64
	var basic, free []int
	var tableau [][]float64
	for j, s := range variables {
		value, free = append(value, s.nearest(0)), append(free, j)
	}
	for _, c := range conditions {
		basic, tableau = append(basic, len(spans)), append(tableau, slices.Clone(c.weights))
		spans, value = append(spans, c.span), append(value, dot(c.weights, value))
	}
	for pivots := 0; ; pivots++ {
		row, column := -1, -1
		for i, v := range basic {
			if spans[v].beyond(value[v]) > roundoff && (row < 0 || v < basic[row]) {
				row = i
			}
		}
		if row < 0 {
			return value[:len(variables)], true
		}
		// Large pivots are accurate. Bland's rule, which takes the first, cannot cycle.
		bland, weights := pivots > 20*len(spans), tableau[row]
		bound := spans[basic[row]].nearest(value[basic[row]])
		gap := bound - value[basic[row]]
		for j, v := range free {
			room := weights[j]*gap > 0 && value[v] < spans[v].high || weights[j]*gap < 0 && value[v] > spans[v].low
			if room && math.Abs(weights[j]) > roundoff &&
				(column < 0 || bland && v < free[column] || !bland && math.Abs(weights[j]) > math.Abs(weights[column])) {
				column = j
			}
		}
		if column < 0 || pivots > 1000*len(spans) { // rounding could defeat even that rule
			return nil, false
		}
		step := gap / weights[column]
		value[free[column]] += step
		for i, v := range basic {
			value[v] += tableau[i][column] * step
		}
		value[basic[row]] = bound
		pivot(tableau, row, column)
		basic[row], free[column] = free[column], basic[row]
	}
}

func pivot(tableau [][]float64, row, column int) {
	solved, by := tableau[row], tableau[row][column]
	for j := range solved {
		solved[j] /= -by
	}
	solved[column] = 1 / by
	for i, other := range tableau {
		if factor := other[column]; i != row && factor != 0 {
			other[column] = 0
			for j := range other {
				other[j] += factor * solved[j]
			}
		}
	}
}
