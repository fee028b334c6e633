package market

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// Each capacitor takes a solve to measure, and a hostile region can make up thousands. So only those
// that carry most under some arbitrary injections are measured. A loop that resonates stands out under almost any.
const (
	measuredCapacitors = 16
	probes             = 4
	factoredEdgeNs     = 100
)

// A Magnification is the most that a capacitor carries when 1 MW is sent from one boundary bus to another. A
// capacitor is any tie or link of negative weight. Without one no edge carries more than the 1 MW, and with some, no
// other edge carries more than that MW and all of theirs.
//
// The lines behind a region's links can magnify again what those carry. So the links of a region that has a Gain count as
// capacitors too, and by as many times more as that gain is above an ordinary one.
type Magnification struct {
	Factor    float64 // infinite if the network cannot be solved at all
	Capacitor int     // its index among the edges
}

// Magnification measures the network on first need. Every processor gets the same bits.
func (n *Network) Magnification(meter *Meter) Magnification {
	if n.magnification == nil {
		n.magnification = new(n.measure(meter))
	}
	return *n.magnification
}

func (n *Network) measure(meter *Meter) (most Magnification) {
	if !slices.ContainsFunc(n.Edges, func(e sparse.Edge) bool { return e.Weight < 0 }) {
		return most
	}
	var capacitors []int
	for i, e := range n.Edges {
		if e.Weight < 0 || n.gainBehind(i) > 1 {
			capacitors = append(capacitors, i)
		}
	}
	if n.Factorise() != nil {
		return Magnification{math.Inf(1), capacitors[0]}
	}
	meter.Add(int64(n.Factor.Size()+len(n.Edges)), factoredEdgeNs)
	wide := model.AnyStiff(n.Edges)
	for _, i := range n.busiest(capacitors, wide) {
		e, ptdf := n.Edges[i], sparse.NewVector(make([]float64, len(n.Island)), wide)
		ptdf.Move(e.From, e.To, e.Weight, 1)
		ptdf.Solve(n.Factor, sparse.Vector{})
		if factor := n.gainBehind(i) * (slices.Max(ptdf.Coarse) - slices.Min(ptdf.Coarse)); math.IsNaN(factor) {
			return Magnification{math.Inf(1), i}
		} else if factor > most.Factor {
			most = Magnification{factor, i}
		}
	}
	return most
}

// gainBehind is how many times an edge's flow counts.
func (n *Network) gainBehind(edge int) float64 {
	if edge >= len(n.Edges)-len(n.Ties) {
		return 1
	}
	return max(1, float64(n.Equivalents[n.Owner(n.Edges[edge].From)].Gain)/model.OrdinaryGain)
}

// busiest picks the capacitors to measure. The injections depend on every weight, so that no region can shape a loop to miss them.
func (n *Network) busiest(capacitors []int, wide bool) []int {
	if len(capacitors) <= measuredCapacitors {
		return capacitors
	}
	var seed uint64
	for _, e := range n.Edges {
		seed = rand.NewPCG(seed, math.Float64bits(e.Weight)).Uint64()
	}
	random, carriedMW := rand.New(rand.NewPCG(seed, 0)), make([]float64, len(n.Edges))
	for range probes {
		angles := sparse.NewVector(make([]float64, len(n.Island)), wide)
		for bus := range angles.Coarse {
			angles.Coarse[bus] = float64(random.Float64()) - 0.5
		}
		angles.Solve(n.Factor, sparse.Vector{})
		for _, i := range capacitors {
			e := n.Edges[i]
			carriedMW[i] += math.Abs(n.gainBehind(i) * e.Weight * angles.Between(e.From, e.To))
		}
	}
	slices.SortStableFunc(capacitors, func(a, b int) int { return cmp.Compare(carriedMW[b], carriedMW[a]) })
	return capacitors[:measuredCapacitors]
}
