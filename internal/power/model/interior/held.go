package interior

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// mostHeldProducts is what a stand-in's limits may cost an iteration of the central solve. That takes about a millisecond.
const mostHeldProducts = 1 << 16

func productsOf(terms []model.Term) int { return len(terms) * len(terms) / 2 }

// HeldNetwork is the network by which a stand-in enters the central solve. It is nil if that is nil, or small enough to enter by its limits.
func HeldNetwork(s *model.StandIn) *Network {
	products := 0
	for i := 0; s != nil && i < len(s.LineLimits); i++ {
		products += productsOf(s.LineLimits[i].Terms)
	}
	if products <= mostHeldProducts {
		return nil
	}
	return StandInNetwork(s)
}

// StandInNetwork is that of an open stand-in which is not empty.
func StandInNetwork(s *model.StandIn) *Network {
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // it was opened with that
	return study.network
}

// GainsOf measures a valid wiring, and its equivalent.
func GainsOf(w *model.Wiring, e *model.Equivalent) model.Gains {
	study, err := Study(w, e.Region, e.Ties)
	if err != nil {
		return e.Gains(nil)
	}
	g, products := e.Gains(study.Sheet()), 0
	for _, l := range study.Sheet() {
		products += productsOf(l.Terms)
	}
	if products > mostHeldProducts && study.network.hasCapacitor() {
		g.Slip = study.slip(sha256.Sum256(wire.Encode(w)))
	}
	return g
}

// slip sends power through the region at random, and compares the sheet's flows with the network's own, which it refines.
// The seed must follow from the network, or that could be tuned to the trial.
func (s *Studied) slip(seed [32]byte) (mostMW float64) {
	const trials, refinements = 2, 2
	n, random := s.network, rand.New(rand.NewChaCha8(seed))
	links, buses := n.Equivalent.Links, len(n.Equivalent.Buses)
	factor, err := sparse.Eliminate(links, sparse.FirstOfEachPiece(links, buses))
	if err != nil {
		return math.Inf(1)
	}
	for range trials {
		boundary, angles := sparse.NewVector(make([]float64, buses), true), sparse.NewVector(make([]float64, len(n.Buses)), true)
		for bus := range buses {
			boundary.Coarse[bus] = float64(random.Float64()) - 0.5
		}
		boundary.Solve(factor, sparse.Vector{})
		angles.Solve(n.Factor(), boundary)
		for range refinements {
			left := sparse.NewVector(make([]float64, len(n.Buses)), true)
			left.Drain(n.Edges, angles)
			left.Solve(n.Factor(), sparse.Vector{})
			angles.Add(left)
		}
		for _, line := range s.sheet {
			l, _ := n.Line(line.Branch)
			mostMW = max(mostMW, math.Abs(contingency.FlowAt(line.Terms, boundary)-n.DrivenMW(l, angles)))
		}
	}
	return mostMW
}
