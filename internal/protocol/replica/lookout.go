package replica

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/timer"
)

// A lookout listens for the speaker of each region that has a standby, and tells the copies when one should claim
// or stop. It moves nothing itself, and safety does not rest on it: see agent/speaking.go.
type lookout struct {
	clock  *timer.Clock
	it     *interval
	out    *Output
	keeper *vault.Keeper
	linkTo func(pool.Party) *link

	byRegion map[int]*vigil
	tick     timer.Timer
}

// A vigil is for the run with a region's newest claim. Its copy may since have restarted, or begun to follow.
type vigil struct {
	run     uint64
	heardAt time.Duration
	plea    *message.Plea // which only the follower checks
}

func (o *lookout) vigil(region int) (*vigil, vault.Note) {
	claim := o.keeper.Claim(region)
	if v := o.byRegion[region]; v == nil || v.run != claim.Run {
		o.byRegion[region] = &vigil{run: claim.Run, heardAt: o.clock.Running}
	}
	return o.byRegion[region], claim
}

// heard follows each message from an agent.
func (o *lookout) heard(from pool.Party, m message.Message) {
	if !o.it.roster.HasStandby(from.ID) {
		return
	}
	v, _ := o.vigil(from.ID)
	if v.run != 0 && o.linkTo(from).agentStatus.Run == v.run {
		v.heardAt = o.clock.Running
	}
	if plea, is := m.(*message.Plea); is && plea.Run == v.run {
		v.plea = plea
	}
}

func (o *lookout) step() {
	it := o.it
	if len(it.roster.Standbys) == 0 || !o.tick.Due(o.clock.Running, limits.Tick) {
		return
	}
	wait := it.timing.Takeover() + it.register.HeartbeatSlack()
	for _, standby := range it.roster.Standbys {
		region := standby.Party.ID
		v, claim := o.vigil(region)
		watch := message.Watch{Claim: claim, Silent: o.clock.Since(v.heardAt) >= wait}
		if v.plea != nil && v.plea.Covers(it.number) {
			watch.Plea = v.plea
		}
		o.tell(pool.Agent(region), watch)
		o.tell(standby.Party, watch)
	}
}

func (o *lookout) tell(to pool.Party, watch message.Watch) {
	l := o.linkTo(to)
	run := l.agentStatus.Run
	if !l.connected {
		return
	}
	if run != 0 && run >= watch.Claim.Run {
		// A speaker that hears nothing pleads. So one that is kept waiting in an interval is told that it still speaks.
		waits := l.agentStatus.Interval == o.it.number && l.agentStatus.AgeMs >= limits.Retry.Milliseconds()
		if waits && l.watch.Due(o.clock.Running, 2*limits.Retry) {
			o.out.Post(o.it.swap(to), &message.Watch{Claim: watch.Claim})
		}
		return
	}
	// A copy that has restarted need not wait to learn that its own run is over. With no claim at all, the first copy begins.
	isOwn := watch.Claim.Copy().Role == to.Role
	watch.Silent = watch.Silent || isOwn && run == 0
	news := watch.Silent || watch.Plea != nil || run != 0
	if news && l.watch.Due(o.clock.Running, limits.Retry) {
		o.out.Post(o.it.swap(to), &watch)
	}
}
