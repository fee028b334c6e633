package region

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

const (
	panelWidth = 32    // reflections that are applied to a column while it is in the cache
	sharedWork = 50000 // multiplications in a panel that are worth several processors
)

// triangulate returns the rows of a triangular R, without their leading zeros,
// such that R'R is A'A. It is given the columns of A, and uses them up. This is
// Householder's QR factorisation.
func triangulate(columns [][]float64) (rows [][]float64) {
	var starts []int // of each row
	for first := 0; first < len(columns); first += panelWidth {
		var panel []reflection
		end := min(first+panelWidth, len(columns))
		for j := first; j < end; j++ {
			reflectAll(panel, columns[j])
			if h, ok := newReflection(columns[j], len(starts)); ok {
				panel, starts = append(panel, h), append(starts, j)
			}
		}
		if rest := columns[end:]; len(panel)*len(rest)*len(columns[0]) >= sharedWork {
			dense.InParallel(len(rest), func(j int) { reflectAll(panel, rest[j]) })
		} else {
			for _, column := range rest {
				reflectAll(panel, column)
			}
		}
	}
	for i, start := range starts {
		row := make([]float64, len(columns)-start)
		for j := range row {
			row[j] = columns[start+j][i]
		}
		rows = append(rows, row)
	}
	return rows
}

// A reflection swaps two entries of a column, and then mirrors the part from
// the first of them on.
type reflection struct {
	at, swap int
	normal   []float64 // of the mirror
	scale    float64   // -2 over the normal's squared length
}

// newReflection gathers all of a column from index at on into that index,
// unless it is zero. The largest entry leads: slopes span many decades, and the
// steep ones' rounding must not swamp the flat ones, nor leak between islands.
func newReflection(column []float64, at int) (h reflection, ok bool) {
	h = reflection{at: at, swap: at}
	top := 0.0
	for i := at; i < len(column); i++ {
		if size := math.Abs(column[i]); size > top {
			top, h.swap = size, i
		}
	}
	if top < 1e-100 { // its reciprocal must be finite
		return h, false
	}
	column[at], column[h.swap] = column[h.swap], column[at]
	h.normal = make([]float64, len(column)-at)
	dense.AddScaled(h.normal, 1/top, column[at:])
	length := math.Copysign(math.Sqrt(dense.Dot(h.normal, h.normal)), column[at])
	h.normal[0] += length
	h.scale, column[at] = -1/(length*h.normal[0]), -length*top
	return h, true
}

func reflectAll(panel []reflection, column []float64) {
	for i := range panel {
		h := &panel[i]
		column[h.at], column[h.swap] = column[h.swap], column[h.at]
		if along := dense.Dot(h.normal, column[h.at:]); along != 0 {
			dense.AddScaled(column[h.at:], h.scale*along, h.normal)
		}
	}
}
