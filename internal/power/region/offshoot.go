package region

import "maps"

// Offshoot returns a region that opens its first interval just as r would open its next. The two share only what neither
// modifies, so each may have its own goroutine, and r learns nothing of what the offshoot does.
func (r *Region) Offshoot() *Region {
	o := &Region{shown: maps.Clone(r.shown), shownStores: maps.Clone(r.shownStores)}
	if r.kept != nil {
		o.kept = new(*r.kept)
	}
	return o
}
