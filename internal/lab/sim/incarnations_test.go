package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A backdater is an agent that gives each answer as late as is free, and never converges until it is
// asked for its data. In place of a seal it then starts over, for the leader only, in an incarnation that is
// dated before all its others. The witnesses hold a later incarnation, and once charged it nothing.
var backdater = treachery("starts over in an earlier incarnation", pool.AgentRole, func(t traitor) plot {
	incarnations, delay := uint64(0), limits.TimingOf(t.w.pool.Current()).AllowedDelay*9/10
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		rep.BornMs = 1000 - incarnations
		if v := &rep.Values; v.Residuals != nil && v.Disclosure == nil {
			rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
		}
	})
	var turn uint64
	send := func(packets []packet) (now []packet) {
		for _, p := range packets {
			rep, isReport := p.Message.(*signed.Report)
			share, isShare := p.Message.(*message.Share)
			switch {
			case isShare && share.Header.Final:
			case !isReport:
				now = append(now, p)
			case rep.Round > 0:
				t.later(delay, p)
			case incarnations == 0 || p.To == t.w.leader().party:
				now = append(now, p)
			}
		}
		return now
	}
	return func(p packet) []packet {
		if _, final := p.Message.(*message.Final); final && turn != t.w.turn {
			turn = t.w.turn
			t.w.after(delay, func() {
				incarnations++
				t.later(0, send(im.Reopen())...)
			})
		}
		return send(im.Intercept(p))
	}
})

// If the replicas keep different accounts of an agent, each honest leader in turn waits out its
// whole allowance, and then loses its turn for leaving it out.
func TestAgentCannotSetTheReplicasAgainstEachOtherWithBackdatedIncarnations(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := inRing(replicas, from2(1, backdater), from2(4, Slow(Outbound, time.Second)))
		play(t, leadersKeepTheirShares(t, s), carriesOn)
	})
}

// archivist is a witness that sends the other replicas a region's first opening whenever that
// region, in a later incarnation, sends anything.
var archivist = treachery("replays an earlier incarnation", pool.ReplicaRole, func(t traitor) plot {
	first, newest := map[pool.Party]*signed.Report{}, map[pool.Party]*signed.Report{}
	return func(p packet) []packet {
		if rep, ok := p.Message.(*signed.Report); ok {
			if newest[p.From] = rep; first[p.From] == nil || first[p.From].Interval < rep.Interval {
				first[p.From] = rep
			}
		}
		if old := first[p.From]; old != nil && old.Incarnation != newest[p.From].Incarnation {
			t.later(t.w.Latency, t.to(t.w.replicas, &signed.Objects{Reports: []*signed.Report{old}})...)
		}
		return []packet{p}
	}
})

// The agent's second incarnation is dated before its first.
func TestWitnessCannotRestartAnAgentByReplayingItsEarlierIncarnation(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, Fault{At: Moment{Interval: 1}, Whom: Next(2), What: archivist},
			Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: Agents(0), What: startsWithClockOff(-time.Second)})
		s.Regions = 4
		play(t, s, allSaved, blamesNobody)
	})
}
