package agent

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// query is by a run of region 2's agent that found its disk at a count. If the run has counted further, it has a note of that.
func (b *bench) query(run, found, counted uint64, earlier ...signed.Stretch) *signed.Query {
	roster, secret := b.p.Pool.Current(), b.p.Secret(pool.Agent(2))
	q := &signed.Query{Region: 2, Version: roster.Version, Run: run, Found: signed.Revision{Version: roster.Version, Count: found}}
	q.Lineage = signed.Lineage{Newest: signed.Revision{Version: roster.Version, Count: counted}, Runs: earlier}
	if counted > found {
		q.Lineage.Runs = append([]signed.Stretch{{Run: run, From: found + 1}}, earlier...)
		q.Note = &signed.RevisionNote{Region: 2, Revision: q.Lineage.Newest, Run: run, Author: run}
		q.Note.Signature = secret.Sign(q.Note.Digest(roster))
		q.Signature = secret.Sign(q.Digest(roster))
	}
	return q
}

func queries(list ...*signed.Query) *message.Queries { return &message.Queries{List: list} }

// expectReply has the agent asked, after a pause. It must show a note, or else sign a reply.
func (b *bench) expectReply(q *signed.Query, lacked *signed.RevisionNote) {
	b.Helper()
	b.now = b.now.Add(limits.Retry)
	b.send(1, queries(q))
	if sent[message.Replies](b) == nil {
		b.Fatal("the agent does not reply")
	}
	got, roster := sent[message.Replies](b).List[0], b.p.Pool.Current()
	if lacked != nil && (got.Lacked == nil || *got.Lacked != *lacked) ||
		lacked == nil && !roster.Member(pool.Agent(1)).Keys.Message.Verify(q.ReplyDigest(roster), got.Signature) {
		b.Fatalf("the agent shows %+v, want %+v", got.Lacked, lacked)
	}
}

// The agent never catches up here, as after a blackout.
func TestAnAgentKeepsAnothersNoteThroughARestart(t *testing.T) {
	b := started(t)
	older, newest := b.query(1, 5, 6), b.query(1, 5, 7)
	b.expectReply(newest, nil)
	b.expectReply(older, nil) // a replay
	b.restart()
	b.expectReply(b.query(2, 6, 6), newest.Note)
	b.expectReply(b.query(2, 7, 7, signed.Stretch{Run: 1, From: 6}), nil)
}

// Runs 1 and 2 counted to 9 on one copy of the disk, and a liar kept their queries back. Run 3 had revision 6 confirmed on an older copy.
func TestANoteThatWasKeptBackDoesNotDisplaceAConfirmedOne(t *testing.T) {
	b := started(t)
	first := signed.Stretch{Run: 1, From: 6}
	confirmed, disguised := b.query(3, 5, 6), b.query(2, 8, 9, first)
	b.expectReply(confirmed, nil)
	b.expectReply(b.query(1, 5, 8), confirmed.Note)
	b.expectReply(b.query(2, 8, 9, first), confirmed.Note)
	disguised.Lineage.Runs = nil
	if b.send(1, queries(disguised)); !b.notes(machine.Rejected) {
		t.Error("a replica has changed a query's lineage")
	}
	b.expectReply(b.query(4, 9, 9, signed.Stretch{Run: 2, From: 9}, first), confirmed.Note)
}

func TestAnAgentRepliesOnlyOnceTheNoteIsStoredAndCannotBeKeptWriting(t *testing.T) {
	b := ready(t)
	const steps, step = 100, 10 * time.Millisecond
	writes := 0
	for count := range uint64(steps) {
		b.now = b.now.Add(step)
		q := b.query(1, 0, count+1)
		delete(b.stored, keptKey(2))
		b.send(1, queries(q))
		if b.stored[keptKey(2)] != nil {
			writes++
		} else if sent[message.Replies](b) != nil {
			t.Fatal("the agent replied before it had stored the note")
		}
	}
	if most := int(steps*step/limits.Retry) + 1; writes == 0 || writes > most {
		t.Errorf("the agent wrote %d times in a second", writes)
	}
}

func TestAReplicaCannotFillAnAgentsLineWithReplies(t *testing.T) {
	b := ready(t)
	replies, q := 0, b.query(1, 5, 5)
	for range 1000 {
		if b.send(1, queries(q)); sent[message.Replies](b) != nil {
			replies++
		}
	}
	if replies != 2*limits.QueriesAtOnce(4) {
		t.Errorf("the agent sent %d replies at once", replies)
	}
	if b.Receive(b.now, 2, queries(q)); len(b.keeping.replicas[2].owed) == 0 {
		t.Error("one replica has used up another's ration")
	}
}

func TestAnAgentThatLacksItsKeyDoesNotReply(t *testing.T) {
	b := ready(t)
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(1))}})
	if b.send(1, queries(b.query(1, 5, 5))); sent[message.Replies](b) != nil {
		t.Error("the agent replies")
	}
}

func TestAnAgentPassesOverAQueryOfAnotherRoster(t *testing.T) {
	b := ready(t)
	q := b.query(1, 5, 6)
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(3))}}, queries(q))
	if sent[message.Replies](b) != nil || b.notes(machine.Rejected) {
		t.Error("the agent replies, or blames a replica that is only behind")
	}
}

func TestAnAgentGivesTheReplicasItsNotesOnANewLinkAndAfterAnAmendment(t *testing.T) {
	b := started(t)
	b.expectReply(b.query(1, 5, 6), nil)
	shares := func(within time.Duration) (n int) {
		for range within / limits.IdleHeartbeat {
			b.now = b.now.Add(limits.IdleHeartbeat)
			if b.send(1); sent[message.Notes](b) != nil {
				n++
			}
		}
		return n
	}
	if n := shares(3 * limits.ShareNotes); n != 0 {
		t.Errorf("it sent its notes %d times to a replica that had brought them", n)
	}
	b.link(1)
	if n := shares(2 * time.Second); n != 1 {
		t.Errorf("it sent its notes %d times on a new link", n)
	}
	b.link(1)
	if shares(2*time.Second) != 0 || shares(limits.ShareNotes) != 1 {
		t.Error("a replica that keeps linking is not made to wait")
	}
	b.send(1, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(pool.Agent(3))}})
	if n := shares(2 * limits.ShareNotes); n != 1 {
		t.Errorf("it sent its notes %d times after an amendment", n)
	}
}

func TestAnAgentForgetsTheNoteOfARegionThatHasLeft(t *testing.T) {
	b := started(t)
	b.expectReply(b.query(1, 5, 6), nil)
	if b.send(1, &message.Amendments{List: b.p.Readmit(2)}); b.stored[keptKey(2)] != nil {
		t.Error("the note is still on its disk")
	}
	q := b.query(2, 0, 0)
	q.Found = signed.Revision{}
	b.expectReply(q, nil)
}

// busy returns an agent that replica 1 has had check as many queries as it will at once.
func busy(t *testing.T) *bench {
	b := ready(t)
	b.keeping.replicas[1].checks = timer.Ration(time.Hour)
	return b
}

func forged(q *signed.Query) *signed.Query {
	q.Note.Signature[0]++
	return q
}

func TestABusyAgentWaitsForAMajorityToBringAQueryButChecksOneThatComesAgain(t *testing.T) {
	for _, second := range []int{1, 2} {
		b := busy(t)
		q := b.query(1, 5, 6)
		if b.send(1, queries(q)); b.stored[keptKey(2)] != nil {
			t.Fatal("the agent does not wait")
		}
		if b.send(second, queries(q)); b.stored[keptKey(2)] == nil {
			t.Errorf("the agent does not keep the note once replica %d brings it", second)
		}
	}
}

func TestAMinorityOfTheReplicasCannotHaveAForgedNoteKept(t *testing.T) {
	b := busy(t)
	b.keeping.replicas[2].checks = timer.Ration(time.Hour)
	b.send(2, queries(b.query(1, 5, 6)))
	q := forged(b.query(1, 5, 6))
	if b.send(1, queries(q), queries(q), queries(q)); !b.notes(machine.Rejected) || b.stored[keptKey(2)] != nil {
		t.Error("one replica has passed for a majority")
	}
}

func TestAnAgentThatHasYetToRejoinChecksEveryQueryItself(t *testing.T) {
	b := started(t)
	b.keeping.replicas[1].checks = timer.Ration(time.Hour)
	for id := 1; id <= 3; id++ {
		if b.send(id, queries(forged(b.query(1, 5, 6)))); !b.notes(machine.Rejected) || b.stored[keptKey(2)] != nil {
			t.Fatal("the agent went by replicas that may be retired")
		}
	}
}

func TestANoteThatAMajorityOfTheReplicasMadeUpKeepsNoRegionOut(t *testing.T) {
	b := busy(t)
	q := forged(b.query(1, 5, 9))
	b.send(1, queries(q))
	if b.send(2, queries(q)); b.stored[keptKey(2)] == nil {
		t.Fatal("the agent checks what a majority have brought")
	}
	b.expectReply(b.query(2, 5, 5), nil)
}
