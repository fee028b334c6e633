package grid

import (
	"errors"
	"slices"
)

// A generator that a named contingency loses is moved to a bus of its own, which a line called its lead joins to its
// real bus. Its output is then a flow, which a pair can limit like any other, and its own price is that of a bus.
// So nothing that clears or checks a market has a case for it. The bus and the lead have one number, which no real one can have.

const (
	firstLead = 1 << 32
	// MaxLead bounds the numbers of buses and lines, once a region has its leads.
	MaxLead = firstLead + MaxID
	// Any susceptance would do, since a lead is in no loop.
	leadMWPerRad = 1024
)

// Lead is the number of a generator's lead, and of its own bus.
func Lead(gen int) int { return firstLead + gen }

// IsLead reports whether a number is that of a lead, or of a generator's own bus.
func IsLead(id int) bool { return id > firstLead && id <= MaxLead }

// GenOfLead is the inverse of Lead.
func GenOfLead(id int) int { return id - firstLead }

// NewLead is that of a generator at a bus.
func NewLead(gen, bus int) Branch {
	return Branch{ID: Lead(gen), From: Lead(gen), To: bus, InService: true, MWPerRad: leadMWPerRad}
}

// LostGens lists the generators that some named contingency loses, ascending.
func (c Contingencies) LostGens() (gens []int) {
	for i := range c.Named {
		gens = append(gens, c.Named[i].Gens...)
	}
	slices.Sort(gens)
	return slices.Compact(gens)
}

// LosesGens reports whether there are any such.
func (c Contingencies) LosesGens() bool {
	return slices.ContainsFunc(c.Named, func(n NamedContingency) bool { return len(n.Gens) > 0 })
}

// Members lists the contingency's branches, and then the leads of its generators.
func (n NamedContingency) Members() []int {
	members := slices.Clone(n.Branches)
	for _, gen := range n.Gens {
		members = append(members, Lead(gen))
	}
	return members
}

// addLeads is a part of Under, and comes before the generators' limits are narrowed.
func (r *Region) addLeads() {
	lost := r.Contingencies.LostGens()
	if len(lost) == 0 {
		return
	}
	for i := range r.Gens {
		g := &r.Gens[i]
		if g.InService {
			g.CapacityMW = max(g.MaxMW, 0)
		}
		if _, isLost := slices.BinarySearch(lost, g.ID); isLost {
			r.Lines = append(r.Lines, NewLead(g.ID, g.Bus))
			r.Buses = append(r.Buses, Bus{ID: Lead(g.ID)})
			g.Bus = Lead(g.ID)
		}
	}
}

// RealBus is the one at which a valid region's generator stands, whether or not it has a lead.
func (r *Region) RealBus(g *Gen) int {
	if IsLead(g.Bus) {
		return find(r.Lines, g.Bus).To
	}
	return g.Bus
}

// checkLeads sees that each generator's own bus has its lead, and no other line, generator or load.
func (r *Region) checkLeads() error {
	wrongBus := func(b Bus) bool { return IsLead(b.ID) && (b != Bus{ID: b.ID} || find(r.Lines, b.ID) == nil) }
	wrongGen := func(g Gen) bool { return IsLead(g.Bus) && g.Bus != Lead(g.ID) }
	wrongLine := func(l Branch) bool {
		return IsLead(l.To) || IsLead(max(l.ID, l.From)) && l != NewLead(GenOfLead(l.ID), l.To)
	}
	if slices.ContainsFunc(r.Buses, wrongBus) || slices.ContainsFunc(r.Gens, wrongGen) || slices.ContainsFunc(r.Lines, wrongLine) {
		return errors.New("a generator that may be lost must be alone at the end of its lead")
	}
	return nil
}
