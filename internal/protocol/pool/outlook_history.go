package pool

import "slices"

// HasHadOutlook reports whether any roster asks for one.
func (p *Pool) HasHadOutlook() bool {
	return slices.ContainsFunc(p.rosters, func(r *Roster) bool { return r.Settings.Outlook > 0 })
}
