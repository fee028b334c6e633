package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The leaders in this file break no rule that could name them. They try to make the honest
// witnesses find an honest region late.

// blamesNobody demands that no honest replica ever gave up on a region.
func blamesNobody(_ Scenario, r *Result) error {
	if len(r.Reasons) > 0 {
		return fmt.Errorf("honest replicas would leave out %v", r.Reasons)
	}
	return nil
}

// metronome is a leader that issues a right round at a steady pace, and sends the first agent none.
func metronome(period time.Duration) Harm {
	return puppetry("starves one agent at a steady pace", func(u *puppet) {
		interval, victim := u.interval, u.w.agents[0].party
		if u.round > 0 {
			return
		}
		// The puppet overhears a report when it is sent, but must wait until the witnesses have it.
		const onItsWay = protocol.SlowRegion + 50*time.Millisecond
		arrived := u.newest()[0]
		u.w.hatch(func(p packet) []packet {
			if rep, ok := p.Message.(*protocol.Report); ok && p.From == victim {
				u.w.after(onItsWay, func() { arrived = rep })
			}
			if p.From == u.party && p.To == victim {
				return nil
			}
			return []packet{p}
		})
		var beat func()
		beat = func() {
			if u.w.referee.Settled() >= interval || !u.leads() {
				return
			}
			r := u.solve(append([]*protocol.Report{arrived}, u.newest()[1:]...))
			u.later(0, u.to(u.w.replicas, r)...)
			for i, n := range u.w.agents[1:] {
				u.later(0, u.to([]*node{n}, r.Updates()(i+1))...)
			}
			u.w.after(period, beat)
		}
		u.w.after(onItsWay, beat)
	})
}

// The slow region is also paused for a while, which its whole allowance is enough for.
func TestLeaderCannotSpendASlowRegionsAllowanceByStarvingIt(t *testing.T) {
	t.Parallel()
	for _, periodMs := range []time.Duration{700, 1400} {
		s := audited(3, 2, from2(0, Slow(Outbound, protocol.SlowRegion)),
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: metronome(periodMs * time.Millisecond)},
			Fault{At: Moment{Interval: 2, Message: "Update", Age: 10 * time.Second}, Whom: Agents(0), For: 3 * time.Second, What: Pause})
		s.Regions = 4
		play(t, s, allSaved, blamesNobody)
	}
}

// autographHunter is a leader that has the first agent sign one small round after another, from
// the moment that it sends out a real one. Each signature goes to every replica, ahead of any report.
var autographHunter = treachery("has one agent sign without end", pool.ReplicaRole, func(t traitor) plot {
	victim, begun := t.w.agents[0].party, false
	return func(p packet) []packet {
		genuine, ok := p.Message.(*protocol.Update)
		if !ok || p.To != victim || begun {
			return []packet{p}
		}
		begun = true
		number := genuine.Header.Round + 1000
		var ask func()
		ask = func() {
			if !t.leads() || t.w.referee.Settled() >= genuine.Header.Interval {
				return
			}
			number++
			decoy := t.proposal(number)
			t.later(0, carrying(p, decoy)...)
			t.w.after(protocol.TransferTime(protocol.Size(decoy))*5/4, ask)
		}
		ask()
		return nil
	}
})

// After the first turn, an agent will sign any of the round numbers that earlier turns left unused.
func TestLeaderCannotFillAnAgentsLineWithItsOwnSignatures(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 3,
			Fault{At: Moment{Interval: 1, Message: "Notice"}, Whom: Leader, For: 100 * time.Millisecond, What: gone},
			Fault{At: Moment{Interval: 3}, Whom: Leader, What: autographHunter})
		s.Regions, s.Bandwidth = 4, Bandwidth{Agent: protocol.SlowestLinkBytesPerS, Replica: 100 * protocol.SlowestLinkBytesPerS}
		play(t, s, allSaved, blamesNobody)
	})
}
