package sparse

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/dense"
)

// A transfer between the ends of an edge reaches, in a Reduce, only the path from that edge to a root of the elimination tree. And
// in an Extend a node's potential needs only the nodes on its own path. So what one edge carries of a transfer along another
// takes two paths of some hundred nodes, however large the network is.

// Paths solves for such transfers, and visits only the nodes that matter. Goroutines may share it.
type Paths struct {
	factor  *Factor
	held    func() *Factor // see grounded
	edges   []Edge
	lowest  []int32 // by edge: the removal of the end that went first, or -1 if both are kept
	removal []int32 // by node, or -1 for one that is kept
	parent  []int32 // this and the next three are by removal; -1 for a root
	front   []int32 // the end of its front, or 0
	depth   []int32
	rank    []int32 // its place in a walk that finishes each subtree before the next
	// A walk holds the potentials of the kept nodes, and then those of one path, by depth. These are places among them.
	slot, slots []int32 // by node, and for each entry of the factor
	height      int
	scratch     sync.Pool
}

// Paths takes the edges of the network that was factored.
func (f *Factor) Paths(edges []Edge) *Paths {
	n := len(f.removals)
	p := &Paths{factor: f, edges: edges, removal: slices.Repeat([]int32{-1}, n+len(f.Kept)), slot: make([]int32, n+len(f.Kept))}
	p.parent, p.front, p.depth, p.rank = make([]int32, n), make([]int32, n), make([]int32, n), make([]int32, n)
	for k, r := range f.removals {
		p.removal[r.node] = int32(k)
	}
	for _, run := range f.fronts {
		for k := run.first; k < run.end; k++ {
			p.front[k] = int32(run.end)
		}
	}
	size := make([]int32, n+1) // of each subtree, behind that of all the roots
	for k := range n {
		to, _ := f.star(k)
		p.parent[k] = p.firstRemoved(to...)
		size[k+1]++
		size[p.parent[k]+1] += size[k+1]
	}
	free := make([]int32, n+1) // likewise: the rank for its next child
	for k := n - 1; k >= 0; k-- {
		parent := p.parent[k]
		if parent >= 0 {
			p.depth[k] = p.depth[parent] + 1
		}
		p.rank[k] = free[parent+1]
		free[parent+1] += size[k+1]
		free[k+1] = p.rank[k] + 1
		p.slot[f.removals[k].node] = int32(len(f.Kept)) + p.depth[k]
		p.height = max(p.height, int(p.depth[k])+1)
	}
	for i, node := range f.Kept {
		p.slot[node] = int32(i)
	}
	p.slots, p.lowest = make([]int32, len(f.to)), make([]int32, len(edges))
	for i, node := range f.to {
		p.slots[i] = p.slot[node]
	}
	for i, e := range edges {
		p.lowest[i] = p.firstRemoved(int32(e.From), int32(e.To))
	}
	p.held = sync.OnceValue(p.grounded)
	p.scratch.New = func() any { return &walk{place: make([]int32, n)} }
	return p
}

func (p *Paths) firstRemoved(nodes ...int32) int32 {
	first := int32(-1)
	for _, node := range nodes {
		if k := p.removal[node]; k >= 0 && (first < 0 || k < first) {
			first = k
		}
	}
	return first
}

// Edges are those of the network. The caller must not modify them.
func (p *Paths) Edges() []Edge { return p.edges }

// Factor is that of the network.
func (p *Paths) Factor() *Factor { return p.factor }

// Nodes counts those of the network.
func (p *Paths) Nodes() int { return len(p.slot) }

// Height is the length of the longest path.
func (p *Paths) Height() int { return p.height }

// Rank orders the edges so that those which share most of their paths come together.
func (p *Paths) Rank(edge int) int {
	if p.lowest[edge] < 0 {
		return -1
	}
	return int(p.rank[p.lowest[edge]])
}

// A walk is the scratch memory of one solve.
type walk struct {
	reached []int32 // removals, ascending
	place   []int32 // by removal: 1 + its place among those, and all zero between solves
	part    Factor
	x       Vector // all zero between solves

	arrived, potentials []dense.Lanes
}

// begin finds the removals on the paths of some edges.
func (p *Paths) begin(lists ...[]int) *walk {
	w := p.scratch.Get().(*walk)
	w.reached = w.reached[:0]
	for _, edges := range lists {
		for _, edge := range edges {
			p.climb(w, p.lowest[edge])
		}
	}
	w.number()
	return w
}

// climb adds the path of a removal to a walk, which must then be numbered.
func (p *Paths) climb(w *walk, k int32) {
	for ; k >= 0 && w.place[k] == 0; k = p.parent[k] {
		w.place[k], w.reached = 1, append(w.reached, k)
	}
}

func (w *walk) number() {
	slices.Sort(w.reached)
	for i, k := range w.reached {
		w.place[k] = int32(i + 1)
	}
}

// zeros returns a vector by node, which the caller must leave as it was.
func (w *walk) zeros(nodes int) Vector {
	if w.x.Coarse == nil {
		w.x = NewVector(make([]float64, nodes), true)
	}
	return w.x
}

func (p *Paths) end(w *walk) {
	for _, k := range w.reached {
		w.place[k] = 0
	}
	p.scratch.Put(w)
}

// restrict makes the part of a factor that a walk has reached.
func (f *Factor) restrict(p *Paths, w *walk) *Factor {
	part := &w.part
	*part = Factor{Kept: f.Kept, removals: part.removals[:0], fronts: part.fronts[:0], to: part.to[:0], share: part.share[:0]}
	for i, k := range w.reached {
		if end := p.front[k]; end > 0 && (i == 0 || p.front[w.reached[i-1]] != end) { // a path that enters a front has the rest of it
			part.fronts = append(part.fronts, front{i, i + int(end-k)})
		}
		to, share := f.star(int(k))
		part.to, part.share = append(part.to, to...), append(part.share, share...)
		part.removals = append(part.removals, removal{f.removals[k].node, int32(len(part.to)), f.removals[k].inverse})
	}
	return part
}

// Reduced returns what an amount sent along an edge comes to at the kept nodes. It has the very bits of a whole Reduce with fine parts.
func (p *Paths) Reduced(along int, amount float64) []float64 {
	return p.reduced(along, func(x Vector) { x.Move(p.edges[along].From, p.edges[along].To, amount, -1) })
}

// ReducedFrom is Reduced for a unit that is put in at the start of an edge.
func (p *Paths) ReducedFrom(edge int) []float64 {
	return p.reduced(edge, func(x Vector) { x.Coarse[p.edges[edge].From] = 1 })
}

// reduced is given a function that puts in something at the ends of one edge.
func (p *Paths) reduced(along int, inject func(x Vector)) []float64 {
	w := p.begin([]int{along})
	defer p.end(w)
	part, x := p.factor.restrict(p, w), w.zeros(p.Nodes())
	inject(x)
	x.Reduce(part)
	reduced := make([]float64, len(part.Kept))
	for i, node := range part.Kept {
		reduced[i] = x.Coarse[node]
		x.Set(node, Wide{})
	}
	x.clearRemoved(part)
	return reduced
}

// Entries counts those of the factor on an edge's path.
func (p *Paths) Entries(edge int) (count int) {
	for k := p.lowest[edge]; k >= 0; k = p.parent[k] {
		to, _ := p.factor.star(int(k))
		count += len(to)
	}
	return count
}
