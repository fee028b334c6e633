package replica

import (
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/node/volumes"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// Whole pools are played in package sim. These tests hand one witness what no honest
// party would send, and see what it signs and whom it blames.

var leader1, peer2, self3 = pool.Replica(1), pool.Replica(2), pool.Replica(3)

// A bench is replica 3 in a pool of four agents. The test plays everybody else.
type bench struct {
	*testing.T
	*Replica
	p      *pooltest.Pool
	run    *pooltest.Run
	now    time.Time
	stored map[string][]byte
	ledger *ledger.Ledger

	status    message.ReplicaStatus // the replica's newest
	served    uint64                // the newest read that it has served
	unvouched uint64
	noticed   uint64

	peersAnchored bool // they have heard the agents, as in any pool that is running
	// These are all since the last call of forget.
	sent   []message.Envelope
	events []machine.Event
}

// started returns a replica that is recovering, just after interval 1 has opened.
func started(t *testing.T, stored map[string][]byte) *bench {
	return startedIn(t, pooltest.New(4, 3), stored)
}

func startedIn(t *testing.T, p *pooltest.Pool, stored map[string][]byte) *bench {
	b := &bench{T: t, p: p, stored: stored}
	b.now = b.p.Pool.Current().Settings.Opening(1).Add(time.Second)
	var err error
	if b.ledger, err = ledger.Open(disktest.New()); err != nil {
		t.Fatal(err)
	}
	b.restart()
	return b
}

// ready returns a witness of turn 1 that holds every region's opening report.
func ready(t *testing.T) *bench { return readyIn(t, pooltest.New(4, 3)) }

func readyIn(t *testing.T, p *pooltest.Pool) *bench {
	b := startedIn(t, p, Founded())
	b.peersAnchored = true
	b.heartbeat()
	b.send(leader1, b.statusOfPeer(1))
	b.open()
	return b
}

// readyWithout returns a witness in interval 2, which some regions have not opened.
func readyWithout(t *testing.T, absent ...int) *bench {
	b := ready(t).close()
	b.countersigns(b.run.Final())
	b.commit(b.run.Save())
	b.open(absent...)
	return b
}

func newSigner(p *pooltest.Pool, id int, stored map[string][]byte) *signer.Replica {
	return must(signer.NewReplica(signer.Config{ID: id, Pool: p.Pool, Keys: pool.Keyring{p.Secret(pool.Replica(id))}, Random: rand.Reader, Stored: stored}))
}

func (b *bench) restart() {
	var err error
	b.Replica, err = New(Config{Signer: newSigner(b.p, 3, b.stored), Stored: maps.Clone(b.stored), History: b.ledger, VaultFiles: volumes.Open(disktest.New()), Solve: (*coordinator.Solver).Solve})
	if err != nil {
		b.Fatal(err)
	}
	b.step()
}

// step steps the replica, and does all that it asks, until it has no more jobs.
func (b *bench) step() {
	out := b.Step(b.now)
	maps.Copy(b.stored, out.Store)
	maps.DeleteFunc(b.stored, func(_ string, value []byte) bool { return value == nil })
	if err := b.ledger.Append(out.Append...); err != nil {
		b.Fatal(err)
	}
	for _, e := range out.Send {
		message.Size(e.Message) // a link would crash on what the signer has refused to make
	}
	b.sent, b.events, b.served = append(b.sent, out.Send...), append(b.events, out.Events...), max(b.served, out.Read)
	b.unvouched = max(b.unvouched, out.Unvouched)
	b.noticed = max(b.noticed, out.Noticed)
	if status := sent[message.ReplicaStatus](b); status != nil {
		b.status = *status
	}
	for _, job := range out.Jobs {
		job.RunNow()
	}
	if len(out.Jobs) > 0 {
		b.step()
	}
}

// deliver passes a message on as a link would.
func (b *bench) deliver(from pool.Party, m message.Message) {
	decoded, err := message.Decode(message.Encode(m), from.Role, pool.ReplicaRole)
	if err != nil {
		b.Fatal(err)
	}
	b.Receive(b.now, from, decoded)
}

func (b *bench) send(from pool.Party, messages ...message.Message) {
	for _, m := range messages {
		b.deliver(from, m)
	}
	b.step()
}

// statusOfPeer is that of a peer which stands where the replica does, in some turn.
func (b *bench) statusOfPeer(turn uint64) *message.ReplicaStatus {
	s := &message.ReplicaStatus{Progress: b.status.Progress, Follows: true, Founded: b.status.Founded, Anchored: b.peersAnchored, Echo: b.status.Probe}
	if s.Turn = turn; turn > 0 {
		s.NewView = *b.p.NewView(turn)
	}
	return s
}

func (b *bench) heartbeat() {
	b.deliver(leader1, b.statusOfPeer(b.status.Turn))
	b.send(peer2, b.statusOfPeer(b.status.Turn))
}

// wait lets time pass, in which the peers stay in touch.
func (b *bench) wait(d time.Duration) *bench {
	for end := b.now.Add(d); b.now.Before(end); {
		b.now = b.now.Add(limits.Heartbeat)
		b.heartbeat()
	}
	return b
}

func (b *bench) forget() { b.sent, b.events = nil, nil }

func (b *bench) open(absent ...int) {
	b.run = b.p.Open(absent...)
	for i, e := range b.run.Equivalents {
		if e != nil {
			b.deliver(pool.Agent(i+1), e)
		}
	}
	b.report()
	for i, t := range b.run.Topologies {
		if t.Lines != nil {
			b.deliver(pool.Agent(i+1), t.Lines) // the opening report has made the replica ask
		}
	}
	b.forget()
}

// report has every region that is present send its newest report.
func (b *bench) report() {
	for _, rep := range b.run.Reports {
		if rep != nil {
			b.deliver(pool.Agent(rep.Region), rep)
		}
	}
	b.step()
}

// show has every region that is present show a header.
func (b *bench) show(h signed.Header) {
	for _, rep := range b.run.Reports {
		if rep != nil {
			b.deliver(pool.Agent(rep.Region), &message.Share{Header: h})
		}
	}
	b.step()
}

// countersigns has the leader send a round or a proposal, and the agents show it.
func (b *bench) countersigns(m message.Message) bool {
	h := header(m)
	b.deliver(pool.Replica(h.Leader), m)
	b.show(h)
	return b.signed(m)
}

func header(m message.Message) signed.Header {
	if rd, ok := m.(*signed.Round); ok {
		return rd.Header
	}
	return m.(*signed.Proposal).Header
}

func (b *bench) signed(m message.Message) bool {
	s, h := sent[signed.Countersignature](b), header(m)
	return s != nil && s.Header == h.Digest()
}

// play runs one honest round.
func (b *bench) play() *bench {
	rd := b.run.Round()
	if !b.countersigns(rd) {
		b.Fatalf("the witness did not sign honest round %d: %v", rd.Header.Round, b.events)
	}
	return b.answer(rd)
}

// answer has a round certified and answered.
func (b *bench) answer(rd *signed.Round) *bench {
	b.run.Answer(rd)
	b.deliver(leader1, b.run.Certificate)
	b.report()
	return b
}

// close runs honest rounds until every region has shown its result.
func (b *bench) close() *bench {
	for !b.run.Closed() {
		b.play()
	}
	return b
}

// commit shows the replica an outcome, and moves on to when the next interval has opened.
func (b *bench) commit(o *signed.Outcome) {
	if b.send(peer2, o.Summary()); b.ledger.Last() != o.Last() {
		b.Fatalf("interval %d is not committed: %v", o.Last(), b.events)
	}
	b.now = b.p.Pool.Current().Settings.Opening(o.Last() + 1).Add(time.Second)
	b.heartbeat()
}

// amend gives a party new keys, and tells the replica. If that party is a replica, the first turn of the new keys begins.
func (b *bench) amend(party pool.Party) {
	b.send(peer2, &message.Amendments{List: []*pool.Amendment{b.p.Rotate(party)}})
	if party.IsReplica() {
		b.send(leader1, b.statusOfPeer(b.p.Turn(1)))
	}
}

// changed is a round after a change, signed by the leader that it then names.
func (b *bench) changed(rd *signed.Round, change func(*signed.Round)) *signed.Round {
	rd = pooltest.Copy(rd)
	change(rd)
	return b.run.Sign(rd)
}

// sent is the last message of a type that the replica has sent, or nil.
func sent[T any](b *bench) *T {
	for _, e := range slices.Backward(b.sent) {
		if m, ok := any(e.Message).(*T); ok {
			return m
		}
	}
	return nil
}

// says reports whether there has been an event of a kind that mentions some words.
func (b *bench) says(kind machine.EventKind, words string) bool {
	return slices.ContainsFunc(b.events, func(e machine.Event) bool { return e.Kind == kind && strings.Contains(e.Detail, words) })
}

// objects sees that the witness does not sign a round, and within a few seconds is
// done with its leader for a reason. Naming the reason keeps one check from standing
// in for another that has been removed.
func (b *bench) objects(m message.Message, reason string) {
	b.Helper()
	if b.countersigns(m) || b.wait(3*time.Second).signed(m) || !b.says(machine.Deposed, reason) {
		b.Errorf("signed: %t. Want an objection that %q, got %v", b.signed(m), reason, b.events)
	}
}

func (b *bench) bars(party pool.Party) bool { return slices.Contains(b.status.Barred, party) }

func ballot(turn, round uint64) signed.Ballot { return signed.Ballot{Turn: turn, Round: round} }
