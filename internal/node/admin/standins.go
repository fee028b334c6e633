package admin

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// errNotSignedSince is for a region whose stand-in does not say which of its figures are inputs: see model.Frozen.Unmarked.
var errNotSignedSince = errors.New("the region has signed no dispatch since the switch to format 5, so while it is absent " +
	"it would be held on its old statuses and ratings, whatever a new file says: " +
	"start its agent, and enrol the file once an interval has covered the region")

// checkHasStandIns sees that a roster admits no region, and no change of one, without a stand-in. now is nil for a new pool.
func checkHasStandIns(now, next *pool.Roster) error {
	if now != nil && now.IsFormat1or2() { // a member that is away delays no switch: see withoutStandIns
		return nil
	}
	for _, m := range next.Agents {
		if region := m.Party.ID; next.DeclaresTiesOpen(region) && (now == nil || !now.DeclaresTiesOpen(region)) {
			return fmt.Errorf("%s enrols no stand-in, so its ties would count as open while it is undispatched: "+
				"it must enrol again, with this program", m.Party)
		}
	}
	return nil
}

// checkStaysHeld sees that an amendment needs nothing of a stand-in that a member from format 3 has yet to enrol.
func checkStaysHeld(now, next *pool.Roster) error {
	var lacking []int
	for _, m := range next.Agents {
		region := m.Party.ID
		hasNone := next.Enrolled(region) == nil && !next.DeclaresTiesOpen(region)
		if hasNone && dispatch.NeedsMore(now, next, region) {
			lacking = append(lacking, region)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("these contingencies need a stand-in that regions %v have not enrolled, so every interval would be refused "+
		"if one were absent: each must run 'tieline pool rotate DIR --keep-keys', for --enrol in this amendment or an earlier one. "+
		"If the members accept the refusals, add --allow-refusals", lacking)
}

// needsStandIn reports whether a member's next enrolment comes with a stand-in. New keys alone show the clerk none.
func (o *RotateOptions) needsStandIn(now *pool.Roster, m *pool.Member) bool {
	if m.Party.IsReplica() {
		return false
	}
	lacksOne := now.Enrolled(m.Party.ID) == nil || now.EnrolledInPast(m.Party.ID)
	return o.RegionFile != "" || lacksOne || !m.SameEquipment(now.Member(m.Party))
}

// standInDigest names all that a roster has of a member's stand-in. It is zero if there is none.
func standInDigest(r *pool.Roster, party pool.Party) (digest pool.Hash) {
	if e := r.Enrolled(party.ID); e != nil && !party.IsReplica() {
		digest = pool.Digest("shown/stand-in", e)
	}
	return digest
}

// withoutStandIns says what the switch from a past format means for the members that enrol no stand-in in it.
func withoutStandIns(next *pool.Roster) (changes []string) {
	for _, m := range next.Agents {
		switch region := m.Party.ID; {
		case next.DeclaresTiesOpen(region):
			changes = append(changes, memberTitle(m)+" enrols no stand-in, so its TIES COUNT AS OPEN while it is undispatched")
		case next.Enrolled(region) == nil, next.EnrolledInPast(region):
			changes = append(changes, memberTitle(m)+" enrols no new stand-in, and is held as it last signed while it is absent")
		}
	}
	return changes
}
