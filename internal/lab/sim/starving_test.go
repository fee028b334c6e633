package sim

import (
	"fmt"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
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
		const onItsWay = limits.SlowRegion + 50*time.Millisecond
		arrived := u.newest()[0]
		u.w.hatch(func(p packet) []packet {
			if rep, ok := p.Message.(*signed.Report); ok && p.From == victim {
				u.w.after(onItsWay, func() { arrived = rep })
			}
			if p.From == u.party && p.To == victim {
				return nil
			}
			return []packet{p}
		})
		var beat func()
		beat = func() {
			if u.w.referee.Committed() >= interval || !u.leads() {
				return
			}
			r := u.solve(append([]*signed.Report{arrived}, u.newest()[1:]...))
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
	longtest.Medium(t)
	t.Parallel()
	for _, periodMs := range []time.Duration{700, 1400} {
		s := audited(3, 2, from2(0, Slow(Outbound, limits.SlowRegion)),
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
		genuine, ok := p.Message.(*signed.Update)
		if !ok || p.To != victim || begun {
			return []packet{p}
		}
		begun = true
		number := genuine.Header.Round + 1000
		var ask func()
		ask = func() {
			if !t.leads() || t.w.referee.Committed() >= genuine.Header.Interval {
				return
			}
			number++
			decoy := t.proposal(number)
			t.later(0, carrying(p, decoy)...)
			t.w.after(limits.TransferTime(message.Size(decoy))*5/4, ask)
		}
		ask()
		return nil
	}
})

// After the first turn, an agent will sign any of the round numbers that earlier turns left unused.
func TestLeaderCannotFillAnAgentsLineWithItsOwnSignatures(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 3,
			Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, For: 100 * time.Millisecond, What: gone},
			Fault{At: Moment{Interval: 3}, Whom: Leader, What: autographHunter})
		s.Regions, s.Bandwidth = 4, Bandwidth{Agent: limits.SlowestLinkBytesPerS, Replica: 100 * limits.SlowestLinkBytesPerS}
		play(t, s, allSaved, blamesNobody)
	})
}

// archaeologist is a leader that bases many rounds on the first agent's opening, and then one on its
// first answer, which the agent has forgotten by then. It then waits.
var archaeologist = puppetry("digs up a forgotten report", func(u *puppet) {
	const forgottenAfter = 260
	reports, own := u.newest(), u.reports[0]
	switch {
	case u.round < forgottenAfter:
		reports[0] = own[0]
	case u.round == forgottenAfter:
		reports[0] = own[1]
		u.later(3*u.w.Latency, u.to(u.w.replicas, &signed.Objects{Reports: reports[:1]})...)
	default:
		return
	}
	u.issue(u.solve(reports))
})

// The witnesses miss the agent's answers for a moment, and so cannot count how many it has given.
func TestLeaderCannotAskForAnAnswerThatAnAgentCanNoLongerGive(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: archaeologist},
		Fault{At: Moment{Interval: 2, Message: "Certificate"}, Whom: Agents(0), For: 2500 * time.Millisecond, What: Cut(ToWitnesses)})
	s.Regions, s.Latency, s.Jitter = 4, time.Millisecond/2, 0
	play(t, s, allSaved, blamesNobody)
}

// waverer is an agent that gives a bad share of each seal, which shows only when the last share is in. It
// then declines the dispatch, and so has kept nobody waiting.
var waverer = treachery("spoils a seal, and then declines", pool.AgentRole, func(t traitor) plot {
	return func(p packet) []packet {
		share, ok := p.Message.(*message.Share)
		if !ok || !share.Sealed {
			return []packet{p}
		}
		bad := *share
		bad.Seal[0] ^= 1
		t.later(2*limits.SlowRegion, carrying(p, &message.Share{Header: share.Header, Declined: true})...)
		return carrying(p, &bad)
	}
})

// An audit takes a slow region two answers: its audit requests, and its share of the seal.
func TestAgentCannotSpendASlowRegionsAllowanceOnAudits(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := inRing(replicas, from2(0, gone), from2(1, waverer), from2(4, Slow(Outbound, limits.SlowRegion)))
		s.Regions, s.Data = 10, meshed(10)
		play(t, s, onlyAbsent(2, 0, 1))
	})
}

// echoer is a witness that sends the large region headers of its own, and the leader's old updates
// over and over. The agent shows such headers to every replica, ahead of its reports.
var echoer = treachery("has an agent show headers without end", pool.ReplicaRole, func(t traitor) plot {
	var old []message.Message
	var number uint64
	var tick func()
	tick = func() {
		if t.w.calm {
			return
		}
		number++
		roster := t.w.pool.Current().Hash
		h := signed.Header{Roster: roster, Interval: t.w.referee.Committed() + 1, Round: number, Leader: t.party.ID, Final: true}
		t.signInChain(&h)
		to := packet{From: t.party, To: largeRegion}
		t.later(0, carrying(to, &signed.Update{Header: h})...)
		if len(old) > 0 {
			t.later(0, carrying(to, old[number%uint64(len(old))])...)
		}
		t.w.after(30*time.Millisecond, tick)
	}
	tick()
	return func(p packet) []packet {
		if r, ok := p.Message.(*signed.Round); ok && r.Update != nil {
			old = append(old, r.Updates()(0))
		}
		return []packet{p}
	}
})

func TestWitnessCannotFillALargeRegionsLineWithHeadersToShow(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := withLargeRegion(5, 1, Fault{At: Moment{Interval: 1}, Whom: Next(2), What: echoer})
	t.Log(play(t, s.Plain(), allSaved, blamesNobody).Intervals[1].Took())
}

// sprinter is a leader that issues round after round, faster than the large region's agent would send
// a witness a copy of its report. It passes on the opening, and later reports to some witnesses only.
func sprinter(favoured ...int) Harm {
	return puppetry("outruns a large region's copies", func(u *puppet) {
		interval, opening := u.interval, u.newest()[0]
		var beat func()
		beat = func() {
			if u.w.referee.Committed() >= interval || !u.leads() {
				return
			}
			reports := u.newest()
			if reports[0] = u.w.wiretap.reports[reports[0].Digest()]; len(favoured) == 0 {
				reports[0] = opening
			}
			u.later(0, u.to(Replicas(favoured...)(u.w, nil), &signed.Objects{Reports: reports[:1]})...)
			u.issue(u.solve(reports))
			u.w.after(600*time.Millisecond, beat)
		}
		if u.round == 0 {
			u.later(time.Second, u.to(u.w.replicas, &signed.Objects{Reports: []*signed.Report{opening}})...)
			u.w.after(time.Second, beat)
		}
	})
}

func TestLeaderCannotOutrunTheCopiesOfALargeReport(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, favoured := range [][]int{nil, {2}} {
		t.Run(fmt.Sprint("passed on to ", favoured), func(t *testing.T) {
			t.Parallel()
			play(t, withLargeRegion(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: sprinter(favoured...)}), allSaved, blamesNobody)
		})
	}
}
