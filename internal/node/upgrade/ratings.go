package upgrade

import (
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Before format 3, a branch that had no RATE_C in its case got no emergency rating, and so N-1 did not watch it.

// rated returns a copy of a region in which such branches have their normal rating for that, and counts them.
// A replica's region is nil.
func rated(r *grid.Region, p *pool.Pool) (_ *grid.Region, count int) {
	if r == nil || p.Founding.Format >= 3 {
		return r, 0
	}
	r = r.Clone()
	rate := func(b *grid.Branch) {
		if b.LimitMW > 0 && b.EmergencyMW == 0 {
			b.EmergencyMW = b.LimitMW
			count++
		}
	}
	for i := range r.Lines {
		rate(&r.Lines[i])
	}
	for i := range r.Ties {
		rate(&r.Ties[i].Branch)
	}
	return r, count
}

// rateBranches puts those ratings in a party's region.json, and keeps the file that was there.
func (p *Plan) rateBranches() error {
	p.region, _ = rated(p.region, p.pool)
	r, count := rated(p.party.Region, p.pool)
	if count == 0 {
		return nil
	}
	path := p.party.Path(folder.RegionFile)
	p.later(func() error { return p.party.AddRegionVersion(path) })
	p.later(func() error { return folder.WriteRegion(path, r) })
	p.note("%d rated branches had no emergency rating in %s, so N-1 watches them at their normal rating. "+
		"If the case has a higher RATE_B, cut that file again, or send each a rate_c.", count, folder.RegionFile)
	return nil
}
