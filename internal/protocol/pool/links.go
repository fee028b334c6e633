package pool

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Neighbours lists the regions at the other ends of a member's ties and HVDC links, whether or not they are members. It may repeat one.
func (m *Member) Neighbours() (regions []int) {
	for _, tie := range m.Territory.Ties {
		regions = append(regions, tie.Neighbour)
	}
	for _, l := range m.Territory.Links {
		if l.FromRegion != l.ToRegion {
			regions = append(regions, l.Across(m.Party.ID))
		}
	}
	return regions
}

// Link returns one of the territory's links, or nil.
func (t *Territory) Link(id int) *grid.LinkOutline {
	if i := slices.IndexFunc(t.Links, func(l grid.LinkOutline) bool { return l.ID == id }); i >= 0 {
		return &t.Links[i]
	}
	return nil
}

func (t *Territory) hasNumberOf(l grid.LinkOutline) bool { return t.Link(l.ID) != nil }

// LinksAtRest has a set point of 0 for each of the territory's links. A link that the dispatch in force does not list was out.
func (t *Territory) LinksAtRest() map[int]float64 {
	mw := map[int]float64{}
	for _, l := range t.Links {
		mw[grid.LinkStart(l.ID)] = 0
	}
	return mw
}

// HasLink reports whether the territory has just this link.
func (t *Territory) HasLink(l grid.LinkOutline) bool { return slices.ContainsFunc(t.Links, l.Equal) }

// HasLinks reports whether these are exactly the territory's links.
func (t *Territory) HasLinks(links []grid.Link) bool {
	return slices.EqualFunc(t.Links, links, func(a grid.LinkOutline, b grid.Link) bool { return a.Equal(b.LinkOutline) })
}

// checkLinks holds an agent's links to what a region's file may state.
func (m *Member) checkLinks() error {
	var links []grid.Link
	for _, l := range m.Territory.Links {
		links = append(links, grid.Link{LinkOutline: l})
	}
	return grid.CheckLinks(links, m.Party.ID, m.Territory.HasBus)
}

// checkLinks sees that both ends describe each link alike, and that no other member has its number or its buses.
// A link to a region that is not in the pool is allowed, and is out of service.
func (r *Roster) checkLinks() error {
	known := map[int]grid.LinkOutline{}
	for _, m := range r.Agents {
		for _, l := range m.Territory.Links {
			if r.Format < 3 {
				return fmt.Errorf("%s has an HVDC link, for which format %d has no room: upgrade the pool first", m.Party, r.Format)
			}
			other := r.Member(Agent(l.Across(m.Party.ID)))
			if first, seen := known[l.ID]; seen && !first.Equal(l) || other != nil && !other.Territory.HasLink(l) {
				return fmt.Errorf("%s describes link %d otherwise than another member: both ends must enrol it alike", m.Party, l.ID)
			}
			known[l.ID] = l
			for _, third := range r.Agents {
				if third != m && third != other && (third.Territory.HasBus(l.From) || third.Territory.HasBus(l.To)) {
					return fmt.Errorf("%s has link %d lead to region %d at a bus that is %s's", m.Party, l.ID, l.Across(m.Party.ID), third.Party)
				}
			}
		}
	}
	return nil
}
