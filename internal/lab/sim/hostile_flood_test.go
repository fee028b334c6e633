package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A witness sends rounds of its own, which nobody will ever check, and which are far
// larger than an honest one.
func TestWitnessCannotFillTheOthersMemory(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	var before, after int
	hoard := Harm{"large rounds", func(w *world, n *node) func() {
		w.corrupt(n.party)
		victim, roster := w.leader(), w.pool.Current()
		before = weigh(victim.replica)
		for round := range uint64(limits.RoundWindow) {
			r := &signed.Round{Inputs: make(signed.Inputs, w.Regions), Update: &model.Update{Slices: make([]model.Slice, w.Regions)}}
			r.Header = signed.Header{Roster: roster.Hash, Interval: 2, Turn: w.turn, Round: round + 1, Leader: n.party.ID}
			r.Update.Slices[0].Prices = make([]float64, 1<<17)
			r.Sign(traitor{w, n}.secret(roster.Hash))
			w.receive(n.party, victim, message.Encode(r))
		}
		after = weigh(victim.replica)
		return func() {}
	}}
	play(t, faulty(Fault{At: Moment{Interval: 2, Message: "Round"}, Whom: Next(1), What: hoard}), allSaved)
	if after-before > 64<<10 { // the headers take 37 kB, and one round's content takes 1 MB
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
		decoy.Header.Round = signed.LastRound(decoy.Header.Turn)
		decoy.Header.Parent = round.Header.Digest()
		decoy.Sign(t.secret(roster.Hash))
		t.forged(decoy)
		for i := range uint64(2 * limits.RoundWindow) {
			junk := t.proposal(limits.MaxRounds + i)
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
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 2, from2(1, Crash(Killed, KeptDisk)), Fault{At: Moment{Interval: 2}, Whom: Leader, What: squanderer})
		s.Data = meshed(s.Regions)
		play(t, s, onlyAbsent(2, 1))
	})
}

// shredder is a leader that shows the witnesses a round, and then so many other headers
// that they forget its header. Only then does it send the agents that round, and one
// agent another. That agent is made to forget too, before the certificate arrives.
func shredder(target uint64) Harm {
	return treachery("has its header forgotten", pool.ReplicaRole, func(t traitor) plot {
		victim := t.w.agents[1]
		junk := func(like signed.Header, interval uint64) (list []signed.Header) {
			for i := range uint64(limits.HeadersKept) {
				h := signed.Header{Roster: like.Roster, Interval: interval, Round: limits.MaxRounds + i, Leader: like.Leader}
				t.signInChain(&h)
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
					packets = append(packets, carrying(p, &signed.Round{Header: other, Update: new(model.Update)})...)
				}
				return packets
			case p.To == victim.party:
				lie := skewed(round, 1)
				lie.Sign(t.secret(h.Roster))
				t.forged(lie)
				packets = carrying(p, lie.Updates()(1))
				for _, other := range junk(h, h.Interval) {
					packets = append(packets, carrying(p, &signed.Update{Header: other})...)
				}
			}
			t.later(t.w.Latency, packets...)
			return nil
		}
	})
}

func TestLeaderCannotEquivocateBehindAFloodOfHeaders(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, round := range []uint64{1, 2} { // under bids the first may be the last
		play(t, lasting(round, punctual(byLeader(1, shredder(round)))), allSaved, namesTheLiars)
	}
}

// The liar first fills the others' archives with headers for an interval far ahead,
// so that they keep none of the open one.
func TestEquivocatorThatHasFilledTheArchivesIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	fill := treachery("fills the archives", pool.ReplicaRole, func(t traitor) plot {
		for i := range uint64(limits.HeadersKept) {
			h := signed.Header{Roster: t.w.pool.Current().Hash, Interval: 1 << 30, Round: i + 1, Leader: t.party.ID}
			t.signInChain(&h)
			t.later(0, t.to(t.w.replicas, &signed.Round{Header: h, Update: new(model.Update)})...)
		}
		return func(p packet) []packet { return []packet{p} }
	})
	play(t, punctual(
		Fault{At: Moment{Interval: 1}, Whom: Leader, What: Drill(workload.Equivocate, 2, 1, 1)},
		Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Leader, What: fill}), allSaved, namesTheLiars)
}
