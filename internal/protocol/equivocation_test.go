package protocol_test

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestTwoHeadersForOneRoundAreProofWhateverElseDiffers(t *testing.T) {
	p := newPool()
	r, a := p.Pool.Current(), p.Header(p.NextDispatch(), early)
	for field, change := range headerChanges {
		if field == "roster" {
			continue // see the next test
		}
		b, want := resigned(p, a, change), ""
		if field == "interval" || field == "round" || field == "leader" {
			want = "not two different headers"
		}
		proof := protocol.ProveEquivocation(a, b)
		expect(t, "another "+field, proof.Verify(p.Pool), want)
		if proof.Digest() != protocol.ProveEquivocation(b, a).Digest() {
			t.Errorf("another %s: the proof has two forms", field)
		}
		var archive protocol.Archive
		archive.Add(r, &a)
		if first, found := archive.Add(r, &b); first != (want != "") || (found != nil) == first || found != nil && found.Digest() != proof.Digest() {
			t.Errorf("another %s: the archive finds %v", field, found)
		}
	}
}

func TestAnAmendmentDoesNotHideAnEquivocation(t *testing.T) {
	p := newPool()
	before := p.Pool
	proof := p.EquivocationAcrossRosters()
	expect(t, "across rosters", proof.Verify(p.Pool), "")
	if proof.Accused() != pool.Replica(1) || !proof.Bars(p.Pool, p.Pool.Current()) {
		t.Error("replica 1 is not barred")
	}
	// Either header may be the one whose roster the reader lacks.
	old := proof.Headers[0]
	if old.Roster != before.Current().Hash {
		old = proof.Headers[1]
	}
	for i := range byte(16) {
		newer := resigned(p, old, func(h *protocol.Header) { h.Roster, h.Update[0] = p.Pool.Current().Hash, i })
		if err := protocol.ProveEquivocation(old, newer).Verify(before); !errors.Is(err, pool.ErrUnknownRoster) {
			t.Errorf("without the amendment: %v", err)
		}
	}
	if p.Rotate(pool.Replica(1)); proof.Bars(p.Pool, p.Pool.Current()) {
		t.Error("replica 1 is still barred with a new key")
	}
}

// Whoever stole a replica's old key must not be able to convict the new one.
func TestANewKeyDoesNotAnswerForTheOld(t *testing.T) {
	p := newPool()
	before, a := p.Pool.Current(), p.Header(p.NextDispatch(), early)
	p.Rotate(pool.Replica(1))
	b := p.Header(p.NextDispatch(), early)
	expect(t, "two keys", protocol.ProveEquivocation(a, b).Verify(p.Pool), "different keys")
	var archive protocol.Archive
	archive.Add(before, &a)
	if first, proof := archive.Add(p.Pool.Current(), &b); !first || proof != nil {
		t.Error("the archive sets one key's header against the other's")
	}
}

func TestAnHonestLeaderCannotBeFramed(t *testing.T) {
	p := newPool()
	genuine := p.Equivocation()
	expect(t, "genuine", genuine.Verify(p.Pool), "")
	for name, c := range map[string]struct {
		want   string
		change func(h *[2]protocol.Header)
	}{
		"one header twice":   {"not two different", func(h *[2]protocol.Header) { h[1] = h[0] }},
		"out of order":       {"not two different", func(h *[2]protocol.Header) { h[0], h[1] = h[1], h[0] }},
		"the first made up":  {"signature is not", func(h *[2]protocol.Header) { h[0].Signature = h[1].Signature }},
		"the second made up": {"signature is not", func(h *[2]protocol.Header) { h[1].Signature = h[0].Signature }},
	} {
		expect(t, name, changed(genuine, func(p *protocol.Proof) { c.change(&p.Headers) }).Verify(p.Pool), c.want)
	}
	var archive protocol.Archive
	archive.Add(p.Pool.Current(), &genuine.Headers[0])
	if first, proof := archive.Add(p.Pool.Current(), &genuine.Headers[0]); first || proof != nil {
		t.Error("a header that arrives twice is taken for new, or for a lie")
	}
}

func TestAFloodOfHeadersDisplacesOnlyItsSendersOwn(t *testing.T) {
	r := newPool().Pool.Current()
	var archive protocol.Archive
	archive.Reach(0, protocol.HeadersKept)
	archive.Add(r, &protocol.Header{Leader: 2, Round: 1})
	for round := range uint64(protocol.HeadersKept + 1) {
		archive.Add(r, &protocol.Header{Leader: 1, Round: round + 1})
	}
	for leader, kept := range map[int]bool{1: false, 2: true} {
		if _, proof := archive.Add(r, &protocol.Header{Leader: leader, Round: 1, Final: true}); (proof != nil) != kept {
			t.Errorf("replica %d's first header: want kept = %t", leader, kept)
		}
	}
}

func TestAProofDoesNotBarAPartyThatHasLeft(t *testing.T) {
	p := newPool()
	if p.DoubleReport().Bars(p.Pool, new(pool.Roster)) {
		t.Error("an agent is barred from a roster that does not list it")
	}
}
