package pool

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A modelled territory has the leads of those of its generators that a named contingency loses: see grid.Lead.
type modelled struct {
	Territory
	leads []grid.Branch
}

// modelledRegions has just the regions that have a lead.
type modelledRegions map[int]*modelled

func modelRegions(r *Roster) modelledRegions {
	all, lost := modelledRegions{}, r.Settings.Market.Contingencies.LostGens()
	for _, member := range r.Agents {
		m := &modelled{Territory: member.Territory}
		for _, gen := range lost {
			if at, own := slices.BinarySearch(m.Gens, gen); own {
				m.addLead(at)
				all[member.Party.ID] = m
			}
		}
	}
	return all
}

// addLead takes the index of a generator.
func (m *modelled) addLead(at int) {
	if len(m.leads) == 0 {
		m.Buses, m.Lines, m.GenBuses = slices.Clone(m.Buses), slices.Clone(m.Lines), slices.Clone(m.GenBuses)
	}
	lead := grid.NewLead(m.Gens[at], m.GenBuses[at])
	m.leads, m.GenBuses[at] = append(m.leads, lead), lead.From
	m.Buses, m.Lines = append(m.Buses, lead.From), append(m.Lines, lead.ID)
}

// Modelled returns a member's territory as its optimiser has it, which is with its leads.
func (r *Roster) Modelled(region int) *Territory {
	if m := Derive(r, modelRegions)[region]; m != nil {
		return &m.Territory
	}
	return &r.Member(Agent(region)).Territory
}

// Leads lists a member's, ascending.
func (r *Roster) Leads(region int) []grid.Branch {
	if m := Derive(r, modelRegions)[region]; m != nil {
		return m.leads
	}
	return nil
}
