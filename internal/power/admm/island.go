package admm

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// An island whose price is not zero must use all the slack of its balance: see slack.go. No region
// can see that from the flows at its border. Each allows those a watt or two of rounding, so a
// leader could spread the island's few watts among them, and then choose the price after all.
//
// So a round that may be the last adds up each island's injections along a spanning tree. Its nodes are
// the pieces of the regions' equivalents, and its edges are ties. Every piece checks its own
// addition, and both ends of a tie check that they were told the same. The piece at the root then
// holds the island's whole imbalance, and checks that against its price. The tree also
// shows that each island has exactly one root, and that this is its first bus.

// An IslandTie places a tie in its island. It is zero if the tie is open at either end.
type IslandTie struct {
	// RootRegion and RootBus name the island's first bus, in the order of regions and then of buses.
	RootRegion, RootBus int
	// Depth is 0 unless the tie is an edge of the tree. It then counts the edges from its lower end up to the root.
	Depth     int
	FromBelow bool // the lower end of an edge is the tie's From end
	// SurplusMW is all that is injected below an edge.
	SurplusMW float64
	// BoundMW is that sum with each present region at its bound. It is 0 unless held exchanges give way: see curtail.go.
	BoundMW float64
}

// IslandTies has one entry for each of a region's ties, in a round that may be the last.
type IslandTies []IslandTie

// Code implements wire.Value. A root is coded less the one before it, since most are the same.
func (list *IslandTies) Code(c *wire.Coder) {
	var last IslandTie
	wire.Each(c, (*[]IslandTie)(list), maxTies, func(c *wire.Coder, t *IslandTie) {
		region, bus := t.RootRegion-last.RootRegion, t.RootBus-last.RootBus
		wire.Int(c, &region)
		wire.Int(c, &bus)
		if c.Decoding() {
			t.RootRegion, t.RootBus = last.RootRegion+region, last.RootBus+bus
		}
		wire.Uint(c, &t.Depth)
		if t.Depth != 0 {
			c.Bool(&t.FromBelow)
			c.Float(&t.SurplusMW)
			codeMostlyZero(c, &t.BoundMW)
		}
		last = *t
	})
}

func (list IslandTies) valid(ties int) bool {
	return (len(list) == 0 || len(list) == ties) && !slices.ContainsFunc(list, func(t IslandTie) bool {
		return t.Depth < 0 || t.Depth > maxID || !within(maxAngle, t.SurplusMW, t.BoundMW) || t.Depth == 0 && (t.FromBelow || t.SurplusMW != 0 || t.BoundMW != 0)
	})
}

func (list IslandTies) at(tie int) IslandTie {
	if len(list) == 0 {
		return IslandTie{}
	}
	return list[tie]
}

// A node is a piece of one region's equivalent, as its island's tree has it.
type node struct {
	bus       int // its first, as an index into the equivalent's
	parents   int // edges that lead up from it, of which the root has none
	up        IslandTie
	surplusMW float64 // its own injections, and all below it
	sizeMW    float64 // the sum of those terms' sizes
}

// nodesOf adds up each piece of an equivalent.
func (list IslandTies) nodesOf(e *Equivalent, injectionsMW []float64) (piece []int, nodes []node) {
	piece, first := e.pieces()
	nodes = make([]node, len(first))
	for k, bus := range first {
		nodes[k].bus = bus
	}
	for bus, mw := range injectionsMW {
		nodes[piece[bus]].add(mw)
	}
	for i, t := range list {
		bus, isFrom := ownEnd(e.Buses, &e.Ties[i])
		switch n := &nodes[piece[bus]]; {
		case t.Depth == 0:
		case t.FromBelow == isFrom:
			n.parents, n.up = n.parents+1, t
		default:
			n.add(t.SurplusMW)
		}
	}
	return piece, nodes
}

func (n *node) add(mw float64) { n.surplusMW, n.sizeMW = n.surplusMW+mw, n.sizeMW+math.Abs(mw) }

// check checks a region's share of the trees, and returns the nodes that are roots.
//
// Every piece but a root has one edge to a piece that is less deep, so going up always ends at a root. All
// the ties of an island name the same root, so it has only one.
func (list IslandTies) check(e *Equivalent, injectionsMW []float64, toleranceMW float64, k leeway) (roots []node, err error) {
	if len(injectionsMW) != len(e.Buses) || !list.valid(len(e.Ties)) {
		return nil, errors.New("its injections and its islands' trees are not for its buses and ties")
	}
	piece, nodes := list.nodesOf(e, injectionsMW)
	for i := range nodes {
		n := &nodes[i]
		if n.parents == 0 {
			n.up.RootRegion, n.up.RootBus = e.Region, e.Buses[n.bus]
			roots = append(roots, *n)
			continue
		}
		rootIsEarlier := n.up.RootRegion < e.Region || n.up.RootRegion == e.Region && n.up.RootBus < e.Buses[n.bus]
		if n.parents > 1 || !rootIsEarlier {
			return nil, fmt.Errorf("bus %d has no one way to the first bus of its island", e.Buses[n.bus])
		}
		if !within(k*(toleranceMW+summedShare*n.sizeMW), n.surplusMW-n.up.SurplusMW) {
			return nil, fmt.Errorf("the injections at and below bus %d do not add up to what its island was told", e.Buses[n.bus])
		}
	}
	for i, t := range list {
		bus, isFrom := ownEnd(e.Buses, &e.Ties[i])
		up := nodes[piece[bus]].up
		sameRoot := t.RootRegion == up.RootRegion && t.RootBus == up.RootBus
		leadsDown := t.Depth != 0 && t.FromBelow != isFrom
		if t != (IslandTie{}) && (!sameRoot || leadsDown && t.Depth != up.Depth+1) {
			return nil, fmt.Errorf("tie %d is out of place in its island's tree", e.Ties[i].ID)
		}
	}
	return roots, nil
}

// summedToleranceMW is how closely a region's injections are added up. A plain report's supply is the
// small difference of large terms, so it is allowed the stopping rule. r is nil for an absent region.
func (r *Report) summedToleranceMW() float64 {
	if r != nil && len(r.Slopes) > 0 {
		return settledMismatchMW
	}
	return summedMW
}

// checkIslands checks a region's share of the trees, and the balance of each island whose root it holds.
func (b *Boundary) checkIslands(e *Equivalent, injectionsMW []float64, toleranceMW float64, k leeway) error {
	roots, err := b.Islands.check(e, injectionsMW, toleranceMW, k)
	for _, root := range roots {
		bound := islandSlackMW(b.SlackMW)
		if !within(k*(signedMismatchMW+summedShare*root.sizeMW), breachMW(root.surplusMW, -bound, bound, -b.Prices[root.bus])) {
			err = errors.Join(err, fmt.Errorf("the island of bus %d is out of balance by %.3g MW, which is not the slack that its price calls for", b.Buses[root.bus], root.surplusMW))
		}
	}
	return err
}

// injectionsMW is what an update that fits has region i inject at each of its boundary buses.
func (m *market) injectionsMW(i int, s *Slice) []float64 {
	switch {
	case m.in[i].StandIn != nil:
		return m.heldMW(i)
	case s.Schedule != nil:
		return s.Schedule.InjectionsMW
	}
	return m.in[i].Report.at(offered(nil, s.Prices, s.LineShadows), s.TakenMW, nil)[:len(s.Prices)]
}

// sumIslands gives an update its islands' trees, which it finds breadth first.
func (m *market) sumIslands(u *Update) {
	type vertex struct {
		ties      []int // indices into m.ties
		up, depth int   // the edge to its parent, and its distance from the root
		reached   bool
		surplusMW float64
		boundMW   float64
	}
	var vertices []vertex
	vertexOf := make([]int, len(m.island))
	for i, e := range m.equivalents {
		piece, nodes := IslandTies(nil).nodesOf(e, m.injectionsMW(i, &u.Slices[i]))
		_, bounds := IslandTies(nil).nodesOf(e, m.boundsMW(i))
		for bus, k := range piece {
			vertexOf[m.start[i]+bus] = len(vertices) + k
		}
		for k, n := range nodes {
			vertices = append(vertices, vertex{surplusMW: n.surplusMW, boundMW: bounds[k].surplusMW})
		}
		u.Slices[i].Islands = append(IslandTies(nil), make(IslandTies, len(e.Ties))...)
	}
	ends := func(k int) (from, to int) { return vertexOf[m.ties[k].terms[0].Bus], vertexOf[m.ties[k].terms[1].Bus] }
	placed := make([]IslandTie, len(m.ties))
	for k, t := range m.ties {
		from, to := ends(k)
		vertices[from].ties, vertices[to].ties = append(vertices[from].ties, k), append(vertices[to].ties, k)
		root := m.roots[m.island[t.terms[0].Bus]]
		placed[k] = IslandTie{RootRegion: m.in[m.owner(root)].Region, RootBus: m.busID(root)}
	}
	var queue []int
	for _, root := range m.roots {
		vertices[vertexOf[root]].reached = true
		queue = append(queue, vertexOf[root])
	}
	for next := 0; next < len(queue); next++ {
		parent := &vertices[queue[next]]
		for _, k := range parent.ties {
			from, to := ends(k)
			if far := from + to - queue[next]; !vertices[far].reached {
				vertices[far].reached, vertices[far].up, vertices[far].depth = true, k, parent.depth+1
				queue = append(queue, far)
			}
		}
	}
	for _, child := range slices.Backward(queue[len(m.roots):]) {
		v := &vertices[child]
		from, to := ends(v.up)
		vertices[from+to-child].surplusMW += v.surplusMW
		vertices[from+to-child].boundMW += v.boundMW
		edge := &placed[v.up]
		edge.Depth, edge.FromBelow, edge.SurplusMW, edge.BoundMW = v.depth, child == from, v.surplusMW, v.boundMW
	}
	for k, t := range m.ties {
		for _, end := range t.ends {
			u.Slices[end.input].Islands[end.position] = placed[k]
		}
	}
}

// islandsSummed reports whether an update that fits has trees that every region will accept, if it may be the last.
func (m *market) islandsSummed(u *Update) bool {
	if len(u.Slices) == 0 || !u.Slices[0].Closing || u.Slices[0].ErrorMW > settledMismatchMW {
		return true
	}
	placed := 0 // ends of ties that name a root
	for i, e := range m.equivalents {
		s := &u.Slices[i]
		if _, err := s.Islands.check(e, m.injectionsMW(i, s), m.in[i].Report.summedToleranceMW(), followsLeeway); err != nil {
			return false
		}
		if s.Islands.checkBounds(e, m.boundsMW(i), m.slackMW, followsLeeway) != nil {
			return false
		}
		for _, t := range s.Islands {
			if t != (IslandTie{}) {
				placed++
			}
		}
	}
	return placed == 2*len(m.ties) && !slices.ContainsFunc(m.ties, func(t tie) bool {
		a, b := u.Slices[t.ends[0].input].Islands.at(t.ends[0].position), u.Slices[t.ends[1].input].Islands.at(t.ends[1].position)
		return a != b || a == IslandTie{}
	})
}
