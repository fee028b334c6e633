package sparse

import (
	"math"
	"slices"
)

// StiffWeight is the size above which an edge is stiff. The flow on an edge is
// its weight times a difference of potentials, and a float64 potential has 16
// digits, so rounding moves the flow by about 1e-16 of the weight. On a stiff
// edge, such as a closed breaker, that is too much, and potentials must be Wide.
const StiffWeight = 1e7

// Stiff reports whether an edge of that weight needs wide potentials.
func Stiff(weight float64) bool { return math.Abs(weight) > StiffWeight }

// A Wide is a number of 32 digits: the float64 nearest to it, and what that
// leaves over. This is known as double-double arithmetic.
type Wide struct{ Coarse, Fine float64 }

// exactSum returns a+b with nothing lost (Knuth's two-sum).
func exactSum(a, b float64) Wide {
	sum := a + b
	fromB := sum - a
	return Wide{sum, (a - (sum - fromB)) + (b - fromB)}
}

// Plus returns a+b.
func (a Wide) Plus(b Wide) Wide {
	sum := exactSum(a.Coarse, b.Coarse)
	return exactSum(sum.Coarse, sum.Fine+(a.Fine+b.Fine))
}

// Gather is Plus within a long sum. It leaves what is lost in the fine part, so the next term need not wait. End the sum with a Plus.
func (a Wide) Gather(b Wide) Wide {
	sum := exactSum(a.Coarse, b.Coarse)
	return Wide{sum.Coarse, a.Fine + (sum.Fine + b.Fine)}
}

// ExactProduct returns a times b, with nothing lost.
func ExactProduct(a, b float64) Wide {
	product := float64(a * b)
	return Wide{product, math.FMA(a, b, -product)}
}

// Minus returns a-b.
func (a Wide) Minus(b Wide) Wide { return a.Plus(Wide{-b.Coarse, -b.Fine}) }

// Times returns a times k.
func (a Wide) Times(k float64) Wide {
	product := float64(a.Coarse * k) // the conversion forbids fusing it with a later sum
	return exactSum(product, math.FMA(a.Coarse, k, -product)+float64(a.Fine*k))
}

// Over returns a divided by k.
func (a Wide) Over(k float64) Wide {
	quotient := a.Coarse / k
	return exactSum(quotient, a.Minus(ExactProduct(quotient, k)).Coarse/k)
}

// Product returns a times b.
func (a Wide) Product(b Wide) Wide { return a.Times(b.Coarse).Plus(a.Times(b.Fine)) }

// Inverse returns 1 divided by a.
func (a Wide) Inverse() Wide {
	guess := 1 / a.Coarse
	return exactSum(guess, Wide{Coarse: 1}.Minus(a.Times(guess)).Coarse/a.Coarse)
}

// A Vector has a number for each node. Fine is nil on a network with no stiff
// edge, and then the vector is no more, and no slower, than its Coarse list.
type Vector struct{ Coarse, Fine []float64 }

// NewVector takes over a list, and makes room for fine parts if wide is set.
func NewVector(coarse []float64, wide bool) Vector {
	if !wide {
		return Vector{Coarse: coarse}
	}
	return Vector{coarse, make([]float64, len(coarse))}
}

// Plain is a list as a vector without fine parts.
func Plain(list []float64) Vector { return Vector{Coarse: list} }

// From returns the part of v that starts at a node. It shares v's memory.
func (v Vector) From(node int) Vector {
	if v.Fine == nil {
		return Vector{Coarse: v.Coarse[node:]}
	}
	return Vector{v.Coarse[node:], v.Fine[node:]}
}

// At returns a node's number.
func (v Vector) At(node int) Wide {
	if len(v.Fine) == 0 {
		return Wide{Coarse: v.Coarse[node]}
	}
	return Wide{v.Coarse[node], v.Fine[node]}
}

// Set changes a node's number.
func (v Vector) Set(node int, x Wide) {
	v.Coarse[node] = x.Coarse
	if v.Fine != nil {
		v.Fine[node] = x.Fine
	}
}

// Between returns one node's number less another's.
func (v Vector) Between(from, to int) float64 {
	if len(v.Fine) == 0 {
		return v.Coarse[from] - v.Coarse[to]
	}
	return (v.Coarse[from] - v.Coarse[to]) + (v.Fine[from] - v.Fine[to])
}

// Add adds a vector of the same length to v.
func (v Vector) Add(x Vector) {
	for node, coarse := range x.Coarse {
		if v.Fine == nil {
			v.Coarse[node] += coarse
		} else {
			v.Set(node, v.At(node).Plus(x.At(node)))
		}
	}
}

// Move takes a times b from one node, and gives it to another.
func (v Vector) Move(from, to int, a, b float64) {
	if v.Fine == nil {
		v.Coarse[from] -= float64(a * b)
		v.Coarse[to] += float64(a * b)
		return
	}
	v.move(from, to, Wide{Coarse: a}.Times(b))
}

func (v Vector) move(from, to int, amount Wide) {
	v.Set(from, v.At(from).Minus(amount))
	v.Set(to, v.At(to).Plus(amount))
}

// Drain is the function Drain, for vectors.
func (v Vector) Drain(edges []Edge, potential Vector) { v.DrainRuns(edges, nil, potential) }

// DrainRuns is Drain on several cores, to the same bits.
func (v Vector) DrainRuns(edges []Edge, runs Runs, potential Vector) {
	if v.Fine == nil && len(potential.Fine) == 0 {
		runs.each(edges, func(run []Edge) { Drain(v.Coarse, run, potential.Coarse) })
		return
	}
	sums := v
	if v.Fine == nil {
		sums = NewVector(v.Coarse, true)
	}
	runs.each(edges, func(run []Edge) { sums.gatherDrain(run, potential) })
	for node := range sums.Coarse {
		sums.Set(node, exactSum(sums.Coarse[node], sums.Fine[node]))
	}
}

// gatherDrain leaves what each sum loses in the fine parts, so that no edge waits for the last. End it with a Plus: see Wide.Gather.
func (v Vector) gatherDrain(edges []Edge, potential Vector) {
	coarse, fine := v.Coarse, v.Fine
	for _, e := range edges {
		drop := exactSum(potential.Coarse[e.From], -potential.Coarse[e.To])
		if len(potential.Fine) > 0 {
			drop.Fine += potential.Fine[e.From] - potential.Fine[e.To]
		}
		if Stiff(e.Weight) {
			// Its whole flow can lie in the fine parts, whose sums are rounded. Its two ends would then
			// lose different amounts, and a solve would carry the difference across the whole network.
			drop = exactSum(drop.Coarse, drop.Fine)
		}
		flow := float64(drop.Coarse * e.Weight)
		rest := math.FMA(drop.Coarse, e.Weight, -flow) + float64(drop.Fine*e.Weight)
		from := exactSum(coarse[e.From], -flow)
		coarse[e.From], fine[e.From] = from.Coarse, fine[e.From]+(from.Fine-rest)
		to := exactSum(coarse[e.To], flow)
		coarse[e.To], fine[e.To] = to.Coarse, fine[e.To]+(to.Fine+rest)
	}
}

// Reduce is [Factor.Reduce], for vectors. Across a stiff edge a share rounds to
// 1, so the largest share is never used: that neighbour takes whatever the
// others leave. Nothing is then lost, and a rounded share only misplaces a
// little between nodes that are joined as strongly as the amount is large.
func (v Vector) Reduce(f *Factor) {
	if v.Fine == nil {
		f.Reduce(v.Coarse)
		return
	}
	for k, nearest := range f.links().nearest {
		if v.Coarse[f.removals[k].node] != 0 {
			v.passOn(f, k, nearest)
		}
	}
}

// passOn shares the injection at the k-th removed node among its neighbours.
func (v Vector) passOn(f *Factor, k int, nearest int32) {
	coarse, fine := v.Coarse, v.Fine[:len(v.Coarse)]
	to, share := f.star(k)
	injection := v.At(int(f.removals[k].node))
	left := v.At(int(nearest)).Plus(injection)
	for i, node := range to {
		if node != nearest {
			amount := float64(share[i] * injection.Coarse)
			sum := Wide{coarse[node], fine[node]}.Plus(Wide{Coarse: amount})
			left, coarse[node], fine[node] = left.Plus(Wide{Coarse: -amount}), sum.Coarse, sum.Fine
		}
	}
	v.Set(int(nearest), left)
}

// Extend is [Factor.Extend], for vectors. It finds each potential as a step from
// that of the neighbour with the largest share. Across a stiff edge that step
// is tiny, but has all its digits, and so has the edge's flow.
func (v Vector) Extend(f *Factor) {
	if v.Fine == nil {
		f.Extend(v.Coarse)
		return
	}
	for k, nearest := range slices.Backward(f.links().nearest) {
		v.stepFrom(f, k, nearest, v.Coarse[f.removals[k].node])
	}
}

// stepFrom sets the potential of the k-th removed node, given what arrived there.
func (v Vector) stepFrom(f *Factor, k int, nearest int32, arrived float64) {
	coarse, fine := v.Coarse, v.Fine[:len(v.Coarse)]
	r, near := f.removals[k], Wide{coarse[nearest], fine[nearest]}
	to, share := f.star(k)
	step := float64(arrived * r.inverse)
	for i, node := range to {
		step += float64(share[i] * ((coarse[node] - near.Coarse) + (fine[node] - near.Fine)))
	}
	sum := near.Plus(Wide{Coarse: step})
	coarse[r.node], fine[r.node] = sum.Coarse, sum.Fine
}

// Solve turns the injections in v into potentials, with the kept nodes held at
// the given ones, or at zero if held is empty. It returns the equivalent
// injections at the kept nodes.
func (v Vector) Solve(f *Factor, held Vector) (reduced Vector) {
	v.Reduce(f)
	reduced = NewVector(make([]float64, len(f.Kept)), v.Fine != nil)
	for i, node := range f.Kept {
		reduced.Set(i, v.At(node))
		v.Set(node, Wide{})
		if len(held.Coarse) > 0 {
			v.Set(node, held.At(i))
		}
	}
	v.Extend(f)
	return reduced
}
