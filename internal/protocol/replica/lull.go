package replica

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// lulls are the agents' questions that a replica has yet to answer: see message.Lull.
type lulls struct {
	asked   map[int]question // by region
	canvass timer.Timer
}

type question struct {
	message.Lull
	probe uint64 // begun when it came
}

func (c *retransmitter) onLull(region int, m *message.Lull) {
	if !c.it.roster.Settings.OnDemand() || c.lulls.asked[region].Lull == *m {
		return
	}
	if c.lulls.asked == nil {
		c.lulls.asked = map[int]question{}
	}
	c.lulls.asked[region] = question{*m, c.prober.Start()}
}

// answerLulls gives up on an interval that has a lock, since its outcome will answer them.
func (c *retransmitter) answerLulls() {
	asked := c.lulls.asked
	maps.DeleteFunc(asked, func(_ int, q question) bool { return q.Interval != c.it.number || c.it.lock != nil })
	if len(asked) == 0 || !c.self.active() {
		return
	}
	quiet := c.quietSince()
	for _, region := range slices.Sorted(maps.Keys(asked)) {
		if q := asked[region]; q.probe <= quiet {
			c.out.Post(pool.Agent(region), &q.Lull)
			delete(asked, region)
		}
	}
	if len(asked) > 0 && c.lulls.canvass.Due(c.clock.Running, limits.Paced(limits.Heartbeat, len(c.it.roster.Agents))) {
		c.canvass()
	}
}

// quietSince is the newest probe that a quorum of the agents have echoed with no round of the open interval signed.
func (c *retransmitter) quietSince() uint64 {
	return c.it.roster.VotersAfter(c.it.seatedBy).Reached(func(voter pool.Party) uint64 {
		s := &c.linkTo(voter).agentStatus
		quiet := s.Committed+1 < c.it.number || s.Committed+1 == c.it.number && s.Signed == 0
		switch {
		case s.Blank(): // it does not know what it has signed
			return 0
		case !quiet || s.Echo > c.prober.Newest(): // a higher number is from before this replica started
			return 0
		}
		return s.Echo
	})
}

// canvass asks for the echoes that some question still needs.
func (c *retransmitter) canvass() {
	var needed uint64
	for _, q := range c.lulls.asked {
		needed = max(needed, q.probe)
	}
	status := &message.StatusToAgent{Progress: c.self.progress(), Probe: c.prober.AskAgentsFor(needed)}
	for _, agent := range c.it.roles() {
		if l := c.linkTo(c.it.swap(agent.Party)); l.connected && l.agentStatus.Echo != status.Probe {
			c.out.Post(agent.Party, status)
		}
	}
}
