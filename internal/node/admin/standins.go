package admin

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/pool"
)

// checkHasStandIns sees that a roster admits no region, and no change of one, without a stand-in. now is nil for a new pool.
func checkHasStandIns(now, next *pool.Roster) error {
	for _, m := range next.Agents {
		if region := m.Party.ID; next.DeclaresTiesOpen(region) && (now == nil || !now.DeclaresTiesOpen(region)) {
			return fmt.Errorf("%s enrols no stand-in, so its ties would count as open while it is undispatched: "+
				"it must enrol again, with this program", m.Party)
		}
	}
	return nil
}

// needsStandIn reports whether a member's next enrolment comes with a stand-in. New keys alone show the clerk none.
func (o *RotateOptions) needsStandIn(now *pool.Roster, m *pool.Member) bool {
	if now.Format < 4 || m.Party.IsReplica() {
		return false
	}
	return o.RegionFile != "" || now.Enrolled(m.Party.ID) == nil || !m.SameEquipment(now.Member(m.Party))
}

// standInDigest names all that a roster has of a member's stand-in. It is zero if there is none.
func standInDigest(r *pool.Roster, party pool.Party) (digest pool.Hash) {
	if e := r.Enrolled(party.ID); e != nil && !party.IsReplica() {
		digest = pool.Digest("shown/stand-in", e)
	}
	return digest
}
