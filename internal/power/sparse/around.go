package sparse

// A Graph lists the edges at each node. It is never modified.
type Graph struct {
	edges []Edge
	first []int32 // by node: where its part of at begins
	at    []int32
}

// NewGraph keeps the edges, which join so many nodes.
func NewGraph(edges []Edge, nodes int) *Graph {
	g := &Graph{edges, make([]int32, nodes+1), make([]int32, 2*len(edges))}
	for _, e := range edges {
		g.first[e.From]++
		g.first[e.To]++
	}
	for node := range nodes {
		g.first[node+1] += g.first[node]
	}
	for i, e := range edges {
		for _, node := range [2]int{e.From, e.To} {
			g.first[node]--
			g.at[g.first[node]] = int32(i)
		}
	}
	return g
}

// PiecesAround tells which of some nodes are joined without the edges from one index up to another. Those get the same number.
// It searches outwards from all of them until only one piece still grows, so in a mesh it sees only their neighbourhood.
func (g *Graph) PiecesAround(nodes []int, from, to int) (pieceOf func(node int) int) {
	seed := map[int]int{}
	var queue, parent, waiting []int // the last two are by seed
	for _, node := range nodes {
		if _, seen := seed[node]; !seen {
			seed[node] = len(queue)
			queue, parent, waiting = append(queue, node), append(parent, len(parent)), append(waiting, 1)
		}
	}
	pieceOf = func(node int) int {
		piece := seed[node]
		for parent[piece] != piece {
			parent[piece] = parent[parent[piece]]
			piece = parent[piece]
		}
		return piece
	}
	for growing := len(queue); growing > 1; queue = queue[1:] {
		node, piece := queue[0], pieceOf(queue[0])
		for _, i := range g.at[g.first[node]:g.first[node+1]] {
			next := g.edges[i].From + g.edges[i].To - node
			switch _, seen := seed[next]; {
			case from <= int(i) && int(i) < to:
			case !seen:
				seed[next], queue = piece, append(queue, next)
				waiting[piece]++
			case pieceOf(next) != piece:
				waiting[piece] += waiting[pieceOf(next)]
				parent[pieceOf(next)] = piece
				growing--
			}
		}
		waiting[piece]--
		if waiting[piece] == 0 {
			growing--
		}
	}
	return pieceOf
}
