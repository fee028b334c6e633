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
	waits   bool // it has said so since it was last told anything

	speaker      pool.Party
	began, ended bool   // its copy has named the run in a status, and has since named none
	retriesIn    uint64 // the interval, if one was open, in which the run took the place of an ended one of the same copy

	plea                  *message.Plea // which only the follower checks
	pleadsSince, pleadsAt time.Duration
}

// pleaLasts is the longest gap in a speaker's pleading.
const pleaLasts = 2*limits.Retry + limits.InFlight

// standingPlea is nil unless the speaker has gone on pleading while this replica has run. One that only
// waited for a slow replica stops as soon as it hears from that.
func (v *vigil) standingPlea(now time.Duration, it *interval) *message.Plea {
	stands := v.pleadsAt-v.pleadsSince >= 2*limits.Retry+2*it.timing.Leeway() && now-v.pleadsAt <= pleaLasts
	if v.plea == nil || !stands || !v.plea.Covers(it.number) {
		return nil
	}
	return v.plea
}

func (o *lookout) vigil(region int) (*vigil, vault.Note) {
	claim := o.keeper.Claim(region)
	if v := o.byRegion[region]; v == nil || v.run != claim.Run {
		next := &vigil{run: claim.Run, heardAt: o.clock.Running, speaker: claim.Copy()}
		if v != nil && v.ended && v.speaker == next.speaker && o.it.opening.open {
			next.retriesIn = o.it.number
		}
		o.byRegion[region] = next
	}
	return o.byRegion[region], claim
}

// heard follows each message from an agent.
func (o *lookout) heard(from pool.Party, m message.Message) {
	if !o.it.roster.HasStandby(from.ID) {
		return
	}
	o.it.copyHeardAt[from] = o.clock.Running
	v, _ := o.vigil(from.ID)
	now, run := o.clock.Running, o.linkTo(from).agentStatus.Run
	if from == v.speaker {
		v.began = v.began || run != 0 && run == v.run
		v.ended = v.began && run == 0
	}
	if busy, is := m.(*message.Busy); is && busy.Run == v.run {
		run, v.waits = busy.Run, true
	}
	if run != 0 && run == v.run {
		v.heardAt = now
		status, is := m.(*message.AgentStatus)
		v.waits = v.waits || is && status.Interval == o.it.number && status.AgeMs >= limits.Retry.Milliseconds()
	}
	if plea, is := m.(*message.Plea); is && plea.Run == v.run {
		if v.plea == nil || now-v.pleadsAt > pleaLasts {
			v.pleadsSince = now
		}
		v.plea, v.pleadsAt, v.waits = plea, now, true
	}
}

// step is told whether the replica keeps every write waiting, which is no fault of a speaker's.
func (o *lookout) step(vaultPaused func() bool) {
	it := o.it
	if len(it.roster.Standbys) == 0 || !o.tick.Due(o.clock.Running, limits.Tick) {
		return
	}
	wait := it.timing.Takeover() + it.register.HeartbeatSlack()
	paused := vaultPaused()
	for _, standby := range it.roster.Standbys {
		region := standby.Party.ID
		v, claim := o.vigil(region)
		if paused {
			v.pleadsSince = o.clock.Running
		}
		watch := message.Watch{Claim: claim, Silent: o.clock.Since(v.heardAt) >= wait}
		watch.Plea = v.standingPlea(o.clock.Running, it)
		o.tell(pool.Agent(region), watch, v)
		o.tell(standby.Party, watch, v)
	}
}

func (o *lookout) tell(to pool.Party, watch message.Watch, v *vigil) {
	l := o.linkTo(to)
	run := l.agentStatus.Run
	if !l.connected {
		return
	}
	if run != 0 && run >= watch.Claim.Run {
		// A speaker that hears nothing pleads. So one that is kept waiting in an interval is told that it still speaks.
		if v.waits && l.watch.Due(o.clock.Running, 2*limits.Retry) {
			v.waits = false
			o.out.Post(o.it.swap(to), &message.Watch{Claim: watch.Claim})
		}
		return
	}
	// A copy that has restarted need not wait to learn that its own run is over. With no claim at all, the first copy begins.
	// But one that restarts again in an open interval may do so for ever, so the other copy then comes first.
	isOwn := watch.Claim.Copy().Role == to.Role
	if v.retriesIn == o.it.number && o.linkTo(o.it.swap(pool.Standby(to.ID))).connected {
		watch.Silent = watch.Silent || !isOwn && v.ended
	} else {
		watch.Silent = watch.Silent || isOwn && run == 0
	}
	news := watch.Silent || watch.Plea != nil || run != 0
	if news && l.watch.Due(o.clock.Running, limits.Retry) {
		o.out.Post(o.it.swap(to), &watch)
	}
}
