package contingency

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
)

// A region that has about as many lines as the skeleton has buses need not go by trails. One solve for each of its boundary
// buses costs less than its lines' trails do, and leaves their shares anywhere one product of dense matrices away.

// busesPerLine is how many of the skeleton's there may be for each line of such a region. Its tables are then no larger than a few sheets.
const busesPerLine = 4

// tablesOf has a table for each region, with the angles at its ports for 1 MW put in at each bus of the region at an index.
func (s *Skeleton) tablesOf(regionIndex int) []dense.Matrix {
	first, buses := s.start[regionIndex], len(s.regions[regionIndex].Buses)
	tables := make([]dense.Matrix, len(s.ports))
	for j, ports := range s.ports {
		stride := dense.StrideFor(len(ports))
		tables[j] = dense.Matrix{Cells: make([]float64, buses*stride), Stride: stride}
	}
	s.solveEach(s.ports[regionIndex][:buses], func(bus, lane int, angles []dense.Eight) {
		for j, ports := range s.ports {
			row := tables[j].Row(bus-first, 0, len(ports))
			for port, at := range ports {
				row[port] = angles[at][lane]
			}
		}
	})
	return tables
}

// resolveByTables works out the shares of a patch's plain lines that are in doubt. It returns the doubts about its other branches.
func (p *watched) resolveByTables(lines []int, doubts []doubt, take func(at, regionIndex int, shares []float64)) (left []doubt) {
	s, tables := p.skeleton, p.tables()
	plain := func(at int) bool { return !p.branches[lines[at]].tie && !p.branches[lines[at]].stiffTerms }
	for i, d := range doubts {
		if others := slices.DeleteFunc(slices.Clone(d.lines), plain); len(others) > 0 {
			left = append(left, doubt{d.regionIndex, d.shared, others})
		}
		doubts[i].lines = slices.DeleteFunc(d.lines, func(at int) bool { return !plain(at) })
	}
	m, lane := s.mixers.Get().(*mixer), make([]int, len(lines))
	defer s.mixers.Put(m)
	var some []branch
	for batch := range slices.Chunk(linesInDoubt(len(lines), doubts), linesAtOnce) {
		some = some[:0]
		for i, at := range batch {
			some, lane[at] = append(some, p.branches[lines[at]]), i
		}
		m.weigh(s, some)
		for i := range doubts {
			d, tile := &doubts[i], -1
			var sums dense.Matrix
			for ; len(d.lines) > 0 && d.lines[0] <= batch[len(batch)-1]; d.lines = d.lines[1:] {
				at, ports := d.lines[0], len(s.ports[d.regionIndex])
				if lane[at]/dense.TileRows != tile {
					tile = lane[at] / dense.TileRows
					sums = m.mixTile(tile, tables[d.regionIndex], ports)
				}
				take(at, d.regionIndex, sums.Row(lane[at]%dense.TileRows, 0, ports))
			}
		}
	}
	return left
}
