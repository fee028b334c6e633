package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/attack"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A second outside audit found the attacks in this file. Each once worked.

// procrastinator is an agent that answers only old rounds, one in a while. Each
// answer claims that the agent may have used all numbers up to a round far ahead in
// an earlier life, so that it cannot be expected to answer those.
var procrastinator = treachery("excuses itself from every round", pool.AgentRole, func(t traitor) plot {
	const ahead = 2*protocol.MaxRoundJump + 2*protocol.RoundsReserved
	var unanswered []packet // certificates, oldest first
	var interval, certified, after uint64
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *protocol.Report, _ *protocol.Equivalent) {
		if rep.Interval != interval {
			interval, unanswered, certified = rep.Interval, nil, 0
		}
		after = certified + ahead
		if rep.After, rep.Result = after, nil; rep.Values.Residuals != nil {
			rep.Values.Residuals.MismatchMW++
		}
	})
	return func(p packet) []packet {
		c, ok := p.Message.(*protocol.Certificate)
		if !ok || p.To != t.party {
			return im.Intercept(p)
		}
		if c.Header.Interval == interval && c.Header.Round > certified {
			certified, unanswered = c.Header.Round, append(unanswered, p)
		}
		if certified+protocol.MaxRoundJump < after || len(unanswered) == 0 {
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

// A puppet is a leader whose rounds are of the attacker's own making. Its core is
// shown no reports, and so only keeps the seat.
type puppet struct {
	traitor
	interval, round uint64
	reports         [][]*protocol.Report // by position, oldest first
}

// puppetry calls next whenever every region has answered the puppet's last round.
func puppetry(name string, next func(*puppet)) Harm {
	return treachery(name, pool.ReplicaRole, func(t traitor) plot {
		u := &puppet{traitor: t}
		return func(p packet) []packet {
			if _, lent := p.Message.(*protocol.Materials); lent {
				return nil
			}
			rep, ok := p.Message.(*protocol.Report)
			if !ok {
				return []packet{p}
			}
			if rep.Interval > u.interval {
				u.interval, u.round, u.reports = rep.Interval, 0, make([][]*protocol.Report, t.w.Regions)
			}
			i, _ := t.roster(rep.Roster).Position(rep.Region)
			if !t.leads() || slices.Contains(u.reports[i], rep) {
				return nil
			}
			u.reports[i] = append(u.reports[i], rep)
			if !slices.ContainsFunc(u.reports, func(list []*protocol.Report) bool { return list == nil || list[len(list)-1].Round != u.round }) {
				next(u)
			}
			return nil
		}
	})
}

func (u *puppet) newest() (reports []*protocol.Report) {
	for _, list := range u.reports {
		reports = append(reports, list[len(list)-1])
	}
	return reports
}

// solve makes the right update for some reports, and signs it as the next round.
func (u *puppet) solve(reports []*protocol.Report) *protocol.Round {
	r := new(protocol.Round)
	var problem []admm.Input
	for _, rep := range reports {
		r.Inputs = append(r.Inputs, protocol.Input{Digest: rep.Digest()})
		problem = append(problem, admm.Input{Region: rep.Region, Equivalent: &u.w.wiretap.equivalents[rep.Equivalent].Network, Report: &rep.Values, Round: rep.Round})
	}
	r.Update = must(admm.NewSolver().Solve(problem))
	u.round++
	_, previous := u.w.referee.Outcome(u.interval - 1).InForce()
	r.Header = protocol.Header{Roster: reports[0].Roster, Interval: u.interval, Turn: u.w.turn, Round: u.round, Leader: u.party.ID, Previous: previous}
	r.Sign(u.secret(r.Header.Roster))
	u.forged(r)
	return r
}

func (u *puppet) issue(r *protocol.Round) {
	u.later(0, u.to(u.w.replicas, r)...)
	for i, n := range u.w.agents {
		u.later(0, u.to([]*node{n}, r.Updates()(i))...)
	}
}

// taskmaster sends the witnesses one right round after another, and the agents none.
// A witness is then always at work, and such time was not charged to the leader. The
// empty requests in between have it look at its watch only while it works.
var taskmaster = puppetry("keeps the witnesses busy", func(u *puppet) {
	interval, ticks := u.interval, 0
	var work func()
	work = func() {
		if u.w.referee.Settled() >= interval || !u.leads() {
			return
		}
		var m protocol.Message = new(protocol.Need)
		if ticks++; ticks%10 == 1 {
			m = u.solve(u.newest())
		}
		u.later(0, u.to(u.w.replicas, m)...)
		u.w.after(time.Millisecond, work)
	}
	work()
})

func TestLeaderCannotStopTheWatchByKeepingWitnessesBusy(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2,
			Fault{At: Moment{Interval: 2}, Whom: AllReplicas, What: LongJobs(15 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: taskmaster})
		s.Regions = 4
		play(t, s, allSaved, keepsPrivacy, namesNobody)
	})
}

// keepsPrivacy demands that the regions never be asked for their data.
func keepsPrivacy(_ Scenario, r *Result) error {
	if n := r.Counts[string(protocol.Disclosed)]; n > 0 {
		return fmt.Errorf("%d replicas saw the regions asked for their data", n)
	}
	return nil
}

// snoop wants the regions' data. Every update that it issues is right, but each is
// based on one report that has not settled, and is a second or so old. So the regions
// count step after step, until the rounds seem to lead nowhere.
var snoop = puppetry("draws the rounds out", func(u *puppet) {
	const renewEvery, swapAt = 26, 53
	reports := u.newest()
	if reports[0].Values.Disclosure != nil {
		return // it has what it came for
	}
	switch {
	case u.round < swapAt-1:
		reports[2] = u.reports[2][u.round-u.round%renewEvery]
	case u.round >= swapAt: // now that region catches up
		reports[3] = u.reports[3][u.round-(u.round-swapAt)%renewEvery]
	}
	u.issue(u.solve(reports))
})

// Of three replicas a witness makes the certificates, which spares the puppet that.
func TestLeaderCannotMakeTheRegionsDiscloseTheirData(t *testing.T) {
	t.Parallel()
	play(t, audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: snoop}), allSaved, keepsPrivacy, namesNobody)
}

// martyr is a leader that keeps the second round's certificate from one agent until
// the others have answered, and then shows that agent a second header for the round.
// The agent owes an answer, and would not give one to a leader that it had caught lying.
func martyr(victim int) Harm {
	return treachery("is caught on purpose", pool.ReplicaRole, func(t traitor) plot {
		target, struck := t.w.agents[victim], false
		return func(p packet) []packet {
			h := headerOf(p.Message)
			if p.From != t.party || h == nil || h.Round < 2 {
				return []packet{p}
			}
			if _, certificate := p.Message.(*protocol.Certificate); h.Round > 2 || certificate && p.To == target.party {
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
	t.Parallel()
	play(t, audited(5, 2,
		Fault{At: Moment{Interval: 2}, Whom: Next(1), What: sluggard},
		Fault{At: Moment{Interval: 2}, Whom: Leader, What: martyr(1)}), allSaved)
}

// age is how long the oldest unsettled interval has been open.
func (t traitor) age() time.Duration { return t.w.now - t.w.interval(t.w.referee.Settled()+1).Opened }

// filibuster is an agent that never settles, and answers just within the slack. When
// the pool begins to hurry it falls silent, and speaks up once to be taken back.
var filibuster = treachery("talks until the pool hurries", pool.AgentRole, func(t traitor) plot {
	timing := protocol.TimingOf(t.w.pool.Current())
	im := attack.NewImpostor(t.party, t.w.loot(), func(rep *protocol.Report, _ *protocol.Equivalent) {
		if rep.Result = nil; rep.Values.Residuals != nil {
			rep.Values.Residuals.MismatchMW++
		}
	})
	t.later(timing.Hurry+timing.Patience/2+100*time.Millisecond, t.to(t.w.replicas, new(protocol.Confirmation))...)
	return func(p packet) (packets []packet) {
		for _, q := range im.Intercept(p) {
			_, report := q.Message.(*protocol.Report)
			switch {
			case q.From != t.party:
				packets = append(packets, q)
			case t.age() > timing.Hurry-timing.Slack:
			case report:
				t.later(timing.Slack*4/5, q)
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
			t.later(protocol.TimingOf(t.w.pool.Current()).Stall*9/10, p)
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
	t.Parallel()
	s := audited(5, 2, from2(1, filibuster),
		Fault{At: Moment{Interval: 2}, Whom: Next(4), What: sluggard},
		Fault{At: Moment{Interval: 2}, Whom: Leader, What: timekeeper})
	s.Regions, s.Data = 4, meshed(4)
	play(t, s, carriesOn)
}

// A leader's accomplice signs a report that discloses its own data unasked. It names
// no real round, so nobody can judge it, but one such input once made a request due.
func TestAccompliceCannotMakeTheRegionsDiscloseTheirData(t *testing.T) {
	t.Parallel()
	snoop := puppetry("has an accomplice disclose first", func(u *puppet) {
		if u.round > 0 {
			return
		}
		reports, accomplice := u.newest(), traitor{u.w, u.w.agents[1]}
		u.w.corrupt(accomplice.party)
		rep := clone(reports[1])
		rep.Round, rep.Values = 1, admm.Report{
			BaseMW: make([]float64, len(rep.Values.BaseMW)), Eps: rep.Values.Eps, Residuals: &admm.Residuals{MismatchMW: 1},
			Disclosure: &admm.Disclosure{Region: *u.w.market.region(rep.Interval, rep.Region)},
		}
		rep.Sign(accomplice.secret(rep.Roster))
		reports[1] = rep
		r := u.solve(reports)
		lent := &protocol.Materials{Reports: []*protocol.Report{rep}, Equivalents: []*protocol.Equivalent{u.w.wiretap.equivalents[rep.Equivalent]}}
		u.issue(r)
		u.later(3*u.w.Latency, u.to(u.w.replicas, lent)...)
	})
	play(t, audited(3, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: snoop}), carriesOn, keepsPrivacy, namesNobody)
}

// A witness sends rounds of its own, which nobody will ever check, and which are far
// larger than an honest one.
func TestWitnessCannotFillTheOthersMemory(t *testing.T) {
	t.Parallel()
	var before, after int
	hoard := Harm{"large rounds", func(w *world, n *node) func() {
		w.corrupt(n.party)
		victim, roster := w.leader(), w.pool.Current()
		before = weigh(victim.replica)
		for round := range uint64(protocol.RoundWindow) {
			r := &protocol.Round{Inputs: make(protocol.Inputs, w.Regions), Update: &admm.Update{Slices: make([]admm.Slice, w.Regions)}}
			r.Header = protocol.Header{Roster: roster.Hash, Interval: 2, Turn: w.turn, Round: round + 1, Leader: n.party.ID}
			r.Update.Slices[0].Prices = make([]float64, 1<<17)
			r.Sign(traitor{w, n}.secret(roster.Hash))
			w.receive(n.party, victim, protocol.Encode(r))
		}
		after = weigh(victim.replica)
		return func() {}
	}}
	play(t, faulty(Fault{At: Moment{Interval: 2, Message: "Round"}, Whom: Next(1), What: hoard}), allSaved)
	if after > 2*before {
		t.Errorf("the leader grows from %d to %d bytes", before, after)
	}
}

// squanderer is a leader that gives its dispatch the last round number of its turn, so
// that every agent begins to audit that one. It then buries the header under others,
// and falls silent. The next leader's dispatch has a lower number, in a later turn.
var squanderer = treachery("leaves the agents auditing", pool.ReplicaRole, func(t traitor) plot {
	struck := false
	return func(p packet) []packet {
		round := t.whole(p.Message)
		switch {
		case struck:
			return nil
		case p.From != t.party || round == nil || round.Draft == nil:
			return []packet{p}
		}
		struck = true
		decoy, roster := clone(round), t.roster(round.Header.Roster)
		decoy.Header.Round = protocol.LastRound(decoy.Header.Turn)
		decoy.Sign(t.secret(roster.Hash))
		t.forged(decoy)
		for i := range uint64(2 * protocol.RoundWindow) {
			junk := t.proposal(protocol.MaxRounds + i)
			junk.Header.Turn += uint64(100 * t.w.Replicas)
			junk.Sign(t.secret(roster.Hash))
			t.later(5*t.w.Latency, t.to(t.w.nodes, junk)...)
		}
		var packets []packet
		for _, n := range t.w.agents {
			packets = append(packets, t.to([]*node{n}, cut(roster, decoy, n.party))...)
		}
		return packets
	}
})

func TestLeaderCannotLeaveTheAgentsAuditingItsDispatch(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, from2(1, Crash(Killed, KeptDisk)), Fault{At: Moment{Interval: 2}, Whom: Leader, What: squanderer})
		s.Data = meshed(s.Regions)
		play(t, s, onlyAbsent(2, 1))
	})
}

// shredder is a leader that shows the witnesses a round, and then so many other headers
// that they forget its header. Only then does it send the agents that round, and one
// agent another. That agent is made to forget too, before the certificate arrives.
var shredder = treachery("has its header forgotten", pool.ReplicaRole, func(t traitor) plot {
	const target = 2
	victim := t.w.agents[1]
	junk := func(like protocol.Header, interval uint64) (list []protocol.Header) {
		for i := range uint64(protocol.HeadersKept) {
			h := protocol.Header{Roster: like.Roster, Interval: interval, Round: protocol.MaxRounds + i, Leader: like.Leader}
			h.Sign(t.secret(h.Roster))
			list = append(list, h)
		}
		return list
	}
	return func(p packet) []packet {
		round := t.whole(p.Message)
		if p.From != t.party || round == nil || round.Header.Round != target || round.Draft != nil {
			return []packet{p}
		}
		h, packets := round.Header, []packet{p}
		switch {
		case p.To.IsReplica():
			for _, other := range junk(h, h.Interval-1) {
				packets = append(packets, carrying(p, &protocol.Round{Header: other, Update: new(admm.Update)})...)
			}
			return packets
		case p.To == victim.party:
			lie := skewed(round, 1)
			lie.Sign(t.secret(h.Roster))
			t.forged(lie)
			packets = carrying(p, lie.Updates()(1))
			for _, other := range junk(h, h.Interval) {
				packets = append(packets, carrying(p, &protocol.Update{Header: other})...)
			}
		}
		t.later(t.w.Latency, packets...)
		return nil
	}
})

func TestLeaderCannotEquivocateBehindAFloodOfHeaders(t *testing.T) {
	t.Parallel()
	play(t, punctual(byLeader(1, shredder)), allSaved, namesTheLiars)
}
