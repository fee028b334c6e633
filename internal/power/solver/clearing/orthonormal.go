package clearing

import (
	"math"

	"tieline.dev/tieline/internal/power/dense"
)

// panelRows is how many rows are finished together. The later ones then take them in by products of matrices.
const panelRows = 2 * dense.CombineWidth

// panelDepth is how much of a panel and a strip stays in the first cache.
const panelDepth = 64

// orthonormalise is the modified method of Gram and Schmidt. A product of the rows with one another would lose half of their digits.
// It turns the rows into a basis, and returns the triangle by which that gives them back. If the earlier rows leave no more
// of a row than its least, it depends on them. It then becomes zero, and its pivot infinite.
func orthonormalise(rows [][]float64, leasts []float64) (lower [][]float64) {
	lower = make([][]float64, len(rows))
	for r := range rows {
		lower[r] = make([]float64, r+1)
	}
	if len(rows) <= panelRows {
		finishRows(rows, leasts, lower, 0)
		return lower
	}
	length := len(rows[0])
	strips := make([]strip, (len(rows)+panelRows-1)/panelRows)
	rowsOf := func(s int) (top, end int) { return s * panelRows, min((s+1)*panelRows, len(rows)) }
	dense.InRuns(len(strips), 1+panelRows*length, func(from, to int) {
		for s := from; s < to; s++ {
			top, end := rowsOf(s)
			strips[s] = newStrip(length)
			strips[s].lay(rows[top:end])
		}
	})
	var done panel
	for s, own := range strips {
		top, end := rowsOf(s)
		own.read(rows[top:end])
		finishRows(rows[top:end], leasts[top:end], lower[top:end], top)
		done.lay(rows[top:end], own)
		dense.InRuns(len(strips)-s-1, 1+panelRows*panelRows*length/10, func(from, to int) {
			for later := s + 1 + from; later < s+1+to; later++ {
				first, last := rowsOf(later)
				done.takeOut(strips[later], lower[first:last], top)
			}
		})
		freeCells(own.held)
	}
	return lower
}

// finishRows is orthonormalise for a few rows, which have so many finished ones before them.
func finishRows(rows [][]float64, leasts []float64, lower [][]float64, before int) {
	at := func(r int) []float64 { return rows[min(r, len(rows)-1)] }
	for r, row := range rows {
		length := math.Sqrt(dense.Dot(row, row))
		if !(length > leasts[r]) {
			length = math.Inf(1)
		}
		lower[r][before+r] = length
		for n := range row {
			row[n] /= length
		}
		for from := r + 1; from < len(rows); from += 4 {
			var along [4]float64
			along[0], along[1], along[2], along[3] = dense.Dot4(row, at(from), at(from+1), at(from+2), at(from+3))
			for later := from; later < min(from+4, len(rows)); later++ {
				if x := along[later-from]; x != 0 {
					lower[later][before+r] = x
					dense.AddScaled(rows[later], -x, row)
				}
			}
		}
	}
}

// A strip has up to panelRows rows as its columns.
type strip struct {
	dense.Matrix
	held   *[]float64
	length int
}

func newStrip(length int) strip {
	held := zeroCells(dense.Padded(length+1) * panelRows)
	return strip{dense.Matrix{Cells: *held, Stride: panelRows}, held, length}
}

func (s strip) lay(rows [][]float64) {
	for n := range s.length {
		for r, row := range rows {
			s.Cells[n*panelRows+r] = row[n]
		}
	}
}

func (s strip) read(rows [][]float64) {
	for n := range s.length {
		for r, row := range rows {
			row[n] = s.Cells[n*panelRows+r]
		}
	}
}

// A panel has some finished rows, both ways round.
type panel struct {
	rows     dense.Matrix
	columns  strip
	used     []int                          // where each run of panelDepth starts that is not all zeros
	overlaps [panelRows * panelRows]float64 // their products with one another, which rounding keeps from zero
}

func (p *panel) lay(rows [][]float64, into strip) {
	into.lay(rows)
	p.columns, p.rows.Stride = into, dense.StrideFor(into.length)
	p.rows.Cells = resized(p.rows.Cells, panelRows*p.rows.Stride)
	for r, row := range rows {
		copy(p.rows.Row(r, 0, len(row)), row)
	}
	p.used = p.used[:0]
	for n := 0; n < into.length; n += panelDepth {
		if !dense.AllWithin(0, into.Cells[n*panelRows:min(n+panelDepth, into.length)*panelRows]) {
			p.used = append(p.used, n)
		}
	}
	p.products(p.overlaps[:], into)
}

// products sets a square to those of each of its rows with each of a strip's.
func (p *panel) products(square []float64, s strip) {
	clear(square)
	for _, n := range p.used {
		for r := 0; r < panelRows; r += dense.TileRows {
			sum := dense.Matrix{Cells: square[r*panelRows:], Stride: panelRows}
			dense.AddProducts(sum, p.columns.From(n, r), s.From(n, 0), min(panelDepth, s.length-n), panelRows)
		}
	}
}

// takeOut removes the panel from a strip's rows, and writes how much of it each had into the triangle, from a column on.
// The overlaps make those amounts what they would be if the panel's rows were removed one by one (Björck, 1994).
func (p *panel) takeOut(s strip, lower [][]float64, first int) {
	var cells [panelRows * panelRows]float64
	p.products(cells[:], s)
	less := dense.Matrix{Cells: cells[:], Stride: panelRows}
	for r := range panelRows {
		along := less.Row(r, 0, panelRows)
		dense.Combine(along, p.overlaps[r*panelRows:][:r], less.Cells, panelRows)
		for k := range lower {
			lower[k][first+r] = along[k]
		}
		for k := range along {
			along[k] = -along[k]
		}
	}
	for _, from := range p.used {
		for n := from; n < min(from+panelDepth, s.length); n += dense.TileRows {
			dense.AddProducts(s.From(n, 0), p.rows.From(0, n), less, panelRows, panelRows)
		}
	}
}
