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
	followed
	rows map[int][]float64 // by bus: its shares, and then its factors on the first few lines
}

// followed are some lines, with the transfer along each. Neither list is ever modified.
type followed struct {
	lines     []int
	transfers []sparse.Transfer
}

// ShiftFactors returns what 1 MW at each of some buses adds to the boundary's injections, and then
// to some lines' flows while the boundary's angles are held. The caller must not modify those lists.
func (m *Mesh) ShiftFactors(buses, lines []int) [][]float64 {
	if len(buses) == 0 {
		return nil
	}
	t, boundary := m.table, len(m.Factor().Kept)
	t.Lock()
	defer t.Unlock()
	m.follow(lines)
	width, rows := boundary+len(lines), make(map[int][]float64, len(buses))
	var short []int // the buses that lack some lines
	for _, bus := range buses {
		if _, seen := rows[bus]; !seen && bus != m.Nowhere() {
			rows[bus] = t.rows[bus]
			if len(rows[bus]) < width {
				short = append(short, bus)
			}
		}
	}
	longer := make([][]float64, len(short))
	dense.InRuns(len(short), width, func(from, to int) { // new memory is slow to touch
		for i := from; i < to; i++ {
			longer[i] = m.lengthened(short[i], width)
		}
	})
	alike := map[int][]int{} // those buses, by how many lines they had
	for i, bus := range short {
		known := max(len(rows[bus])-boundary, 0)
		alike[known], rows[bus] = append(alike[known], bus), longer[i]
	}
	for known, buses := range alike {
		tails := make([][]float64, len(buses))
		for i, bus := range buses {
			tails[i] = rows[bus][boundary+known:]
		}
		m.Paths().Potentials(tails, buses, t.transfers[known:len(lines)])
	}
	t.rows = rows
	factors := make([][]float64, len(buses))
	for k, bus := range buses {
		if bus != m.Nowhere() {
			factors[k] = rows[bus][:width:width]
		}
	}
	return factors
}

// lengthened returns a bus's row with places for more lines.
func (m *Mesh) lengthened(bus, width int) []float64 {
	old, boundary := m.table.rows[bus], len(m.Factor().Kept)
	if cap(old) >= width {
		return old[:width]
	}
	row := make([]float64, width, width+(width-boundary)/8)
	if copy(row, old) == 0 {
		m.solved.shares().addTo(row, 1, bus)
	}
	return row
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
	if same < len(t.lines) {
		t.rows = nil
	}
	recent := m.solved.recent.Load() // an interval monitors nearly the same lines as the last
	places := make(map[int]int, len(recent.lines))
	for i, l := range recent.lines {
		places[l] = i
	}
	next := &followed{slices.Clone(lines), make([]sparse.Transfer, len(lines))}
	var unknown []int
	for i := copy(next.transfers, t.transfers[:same]); i < len(lines); i++ {
		if at, known := places[lines[i]]; known {
			next.transfers[i] = recent.transfers[at]
		} else {
			unknown = append(unknown, i)
		}
	}
	dense.InRuns(len(unknown), min(transferNs, m.Factor().Size()), func(from, to int) {
		for _, i := range unknown[from:to] {
			next.transfers[i] = m.Paths().Transfer(lines[i], m.Edges[lines[i]].Weight)
		}
	})
	t.followed = *next
	m.solved.recent.Store(next)
}
