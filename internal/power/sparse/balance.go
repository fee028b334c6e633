package sparse

import (
	"math"
	"slices"
)

// A Balance adds up what edges move between nodes, however stiff they are.
//
// A shadow price of $100 on a closed breaker pulls on its ends by 1e20, and the prices there pull back by as much. What the
// ordinary lines add would lose all but its first 16 digits in that sum, even with fine parts. So a stiff edge's amount is cut
// in two. Its whole grains add up exactly, apart from all else, and cancel. What is less than a grain joins the ordinary amounts.
type Balance struct{ grains, rest Vector }

// A sum of grains is exact up to about 1e24.
const grain = 0x1p-20

// NewBalance has nothing at any of so many nodes.
func NewBalance(nodes int) Balance {
	return Balance{NewVector(make([]float64, nodes), true), NewVector(make([]float64, nodes), true)}
}

// Clone returns one that can be changed by itself.
func (b Balance) Clone() Balance { return Balance{b.grains.clone(), b.rest.clone()} }

func (v Vector) clone() Vector { return Vector{slices.Clone(v.Coarse), slices.Clone(v.Fine)} }

// Add adds another balance to b, from some node on.
func (b Balance) Add(first int, other Balance) {
	b.grains.From(first).Add(other.grains)
	b.rest.From(first).Add(other.rest)
}

// Move takes an edge's weight times a difference of potentials from its From node, and gives it to its To node.
func (b Balance) Move(e Edge, difference Wide) {
	amount := difference.Times(e.Weight)
	if !Stiff(e.Weight) {
		b.rest.move(e.From, e.To, amount)
		return
	}
	for _, part := range [2]float64{amount.Coarse, amount.Fine} {
		whole := float64(math.Round(part/grain) * grain)
		b.grains.move(e.From, e.To, Wide{Coarse: whole})
		b.rest.move(e.From, e.To, Wide{Coarse: part - whole})
	}
}

// Drain moves what some edges carry at some potentials.
func (b Balance) Drain(edges []Edge, runs Runs, potential Vector) {
	runs.each(edges, func(run []Edge) { b.drain(run, potential) })
}

func (b Balance) drain(edges []Edge, potential Vector) {
	for len(edges) > 0 {
		ordinary := slices.IndexFunc(edges, func(e Edge) bool { return Stiff(e.Weight) })
		if ordinary < 0 {
			ordinary = len(edges)
		}
		b.rest.gatherDrain(edges[:ordinary], potential)
		if ordinary < len(edges) {
			e := edges[ordinary]
			b.Move(e, potential.At(e.From).Minus(potential.At(e.To)))
			ordinary++
		}
		edges = edges[ordinary:]
	}
}

// Left returns what each node has. It uses up the balance.
func (b Balance) Left() Vector {
	b.rest.Add(b.grains)
	return b.rest
}
