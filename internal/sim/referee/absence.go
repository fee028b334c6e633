package referee

import (
	"fmt"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// absence checks that a region is left out only if it is dishonest, or if it,
// or most replicas, were really hindered for some seconds, or if it has cost
// the pool more than one seal.
type absence struct {
	spells  map[pool.Party][]spell
	spoiled map[pool.Party][]uint64  // the intervals whose seals it may have spoiled
	opened  map[uint64]time.Duration // when anyone first opened the interval
}

// A spell of trouble has no end while it lasts.
type spell struct{ from, to time.Duration }

const (
	// briefTrouble must never make a region absent.
	briefTrouble = 2 * time.Second
	// aftermath is how far back before an interval trouble still counts, since
	// a party needs a moment to catch up.
	aftermath = time.Second
)

func newAbsence() *absence {
	return &absence{map[pool.Party][]spell{}, map[pool.Party][]uint64{}, map[uint64]time.Duration{}}
}

func (c *absence) check(f *facts, observation any) error {
	switch o := observation.(type) {
	case Troubled:
		if spells := c.spells[o.Party]; o.Is {
			c.spells[o.Party] = append(spells, spell{from: f.now})
		} else {
			spells[len(spells)-1].to = f.now
		}
	case Logged:
		if _, ok := c.opened[o.Event.Interval]; !ok && o.Event.Kind == protocol.Opened {
			c.opened[o.Event.Interval] = f.now
		}
	}
	o := f.calledSettled(observation)
	if o == nil || f.history[o.Last()] != o {
		return nil
	}
	first, _ := o.Span()
	since, hindered := c.opened[first]-aftermath, map[pool.Party]bool{}
	for party := range c.spells {
		hindered[party] = c.trouble(f, party, since) > briefTrouble
	}
	if !o.Saved() {
		c.noteSpoilers(f, first, hindered)
		return nil
	}
	for _, region := range o.Head.Absent {
		if agent := pool.Agent(region); f.honest(agent) && !hindered[agent] && !c.suspended(agent, first) &&
			!f.majority(f.roster(o.Head.Roster), hindered) {
			return fmt.Errorf("region %d is absent from interval %d after only %v of trouble", region, o.Last(), c.trouble(f, agent, since))
		}
	}
	return nil
}

func (c *absence) trouble(f *facts, p pool.Party, since time.Duration) (total time.Duration) {
	for _, s := range c.spells[p] {
		if s.to == 0 {
			s.to = f.now
		}
		total += max(s.to-max(s.from, since), 0)
	}
	return total
}

// noteSpoilers lists who may be to blame if a refused interval had a dispatch.
func (c *absence) noteSpoilers(f *facts, interval uint64, hindered map[pool.Party]bool) {
	drafted := false
	for _, head := range f.heads {
		drafted = drafted || head.Interval == interval
	}
	for _, m := range f.Pool().Current().Agents {
		if drafted && (hindered[m.Party] || !f.honest(m.Party)) {
			c.spoiled[m.Party] = append(c.spoiled[m.Party], interval)
		}
	}
}

// suspended allows two intervals after the second seal, four after the third.
func (c *absence) suspended(agent pool.Party, interval uint64) bool {
	spoiled := c.spoiled[agent]
	return len(spoiled) > 1 && interval <= spoiled[len(spoiled)-1]+1<<(len(spoiled)-1)
}
