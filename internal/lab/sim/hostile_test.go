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

// A second outside audit found the attacks in the files named hostile.
// Each once worked.

// procrastinator is an agent that answers only old rounds, one in a while. Each
// answer claims that the agent may have used all numbers up to a round far ahead in
// an earlier incarnation, so that it cannot be expected to answer those.
var procrastinator = treachery("excuses itself from every round", pool.AgentRole, func(t traitor) plot {
	const ahead = 2*limits.MaxRoundJump + 2*limits.RoundsReserved
	var unanswered []packet // certificates, oldest first
	var interval, certified, after uint64
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		if rep.Interval != interval {
			interval, unanswered, certified = rep.Interval, nil, 0
		}
		after = certified + ahead
		if rep.After, rep.Result = after, nil; rep.Values.Residuals != nil {
			rep.Values.Residuals.MismatchMW++
		}
	})
	return func(p packet) []packet {
		c, ok := p.Message.(*signed.Certificate)
		if !ok || p.To != t.party {
			return im.Intercept(p)
		}
		if c.Header.Interval == interval && c.Header.Round > certified {
			certified, unanswered = c.Header.Round, append(unanswered, p)
		}
		if certified+limits.MaxRoundJump < after || len(unanswered) == 0 {
			return []packet{p}
		}
		oldest := unanswered[0]
		unanswered = unanswered[1:]
		return append(im.Intercept(oldest), p)
	}
})

func TestAgentCannotExcuseItselfFromEveryRound(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 3, from2(1, procrastinator))
		s.Regions, s.Data = 4, meshed(4)
		play(t, s, carriesOn)
	})
}

// martyr is a leader that keeps a round's certificate from one agent until
// the others have answered, and then shows that agent a second header for the round.
// The agent owes an answer, and would not give one to a leader that it had caught lying.
func martyr(victim int, round uint64) Harm {
	return treachery("is caught on purpose", pool.ReplicaRole, func(t traitor) plot {
		target, struck := t.w.agents[victim], false
		return func(p packet) []packet {
			h := headerOf(p.Message)
			if p.From != t.party || h == nil || h.Round < round {
				return []packet{p}
			}
			if _, certificate := p.Message.(*signed.Certificate); h.Round > round || certificate && p.To == target.party {
				if certificate && !struck {
					lie := skewed(t.w.wiretap.rounds[h.Digest()], victim)
					lie.Sign(t.secret(h.Roster))
					t.forged(lie)
					struck = true
					t.later(t.w.Latency, t.to([]*node{target}, lie.Updates()(victim))...)
				}
				return nil
			}
			return []packet{p}
		}
	})
}

// sluggard is a leader that keeps its seat, and issues nothing.
var sluggard = treachery("issues nothing", pool.ReplicaRole, func(t traitor) plot {
	return func(p packet) []packet {
		if h := headerOf(p.Message); p.From == t.party && h != nil && h.Leader == t.party.ID {
			return nil
		}
		return []packet{p}
	}
})

func TestAgentIsNotLateForARoundOfALeaderThatItHasCaught(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for round, rounds := range map[uint64]uint64{1: 0, 2: 3} { // under bids the first may be the last
		r := play(t, lasting(rounds, audited(5, 2,
			Fault{At: Moment{Interval: 2}, Whom: Next(1), What: sluggard},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: martyr(1, round)})), allSaved)
		if !r.Named[pool.Replica(1)] {
			t.Errorf("the attack on round %d missed: the leader was not caught", round)
		}
	}
}

// age is how long the oldest uncommitted interval has been open.
func (t traitor) age() time.Duration { return t.w.now - t.w.interval(t.w.referee.Committed()+1).Opened }

// filibuster is an agent that never converges, and answers just within the allowed delay. When
// the pool begins to hurry it falls silent, and speaks up once to be taken back.
var filibuster = treachery("talks until the pool hurries", pool.AgentRole, func(t traitor) plot {
	timing := limits.TimingOf(t.w.pool.Current())
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		if rep.Result = nil; rep.Values.Residuals != nil {
			rep.Values.Residuals.MismatchMW++
		}
	})
	t.later(timing.Hurry+timing.Patience/2+100*time.Millisecond, t.to(t.w.replicas, new(signed.Confirmation))...)
	return func(p packet) (packets []packet) {
		for _, q := range im.Intercept(p) {
			_, report := q.Message.(*signed.Report)
			switch {
			case q.From != t.party:
				packets = append(packets, q)
			case t.age() > timing.Hurry-timing.AllowedDelay:
			case report:
				t.later(timing.AllowedDelay*4/5, q)
			default:
				packets = append(packets, q)
			}
		}
		return packets
	}
})

// timekeeper is a leader that stalls in its first turn. Once the filibuster has used
// up the others' turns too, every leader has run out of time, and the timeouts were
// then doubled. In its second turn it lets one round through, so as not to stall.
var timekeeper = treachery("leads last", pool.ReplicaRole, func(t traitor) plot {
	firstTurn, chosen := t.w.turn, uint64(0)
	return func(p packet) []packet {
		h := headerOf(p.Message)
		if p.From != t.party || h == nil || h.Leader != t.party.ID {
			return []packet{p}
		}
		if chosen == 0 && h.Turn > firstTurn {
			chosen = h.Round
		}
		if h.Round == chosen && !h.Final {
			t.later(limits.TimingOf(t.w.pool.Current()).Stall()*9/10, p)
		}
		return nil
	}
})

func TestAgentAndLeaderTogetherCannotRunOutTheClock(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, from2(1, filibuster), Fault{At: Moment{Interval: 2}, Whom: Leader, What: timekeeper})
		s.Regions, s.Data = 4, meshed(4)
		play(t, s, carriesOn)
	})
}

// Of five replicas, the two whose turns come as the pool begins to hurry are bad.
func TestAgentAndTwoLateLeadersCannotRunOutTheClock(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := audited(5, 2, from2(1, filibuster),
		Fault{At: Moment{Interval: 2}, Whom: Next(4), What: sluggard},
		Fault{At: Moment{Interval: 2}, Whom: Leader, What: timekeeper})
	s.Regions, s.Data = 4, meshed(4)
	play(t, s, carriesOn)
}

// quibbler is an agent that is never late. It does not converge until it is asked for its
// data, and then declines each dispatch. Every new leader tries several before it waits
// for the agent, and once the pool hurries that takes up a leader's whole share.
var quibbler = treachery("declines until each leader's time is up", pool.AgentRole, func(t traitor) plot {
	timing := limits.TimingOf(t.w.pool.Current())
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		if v := &rep.Values; v.Residuals != nil && v.Disclosure == nil {
			rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
		}
	})
	return func(p packet) (packets []packet) {
		delay := timing.AllowedDelay * 4 / 5
		for _, q := range im.Intercept(p) {
			_, report := q.Message.(*signed.Report)
			if share, ok := q.Message.(*message.Share); ok && share.Header.Final {
				t.later(delay, carrying(q, &message.Share{Header: share.Header, Declined: true})...)
			} else if report {
				t.later(delay, q)
			} else {
				packets = append(packets, q)
			}
		}
		return packets
	}
})

func TestAgentCannotUseUpEachHurriedLeadersShare(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, from2(1, quibbler))
		s.Regions, s.Data = 4, meshed(4)
		play(t, s, carriesOn)
	})
}
