package contingency

import (
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/sparse"
)

// This file finds which members of a named contingency open, and whether it would split an island.

// A Graph has a fault's members for its edges. Each node is all that stays joined without them.
type Graph struct {
	Ends [][2]int
	Busy []bool // by node
}

// A mosaic is the skeleton with a node for each piece that a region's own links join, and the ties between those.
type mosaic struct {
	pieceOf []int   // by bus
	firsts  []int   // by piece: one of its buses
	owners  []int   // by piece: the index of its region
	ties    [][]tie // by piece: those that end in it
	floods  sync.Pool
}

type tie struct{ id, from, to int }

func (s *Skeleton) newMosaic() *mosaic {
	m := new(mosaic)
	for i, e := range s.regions {
		own, first := sparse.Pieces(e.Links, len(e.Buses))
		for _, piece := range own {
			m.pieceOf = append(m.pieceOf, len(m.firsts)+piece)
		}
		for _, bus := range first {
			m.firsts, m.owners = append(m.firsts, s.start[i]+bus), append(m.owners, i)
		}
	}
	m.ties = make([][]tie, len(m.firsts))
	for _, owned := range s.ties {
		for i := range owned {
			t := tie{owned[i].id, owned[i].terms[0].Bus, owned[i].terms[1].Bus}
			for _, piece := range [2]int{m.pieceOf[t.from], m.pieceOf[t.to]} {
				m.ties[piece] = append(m.ties[piece], t)
			}
		}
	}
	return m
}

// graphAround takes a fault's parts, those of their members that are not leads, and each region's busy buses.
func (s *Skeleton) graphAround(parts []Part, members []lost, busy []Bitmap) (g Graph) {
	var first []int // of each part's pieces
	bordering, outside := 0, false
	for _, part := range parts {
		first = append(first, len(g.Busy))
		for _, piece := range part.Pieces {
			g.Busy = append(g.Busy, piece.Busy)
			if len(piece.Buses) > 0 {
				bordering++
				outside = outside || !piece.Busy
			}
		}
	}
	for i := range members {
		k := &members[i]
		g.Ends = append(g.Ends, [2]int{first[k.part] + k.Ends[0], first[k.part] + k.Ends[1]})
		outside = outside || k.branch.tie
	}
	if bordering <= 1 && !outside { // as for most transformers, nothing beyond the region has a say
		return g
	}
	return s.joinOutside(g, parts, members, busy)
}

// A flood joins a graph's nodes with the pieces of the mosaic, outwards from a fault.
type flood struct {
	*mosaic
	skeleton *Skeleton
	busyIn   []Bitmap

	nodeAt []int  // by bus, in the pieces that the fault's lines cut up
	nodeOf []int  // by piece, unless it is unreached or cutUp
	queue  []int  // the pieces that are reached
	parent []int  // by node, as in a union-find
	busy   []bool // by node; a root's stands for its set
}

const unreached, cutUp = -2, -1

// flood returns one that has reached nothing. It is lent until the caller ends it.
func (m *mosaic) flood(s *Skeleton, busyIn []Bitmap) *flood {
	f, _ := m.floods.Get().(*flood)
	if f == nil {
		f = &flood{mosaic: m, skeleton: s, nodeAt: make([]int, len(m.pieceOf))}
		f.nodeOf = slices.Repeat([]int{unreached}, len(m.firsts))
	}
	f.busyIn = busyIn
	return f
}

// end leaves no trace of a fault, or the graph of the next could depend on it.
func (f *flood) end(parts []Part) {
	for _, piece := range f.queue {
		f.nodeOf[piece] = unreached
	}
	for _, part := range parts {
		for _, piece := range part.Pieces {
			for _, bus := range piece.Buses {
				f.nodeAt[f.skeleton.start[part.Index]+bus] = 0
			}
		}
	}
	f.queue, f.parent, f.busy = f.queue[:0], f.parent[:0], f.busy[:0]
	f.floods.Put(f)
}

// joinOutside merges a graph's nodes with the rest of the pool. It stops once all that border on that are joined and busy,
// since nothing further away can change the graph. So it nearly always looks only at a few neighbours.
func (s *Skeleton) joinOutside(g Graph, parts []Part, members []lost, busy []Bitmap) Graph {
	f := s.mosaic().flood(s, busy)
	defer f.end(parts)
	var bordering []int
	for _, part := range parts {
		for _, piece := range part.Pieces {
			node := f.add(piece.Busy)
			if len(piece.Buses) > 0 {
				bordering = append(bordering, node)
			}
			f.assign(s.start[part.Index], piece.Buses, node)
		}
	}
	var lostTies []int
	for i := range members {
		if k := &members[i].branch; k.tie {
			g.Ends[i] = [2]int{f.node(k.terms[0].Bus), f.node(k.terms[1].Bus)}
			bordering, lostTies = append(bordering, g.Ends[i][:]...), append(lostTies, k.id)
		}
	}
	for at := 0; at < len(f.queue) && !f.settled(bordering); at++ {
		for _, t := range f.ties[f.queue[at]] {
			if !slices.Contains(lostTies, t.id) {
				f.join(f.node(t.from), f.node(t.to))
			}
		}
	}
	for i, ends := range g.Ends {
		g.Ends[i] = [2]int{f.root(ends[0]), f.root(ends[1])}
	}
	return Graph{g.Ends, slices.Clone(f.busy)}
}

func (f *flood) add(busy bool) (node int) {
	f.parent, f.busy = append(f.parent, len(f.parent)), append(f.busy, busy)
	return len(f.parent) - 1
}

// assign gives a node some buses of the region that starts at another.
func (f *flood) assign(start int, buses []int, node int) {
	for _, bus := range buses {
		piece := f.pieceOf[start+bus]
		if f.nodeOf[piece] == unreached {
			f.nodeOf[piece], f.queue = cutUp, append(f.queue, piece)
		}
		f.nodeAt[start+bus] = node
	}
}

// node returns that of a bus, and reaches its piece.
func (f *flood) node(bus int) int {
	piece := f.pieceOf[bus]
	node := f.nodeOf[piece]
	if node == unreached {
		j := f.owners[piece]
		node = f.add(f.busyIn[j].Has(f.firsts[piece] - f.skeleton.start[j]))
		f.nodeOf[piece], f.queue = node, append(f.queue, piece)
	}
	if node == cutUp {
		return f.nodeAt[bus]
	}
	return node
}

func (f *flood) root(node int) int {
	for f.parent[node] != node {
		f.parent[node] = f.parent[f.parent[node]]
		node = f.parent[node]
	}
	return node
}

func (f *flood) join(a, b int) {
	a, b = f.root(a), f.root(b)
	f.parent[max(a, b)], f.busy[min(a, b)] = min(a, b), f.busy[a] || f.busy[b]
}

// settled reports whether some nodes are all joined, and busy.
func (f *flood) settled(nodes []int) bool {
	root := f.root(nodes[0])
	return f.busy[root] && !slices.ContainsFunc(nodes, func(node int) bool { return f.root(node) != root })
}

// Open takes the edges in order, and leaves closed any that would cut off only idle buses. It reports false if one would part two that are busy.
func (g Graph) Open() (opened []int, whole bool) {
	isOpen := make([]bool, len(g.Ends))
	isBusy := func(node int) bool { return g.Busy[node] }
	for i, ends := range g.Ends {
		isOpen[i] = true
		switch near := g.reach(ends[0], isOpen); {
		case slices.Contains(near, ends[1]):
			opened = append(opened, i)
		case slices.ContainsFunc(near, isBusy) && slices.ContainsFunc(g.reach(ends[1], isOpen), isBusy):
			return nil, false
		default:
			isOpen[i] = false
		}
	}
	return opened, true
}

// reach lists the nodes that the closed edges join to one.
func (g Graph) reach(from int, isOpen []bool) []int {
	nodes := []int{from}
	for at := 0; at < len(nodes); at++ {
		for i, ends := range g.Ends {
			if side := slices.Index(ends[:], nodes[at]); side >= 0 && !isOpen[i] && !slices.Contains(nodes, ends[1-side]) {
				nodes = append(nodes, ends[1-side])
			}
		}
	}
	return nodes
}
