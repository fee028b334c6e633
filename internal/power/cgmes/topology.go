package cgmes

import (
	"cmp"
	"iter"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A node is a ConnectivityNode, or a TopologicalNode that has none, as one region has it.
// Closed switches join nodes into sections. The fields from ends on count only at a section's head.
type node struct {
	*object
	region    int
	point     *point
	busbar    *object
	terminals int
	hasSwitch bool
	wasBus    bool  // the last model had a bus of its mRID
	parent    *node // nil at the head of a section

	ends  int // the terminals of branches, loads and units
	kV    float64
	doors []*equipment // the open switches that lead out of the section
	bus   *bus
}

// A bus is a section that something is placed at, a star point, or the far end of a tie.
type bus struct {
	item
	loadMW, shuntMW float64
	beside          *bus // of a star point
	isShared        bool // it is at a joined boundary point
}

func (n *node) head() *node {
	for n.parent != nil {
		n.parent, n = cmp.Or(n.parent.parent, n.parent), n.parent
	}
	return n
}

// runs yields each stretch of a list in which a trait stays the same.
func runs[T any, K comparable](list []T, trait func(T) K) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for start, end := 0, 1; start < len(list); end++ {
			if end < len(list) && trait(list[end]) == trait(list[start]) {
				continue
			}
			if !yield(list[start:end]) {
				return
			}
			start = end
		}
	}
}

// listNodes goes by ConnectivityNodes wherever a terminal has one. TP is only one outcome of the switches, and may be stale.
func (b *builder) listNodes() {
	type key struct {
		*object
		region int
	}
	nodes, within, wasBus := map[key]*node{}, b.nodesWithin(), b.lastBuses()
	for _, e := range b.equipment {
		for _, t := range e.terminals {
			k := key{b.nodeOf(e, t, within), e.region}
			if k.object == nil {
				return
			}
			if nodes[k] == nil {
				nodes[k] = &node{object: k.object, region: k.region, wasBus: wasBus[k.mrid]}
				b.nodes = append(b.nodes, nodes[k])
			}
			t.node = nodes[k]
			t.node.terminals++
			t.node.hasSwitch = t.node.hasSwitch || e.role == switchRole
			if e.role == busbarRole {
				t.node.busbar = cmp.Or(t.node.busbar, e.object)
			}
		}
	}
	slices.SortFunc(b.nodes, func(x, y *node) int {
		return cmp.Or(byMRID(x.object, y.object), byID(x.object, y.object), x.region-y.region)
	})
}

func (b *builder) lastBuses() map[string]bool {
	mrids := map[string]bool{}
	if b.Last != nil {
		for _, at := range b.Last.Buses {
			mrids[b.Last.Register.Entry(grid.BusKind, at.ID).MRID] = true
		}
	}
	return mrids
}

// nodesWithin has one ConnectivityNode of each TopologicalNode that has any. So an operator
// with a bus-branch model meets one with a node-breaker model at the same boundary point.
func (b *builder) nodesWithin() map[*object]*object {
	within := map[*object]*object{}
	for _, o := range b.objects {
		for _, whole := range o.all(nodeBus) {
			if rival := within[whole]; rival == nil || byMRID(o, rival) < 0 {
				within[whole] = o
			}
		}
	}
	return within
}

func (b *builder) nodeOf(e *equipment, t *terminal, within map[*object]*object) *object {
	if !t.has(terminalNode) && !t.has(terminalBus) {
		b.fail(e.object, "its terminal %s is at no node: a bus-branch model needs its TP file", t.id)
		return nil
	}
	p, class := terminalNode, "ConnectivityNode"
	if !t.has(p) {
		p, class = terminalBus, "TopologicalNode"
	}
	o := b.ref(t.object, p)
	switch {
	case o == nil:
		return nil
	case o.class != class:
		b.fail(e.object, "its %s is %s", p, o)
	case !o.has(nodeContainer) && o.name == "" && b.files[o.file].terminals == 0 && o.has(nodeBus): // only TP mentions it
		b.failDangling(t.object, t.first(p))
	}
	return cmp.Or(within[o], o)
}

// nominalKV is 0 for a node in the middle of a line, and for most boundary points.
func (b *builder) nominalKV(n *object) float64 {
	if n.has(baseVoltage) {
		return b.kV(n)
	}
	container := b.ref(n, nodeContainer)
	if container != nil && container.has(bayLevel) {
		container = b.ref(container, bayLevel)
	}
	if container != nil && container.has(baseVoltage) {
		return b.kV(container)
	}
	return 0
}

// isBranch reports whether a switch stays a branch of its own, which an outage may open or close.
func (b *builder) isBranch(e *equipment) bool {
	return b.flag(e.object, retained, false) || slices.ContainsFunc(e.terminals, func(t *terminal) bool {
		return t.node.point != nil || !t.has(terminalNode) || t.rating.isGiven() && !b.ignores(ratingTable)
	})
}

func (b *builder) isClosed(e *equipment) bool {
	return b.state(e.object, switchOpen) == 0 && e.isLive()
}

// leads reports whether a section is named after this node rather than another. Switching changes none of these traits.
func (n *node) leads(other *node) bool {
	if (n.busbar == nil) != (other.busbar == nil) {
		return n.busbar != nil
	}
	if n.wasBus != other.wasBus { // or a new bay on the other bar would retire the bus, with its inputs
		return n.wasBus
	}
	return cmp.Or(other.terminals-n.terminals, byMRID(n.object, other.object)) < 0
}

func join(x, y *node) {
	x, y = x.head(), y.head()
	if x.leads(y) {
		y.parent = x
	} else if x != y {
		x.parent = y
	}
}

// joinUnswitched follows TP at a node that has no switch. TP cannot be stale there, so the export has left its switches out.
func (b *builder) joinUnswitched() {
	together := map[*object][]*node{}
	for _, n := range b.nodes {
		if v := n.first(nodeBus); v != nil && n.point == nil {
			together[v.to] = append(together[v.to], n)
		}
	}
	for _, nodes := range together { // in any order, since the same node comes to lead
		anchor := nodes[max(0, slices.IndexFunc(nodes, func(n *node) bool { return n.hasSwitch }))]
		for _, n := range nodes {
			if !n.hasSwitch && n.region == anchor.region {
				join(n, anchor)
			}
		}
	}
}

func (b *builder) joinNodes() {
	var open []*equipment
	b.equipment = slices.DeleteFunc(b.equipment, func(e *equipment) bool {
		if e.role != switchRole || b.isBranch(e) {
			return e.role == busbarRole
		}
		if b.isClosed(e) {
			join(e.terminals[0].node, e.terminals[1].node)
		} else {
			open = append(open, e)
		}
		return true
	})
	b.joinUnswitched()
	for _, e := range open {
		for _, t := range e.terminals {
			t.node.head().doors = append(t.node.head().doors, e)
		}
	}
	for _, e := range b.equipment {
		for _, t := range e.terminals {
			if e.role != shuntRole { // a line that is left with only its reactor is out
				t.node.head().ends++
			}
		}
	}
	for _, n := range b.nodes {
		if head := n.head(); n.point == nil && (n == head || head.kV == 0) {
			head.kV = cmp.Or(b.nominalKV(n.object), head.kV)
		}
	}
	b.compareWithTP()
}

// compareWithTP sees whether TP joins nodes that the switches do not. Then it is probably stale.
func (b *builder) compareWithTP() {
	linked := map[*node]bool{}
	for _, e := range b.equipment {
		for _, t := range e.terminals {
			linked[t.node.head()] = linked[t.node.head()] || e.role == switchRole
		}
	}
	heads := map[*object]*node{}
	for _, n := range b.nodes {
		v := n.first(nodeBus)
		if v == nil || n.point != nil || n.head().ends == 0 || linked[n.head()] {
			continue
		}
		heads[v.to] = cmp.Or(heads[v.to], n.head())
		if heads[v.to] != n.head() {
			b.remark("TP joins nodes that no closed switch does, and the switches count", v.to)
		}
	}
}

// isBus is false of the head of a section that is only the end of one thing, or of none.
func (n *node) isBus() bool {
	return n.ends > 1 || n.ends == 1 && n.busbar != nil || n.point != nil || n.class == "TopologicalNode"
}

// place returns the section that a terminal is at, and whether power can pass there. What open switches have cut off
// is put at the bus behind them, out of service. So it stays where it was, and an input can put it back.
func (b *builder) place(e *equipment, t *terminal) (at *node, live bool) {
	at = t.node.head()
	if !at.isBus() {
		if behind := cmp.Or(b.busBehind(at, false), b.busBehind(at, true)); behind != nil {
			return behind, false
		}
	}
	return at, e.inService && t.connected
}

// busBehind returns the nearest bus through open switches, or nil. It may be told to pass even those that are normally open.
func (b *builder) busBehind(start *node, evenIfNormal bool) *node {
	const mostSteps = 200 // far beyond any bay
	seen, steps := []*node{start}, 0
	for i := 0; i < len(seen); i++ {
		for _, door := range seen[i].doors {
			steps++
			if steps > mostSteps {
				return nil
			}
			if !evenIfNormal && b.flag(door.object, normalOpen, false) {
				continue
			}
			for _, t := range door.terminals {
				if next := t.node.head(); next.isBus() {
					return next
				} else if next.ends == 0 {
					seen = with(seen, next)
				}
			}
		}
	}
	return nil
}

func (b *builder) newBus(it item) *bus {
	b.buses = append(b.buses, &bus{item: it})
	return b.buses[len(b.buses)-1]
}

func (b *builder) busOf(head *node) *bus {
	switch {
	case head.bus != nil:
	case head.point != nil:
		head.bus = b.newBus(pointItem(head.point, head.region))
		head.bus.isShared = head.point.isJoined()
	default:
		head.bus = b.newBus(itemOf(head.object, head.region))
		if head.busbar != nil {
			head.bus.name = cmp.Or(head.busbar.name, head.name)
		}
	}
	return head.bus
}
