package inputs

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Inputs are kept under the numbers of their equipment. A case that is cut again can give a number to
// something else: a new row moves all that follow it, and a new circuit can hash as an old one does.
// A planned outage would then open another line. So the store says what each number stands for.

// A subject is a number that an input can be about.
type subject struct {
	noun string
	id   int
}

func (s subject) String() string { return fmt.Sprint(s.noun, " ", s.id) }

// isMarkets reports whether the pool's settings define the subject, and not the region's file.
func (s subject) isMarkets() bool { return s.noun == "product" || s.noun == "zone" }

// A meaning tells what a number stands for from other things of its kind.
type meaning struct {
	// Name is empty unless it is unique. What people do not name is called after its At.
	Name string `json:"name,omitempty"`
	// At has the buses of equipment, the branches of an interface, the generators of a zone, or a product's seconds.
	// Of a bus that was split off, it has the node.
	At []int `json:"at,omitempty"`
	// Kind is a gateway's model of the outside, or a product's direction. Nothing keeps its identity without it.
	Kind string `json:"kind,omitempty"`
	// From is the end of a branch at which its flow counts as positive, or 0 if that is not known.
	From int `json:"from,omitempty"`
	// ModelMW is the load that the model gives a gateway.
	ModelMW *float64 `json:"model_mw,omitempty"`
}

// outsideLink is the Kind of a link with an end outside the pool, which no roster lists.
const outsideLink = "outside"

// A numbering says what each number stands for, by noun and then by number.
type numbering map[string]map[int]*meaning

func (n numbering) of(s subject) *meaning { return n[s.noun][s.id] }

func (n numbering) add(noun string, id int, m meaning) {
	if n[noun] == nil {
		n[noun] = map[int]*meaning{}
	}
	n[noun][id] = &m
}

// numberingOf has all that a region's file defines.
func numberingOf(r *grid.Region) numbering { return numberingUnder(r, grid.ReserveRules{}) }

// numberingUnder has the market's products and zones too.
func numberingUnder(r *grid.Region, market grid.ReserveRules) numbering {
	n, gateways := numbering{}, gatewaysOf(r)
	unnamed := func(at ...int) meaning { return meaning{Name: fmt.Sprint(at), At: at} }
	for _, b := range r.Buses {
		bus := gateways.meaningOf(b.ID)
		bus.Name = r.Names.Buses.Of(b.ID)
		if b.ID >= grid.FirstAddedBus {
			bus.At = nodeOf(bus.Name)
		}
		n.add("bus", b.ID, bus)
	}
	for _, g := range r.Gens {
		unit := meaning{Name: r.Names.Gens.Of(g.ID), At: []int{g.Bus}}
		if g.Equivalent {
			unit.Kind = gateways.Model
		}
		n.add("generator", g.ID, unit)
	}
	addBranch := func(b grid.Branch) {
		n.add("branch", b.ID, meaning{Name: r.Names.Branches.Of(b.ID), At: []int{min(b.From, b.To), max(b.From, b.To)}, From: b.From})
	}
	for _, line := range r.Lines {
		addBranch(line)
	}
	for _, tie := range r.Ties {
		addBranch(tie.Branch)
	}
	for _, l := range r.Links {
		n.add("link", l.ID, unnamed(l.From, l.To))
	}
	for _, l := range r.OutsideLinks {
		held := unnamed(l.From, l.To)
		held.Kind = outsideLink
		n.add("link", l.ID, held)
	}
	for _, f := range r.Interfaces {
		n.add("interface", f.ID, unnamed(f.Branches...))
	}
	for _, o := range r.Outside {
		n.add("network", o.ID, meaning{})
	}
	for i, p := range market.Products {
		n.add("product", i+1, meaning{Name: p.Name, At: []int{int(60 * p.Minutes)}, Kind: p.Direction})
	}
	for i, gens := range market.Zones {
		n.add("zone", i+1, unnamed(gens...))
	}
	n.dropSharedNames()
	return n
}

// nodeOf returns the bus and the node after which a split-off bus is named, or nil.
func nodeOf(name string) []int {
	var bus, node int
	if _, err := fmt.Sscanf(name, grid.SplitBusName, &bus, &node); err != nil {
		return nil
	}
	return []int{bus, node}
}

func (n numbering) dropSharedNames() {
	for _, numbers := range n {
		uses := map[string]int{}
		for _, m := range numbers {
			uses[m.Name]++
		}
		for _, m := range numbers {
			if uses[m.Name] > 1 {
				m.Name = ""
			}
		}
	}
}

// A fate is what has become of something, and of its number. The later ones are the graver.
type fate int

const (
	stays      fate = iota
	gone            // its number is not in use
	replaced        // its number stands for something else
	renumbered      // it has another number
)

// fateOf says what a numbering makes of what a subject stood for. If that is not known, was is nil.
func (n numbering) fateOf(s subject, was *meaning) fate {
	is := n.of(s)
	switch {
	case was == nil && (is != nil || s.isMarkets()): // reserves may be given before the pool has any
		return stays
	case was != nil && n.hasElsewhere(s, was):
		return renumbered
	case is == nil:
		return gone
	case isSame(s.noun, was, is):
		return stays
	}
	return replaced
}

func (n numbering) hasElsewhere(s subject, was *meaning) bool {
	if is := n.of(s); was.Name == "" || is != nil && is.Name == was.Name {
		return false
	}
	for _, m := range n[s.noun] {
		if m.Name == was.Name && m.Kind == was.Kind {
			return true
		}
	}
	return false
}

// isSame lets something be renamed where it is, or be moved under its name.
func isSame(noun string, was, is *meaning) bool {
	switch {
	case was.Kind != is.Kind:
		return false
	case was.Name == is.Name && (was.Name != "" || noun == "product"):
		return true
	case noun == "bus" && (was.At == nil || is.At == nil):
		return true
	case noun == "interface", noun == "zone": // they may be redrawn, and may have nothing in them
		return is.touches(was) || len(was.At) == 0 || len(is.At) == 0
	}
	return slices.Equal(was.At, is.At)
}

func (m *meaning) touches(other *meaning) bool {
	return slices.ContainsFunc(m.At, func(id int) bool { return slices.Contains(other.At, id) })
}

// isTurnedFrom reports whether a branch that has kept an end now runs the other way from that.
func (m *meaning) isTurnedFrom(was *meaning) bool {
	endsAt := func(branch *meaning, bus int) bool { return branch.From != bus && slices.Contains(branch.At, bus) }
	return m != nil && was != nil && m.From != 0 && was.From != 0 && (endsAt(m, was.From) || endsAt(was, m.From))
}

// isCalledAs reports whether two things have the same name or, for want of one, the same place.
func (m *meaning) isCalledAs(other *meaning) bool {
	return other != nil && m.Kind == other.Kind && m.Name == other.Name && (m.Name != "" || slices.Equal(m.At, other.At))
}

// hasAnotherName reports whether people have named two things, and differently.
func hasAnotherName(noun string, was, is *meaning) bool {
	if was == nil || is == nil || !slices.Contains([]string{"generator", "branch", "product"}, noun) {
		return false
	}
	return was.Name != "" && is.Name != "" && was.Name != is.Name
}
