package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Simulated links and processors have no limits, so most of these tests count
// the work that an attacker draws from honest parties.

// Replicas read only so many frames a second from an agent. If a liar could make
// it send more, its reports would queue behind them and its region be absent.
func TestReplicaCannotMakeAnAgentFloodTheOthers(t *testing.T) {
	const decoysEach = 100
	victim, liar := pool.Agent(1), pool.Replica(3)
	reflector := treachery("reflected headers", pool.ReplicaRole, func(t traitor) plot {
		number := uint64(limits.MaxRounds)
		return func(p packet) []packet {
			packets := []packet{p}
			if round, ok := p.Message.(*signed.Round); ok && p.To == t.party {
				for range decoysEach {
					number++
					h := signed.Header{Roster: round.Header.Roster, Interval: round.Header.Interval, Turn: 3, Round: number, Leader: liar.ID}
					t.signInChain(&h)
					packets = append(packets, packet{From: liar, To: victim, Message: &signed.Update{Header: h}})
				}
			}
			return packets
		}
	})
	s, reflected := punctual(Fault{Whom: Replicas(liar.ID), What: reflector}), 0
	s.Intervals, s.Tap = 1, func(from, to pool.Party, frame []byte) {
		if m, _ := message.Decode(frame, from.Role, to.Role); from == victim && to == pool.Replica(1) {
			if share, ok := m.(*message.Share); ok && share.Header.Leader == liar.ID {
				reflected++
			}
		}
	}
	if play(t, s, allSaved); reflected == 0 || reflected > 2*decoysEach {
		t.Errorf("the agent passed on %d of the liar's headers", reflected)
	}
}

func TestSmallRequestsDoNotDrawLargeAnswersWithoutEnd(t *testing.T) {
	liar, asked, answered := pool.Replica(3), 0, 0
	beggar := treachery("endless requests", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			packets := []packet{p}
			if round, ok := p.Message.(*signed.Round); ok && p.To == t.party {
				need := &message.GetByDigest{Digests: []pool.Hash{round.Inputs[0].Digest}}
				for range 100 {
					packets, asked = append(packets, t.to(t.w.replicas, need, &message.Fetch{Interval: 1})...), asked+4
				}
			}
			return packets
		}
	})
	s := punctual(Fault{At: Moment{Interval: 1}, Whom: Replicas(liar.ID), What: beggar})
	s.Tap = func(_, to pool.Party, frame []byte) {
		if name := message.PeekName(frame); to == liar && (name == "Objects" || name == "Records") {
			answered++
		}
	}
	if play(t, s, allSaved); answered == 0 || answered > asked/10 {
		t.Errorf("%d requests drew %d answers", asked, answered)
	}
}

// The liar tells one replica, again and again, of turns far ahead.
func TestLiarCannotDriveTheHonestReplicasTermsApart(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, longest := range []uint64{1, 1 << 4, 1 << 12, 1 << 35} {
		s := punctual(Fault{At: Moment{Interval: 1, Message: "Round"}, Whom: Next(2), What: pumpedTerms(longest)})
		s.Intervals = 4
		play(t, s, allSaved, keepsItsLeader)
	}
}

func pumpedTerms(longest uint64) Harm {
	return treachery("pumped terms", pool.ReplicaRole, func(t traitor) plot {
		return func(p packet) []packet {
			status, ok := p.Message.(*message.ReplicaStatus)
			if !ok || p.To != t.w.leader().party || p.From != t.party {
				return []packet{p}
			}
			s, roster := *status, t.w.pool.Current()
			s.NewView = attack.WithViewChange(s.NewView, signed.SignViewChange(roster, s.Turn+longest, t.party.ID, t.secret(roster.Hash)))
			return carrying(p, &s)
		}
	})
}

// Each update is right, but its number is as far ahead as the agents allow.
func TestLeaderCannotUseUpTheRoundNumbers(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, harm := range []Harm{Leaper, Spendthrift} {
			s := punctual(byLeader(1, harm))
			s.Replicas, s.Owed = replicas, true
			play(t, s, allSaved)
			s.Settings.DeadlineMs, s.Settings.PeriodMs = 2*s.Settings.DeadlineMs, 2*s.Settings.PeriodMs // so that its share holds enough rounds
			rounds := play(t, s, allSaved).Intervals[2].Rounds
			if replicas == 3 && harm.name == Leaper.name && rounds < 2*limits.MaxRounds/limits.MaxRoundJump {
				t.Errorf("the leader got only %d rounds certified", rounds)
			}
		}
	})
}

func TestAgentThatClaimsToRestartIsNotHelpedWithoutEnd(t *testing.T) {
	beggar, claims, notices := pool.Agent(1), uint64(0), uint64(0)
	restless := treachery("endless restarts", pool.AgentRole, func(t traitor) plot {
		return func(p packet) []packet {
			packets := []packet{p}
			for i := 0; i < 100 && message.Name(p.Message) == "Report"; i++ {
				claims++
				packets = append(packets, carrying(p, &message.AgentStatus{Challenge: claims})...)
			}
			return packets
		}
	})
	s := punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: restless})
	s.Tap = func(_, to pool.Party, frame []byte) {
		if to == beggar && message.PeekName(frame) == "Decision" {
			notices++
		}
	}
	if play(t, s, carriesOn); notices > claims/10 {
		t.Errorf("%d claims drew %d notices", claims, notices)
	}
}
