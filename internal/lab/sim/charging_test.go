package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// In this file a party is held to something that it was never given, because a leader kept it back or a link lost it.

// shunner is a leader that sends the first agent nothing, and leaves its region out instead of completing a seal.
var shunner = treachery("sends one agent nothing", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		victim := t.w.agents[0].party
		switch m := p.Message.(type) {
		case *message.Relay:
			return nil
		case *message.Share:
			if p.From == victim {
				return nil
			}
		case *signed.Certificate:
			if m.Header.Final {
				return nil
			}
		}
		if p.To == victim {
			return nil
		}
		return []packet{p}
	}
})

// The witnesses' copies are lost while the agent is cut off. The next must not wait until its allowance is spent.
func TestStarvedRegionIsSentItsRoundSoonAfterItsLineComesBack(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, way := range []Way{Both, Inbound} {
		s := inRing(3, from2(0, Slow(Outbound, limits.SlowRegion)), Fault{At: Moment{Interval: 2}, Whom: Leader, What: shunner},
			Fault{At: Moment{Interval: 2, Message: "Final"}, Whom: Agents(0), For: 2 * time.Second, What: Cut(way)})
		play(t, s, allSaved, blamesNobody)
	}
}

// reissuer is a leader that sends the first agent no dispatch or stand-in, and the witnesses each a moment after the other
// agents have shown its header. It completes none that covers that agent: its core takes each for declined.
var reissuer = treachery("shows the witnesses each dispatch late", pool.ReplicaRole, func(t traitor) plot {
	victim, finals := t.w.agents[0].party, map[pool.Hash]bool{}
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *signed.Round:
			if m.Header.Final && !m.Absent(0) {
				finals[m.Header.Digest()] = true
				t.later(200*time.Millisecond, p)
				return nil
			}
		case *message.Final:
			if p.To == victim {
				return nil
			}
			return carrying(p, &signed.Update{Header: m.Header}, m) // a spoilt copy is shown at once, without an audit
		case *dispatch.AuditReply:
			if p.To == victim {
				return nil
			}
		case *message.Share:
			if p.From == victim && m.Sealed {
				return carrying(p, &message.Share{Header: m.Header, Declined: true})
			}
		case *signed.Countersignature:
			if finals[m.Header] {
				return nil
			}
		case *message.Relay:
			return nil
		}
		return []packet{p}
	}
})

func TestLeaderCannotChargeASlowRegionForAuditsByShowingItsDispatchesLate(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := inRing(replicas, from2(0, Slow(Outbound, limits.SlowRegion)), Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(3), What: gone},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: reissuer})
		s.Regions, s.Data = 10, meshed(10)
		play(t, s, onlyAbsent(2, 3))
	})
}

// hoarder is a leader that keeps its rounds from the second witness, and stops for good once the
// regions have converged. As a witness it signs nothing.
var hoarder = treachery("keeps its rounds from one witness", pool.ReplicaRole, func(t traitor) plot {
	ignorant, turn := Next(2)(t.w, nil)[0].party, t.w.turn
	unfinished := func(rep *signed.Report) bool { return rep.Result == nil }
	return func(p packet) []packet {
		if !opensRound(p.Message) {
			return []packet{p}
		}
		r := t.whole(p.Message)
		if r == nil || r.Header.Turn != turn || p.To == ignorant {
			return nil
		}
		if answers, _ := t.w.wiretap.objects(r.Inputs); !slices.ContainsFunc(answers.Reports, unfinished) {
			return nil
		}
		return []packet{p}
	}
})

// The last round's answers break a pair. The replica that lacked that round could not check the other's
// next update, and its own left out a pair which that round had priced. So neither could lead, until the pool hurried.
func TestLeaderCannotStopTheNextTwoByKeepingARoundFromOne(t *testing.T) {
	t.Parallel()
	hides := lyingAboutPairs(HiddenPairs)
	hides.At.Interval = 1
	s := audited(3, 1, Fault{At: hides.At, Whom: Leader, What: hoarder}, hides)
	s.Seed = 31
	if turns := play(t, Secured(s), allSaved, keepsPrivacy).Intervals[1].Turns; turns > 1 {
		t.Errorf("%d turns ended, and only the liar's should have", turns)
	}
}

// necromancer is a leader that has the only copy of the first agent's opening from before its restart. It
// shows that to the next replica alone, and has it certify a round which the agent cannot answer.
var necromancer = treachery("shows one witness an earlier incarnation", pool.ReplicaRole, func(t traitor) plot {
	victim, dupe, other := t.w.agents[0].party, Next(1)(t.w, nil), Next(2)(t.w, nil)[0].party
	var dead *signed.Report
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *signed.Report:
			if p.From == victim && dead == nil && m.Interval == 2 {
				dead = m
				t.later(t.w.Latency, t.to(dupe, &signed.Objects{Reports: []*signed.Report{m}})...)
			}
		case *message.StatusToAgent:
			return nil
		case *signed.Round, *signed.Objects:
			if p.To == other && dead != nil {
				return nil
			}
		}
		return []packet{p}
	}
})

// The agent's second incarnation is dated before its first, and it dates a third only on a majority's word.
func TestLeaderCannotKeepOneWitnessInAnAgentsEarlierIncarnation(t *testing.T) {
	t.Parallel()
	play(t, inRing(3, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: necromancer},
		Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0), For: 200 * time.Millisecond, What: Cut(ToWitnesses)},
		Fault{At: Moment{Interval: 2, Message: "Update"}, Whom: Agents(0), What: startsWithClockOff(-time.Second)}), allSaved)
}

// In a pool of this size each replica sends the skeleton only once. All three copies are lost with the agent's links.
func TestAgentWhoseLinksBreakIsSentALargeSkeletonAgain(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	first := Moment{Interval: 1, Message: "Update"}
	s := audited(3, 1, Fault{At: first, Whom: Agents(0), For: time.Second, What: Cut(Both)},
		Fault{At: Moment{Interval: 1, Message: "Update", Delay: time.Second}, Whom: Agents(0), What: Reset})
	s.Regions = 64
	play(t, Secured(s), allSaved)
}

// miser is a leader that has the agents show each dispatch before they have audited it, and sends the fourth agent
// no stand-in. It leaves that region out instead of completing a seal.
var miser = treachery("withholds a large stand-in", pool.ReplicaRole, func(t traitor) plot {
	victim := t.w.agents[3].party
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *message.Final:
			if p.To != victim {
				return carrying(p, &signed.Update{Header: m.Header}, m)
			}
		case *dispatch.AuditReply:
			if p.To == victim {
				return nil
			}
		case *message.Share:
			if m.Header.Final && !m.Auditing && (p.From == victim || !m.Signed) {
				return nil
			}
		case *signed.Certificate:
			if m.Header.Final {
				return nil
			}
		case *message.Relay:
			return nil
		}
		return []packet{p}
	}
})

// The auditor cannot tell a copy that is withheld from one that is still on its thin line, and so asks again late.
func TestLeaderCannotMakeAnAuditorLateByWithholdingALargeStandIn(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	play(t, withLargeRegion(3, 2, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0), What: gone},
		Fault{At: Moment{Interval: 2}, Whom: Leader, What: miser}), onlyAbsent(2, 0))
}

// ostrich is a leader that has nothing to do with the first agent, and neither heeds the second witness nor shows it a round.
// It passes on that agent's opening, so that the same from the second witness will be no news to the first.
var ostrich = treachery("ignores one agent", pool.ReplicaRole, func(t traitor) plot {
	victim, other := t.w.agents[0].party, Next(2)(t.w, nil)[0].party
	return func(p packet) []packet {
		if rep, ok := p.Message.(*signed.Report); ok && p.From == victim && rep.Round == 0 {
			t.later(t.w.Latency, t.to(Replicas(2)(t.w, nil), &signed.Objects{Reports: []*signed.Report{rep}})...)
		}
		if p.From == victim || p.To == victim || p.From == other || p.To == other && opensRound(p.Message) {
			return nil
		}
		return []packet{p}
	}
})

// The leader and the witness that cannot hear the agent are a majority.
func TestLeaderAndOneBrokenLinkLeaveNoRegionOut(t *testing.T) {
	t.Parallel()
	broken := Harm{"one link is cut", func(w *world, n *node) func() {
		deaf, untroubled := Next(1)(w, nil)[0].party, w.trouble(n)
		mend := w.hatch(func(p packet) []packet {
			if p.From == n.party && p.To == deaf || p.From == deaf && p.To == n.party {
				return nil
			}
			return []packet{p}
		})
		return func() { mend(); untroubled() }
	}}
	before := Moment{Interval: 1, Message: "Decision"}
	play(t, inRing(3, Fault{At: before, Whom: Leader, What: ostrich}, Fault{At: before, Whom: Agents(0), What: broken}), allSaved)
}

// neighbour is a replica that makes its round trips seem to take no time, so that every other link looks slow.
var neighbour = treachery("claims to be next door", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		if m, ok := p.Message.(*message.ReplicaStatus); ok && p.From == t.party {
			status := *m
			status.YourMs = math.MaxInt32
			return carrying(p, &status)
		}
		return []packet{p}
	}
})

// Each honest replica once gave up on the other for its slow link, and the liar had a second share at once.
func TestLeaderCannotLeadAgainByMakingTheOthersLookFarAway(t *testing.T) {
	t.Parallel()
	s := inRing(3, Fault{At: Moment{Interval: 2}, Whom: Leader, What: sluggard},
		Fault{At: Moment{Interval: 2, Delay: time.Second}, Whom: Leader, What: neighbour})
	s.Latency = 65 * time.Millisecond
	if turns := play(t, s, allSaved).Intervals[2].Turns; turns > 1 {
		t.Errorf("%d turns ended, and only the liar's should have", turns)
	}
}
