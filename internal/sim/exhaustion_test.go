package sim

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/wire"
)

// Simulated links and processors have no limits, so most of these tests count
// the work that an attacker draws from honest parties.

// Replicas read only so many frames a second from an agent. If a liar could make
// it send more, its reports would queue behind them and its region be absent.
func TestReplicaCannotMakeAnAgentFloodTheOthers(t *testing.T) {
	const decoysEach = 100
	victim, liar := pool.Agent(1), pool.Replica(3)
	reflector := treachery("reflected headers", pool.ReplicaRole, func(t traitor) plot {
		number := uint64(protocol.MaxRounds)
		return func(p packet) []packet {
			packets := []packet{p}
			if round, ok := p.Message.(*protocol.Round); ok && p.To == t.party {
				for range decoysEach {
					number++
					h := protocol.Header{Roster: round.Header.Roster, Interval: round.Header.Interval, Round: number, Leader: liar.ID}
					h.Sign(t.secret(h.Roster))
					packets = append(packets, packet{From: liar, To: victim, Message: &protocol.Update{Header: h}})
				}
			}
			return packets
		}
	})
	s, reflected := punctual(Fault{Whom: Replicas(liar.ID), What: reflector}), 0
	s.Intervals, s.Tap = 1, func(from, to pool.Party, frame []byte) {
		if m, _ := protocol.Decode(frame, from.Role, to.Role); from == victim && to == pool.Replica(1) {
			if share, ok := m.(*protocol.Share); ok && share.Header.Leader == liar.ID {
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
			if round, ok := p.Message.(*protocol.Round); ok && p.To == t.party {
				need := &protocol.Need{Digests: []protocol.Hash{round.Inputs[0].Digest}}
				for range 100 {
					packets, asked = append(packets, t.to(t.w.replicas, need, &protocol.Challenge{})...), asked+4
				}
			}
			return packets
		}
	})
	s := punctual(Fault{At: Moment{Interval: 1}, Whom: Replicas(liar.ID), What: beggar})
	s.Tap = func(_, to pool.Party, frame []byte) {
		if name := protocol.PeekName(frame); to == liar && (name == "Materials" || name == "Answer") {
			answered++
		}
	}
	if play(t, s, allSaved); answered == 0 || answered > asked/10 {
		t.Errorf("%d requests drew %d answers", asked, answered)
	}
}

// The liar takes one replica as far ahead in terms as it will go, again and
// again, and takes no other part in elections.
func TestLiarCannotDriveTheHonestReplicasTermsApart(t *testing.T) {
	for _, longest := range []uint64{1, 1 << 4, 1 << 12, 1 << 38} {
		s := punctual(Fault{At: Moment{Interval: 1, Message: "Round"}, Whom: Replicas(3), What: pumpedTerms(longest)})
		s.Punctual, s.Intervals = false, 4
		play(t, s, allSaved)
	}
}

func pumpedTerms(longest uint64) Harm {
	return treachery("pumped terms", pool.ReplicaRole, func(t traitor) plot {
		t.w.denials = true
		return func(p packet) []packet {
			if _, raft := p.Message.(*protocol.Raft); raft {
				return nil
			}
			packets := []packet{p}
			status, ok := p.Message.(*protocol.Status)
			for jump := longest; ok && p.From == pool.Replica(1) && jump > 0; jump /= 2 {
				m := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(t.party.ID)), To: new(uint64(1)), Term: new(status.Term + jump)}
				packets = append(packets, packet{From: t.party, To: p.From, Message: &protocol.Raft{Data: must(proto.Marshal(m))}})
			}
			return packets
		}
	})
}

// The leader fills the others' logs to the brim and falls silent. Its entries
// cannot be compacted: they are not committed, or lie behind a refusal that is.
func TestLeaderCannotLeaveTheLogTooFullToUse(t *testing.T) {
	for _, committed := range []bool{true, false} {
		for _, count := range []uint64{511, 512, 1024} {
			s := punctual(Fault{At: Moment{Interval: 2, Message: "Round"}, Whom: Leader, What: stuffedLog(count, committed)})
			s.Punctual = false
			play(t, s, allSaved)
		}
	}
}

func stuffedLog(count uint64, committed bool) Harm {
	return treachery("stuffed log", pool.ReplicaRole, func(t traitor) plot {
		t.w.denials = true
		stuffed := map[pool.Party]bool{}
		return func(p packet) []packet {
			status, ok := p.Message.(*protocol.Status)
			if !ok || p.From != t.party || stuffed[p.To] {
				return nil
			}
			stuffed[p.To] = true
			m := &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(t.party.ID)), To: new(uint64(p.To.ID)),
				Term: &status.Term, Index: &status.LastIndex, LogTerm: &status.LastTerm,
			}
			for i := range count {
				m.Entries = append(m.Entries, &raftpb.Entry{Term: &status.Term, Index: new(status.LastIndex + 1 + i)})
			}
			anchor := t.refusal()
			anchor.Last += 1000 // so that nobody ever agrees with it
			if m.Entries[0].Data = wire.Encode(&protocol.Entry{Refusal: anchor}); committed {
				m.Commit = m.Entries[count-1].Index
			}
			return carrying(p, status, &protocol.Raft{Data: must(proto.Marshal(m))})
		}
	})
}

// Each update is right, but its number is as far ahead as the witnesses allow.
func TestLeaderCannotUseUpTheRoundNumbers(t *testing.T) {
	leaper := treachery("leaping rounds", pool.ReplicaRole, func(t traitor) plot {
		leaps := map[protocol.Header]*protocol.Round{}
		return func(p packet) []packet {
			h := headerOf(p.Message)
			if _, certificate := p.Message.(*protocol.Certificate); h == nil || certificate || p.From != t.party {
				return []packet{p}
			}
			if round, ok := p.Message.(*protocol.Round); ok && leaps[*h] == nil {
				leaps[*h] = clone(round)
				leaps[*h].Header.Round += protocol.MaxRoundJump - 2
				leaps[*h].Sign(t.secret(h.Roster))
			}
			switch leap := leaps[*h]; {
			case leap == nil:
				return []packet{p}
			case p.To.IsReplica():
				return carrying(p, leap)
			default:
				return carrying(p, cut(t.roster(h.Roster), leap, p.To))
			}
		}
	})
	s := punctual(byLeader(1, leaper))
	s.Punctual, s.Settings.DeadlineMs = false, 60_000
	if r := play(t, s, allSaved); r.Intervals[2].Rounds < 2*protocol.MaxRounds/protocol.MaxRoundJump {
		t.Errorf("the leader got only %d rounds certified", r.Intervals[2].Rounds)
	}
}

func TestAgentThatClaimsToRestartIsNotHelpedWithoutEnd(t *testing.T) {
	beggar, claims, notices := pool.Agent(1), uint64(0), uint64(0)
	restless := treachery("endless restarts", pool.AgentRole, func(t traitor) plot {
		return func(p packet) []packet {
			packets := []packet{p}
			for i := 0; i < 100 && protocol.Name(p.Message) == "Report"; i++ {
				claims++
				packets = append(packets, carrying(p, &protocol.Standing{Challenge: claims})...)
			}
			return packets
		}
	})
	s := punctual(Fault{At: Moment{Interval: 2}, Whom: Agents(0), What: restless})
	s.Tap = func(_, to pool.Party, frame []byte) {
		if to == beggar && protocol.PeekName(frame) == "Notice" {
			notices++
		}
	}
	if play(t, s, carriesOn); notices > claims/10 {
		t.Errorf("%d claims drew %d notices", claims, notices)
	}
}
