package casefile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/power/grid"
)

// Node-breaker data says at which node of a bus each piece of equipment ends, and which switches join
// the nodes. The nodes of one bus that closed switches join are a section.
//
//   - The section with the most terminals is the bus itself. So is any equipment that has no terminal.
//   - Another section that has a branch and something else becomes a new bus.
//   - Whatever is in any other section, or at a dead node, is out of service. It stays at the file's
//     bus, so that an input can put it back.
//   - A section is parted again at each closed switch that has a rating: see psse_rated_switch.go.
//   - A switch between two buses, new or old, is a branch.

// The kinds of equipment, as the words that begin a rawItem's thing.
const (
	loadKind, shuntKind, genKind  = "load", "fixed shunt", "generator"
	branchKind, threeWindingsKind = "branch", "transformer"
	twoTerminalKind, vscKind      = "two-terminal DC line", "VSC DC line"
)

func thingAt(kind string, bus int, id string) string { return fmt.Sprintf("%s %d-%s", kind, bus, id) }

// identityBetween tells a branch or a transformer from all others. The order of its buses, which it sorts, is no part of that.
func identityBetween(circuit string, buses ...int) (identity string) {
	slices.Sort(buses)
	for _, bus := range buses {
		identity += strconv.Itoa(bus) + "-"
	}
	return identity + circuit
}

// A rawEnd is one end of a piece of equipment, at the bus that the file lists it at.
type rawEnd struct {
	thing string
	bus   int
}

type rawTerminal struct {
	rawEnd
	line    int
	carries bool // power to another bus
}

type nodeKey struct{ substation, node int }

type rawNode struct {
	nodeKey
	line      int
	bus       *rawBus
	dead      bool
	terminals []rawTerminal
	joined    *rawNode // leads to the node that stands for its section; nil in that one
	unrated   *rawNode // likewise, for its piece
	placedAt  int      // the bus that it has become part of, or 0
}

func (n *rawNode) section() *rawNode {
	return rootOf(n, func(n *rawNode) **rawNode { return &n.joined })
}

// rootOf follows one kind of link to its end, and shortens the way.
func rootOf(n *rawNode, link func(*rawNode) **rawNode) *rawNode {
	for next := *link(n); next != nil; next = *link(n) {
		if further := *link(next); further != nil {
			*link(n) = further
		}
		n = *link(n)
	}
	return n
}

// A rawSwitch may turn out to be a branch.
type rawSwitch struct {
	rawItem[grid.CaseBranch]
	from, to *rawNode
}

// readSubstation reads the lines that follow a substation's first.
func (p *rawParser) readSubstation(head rawRecord) {
	substation := head.whole(0, "IS", required, 1, grid.MaxID)
	p.section("substation node", func(r rawRecord) { p.addNode(substation, r) })
	p.section("substation switching device", func(r rawRecord) { p.addNodeSwitch(substation, r) })
	p.section("substation terminal", func(r rawRecord) {
		// The buses at the far ends, if any, come before the identifier.
		p.addTerminal(substation, r, 3+map[string]int{"B": 1, "2": 1, "3": 2}[r.id(2)])
	})
}

func (p *rawParser) ignoresNodes() bool { return slices.Contains(p.Ignored, rawSubstation) }

func (p *rawParser) addNode(substation int, r rawRecord) {
	if p.ignoresNodes() {
		return
	}
	n := &rawNode{nodeKey: nodeKey{substation, r.whole(0, "NI", required, 1, grid.MaxID)}, line: r.line, bus: p.bus(r, 2), dead: !r.inService(3)}
	p.once(r, fmt.Sprintf("node %d of substation %d", n.node, substation))
	p.nodes[n.nodeKey] = n
}

// node returns the node that a field refers to.
func (p *rawParser) node(substation int, r rawRecord, i int) *rawNode {
	number := r.whole(i, "a node number", required, 1, grid.MaxID)
	n := p.nodes[nodeKey{substation, number}]
	if n == nil {
		r.failf("substation %d has no node %d", substation, number)
		return &rawNode{bus: new(rawBus)}
	}
	return n
}

func (p *rawParser) addNodeSwitch(substation int, r rawRecord) {
	const name, status, reactance, firstRating = 3, 5, 7, 8
	if p.ignoresNodes() || r.number(1, "NJ", 0) == 0 {
		return
	}
	from, to := p.node(substation, r, 0), p.node(substation, r, 1)
	key := fmt.Sprintf("S%d:%d-%d-%s", substation, from.node, to.node, r.id(2))
	identity := fmt.Sprintf("S%d:%s", substation, identityBetween(r.id(2), from.node, to.node))
	b := p.rated(r.switchingDevice(reactance, status), r, firstRating)
	s := rawSwitch{rawItem[grid.CaseBranch]{value: b, line: r.line, bus: min(from.bus.ID, to.bus.ID), identity: identity,
		thing: "switch " + identity, name: KeyedName(r.text(name), key)}, from, to}
	p.once(r, s.thing)
	switch {
	case from.dead || to.dead:
	case !b.InService:
		p.switches = append(p.switches, s)
	case from.bus != to.bus:
		p.switches = append(p.switches, s)
		for _, n := range []*rawNode{from, to} {
			n.terminals = append(n.terminals, rawTerminal{rawEnd{s.thing, n.bus.ID}, r.line, true})
		}
	default:
		p.join(s)
	}
}

// join takes a closed switch inside one of the file's buses.
func (p *rawParser) join(s rawSwitch) {
	if from, to := s.from.section(), s.to.section(); from != to {
		to.joined = from
	}
	if p.hasRating(s) {
		p.switches = append(p.switches, s)
	} else if from, to := s.from.piece(), s.to.piece(); from != to {
		to.unrated = from
	}
}

// addTerminal reads a bus, a node, a type and any far buses, with the identifier at the field idAt.
func (p *rawParser) addTerminal(substation int, r rawRecord, idAt int) {
	if p.ignoresNodes() {
		return
	}
	bus, n := p.bus(r, 0), p.node(substation, r, 1)
	t := rawTerminal{rawEnd: rawEnd{bus: bus.ID}, line: r.line}
	switch kind := r.id(2); kind {
	case "L":
		t.thing = thingAt(loadKind, bus.ID, r.id(idAt))
	case "F":
		t.thing = thingAt(shuntKind, bus.ID, r.id(idAt))
	case "M":
		t.thing = thingAt(genKind, bus.ID, r.id(idAt))
	case "B", "2":
		t.thing, t.carries = branchKind+" "+identityBetween(r.id(idAt), bus.ID, p.bus(r, 3).ID), true
	case "3":
		t.thing, t.carries = threeWindingsKind+" "+identityBetween(r.id(idAt), bus.ID, p.bus(r, 3).ID, p.bus(r, 4).ID), true
	case "D", "V":
		if slices.Contains(p.Ignored, map[string]string{"D": rawTwoTerminal, "V": rawVSC}[kind]) {
			return
		}
		t.thing, t.carries = map[string]string{"D": twoTerminalKind, "V": vscKind}[kind]+" "+r.text(idAt), true
	case "S", "I", "N", "A": // these move no real power, or have been refused
		return
	default:
		r.failf("a terminal's type is %q, but must be L, F, M, B, 2, 3, S, I, D, V, N or A", kind)
	}
	if n.bus != bus {
		r.failf("this terminal is at bus %d, but node %d belongs to bus %d", bus.ID, n.node, n.bus.ID)
	}
	p.once(r, fmt.Sprintf("the terminal of %s at bus %d", t.thing, bus.ID))
	n.terminals = append(n.terminals, t)
}

// A rawSection has some nodes that closed switches join, and their terminals.
type rawSection struct {
	lowest    *rawNode
	nodes     []*rawNode
	terminals []rawTerminal
	carriers  int  // how many of those carry power to another bus
	coupled   bool // it is a piece, which only a closed switch's rating parts from the rest
}

func (s *rawSection) add(n *rawNode) {
	s.nodes, s.terminals = append(s.nodes, n), append(s.terminals, n.terminals...)
	for _, t := range n.terminals {
		if t.carries {
			s.carriers++
		}
	}
}

// compare ranks sections. The first of the greatest is the file's own bus.
func (s *rawSection) compare(other *rawSection) int {
	return cmp.Or(len(s.terminals)-len(other.terminals), s.carriers-other.carriers)
}

func (s *rawSection) placeAt(bus int) {
	for _, n := range s.nodes {
		n.placedAt = bus
	}
}

// sectionsByBus lists each bus's sections in the order of their lowest nodes.
func (p *rawParser) sectionsByBus() map[int][]*rawSection {
	byBus, byRoot := map[int][]*rawSection{}, map[*rawNode]*rawSection{}
	inOrder := func(a, b *rawNode) int { return cmp.Or(a.substation-b.substation, a.node-b.node) }
	for _, n := range slices.SortedFunc(maps.Values(p.nodes), inOrder) {
		s := byRoot[n.section()]
		if s == nil {
			s = &rawSection{lowest: n}
			byRoot[n.section()], byBus[n.bus.ID] = s, append(byBus[n.bus.ID], s)
		}
		s.add(n)
	}
	return byBus
}

// splitBuses works out where the switches leave each piece of equipment.
func (p *rawParser) splitBuses() {
	sections := p.sectionsByBus()
	for _, id := range slices.Sorted(maps.Keys(sections)) {
		p.splitBus(p.buses[id], sections[id])
	}
	for _, s := range p.switches {
		s.value.From, s.value.To = s.from.placedAt, s.to.placedAt
		if s.value.From != 0 && s.value.To != 0 && s.value.From != s.value.To {
			s.thing = "" // its ends have their places
			p.branches = append(p.branches, s.rawItem)
		}
	}
}

func (p *rawParser) splitBus(bus *rawBus, sections []*rawSection) {
	if bus.Isolated {
		return
	}
	var main *rawSection
	for _, s := range sections {
		if !s.lowest.dead && (main == nil || s.compare(main) > 0) {
			main = s
		}
	}
	others := slices.DeleteFunc(slices.Clone(sections), func(s *rawSection) bool { return s == main || s.isCutOff() })
	var pieces []*rawSection
	for _, s := range sections {
		if s == main || !s.isCutOff() {
			pieces = append(pieces, s.partOff(s == main)...)
		}
	}
	p.addSections(bus, slices.Concat(others, pieces))
	for _, s := range slices.Concat(sections, pieces) {
		if s == main {
			s.placeAt(bus.ID)
			continue
		}
		for _, t := range s.terminals {
			// The equipment that was meant would otherwise stay where it is not.
			if _, listed := p.lineOf[t.thing]; !listed {
				p.fail(t.line, fmt.Errorf("%s has this terminal, but is not in the file", t.thing))
			}
			p.moved[t.rawEnd] = s.lowest.placedAt
		}
	}
}

// isCutOff reports whether no power can flow through a section.
func (s *rawSection) isCutOff() bool { return s.lowest.dead || s.carriers == 0 || len(s.terminals) < 2 }

// addSections makes new buses out of one of the file's.
func (p *rawParser) addSections(bus *rawBus, sections []*rawSection) {
	if len(sections) >= plainNumbers { // higher numbers are those of star points
		p.fail(sections[plainNumbers-1].lowest.line, fmt.Errorf("bus %d is split into more than %d parts, by switches that are open or have ratings", bus.ID, plainNumbers))
		return
	}
	for i, id := range numberSections(bus.ID, sections) {
		key := fmt.Sprintf(grid.SplitBusName, bus.ID, sections[i].lowest.node)
		p.buses[id] = &rawBus{CaseBus: grid.CaseBus{Bus: grid.Bus{ID: id}, Area: bus.Area, Beside: bus.ID, Coupled: sections[i].coupled}, name: key}
		cause := "open switches"
		if sections[i].coupled {
			cause = "closed switches with ratings"
		}
		p.remarks.Add(cause+" split off these buses, named by bus and node, whose loads are their own in any input", key)
		sections[i].placeAt(id)
	}
}

// place moves an end of some equipment to the bus at which the switches leave it, or else takes it out of service.
func (p *rawParser) place(thing string, bus *int, inService *bool) {
	switch to, moved := p.moved[rawEnd{thing, *bus}]; {
	case !moved:
	case to != 0:
		*bus = to
	case *inService:
		*inService = false
		p.remarks.Add("open switches or dead nodes cut these off, so they are taken as out of service", thing)
	}
}
