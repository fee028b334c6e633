package pool

import "maps"

// An Extent counts what a territory holds. The lengths of a region's messages follow from it.
type Extent struct {
	Buses, Gens, Lines int
	Ties               int // with the ends of its HVDC links, which also make boundary buses and neighbours
}

func (e Extent) widened(by Extent) Extent {
	return Extent{max(e.Buses, by.Buses), max(e.Gens, by.Gens), max(e.Lines, by.Lines), max(e.Ties, by.Ties)}
}

// Extents are the most that a pool has held under one roster or any before it. They never
// shrink, so what was within bounds when it was signed stays so after every amendment.
type Extents struct {
	Agents, Replicas int
	Widest           Extent // each count is the largest of any region's
	Total            Extent // over the whole pool, with each tie counted at both its ends
	RoundKeys        int
	byRegion         map[int]Extent
}

// Of is a region's extent, which is zero if the region has never been a member.
func (x *Extents) Of(region int) Extent { return x.byRegion[region] }

// including returns the extents that also cover a roster's members.
func (x Extents) including(r *Roster) Extents {
	byRegion := map[int]Extent{}
	maps.Copy(byRegion, x.byRegion)
	var total Extent
	for _, m := range r.Agents {
		t := r.Modelled(m.Party.ID)
		e := Extent{len(t.Buses), len(t.Gens), len(t.Lines), len(t.Ties) + 2*len(t.Links)}
		byRegion[m.Party.ID] = byRegion[m.Party.ID].widened(e)
		x.Widest = x.Widest.widened(e)
		total = Extent{total.Buses + e.Buses, total.Gens + e.Gens, total.Lines + e.Lines, total.Ties + e.Ties}
	}
	return Extents{max(x.Agents, len(r.Agents)), len(r.Replicas), x.Widest, x.Total.widened(total), max(x.RoundKeys, r.RoundKeys()), byRegion}
}
