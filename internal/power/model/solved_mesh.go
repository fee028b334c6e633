package model

import (
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/sparse"
)

// A solvedMesh has what follows from a mesh alone. A region sends the same one in every interval, and its wiring stands
// for it too. So a process solves each only once, for as long as anything there holds it. No result depends on that.
type solvedMesh struct {
	edges  []sparse.Edge
	keep   []bool
	factor *sparse.Factor
	paths  func() *sparse.Paths
	shares func() *shares
	recent atomic.Pointer[followed] // by any of its tables
}

var (
	solvedMeshes sync.Map // has a weak pointer to each, by a hash of its edges
	meshSeed     = maphash.MakeSeed()
)

func solveMesh(edges []sparse.Edge, keep []bool, work int64) (*solvedMesh, error) {
	key := uint64(len(keep))
	for _, e := range edges {
		key = 3*key + maphash.Comparable(meshSeed, e)
	}
	if held, found := solvedMeshes.Load(key); found {
		if m := held.(weak.Pointer[solvedMesh]).Value(); m.isOf(edges, keep) && m.factor.Work() <= work {
			return m, nil
		}
	}
	factor, err := sparse.Shrink(edges, keep, work)
	if err != nil {
		return nil, err
	}
	m := &solvedMesh{edges: slices.Clone(edges), keep: slices.Clone(keep), factor: factor}
	m.paths = sync.OnceValue(func() *sparse.Paths { return factor.Paths(m.edges) })
	m.shares = sync.OnceValue(m.allShares)
	m.recent.Store(new(followed))
	held := weak.Make(m)
	solvedMeshes.Store(key, held)
	runtime.AddCleanup(m, func(key uint64) { solvedMeshes.CompareAndDelete(key, held) }, key)
	return m, nil
}

// isOf reports whether m, which may be nil, was made of a network.
func (m *solvedMesh) isOf(edges []sparse.Edge, keep []bool) bool {
	return m != nil && slices.Equal(m.edges, edges) && slices.Equal(m.keep, keep)
}

// shares say how each bus's injection divides among the boundary buses of its piece.
type shares struct {
	dense.Matrix         // by bus
	piece        []int   // likewise
	boundaries   [][]int // by piece
}

func (m *solvedMesh) allShares() *shares {
	// The pieces do not touch, so one pass serves a boundary bus of each, however many islands there are.
	piece, firsts := sparse.Pieces(m.edges, len(m.keep))
	s := &shares{piece: piece, boundaries: make([][]int, len(firsts))}
	for i, kept := range m.factor.Kept {
		s.boundaries[piece[kept]] = append(s.boundaries[piece[kept]], i)
		s.Stride = max(s.Stride, len(s.boundaries[piece[kept]]))
	}
	s.Cells = make([]float64, len(m.keep)*s.Stride)
	dense.InRuns(s.Stride, m.factor.Size(), func(from, to int) {
		angles := make([]float64, len(m.keep))
		for pass := from; pass < to; pass++ {
			clear(angles)
			for _, boundary := range s.boundaries {
				if pass < len(boundary) {
					angles[m.factor.Kept[boundary[pass]]] = 1
				}
			}
			m.factor.Extend(angles)
			for bus, share := range angles {
				if share != 0 {
					s.Cells[bus*s.Stride+pass] = share
				}
			}
		}
	})
	return s
}

// of returns a bus's shares, and the boundary bus of each.
func (s *shares) of(bus int) (boundary []int, shares []float64) {
	boundary = s.boundaries[s.piece[bus]]
	return boundary, s.Row(bus, 0, len(boundary))
}

// addTo adds a bus's shares, times 1 or -1, to a list by boundary bus.
func (s *shares) addTo(list []float64, sign float64, bus int) {
	boundary, shares := s.of(bus)
	for i, at := range boundary {
		list[at] += sign * shares[i]
	}
}
