package model

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A shiftTable has the shift factors that a mesh was last asked for. Each of an interval's reports asks for the last one's
// and a few more. So a row grows in place, beyond what earlier reports can see of it, and they all share its memory.
type shiftTable struct {
	sync.Mutex
	lines     []int
	transfers []sparse.Transfer // along each of those
	rows      map[int][]float64 // by bus: its shares, and then its factors on the first few lines
}

// ShiftFactors returns what 1 MW at each of some buses adds to the boundary's injections, and then
// to some lines' flows while the boundary's angles are held. The caller must not modify those lists.
func (m *Mesh) ShiftFactors(buses, lines []int) [][]float64 {
	if len(buses) == 0 {
		return nil
	}
	t, boundary := m.table, len(m.factor.Kept)
	t.Lock()
	defer t.Unlock()
	m.follow(lines)
	width, rows := boundary+len(lines), make(map[int][]float64, len(buses))
	short := map[int][]int{} // the buses that have only so many lines
	factors := make([][]float64, len(buses))
	for k, bus := range buses {
		if bus == m.Nowhere() {
			continue
		}
		if rows[bus] == nil {
			row := t.rows[bus]
			if row == nil || cap(row) < width {
				row = append(make([]float64, 0, width+len(lines)/8), row...)
			}
			if t.rows[bus] == nil {
				row = row[:boundary]
				m.shares().addTo(row, 1, bus)
			}
			if known := len(row) - boundary; known < len(lines) {
				short[known], row = append(short[known], bus), row[:width]
			}
			rows[bus] = row
		}
		factors[k] = rows[bus][:width:width]
	}
	for known, buses := range short {
		tails := make([][]float64, len(buses))
		for i, bus := range buses {
			tails[i] = rows[bus][boundary+known:]
		}
		m.Paths().Potentials(tails, buses, t.transfers[known:len(lines)])
	}
	t.rows = rows
	return factors
}

// follow makes the table's lines begin with these.
func (m *Mesh) follow(lines []int) {
	const transferNs = 20_000
	t, same := m.table, 0
	for same < min(len(lines), len(t.lines)) && lines[same] == t.lines[same] {
		same++
	}
	if same == len(lines) {
		return
	}
	known := map[int]sparse.Transfer{}
	if same < len(t.lines) {
		for i, l := range t.lines {
			known[l] = t.transfers[i]
		}
		t.rows = nil
	}
	t.lines, t.transfers = slices.Clone(lines), slices.Grow(t.transfers[:same], len(lines)-same)[:len(lines)]
	dense.InRuns(len(lines)-same, min(transferNs, m.factor.Size()), func(from, to int) {
		for i := same + from; i < same+to; i++ {
			transfer, ok := known[lines[i]]
			if !ok {
				transfer = m.Paths().Transfer(lines[i], m.Edges[lines[i]].Weight)
			}
			t.transfers[i] = transfer
		}
	})
}
