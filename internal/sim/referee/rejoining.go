package referee

import (
	"fmt"
	"maps"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// rejoining checks promise 7: a party that has restarted, on whatever disk,
// catches up before it votes or answers.
type rejoining struct {
	owes  map[pool.Party]uint64 // what an honest majority held when the party started
	holds map[pool.Party]uint64
	votes map[ballot]uint64
}

// A ballot is one replica's vote in one Raft term.
type ballot struct {
	voter pool.Party
	term  uint64
}

func newRejoining() *rejoining {
	return &rejoining{owes: map[pool.Party]uint64{}, holds: map[pool.Party]uint64{}, votes: map[ballot]uint64{}}
}

func (c *rejoining) check(f *facts, observation any) error {
	switch o := observation.(type) {
	case Started:
		c.owes[o.Party], c.holds[o.Party] = f.common(f.held), 0
	case Obeyed:
		c.holds[o.Agent] = o.Notice.Latest.Last()
	case Served:
		c.holds[o.Replica] = max(c.holds[o.Replica], o.Record.Outcome.Last())
	case Answered:
		return c.checkCaughtUp(f, o.Replica, "answered a read")
	case Said:
		return c.checkSaid(f, o)
	}
	return nil
}

func (c *rejoining) checkSaid(f *facts, said Said) error {
	switch m := said.Message.(type) {
	case *protocol.Report, *protocol.SealShare, *protocol.Pledge, *protocol.Countersignature, *protocol.Update, *protocol.Final:
		return c.checkCaughtUp(f, said.From, "sent a "+protocol.Name(m))
	case *protocol.Raft:
		var r raftpb.Message
		if proto.Unmarshal(m.Data, &r) != nil || r.GetReject() || !f.honest(said.From) {
			return nil
		}
		switch r.GetType() {
		case raftpb.MsgVote:
			return c.checkVote(f, ballot{said.From, r.GetTerm()}, r.GetFrom())
		case raftpb.MsgVoteResp:
			return c.checkVote(f, ballot{said.From, r.GetTerm()}, r.GetTo())
		case raftpb.MsgAppResp:
			return c.checkCaughtUp(f, said.From, "acknowledged an entry")
		}
	}
	return nil
}

// checkVote lets a replica forget a vote that came to nothing: it is a second
// vote for the same term that counts, once both candidates have led.
func (c *rejoining) checkVote(f *facts, b ballot, candidate uint64) error {
	if other, ok := c.votes[b]; ok && other != candidate && f.honest(pool.Replica(int(other))) && pool.Replica(int(other)) != b.voter {
		return fmt.Errorf("%s voted for replicas %d and %d in term %d", b.voter, other, candidate, b.term)
	}
	c.votes[b] = candidate
	return c.checkCaughtUp(f, b.voter, "voted")
}

func (c *rejoining) checkCaughtUp(f *facts, p pool.Party, deed string) error {
	if f.honest(p) && !f.overrun() && c.holds[p] < c.owes[p] {
		return fmt.Errorf("%s %s while it held %d intervals, and %d were settled before it started", p, deed, c.holds[p], c.owes[p])
	}
	return nil
}

// reads checks that a read reflects every outcome that anyone had seen before
// it began. The ledger only grows, so that is all that linearizability asks.
//
// A replica that denies what it has signed can hide an outcome from a majority
// that it is part of, until an honest majority holds that outcome.
type reads struct {
	settled map[int]uint64 // when each read began
	held    map[int]ledgers
}

func newReads() *reads { return &reads{map[int]uint64{}, map[int]ledgers{}} }

func (c *reads) check(f *facts, observation any) error {
	switch o := observation.(type) {
	case Asked:
		c.settled[o.Read], c.held[o.Read] = f.settled, maps.Clone(f.held)
	case Answered:
		floor := c.settled[o.Read]
		if f.Denies() {
			floor = f.common(c.held[o.Read])
		}
		if f.honest(o.Replica) && !f.overrun() && o.Latest < floor {
			return fmt.Errorf("%s answered %d to a read that began after interval %d was settled", o.Replica, o.Latest, floor)
		}
	}
	return nil
}
