package upgrade

import (
	"fmt"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Before format 3, a branch that had no RATE_C in its case got no emergency rating, and so N-1 did not watch it.

// rated returns a copy of a region in which such branches have their normal rating for that, and counts them.
// A replica's region is nil.
func rated(r *grid.Region, p *pool.Pool) (_ *grid.Region, count int) {
	if r == nil || p.Founding.Format >= pool.OldestLiveFormat {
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

// stepRatings puts those ratings in a party's region.json, and keeps the file that was there.
func stepRatings(party *folder.Party, p *pool.Pool) (notes []string, err error) {
	r, count := rated(party.Region, p)
	if count == 0 {
		return nil, nil
	}
	path := party.Path(folder.RegionFile)
	if err := party.AddRegionVersion(path); err != nil {
		return nil, err
	}
	note := fmt.Sprintf("%d rated branches had no emergency rating in %s, so N-1 watches them at their normal rating. "+
		"If the case has a higher RATE_B, cut that file again, or send each a rate_c.", count, folder.RegionFile)
	return []string{note}, folder.WriteRegion(path, r)
}

// CheckWatched fails if an earlier program has upgraded a party's folder, and left branches that N-1 does not watch.
func CheckWatched(party *folder.Party, p *pool.Pool) error {
	if _, count := rated(party.Region, p); count > 0 {
		return fmt.Errorf("N-1 does not watch %d of the region's rated branches, which have no emergency rating in %s: "+
			"first stop the agent, run 'tieline upgrade %s', and start it again", count, folder.RegionFile, party.Dir)
	}
	return nil
}
