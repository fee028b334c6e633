package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestWhatALeaderNamesAsAReportIsTakenOnlyAsOne(t *testing.T) {
	b := ready(t)
	standIn, next := &model.EmptyStandIn(77).Frozen, b.p.NextDispatch()
	named := []pool.Hash{dispatch.StandInDigest(standIn), next.Digest()}
	b.send(leader1, b.changed(b.run.Round(), func(rd *signed.Round) { rd.Inputs[0].Digest, rd.Inputs[1].Digest = named[0], named[1] }))
	if need := sent[message.GetByDigest](b); need == nil || !slices.Equal(need.Digests, named) {
		t.Fatalf("the witness asks for %v", need)
	}
	b.send(leader1, &signed.Objects{StandIns: []*model.Frozen{standIn}}, &dispatch.Body{Head: *next.Head, Parts: next.Parts})
	if b.dispatchStore.StandIn(named[0]) != nil || b.dispatchStore.Dispatch(named[1]) != nil {
		t.Error("it has stored what it asked for as a report")
	}
	if b.send(peer2, b.statusOfPeer(2)); b.peers.find(leader1).requests.wants(reportKind, named[0]) {
		t.Error("the request has outlasted the leader's turn")
	}
}

func TestANewRequestReplacesOnlyTheLastOfItsKind(t *testing.T) {
	var r requests
	r.ask(reportKind, pool.Hash{1})
	r.ask(standInKind, pool.Hash{2})
	r.ask(reportKind, make([]pool.Hash, 1000)...)
	if r.wants(reportKind, pool.Hash{1}) || !r.wants(standInKind, pool.Hash{2}) || len(r.need(4).Digests) != limits.MaxRequested(4) {
		t.Errorf("it wants %v", r.wanted)
	}
	if r.endInterval(); r.wants(standInKind, pool.Hash{2}) || r.need(4) != nil {
		t.Error("a request has outlasted its interval, or is sent twice")
	}
}

func TestAnUncertifiedRoundEndsWithItsTurn(t *testing.T) {
	b := ready(t).play()
	certified, loose := b.run.Last, b.run.Round()
	b.countersigns(loose)
	b.send(peer2, b.statusOfPeer(2))
	b.send(leader1, loose)
	roundStore := b.it.roundStore
	if roundStore.Find(certified.Header.Digest()).Content() == nil || roundStore.Find(loose.Header.Digest()).Content() != nil {
		t.Error("the certified round must stay, and of the other only the header")
	}
}

func TestAnUncertifiedRoundDoesNotOutstayAnIntervalThatHasNotOpened(t *testing.T) {
	b := ready(t)
	rd := b.run.Round()
	b.now = b.now.Add(-time.Hour)
	b.wait(time.Second).send(leader1, rd)
	if b.wait(b.it.timing.Deadline).it.roundStore.Find(rd.Header.Digest()).Content() != nil {
		t.Error("the witness still holds it")
	}
}

func TestARoundBeyondItsTurnIsOnlyEvidence(t *testing.T) {
	b := ready(t)
	far := b.changed(b.run.Round(), func(rd *signed.Round) { rd.Header.Round = signed.LastRound(1) + 1 })
	if b.countersigns(far) || b.wait(time.Second).it.roundStore.Find(far.Header.Digest()) != nil || sent[message.GetByDigest](b) != nil {
		t.Error("it is signed, filed or asked for")
	}
	b.rejects(peer2, b.p.Certify(far.Header, 4, 2), "may not lead")
	if b.show(b.changed(far, func(rd *signed.Round) { rd.Header.Parent[0]++ }).Header); !b.evidenceStore.Bars(leader1) {
		t.Error("a second header for its number convicts nobody")
	}
}

// The agent starts over, and then sends many reports that contradict nothing.
func TestNoReportOfAnotherIncarnationHidesADoubleReport(t *testing.T) {
	b, liar := ready(t), pool.Agent(1)
	opening := b.run.Reports[0]
	answer := b.play().run.Reports[0]
	resigned := func(rep *signed.Report, change func(*signed.Report)) *signed.Report {
		rep = with(rep, change)
		rep.Signature = b.p.Secret(liar).Sign(rep.Digest())
		return rep
	}
	second := resigned(answer, func(rep *signed.Report) { rep.Values.Residuals.Weighted++ })
	b.send(liar, resigned(opening, func(rep *signed.Report) { rep.Incarnation++ }))
	for i := range 2 * limits.RoundWindow {
		b.send(liar, resigned(answer, func(rep *signed.Report) {
			rep.Incarnation, rep.Answers = rep.Incarnation+2+uint64(i), pool.Hash{1, byte(i)}
		}))
	}
	if b.evidenceStore.Bars(liar) {
		t.Fatal("the decoys convict it")
	}
	if b.send(peer2, &signed.Objects{Reports: []*signed.Report{second}}); !b.evidenceStore.Bars(liar) {
		t.Error("its second answer goes unnoticed")
	}
}

func TestWhateverComesIsHeldToItsBoundsAndPutDownToItsSender(t *testing.T) {
	b := ready(t)
	heavy := with(b.run.Reports[0], func(rep *signed.Report) {
		rep.Result = &signed.Result{}
		rep.Result.Boundary.Sums = slices.Repeat([]model.PricedSum{{Sum: model.Sum{Parts: make([]model.Part, 1)}}}, 1<<17)
	})
	if err := b.receiver.onObjects(b.peers.find(peer2), &signed.Objects{Reports: []*signed.Report{heavy}}); err == nil || !strings.Contains(err.Error(), "could not have sent") {
		t.Errorf("a relayed report that is too large for its agent's frame: %v", err)
	}
	b.rejects(peer2, &message.GetAnswers{Regions: make([]int, 5)}, "its bound is 4")
	b.rejects(peer2, &message.Amendments{List: []*pool.Amendment{{Version: 5}}}, "does not follow")
	b.rejects(leader1, with(b.run.Round(), func(rd *signed.Round) { rd.Header.Signature[0]++ }), "signature is not")
}

// A peer can pass on an old report that will never be filed.
func TestOnlyTheReportThatAnAgentNamesCountsAsOnItsWay(t *testing.T) {
	for name, change := range map[string]func(*signed.Report){
		"certificate": func(rep *signed.Report) { rep.Round, rep.Values.Residuals = 5, new(model.Residuals) },
		"topology":    func(rep *signed.Report) { rep.Incarnation, rep.Equivalent = rep.Incarnation+1, pool.Hash{1} },
	} {
		b := ready(t)
		rep := b.run.Alter(0, change)
		if b.send(pool.Agent(1), rep); !b.receiver.pending(0, rep.Digest()) || b.receiver.pending(0, pool.Hash{2}) {
			t.Errorf("a report that waits for its %s must count as itself, and as no other", name)
		}
	}
}
