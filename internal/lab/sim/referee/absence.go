package referee

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// absence checks the first half of promise 9: a region is left out only for its
// own faults, unless most replicas are faulty too. What it did in an earlier
// interval is no reason.
type absence struct{}

func (*absence) check(f *facts, observation any) error {
	// A lying leader needs few witnesses to agree, so none that is correct may be misled.
	if logged, ok := loggedHonestly(f, observation, machine.Absent); ok {
		e := logged.Event
		hindered := f.hinderedSince(f.opened[e.Interval] - aftermath)
		if f.honest(e.Party) && !f.strikes(hindered, e.Party) && !hindered[logged.Party] && f.canSave(hindered) {
			return fmt.Errorf("%s would leave %s out of interval %d, although both are sound: %s", logged.Party, e.Party, e.Interval, e.Detail)
		}
	}
	o := f.news.outcome
	if o == nil || !o.Saved() {
		return nil
	}
	roster, interval := f.roster(o.Head.Roster), o.Last()
	if absent := len(o.Head.Absent); absent > roster.Settings.MaxAbsent || absent > len(roster.Agents)-quorumOf(roster) {
		return fmt.Errorf("interval %d is saved with %d regions absent, which is more than the pool allows", interval, absent)
	}
	for _, region := range o.Head.Absent {
		if agent := pool.Agent(region); !mayBeAbsent(f, agent, interval) && !f.majority(roster, f.faulty(interval)) {
			return fmt.Errorf("region %d is absent from interval %d after only %v of trouble", region, interval, f.trouble(agent, f.opened[interval]-aftermath))
		} else if o.Head.Previous.IsZero() && roster.Settings.BeginTogether {
			return fmt.Errorf("the pool begins in interval %d without region %d, although it chose to begin together", interval, region)
		}
	}
	return nil
}

// mayBeAbsent does not allow for brief trouble, however late in the interval it came, or however long
// the region had been gone before the opening. Nor is it an excuse to be a little slow, for however long.
func mayBeAbsent(f *facts, agent pool.Party, interval uint64) bool {
	unfit := func(p pool.Party) bool { return len(f.within(f.unfit[p], f.opened[interval]-aftermath)) > 0 }
	return !f.honest(agent) || f.strikes(f.faulty(interval), agent) && f.strikes(f.those(unfit), agent)
}
