package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// columns holds the skeleton's columns of the buses that a region's branches reach.
type columns struct {
	of    [][]float64 // by bus
	cells []float64
}

const lanes = len(dense.Eight{})

func (s *Skeleton) ownColumns(regionIndex int) *columns { return s.columnsOf(s.reached(regionIndex)) }

func (s *Skeleton) columnsOf(buses []int) *columns {
	x := s.columns.Get().(*columns)
	x.of, x.cells = zeroed(x.of, s.buses()), zeroed(x.cells, len(buses)*s.buses())
	for i, bus := range buses {
		x.of[bus] = x.cells[i*s.buses():][:s.buses()]
	}
	s.solveEach(buses, func(bus, lane int, angles []dense.Eight) {
		column := x.of[bus]
		for at := range column {
			column[at] = angles[at][lane]
		}
	})
	return x
}

// solveEach shows every bus's angle for 1 MW put in at each of some buses, in one lane of a list. It does so on several cores.
func (s *Skeleton) solveEach(buses []int, show func(bus, lane int, angles []dense.Eight)) {
	dense.InRuns((len(buses)+lanes-1)/lanes, 2*s.factor.Size(), func(first, end int) {
		kept := s.eights.Get().(*[]dense.Eight)
		defer s.eights.Put(kept)
		angles := *kept
		for some := range slices.Chunk(buses[first*lanes:min(end*lanes, len(buses))], lanes) {
			clear(angles)
			for lane, bus := range some {
				angles[bus][lane] = 1
			}
			s.factor.SolveEight(angles)
			for lane, bus := range some {
				show(bus, lane, angles)
			}
		}
	})
}

// zeroed returns n zeros, in the memory of a list if that has room.
func zeroed[T any](list []T, n int) []T {
	if cap(list) < n {
		return make([]T, n)
	}
	clear(list[:n])
	return list[:n]
}

// fill sets, at some buses, the share that l carries of 1 MW put in there.
func (x *columns) fill(shares []float64, l *branch, buses []int) {
	if l.stiffTerms {
		all := l.shares()
		for _, bus := range buses {
			shares[bus] = all[bus]
		}
		return
	}
	for _, bus := range buses {
		shares[bus] = 0
	}
	run := 0 // a region's own buses are consecutive
	for run < len(buses) && buses[run] == buses[0]+run {
		run++
	}
	for _, t := range l.terms {
		column := x.of[t.Bus]
		if run > 0 {
			dense.AddScaled(shares[buses[0]:], t.MWPerRad, column[buses[0]:][:run])
		}
		for _, bus := range buses[run:] {
			shares[bus] += float64(t.MWPerRad * column[bus])
		}
	}
}

// linesAtOnce is how many lines a mixer takes. It is a multiple of dense.TileRows.
const linesAtOnce = len(dense.Lanes{})

// A mixer adds up rows, one for each of a region's buses, as the terms of several lines weigh them. It reads each row once
// for all those lines, and gives each sum the bits that it would have alone. The zero value is ready.
type mixer struct{ weights, sums []float64 }

// mix returns the sums of the first few of some branches, which it overwrites at its next call. It leaves
// the ties to its caller, and lines that have few terms.
func (m *mixer) mix(s *Skeleton, some []branch, rows dense.Matrix, length int) (sums [][]float64) {
	const strip = 4 * dense.CombineWidth // of the rows: so much of them stays in the cache
	const sparseRatio = 8
	lines, terms := 0, 0
	for ; lines < len(some) && !some[lines].tie; lines++ {
		terms += len(some[lines].terms)
	}
	buses, width := len(s.regions[some[0].regionIndex].Buses), dense.Padded(length)
	if terms == 0 || sparseRatio*terms < lines*buses {
		return nil
	}
	m.weigh(s, some[:lines])
	tiles := (lines + dense.TileRows - 1) / dense.TileRows
	m.sums = zeroed(m.sums, tiles*dense.TileRows*dense.StrideFor(length))
	weights, out := dense.Matrix{Cells: m.weights, Stride: linesAtOnce}, dense.Matrix{Cells: m.sums, Stride: dense.StrideFor(length)}
	for i := range lines {
		sums = append(sums, out.Row(i, 0, length))
	}
	for at := 0; at < width; at += strip {
		for i := 0; i < lines; i += dense.TileRows {
			dense.AddProducts(out.From(i, at), weights.From(0, i), rows.From(0, at), buses, min(strip, width-at))
		}
	}
	return sums
}

// weigh takes some lines of one region.
func (m *mixer) weigh(s *Skeleton, lines []branch) {
	j := lines[0].regionIndex
	m.weights = zeroed(m.weights, len(s.regions[j].Buses)*linesAtOnce)
	for i := range lines {
		for _, t := range lines[i].terms {
			m.weights[(t.Bus-s.start[j])*linesAtOnce+i] += t.MWPerRad
		}
	}
}

// mixTile returns the sums of one tile of the lines that it has weighed. It overwrites those at its next call.
func (m *mixer) mixTile(tile int, rows dense.Matrix, length int) dense.Matrix {
	m.sums = zeroed(m.sums, dense.TileRows*rows.Stride)
	weights, out := dense.Matrix{Cells: m.weights, Stride: linesAtOnce}, dense.Matrix{Cells: m.sums, Stride: rows.Stride}
	dense.AddProducts(out, weights.From(0, tile*dense.TileRows), rows, len(m.weights)/linesAtOnce, dense.Padded(length))
	return out
}
