package admin

import (
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// nextInterval is the first that has yet to open. A pool on demand has no clock, so for that it is 1.
func nextInterval(p *pool.Pool, now time.Time) uint64 {
	if settings := p.Newest().Settings; !settings.OnDemand() {
		return settings.IntervalAt(now) + 1
	}
	return 1
}

// hastened returns a roster that the amendment would bring into force before its first interval, or nil.
// Each roster builds on the one before, so it cannot come into force without that one's changes.
func hastened(p *pool.Pool, a *pool.Amendment, now time.Time) *pool.Roster {
	if p.At(max(a.FirstInterval, nextInterval(p, now))).Current() != p.Newest() {
		return p.Newest()
	}
	return nil
}

// checkNotTooSoon declines to bring a model into force while some of its inputs do not count yet.
func checkNotTooSoon(p *pool.Pool, a *pool.Amendment, next *pool.Roster, now time.Time) error {
	members := next.Agents
	if next.Settings.OnDemand() { // with no clock, an earlier enrolment's interval may have passed
		members = slices.DeleteFunc(slices.Clone(a.Enrol), func(m *pool.Member) bool { return m.SameEquipment(p.Newest().Member(m.Party)) })
	}
	for _, m := range members {
		if m.NotBefore > max(a.FirstInterval, nextInterval(p, now)) {
			return fmt.Errorf("%s has cut its model for %s, and some of its inputs would not count until then: give that "+
				"as --first-interval, or have it run 'tieline pool recut' on its case for the earlier one",
				m.Party, describeInterval(p, m.NotBefore))
		}
	}
	return nil
}

// checkNotTooLate declines an operator's own model if that was cut to call off some equipment's going, and would only
// hold once it has gone. Its inputs from before then would count again. Only the folder shows that, and no enrolment.
func checkNotTooLate(party *folder.Party, p *pool.Pool, a *pool.Amendment, now time.Time) error {
	at := slices.IndexFunc(a.Enrol, func(e *pool.Member) bool { return e.Party == party.Config.Party })
	if at < 0 || a.FirstInterval == 0 || party.Region == nil || leavesPast(p, a) {
		return nil
	}
	m, err := readModels(party, p, now)
	if err != nil {
		return err
	}
	file, serving := m.fileOf(a.Enrol[at]), m.fileUnder(p.At(a.FirstInterval-1).Current())
	if a.FirstInterval <= m.held.next || !fits(file, a.Enrol[at]) {
		return nil
	}
	for _, k := range grid.Kinds {
		for _, piece := range file.Places(k) {
			comesBack := m.inForce.Has(k, piece.ID) && !serving.Has(k, piece.ID)
			if comesBack && file.Register.Entry(k, piece.ID).InputsFrom <= m.inForce.Register.Entry(k, piece.ID).InputsFrom {
				return fmt.Errorf("this model was cut as if %s never left the region, so its old inputs would count when it is back: "+
					"run 'tieline pool recut' on the case with --first-interval %d", file.Label(k, piece.ID), a.FirstInterval)
			}
		}
	}
	return nil
}

// timingChanges says when an amendment takes effect, and what it does to the pool's past.
func timingChanges(p *pool.Pool, a *pool.Amendment, now time.Time) (changes []string) {
	if a.FirstInterval != 0 {
		changes = append(changes, "all that waits until "+describeInterval(p, a.FirstInterval))
	}
	if waiting := hastened(p, a, now); waiting != nil {
		changes = append(changes, fmt.Sprintf("version %d, as changed here, NO LONGER WAITS until %s",
			waiting.Version, describeInterval(p, waiting.FirstInterval)))
	}
	if a.ClosesLedger(p.Newest()) {
		changes = append(changes, fmt.Sprintf("the old ledger ends at interval %d, with %s, and a region that is "+
			"absent next is undispatched",
			a.Closes, Plural(len(a.Refused), "refusal", "refusals")))
	}
	if next, err := p.Preview(a); err == nil && leavesPast(p, a) {
		changes = append(changes, withoutStandIns(next)...)
	}
	for _, m := range p.Newest().Members() {
		if slices.Contains(a.Convicted, m.Keys.Message) {
			changes = append(changes, memberTitle(m)+" stays barred until it has a new key")
		}
	}
	return changes
}

func describeInterval(p *pool.Pool, interval uint64) string {
	if settings := p.Newest().Settings; !settings.OnDemand() {
		return fmt.Sprintf("interval %d, at %s", interval, settings.Opening(interval).UTC().Format(time.RFC3339))
	}
	return fmt.Sprint("interval ", interval)
}
