package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/outbox"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// wide returns a witness that holds the opening reports of four regions of a thousand buses.
func wide(t *testing.T) *bench {
	b := started(t, Founded())
	b.p = pooltest.New(4, 1000)
	b.restart()
	b.heartbeat()
	b.send(leader1, b.statusOfPeer(1))
	b.open()
	return b
}

// padded is region 1's answer to a round. It watches every line, and has so many rows of slopes.
// A thousand take 4 MB.
func (b *bench) padded(h signed.Header, rows int) *signed.Report {
	return b.run.Alter(0, func(rep *signed.Report) {
		rep.Round, rep.Answers = h.Round, h.Digest()
		v := &rep.Values
		v.Residuals, v.Monitored, v.Slopes, v.Bids = new(model.Residuals), nil, nil, nil
		for _, line := range b.it.roster.Agents[0].Territory.Lines {
			v.Monitored = append(v.Monitored, model.Limit{Branch: line, LowMW: -1, HighMW: 1})
		}
		v.BaseMW = make([]float64, len(b.run.Equivalents[0].Network.Buses)+len(v.Monitored))
		for row := range rows {
			v.Slopes = append(v.Slopes, v.BaseMW[row:])
		}
	})
}

func TestAnAgentCannotFillAReplicaByPaddingItsAnswers(t *testing.T) {
	b := wide(t)
	h := b.run.Round().Header
	for h.Round = 1; h.Round <= 12; h.Round, h.Parent = h.Round+1, h.Digest() {
		h.Sign(b.p.Secret(leader1))
		b.deliver(leader1, b.run.Certify(h))
		answer := b.padded(h, 1000)
		if b.send(pool.Agent(1), answer); b.it.reports.Find(answer.Digest()) == nil {
			t.Fatalf("its answer to round %d was not taken: %v", h.Round, b.events)
		}
	}
	held := 0
	for _, rep := range b.it.reports.Of(0) {
		held += wire.Measure(rep.Report).Memory
	}
	if share := limits.PeerShare(b.it.roster); held > 2*share {
		t.Errorf("the replica holds %d bytes of one agent's answers, whose share is %d", held, share)
	}
}

// A replica encodes what it lends in its own loop, and the asker need not even read it.
func TestAFewBytesOfRequestsCannotKeepAReplicaEncoding(t *testing.T) {
	requests := map[string]func(*signed.Report) message.Message{
		"by digest": func(rep *signed.Report) message.Message {
			return &message.GetByDigest{Digests: []pool.Hash{rep.Digest()}}
		},
		"by region": func(*signed.Report) message.Message { return &message.GetAnswers{Interval: 1, Regions: []int{1}} },
	}
	for name, request := range requests {
		b := wide(t)
		h := b.run.Round().Header
		large := b.padded(h, 1000)
		b.deliver(leader1, b.run.Certify(h))
		b.send(pool.Agent(1), large)
		b.forget()
		for range 100 {
			b.now = b.now.Add(10 * time.Millisecond)
			b.send(leader1, b.statusOfPeer(1), request(large))
		}
		lent := 0
		for _, e := range b.sent {
			if _, ok := e.Message.(*signed.Objects); ok && e.To == leader1 {
				lent += message.Size(e.Message)
			}
		}
		if lent == 0 || lent > 35*megabyte {
			t.Errorf("requests %s drew %d bytes in a second", name, lent)
		}
	}
}

// A large report is passed on before it can be read, so whoever does that cannot answer for it.
func TestAnAgentsGarbageIsNotPutDownToTheReplicaThatPassesItOn(t *testing.T) {
	b := started(t, Founded())
	b.heartbeat()
	b.run = b.p.Open()
	b.send(pool.Agent(1), b.run.Equivalents[0])
	b.send(pool.Agent(2), b.run.Equivalents[1])
	garbage := b.run.Alter(0, func(rep *signed.Report) { rep.Values.BaseMW = nil })
	b.send(peer2, &signed.Objects{Reports: []*signed.Report{garbage, b.run.Reports[1]}})
	var blamed []pool.Party
	for _, e := range b.events {
		if e.Kind == machine.Rejected {
			blamed = append(blamed, e.Party)
		}
	}
	if len(blamed) != 1 || blamed[0] != pool.Agent(1) {
		t.Errorf("it is put down to %v", blamed)
	}
	if b.it.reports.Newest(1) == nil {
		t.Error("the honest report behind it was dropped")
	}
}

// A link drops a frame that it holds already, so the asker shuffles its requests.
func TestAPeerThatAsksAndNeverReadsCannotFillAQueue(t *testing.T) {
	b := wide(t)
	var digests []pool.Hash
	h := b.run.Round().Header
	for h.Round = 1; h.Round <= 20; h.Round, h.Parent = h.Round+1, h.Digest() {
		h.Sign(b.p.Secret(leader1))
		b.deliver(leader1, b.run.Certify(h))
		answer := b.padded(h, 25)
		b.send(pool.Agent(1), answer)
		digests = append(digests, answer.Digest())
	}
	queued, random := 0, rand.New(rand.NewPCG(1, 2))
	link := outbox.New(limits.QueueBytes(b.p.Pool.Current()), func(frame []byte, fate outbox.Fate) {
		if fate == outbox.Queued {
			queued += len(frame)
		}
	})
	for range 20 {
		b.forget()
		b.now = b.now.Add(limits.Heartbeat)
		random.Shuffle(len(digests), func(i, j int) { digests[i], digests[j] = digests[j], digests[i] })
		b.send(peer2, b.statusOfPeer(1), &message.GetByDigest{Digests: digests})
		for _, e := range b.sent {
			if e.To == peer2 {
				_ = link.Push(message.Encode(e.Message), outbox.RouteOf(e.Message))
			}
		}
	}
	if queued < megabyte || queued > outbox.SpareBytes+2*megabyte {
		t.Errorf("%d bytes wait for it", queued)
	}
}

func TestAForgerHasNoHistoryHeldWhileItRests(t *testing.T) {
	b := wide(t)
	forged := &machine.Record{Outcome: *b.p.NextDispatch()}
	batch := offer(slices.Repeat([]*machine.Record{forged}, limits.FetchBytes/message.Size(&forged.Outcome)-1)...)
	before := liveHeap()
	for range 3 {
		b.send(leader1, batch)
	}
	if grown := liveHeap() - before; grown > megabyte || !b.says(machine.Rejected, "") {
		t.Errorf("the replica holds %.0f bytes more, and says %v", grown, b.events)
	}
}

func TestNobodyCanFillAReplicasLineByAskingForOldAmendments(t *testing.T) {
	b := wide(t)
	for range 20 {
		b.amend(pool.Agent(2))
	}
	for from, claim := range map[pool.Party]message.Message{pool.Agent(1): new(message.AgentStatus), peer2: new(message.ReplicaStatus)} {
		b.forget()
		for range 100 {
			b.now = b.now.Add(limits.Heartbeat)
			b.send(from, claim)
		}
		bytes := 0
		for _, e := range b.sent {
			if _, ok := e.Message.(*message.Amendments); ok && e.To == from {
				bytes += message.Size(e.Message)
			}
		}
		if bytes == 0 || limits.TransferTime(bytes) > 5*time.Second {
			t.Errorf("in ten seconds %s was sent %d bytes of them", from, bytes)
		}
	}
}

// It can sign any number of proofs against itself, and each took the loop a tenth of a second.
func TestABarredReplicaCannotKeepTheLoopReadingItsProofs(t *testing.T) {
	b := wide(t)
	ballast := &attack.Ballast{Roster: b.p.Pool.Current(), From: leader1, Secret: b.p.Secret(leader1), Interval: 1, Turn: 1}
	if b.send(leader1, ballast.Confession()); !b.bars(leader1) {
		t.Fatal("it is not barred")
	}
	again := ballast.Confession()
	again.Round.Header.Signature[0]++ // so that reading it would show
	b.forget()
	if b.send(leader1, again); b.says(machine.Rejected, "") {
		t.Error("its next proof was read")
	}
}

func TestAHeavyRoundIsNeitherKeptForLaterNorLentBack(t *testing.T) {
	b := wide(t)
	roster := b.p.Pool.Current()
	heavy := func(turn uint64) *signed.Round {
		ballast := &attack.Ballast{Roster: roster, From: leader1, Secret: b.p.Secret(leader1), Interval: b.it.number, Turn: turn}
		list := ballast.For(peer2)
		return list[slices.IndexFunc(list, func(m message.Message) bool { return message.Name(m) == "Round" })].(*signed.Round)
	}
	b.send(leader1, heavy(1+uint64(len(roster.Replicas))))
	if len(b.receiver.ahead) > 0 {
		t.Error("a heavy round waits for its turn")
	}
	rd := heavy(1)
	b.send(leader1, rd)
	b.forget()
	b.send(leader1, &message.GetByDigest{Digests: []pool.Hash{rd.Header.Digest()}})
	if b.it.roundStore.Find(rd.Header.Digest()).Body == nil || sent[signed.Round](b.wait(limits.Heartbeat)) != nil {
		t.Error("a round in its turn is not kept, or is sent back to its leader")
	}
}
