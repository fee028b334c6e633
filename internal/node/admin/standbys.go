package admin

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
)

// A standby gets its half of the vote whether or not it runs, and it cannot link to a replica before it is enrolled.
// Removing one takes an outcome. So no more are enrolled at a time than the pool could do without.
// Nobody can see whether a standby has been given its region's new keys either, so one that needs them counts as new.

// NewStandbys lists the regions whose standbys a roster has, and the one in force has not, or not with the same keys.
func NewStandbys(now, next *pool.Roster) (regions []int) {
	for _, m := range next.Standbys {
		if next.StandbySince(m.Party.ID) > now.Version || now.ByLinkKey(m.Keys.Link) == nil {
			regions = append(regions, m.Party.ID)
		}
	}
	return regions
}

// CheckStandbysOffline is CheckStandbys with no word from the replicas. It takes every standby to be away.
func CheckStandbysOffline(now, next *pool.Roster) error {
	worst := new(replica.Snapshot)
	for _, m := range now.Standbys {
		worst.FollowersAway = append(worst.FollowersAway, m.Party.ID)
	}
	return CheckStandbys(now, next, slices.Repeat([]*replica.Snapshot{worst}, now.Majority()))
}

// CheckStandbys sees that the pool would go on if none of the new standbys ever started, beside the copies that are
// away now. A copy is away unless most replicas have a link to it. With no accounts, none is taken to be.
func CheckStandbys(now, next *pool.Roster, accounts []*replica.Snapshot) error {
	added := NewStandbys(now, next)
	isAway := func(region int, away func(*replica.Snapshot) []int) bool {
		linked := 0
		for _, account := range accounts {
			if !slices.Contains(away(account), region) {
				linked++
			}
		}
		return len(accounts) > 0 && linked < now.Majority()
	}
	awayHalves := 0
	for _, m := range next.Agents {
		region := m.Party.ID
		if isAway(region, func(s *replica.Snapshot) []int { return s.Disconnected }) {
			awayHalves += next.Voter(m.Party, next.Version).Halves
		}
		if next.HasStandby(region) && !slices.Contains(added, region) && isAway(region, func(s *replica.Snapshot) []int { return s.FollowersAway }) {
			awayHalves++
		}
	}
	if room := max(next.SpareHalves()-awayHalves, 0); len(added) > room {
		return fmt.Errorf("the pool would stop if the %s did not start: it can spare %s, and %d are away now. "+
			"Take at most %d, and the rest once those vote", Plural(len(added), "new or rekeyed standby", "new or rekeyed standbys"),
			Plural(next.SpareHalves(), "half of a vote", "halves of a vote"), awayHalves, room)
	}
	return nil
}
