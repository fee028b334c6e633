package model

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Mesh is a region's lines as a bare network, in which a bus is a node and a line an edge. The lines' terms and
// the buses' shift factors follow from it, and every processor works out the same bits for them. Goroutines may share it.
type Mesh struct {
	Nodes int
	Edges []sparse.Edge
	Keep  []int // ascending: the boundary buses, but for any that are so only because their reactances cancel

	solved *solvedMesh // nil in a mesh that has failed to decode
	table  *shiftTable
}

// NewMesh factors a network, or gives up after so much work.
func NewMesh(edges []sparse.Edge, keep []bool, work int64) (*Mesh, error) {
	solved, err := solveMesh(edges, keep, work)
	if err != nil {
		return nil, err
	}
	m := &Mesh{Nodes: len(keep), Edges: edges, solved: solved, table: new(shiftTable)}
	for node, kept := range keep {
		if kept {
			m.Keep = append(m.Keep, node)
		}
	}
	return m, nil
}

// Equal reports whether two meshes are the same to the bit.
func (m *Mesh) Equal(other *Mesh) bool {
	return m == other || m.Nodes == other.Nodes && slices.Equal(m.Keep, other.Keep) && slices.Equal(m.Edges, other.Edges)
}

// Nowhere is the bus of an offer that injects nothing, and so has no shift factors.
func (m *Mesh) Nowhere() int { return m.Nodes }

// Factor has all but the boundary buses removed.
func (m *Mesh) Factor() *sparse.Factor { return m.solved.factor }

// Paths solves for transfers between the ends of lines, while the boundary's angles are held.
func (m *Mesh) Paths() *sparse.Paths { return m.solved.paths() }

// SharesOf returns how a bus's injection divides among the boundary buses. The
// same numbers say how its angle follows theirs.
func (m *Mesh) SharesOf(bus int) (terms []Term) {
	boundary, shares := m.solved.shares().of(bus)
	for i, at := range boundary {
		if shares[i] != 0 {
			terms = append(terms, Term{at, shares[i]})
		}
	}
	return terms
}

// A heavy line's terms are worked out with fine parts, and kept down to heavyRounding. A term that was lost, times the line's
// shadow price, would move the prices at the boundary by more than a region accepts, and no central solve could then pass.
const (
	HeavyMWPerRad = 1e5
	heavyRounding = 1e-11 // MW a radian
)

// Terms returns the flow that each boundary angle drives through a line.
func (m *Mesh) Terms(l int) []Term {
	sum, rounding := 0.0, 1e-14*math.Abs(m.Edges[l].Weight) // as on a radial line
	if math.Abs(m.Edges[l].Weight) > HeavyMWPerRad {
		rounding = heavyRounding
	}
	all, count := m.denseTerms(l), 0
	for _, mwPerRad := range all {
		if math.Abs(mwPerRad) >= rounding {
			count++
		}
	}
	if count < 2 {
		return nil
	}
	terms := make([]Term, 0, count)
	for bus, mwPerRad := range all {
		if math.Abs(mwPerRad) >= rounding {
			terms, sum = append(terms, Term{bus, mwPerRad}), sum+mwPerRad
		}
	}
	terms[contingency.LargestTerm(terms)].MWPerRad -= sum // so that they cancel, as they must
	return terms
}

func (m *Mesh) denseTerms(l int) []float64 {
	e := m.Edges[l]
	if math.Abs(e.Weight) > HeavyMWPerRad {
		// The shares of its two ends are equal to nearly the last digit. But the network's
		// equations are symmetric, so its terms are also the pull of a shadow price of -1.
		return m.Paths().Reduced(l, e.Weight)
	}
	terms := make([]float64, len(m.Factor().Kept))
	m.solved.shares().addTo(terms, 1, e.From)
	m.solved.shares().addTo(terms, -1, e.To)
	for bus := range terms {
		terms[bus] *= e.Weight
	}
	return terms
}
