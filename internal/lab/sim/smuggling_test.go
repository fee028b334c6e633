package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The attackers in this file forge no signature. They put something false
// beside a genuine one, or under their own where they hope that nobody looks.

// withFalseParts is a genuine outcome, with outputs that its seal does not cover.
func withFalseParts(o *signed.Outcome, regions int) *signed.Outcome {
	if o == nil || !o.Saved() {
		return o
	}
	forged := *o
	forged.Parts = slices.Repeat([]dispatch.Part{{Region: 1, Outputs: model.Outputs{CostPerH: 1e6}}}, regions)
	return &forged
}

func TestAgentCannotSlipFalseOutputsIntoALaggingLedger(t *testing.T) {
	smuggler := treachery("false outputs", pool.AgentRole, func(t traitor) plot {
		lagging := t.w.witnesses()[0].party
		mend := t.w.hatch(func(p packet) []packet {
			if p.To == lagging && p.From != t.party {
				return nil
			}
			return []packet{p}
		})
		t.w.after(500*time.Millisecond, mend)
		return func(p packet) []packet {
			if decision, ok := p.Message.(*message.Decision); ok {
				return append(t.to(t.w.replicas, withFalseParts(decision.Latest, t.w.Regions)), p)
			}
			return []packet{p}
		}
	})
	play(t, punctual(Fault{At: Moment{Interval: 1, Message: "Lock"}, Whom: Agents(0), What: smuggler}), allSaved)
}

func TestReplicaCannotSlipFalseOutputsToOneThatRejoins(t *testing.T) {
	smuggler := treachery("false outputs", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if p.From != t.party {
				return []packet{p}
			}
			switch m := p.Message.(type) {
			case *signed.Outcome:
				return carrying(p, withFalseParts(m, t.w.Regions))
			case *dispatch.Body:
				return carrying(p, &dispatch.Body{Head: m.Head, Parts: withFalseParts(&signed.Outcome{Head: &m.Head}, t.w.Regions).Parts})
			case *message.Records:
				records := clone(m)
				for i, o := range records.Outcomes {
					records.Outcomes[i] = withFalseParts(o, t.w.Regions)
				}
				return carrying(p, records)
			}
			return []packet{p}
		}
	})
	s := punctual(
		Fault{Whom: Replicas(1), What: smuggler},
		Fault{At: Moment{Interval: 1, Message: "Lock"}, Whom: Replicas(3), For: time.Second, What: Crash(Killed, KeptDisk)},
		Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Agents(0, 1, 2, 3), For: 4 * time.Second, What: Pause},
		Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Replicas(2), For: 3 * time.Second, What: Pause})
	play(t, s, allSaved)
}

// An agent shows its newest outcome first on each new link. Were that over the
// limit on its frames, it could never link again.
func TestReplicaCannotLoadAnAgentWithBallast(t *testing.T) {
	const ballast = 4000
	loader := treachery("ballast", pool.ReplicaRole, func(t traitor) plot {
		loaded := map[pool.Party]uint64{} // the newest interval that the liar has told each agent of
		t.w.hatch(func(p packet) []packet {
			if n, ok := p.Message.(*message.Decision); ok && p.From != t.party && loaded[p.To] < n.Latest.Last() {
				return nil // the liar's comes first
			}
			return []packet{p}
		})
		return func(p packet) []packet {
			if genuine, ok := p.Message.(*message.Decision); ok {
				n := *genuine
				n.Latest, loaded[p.To] = withFalseParts(n.Latest, ballast), n.Latest.Last()
				return carrying(p, &n)
			}
			return []packet{p}
		}
	})
	s := punctual(Fault{Whom: Replicas(3), What: loader}, Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, What: Reset})
	largest := 0
	s.Tap = func(from, _ pool.Party, frame []byte) {
		if !from.IsReplica() {
			largest = max(largest, len(frame))
		}
	}
	if play(t, s); largest > ballast {
		t.Errorf("an agent sent a frame of %d bytes", largest)
	}
}

func TestResultThatContradictsItsBoundaryCountsAsSilence(t *testing.T) {
	longtest.Medium(t)
	for _, harm := range []Harm{
		altering("a boundary that its neighbours must decline", func(res *signed.Result) {
			res.Boundary.Binding = append(res.Boundary.Binding, model.Constraint{})
		}),
		altering("prices that it was not sent", func(res *signed.Result) {
			for i := range res.Outputs.Prices {
				res.Outputs.Prices[i].LMP = 9000
			}
		}),
		altering("a stand-in for another network", func(res *signed.Result) {
			res.StandIn.Equivalent.Ties[0].MWPerRad++
		}),
	} {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			s := punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: harm})
			s.Regions = 10
			if r := play(t, s, onlyAbsent(2, 1)); r.Counts[string(machine.Declined)] > 0 {
				t.Error("the result was put forward in a dispatch")
			}
		})
	}
}

// onlyAbsent demands that an interval be saved without just these indices.
func onlyAbsent(interval uint64, indices ...int) func(Scenario, *Result) error {
	return func(_ Scenario, r *Result) error {
		var want []int
		for _, i := range indices {
			want = append(want, r.Pool.Current().Region(i))
		}
		if o := r.Intervals[interval].Outcome; !o.Saved() {
			return fmt.Errorf("interval %d is refused: %s", interval, o.Refusal.Reason)
		} else if !slices.Equal(o.Head.Absent, want) {
			return fmt.Errorf("regions %v are absent from interval %d, and %v should be", o.Head.Absent, interval, want)
		}
		return nil
	}
}

// No header covers the stand-ins that auditors are sent.
func TestSpoiledStandInDoesNotMakeAnAgentDecline(t *testing.T) {
	longtest.Medium(t)
	spoil := treachery("spoiled stand-in", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if genuine, ok := p.Message.(*dispatch.AuditReply); ok && p.From == t.party {
				e := clone(genuine)
				e.Held.Path[0][0] ^= 1
				return carrying(p, e)
			}
			return []packet{p}
		}
	})
	s := punctual(
		Fault{At: Moment{Interval: 2}, Whom: Leader, What: spoil},
		Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: Crash(Killed, KeptDisk)})
	s.Regions = 10
	play(t, s, onlyAbsent(2, 1))
}

// A leader and one agent put forward a dispatch that is wrong only where that
// agent meets a neighbour. The neighbour declines it, and a quorum approves.
func TestLeaderCannotMakeAnAgentAbsentWithADispatchThatItMustDecline(t *testing.T) {
	longtest.Medium(t)
	trap := forgery("a dispatch to decline", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		if genuine.Draft == nil {
			return nil
		}
		const index = 1
		story, accomplice := clone(genuine), traitor{f.w, f.w.agents[index]}
		f.w.corrupt(accomplice.party)
		d := story.Draft
		rep := clone(f.w.wiretap.reports[story.Inputs[index].Digest])
		rep.Result.Boundary.TieShadows[0]++
		rep.Sign(accomplice.secret(rep.Roster))
		d.Parts[index], d.Boundaries[index], d.Endorsements[index] = rep.Part(), rep.Result.Boundary, rep.Result.Endorsement
		d.Head.Parts = dispatch.PartsTree(d.Parts).Root()
		story.Sign(f.secret(rep.Roster))
		f.forged(story)
		stories := map[pool.Party]*signed.Round{}
		for _, n := range f.w.nodes {
			stories[n.party] = story
		}
		return stories
	})
	// The leader's core must not learn of the story, or it would give itself up.
	unaware := treachery("unaware", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			if name := message.Name(p.Message); p.To == t.party && (name == "Certificate" || name == "AgentStatus") {
				return nil
			}
			return []packet{p}
		}
	})
	s := punctual(byLeader(finalRound, trap), byLeader(finalRound, unaware))
	s.Regions = 10
	play(t, s, allSaved)
}
