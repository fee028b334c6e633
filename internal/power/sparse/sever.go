package sparse

import (
	"slices"
	"sync"
)

// A Web tells into which pieces a network falls when a few of its edges are cut. It floods outwards from those edges' ends,
// and stops once at most one flood is still growing in each of the network's pieces. So it seldom looks far. Goroutines may share it.
type Web struct {
	Piece  []int // by node, with no edge cut
	Pieces int

	edges   []Edge
	edgesAt [][]int32 // by node
	marks   sync.Pool // of lists by node, all zero
}

// NewWeb takes a network of so many nodes.
func NewWeb(edges []Edge, nodes int) *Web {
	piece, firsts := Pieces(edges, nodes)
	w := &Web{Piece: piece, Pieces: len(firsts), edges: edges, edgesAt: make([][]int32, nodes)}
	for i, e := range edges {
		w.edgesAt[e.From], w.edgesAt[e.To] = append(w.edgesAt[e.From], int32(i)), append(w.edgesAt[e.To], int32(i))
	}
	w.marks.New = func() any { return new(make([]int32, nodes)) }
	return w
}

// A Fragment is some nodes that stay joined.
type Fragment struct {
	Piece int // of the whole network
	// Nodes is nil if the fragment has all of that piece which no other has.
	Nodes []int
}

// A flood has reached some nodes from one end of a cut edge.
type flood struct {
	parent  int // as in a union-find
	piece   int
	waiting int // nodes whose edges it has yet to follow; a root's counts for its set
}

type floods []flood

func (all floods) root(i int) int {
	for all[i].parent != i {
		i = all[i].parent
	}
	return i
}

// rivalled reports whether another flood is still growing in the piece of a root.
func (all floods) rivalled(root int) bool {
	for i, f := range all {
		if i != root && f.parent == i && f.waiting > 0 && f.piece == all[root].piece {
			return true
		}
	}
	return false
}

// Sever returns the fragments that have an end of a cut edge, in the order of those ends, and the two of each such edge.
func (w *Web) Sever(cut []int) (fragments []Fragment, ends [][2]int) {
	kept := w.marks.Get().(*[]int32)
	defer w.marks.Put(kept)
	mark := *kept // 1 + the flood that has reached each node
	all, reached := w.flood(cut, mark)
	var roots []int
	for _, edge := range cut {
		var sides [2]int
		for side, node := range [2]int{w.edges[edge].From, w.edges[edge].To} {
			root := all.root(int(mark[node] - 1))
			if !slices.Contains(roots, root) {
				roots, fragments = append(roots, root), append(fragments, Fragment{Piece: w.Piece[node]})
			}
			sides[side] = slices.Index(roots, root)
		}
		ends = append(ends, sides)
	}
	for _, node := range reached {
		if root := all.root(int(mark[node] - 1)); all[root].waiting == 0 {
			f := &fragments[slices.Index(roots, root)]
			f.Nodes = append(f.Nodes, node)
		}
		mark[node] = 0
	}
	return fragments, ends
}

func (w *Web) flood(cut []int, mark []int32) (all floods, reached []int) {
	for _, edge := range cut {
		for _, node := range [2]int{w.edges[edge].From, w.edges[edge].To} {
			if mark[node] == 0 {
				all, reached = append(all, flood{len(all), w.Piece[node], 1}), append(reached, node)
				mark[node] = int32(len(all))
			}
		}
	}
	for at := 0; at < len(reached); at++ {
		node := reached[at]
		root := all.root(int(mark[node] - 1))
		if !all.rivalled(root) {
			continue
		}
		for _, edge := range w.edgesAt[node] {
			switch next := w.edges[edge].From + w.edges[edge].To - node; {
			case slices.Contains(cut, int(edge)):
			case mark[next] == 0:
				mark[next], reached = int32(root+1), append(reached, next)
				all[root].waiting++
			default:
				if other := all.root(int(mark[next] - 1)); other != root {
					all[other].parent = root
					all[root].waiting += all[other].waiting
				}
			}
		}
		all[root].waiting--
	}
	return all, reached
}
