package signed_test

import (
	"errors"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestTwoHeadersForOneRoundAreProofWhateverElseDiffers(t *testing.T) {
	p := pooltest.NewSaved()
	r, a := p.Pool.Current(), p.Header(p.NextDispatch(), early)
	for field, change := range headerChanges {
		if field == "roster" {
			continue // see the next test
		}
		b, want := resigned(p, a, change), ""
		if field == "interval" || field == "leader" {
			want = "not two different headers"
		}
		proof := signed.ProveEquivocation(a, b)
		pooltest.Expect(t, "another "+field, proof.Verify(p.Pool), want)
		if proof.Digest() != signed.ProveEquivocation(b, a).Digest() {
			t.Errorf("another %s: the proof has two forms", field)
		}
		var archive evidence.Archive
		archive.Add(r, &a)
		if first, found := archive.Add(r, &b); first != (a.Slot() != b.Slot()) || (found != nil) != (want == "") || found != nil && found.Digest() != proof.Digest() {
			t.Errorf("another %s: the archive finds %v", field, found)
		}
	}
}

func TestAnAmendmentDoesNotHideAnEquivocation(t *testing.T) {
	p := pooltest.NewSaved()
	before := p.Pool
	proof := p.EquivocationAcrossRosters()
	pooltest.Expect(t, "across rosters", proof.Verify(p.Pool), "")
	if proof.Accused() != pool.Replica(1) || !proof.Bars(p.Pool, p.Pool.Current()) {
		t.Error("replica 1 is not barred")
	}
	// Either header may be the one whose roster the reader lacks.
	old := proof.Headers[0]
	if old.Roster != before.Current().Hash {
		old = proof.Headers[1]
	}
	for i := range byte(16) {
		newer := resigned(p, old, func(h *signed.Header) { h.Roster, h.Update[0] = p.Pool.Current().Hash, i })
		if err := signed.ProveEquivocation(old, newer).Verify(before); !errors.Is(err, pool.ErrUnknownRoster) {
			t.Errorf("without the amendment: %v", err)
		}
	}
	if p.Rotate(pool.Replica(1)); proof.Bars(p.Pool, p.Pool.Current()) {
		t.Error("replica 1 is still barred with a new key")
	}
}

// Whoever stole a replica's old key must not be able to convict the new one.
func TestANewKeyDoesNotAnswerForTheOld(t *testing.T) {
	p := pooltest.NewSaved()
	before, a := p.Pool.Current(), p.Header(p.NextDispatch(), early)
	p.Rotate(pool.Replica(1))
	b := p.Header(p.NextDispatch(), early)
	pooltest.Expect(t, "two keys", signed.ProveEquivocation(a, b).Verify(p.Pool), "different keys")
	var archive evidence.Archive
	archive.Add(before, &a)
	if first, proof := archive.Add(p.Pool.Current(), &b); !first || proof != nil {
		t.Error("the archive sets one key's header against the other's")
	}
}

func TestAnHonestLeaderCannotBeFramed(t *testing.T) {
	p := pooltest.NewSaved()
	genuine := p.Equivocation()
	pooltest.Expect(t, "genuine", genuine.Verify(p.Pool), "")
	for name, c := range map[string]struct {
		want   string
		change func(h *[2]signed.Header)
	}{
		"one header twice":   {"not two different", func(h *[2]signed.Header) { h[1] = h[0] }},
		"out of order":       {"not two different", func(h *[2]signed.Header) { h[0], h[1] = h[1], h[0] }},
		"the first made up":  {"signature is not", func(h *[2]signed.Header) { h[0].Signature = h[1].Signature }},
		"the second made up": {"signature is not", func(h *[2]signed.Header) { h[1].Signature = h[0].Signature }},
	} {
		pooltest.Expect(t, name, pooltest.Changed(genuine, func(p *signed.Proof) { c.change(&p.Headers) }).Verify(p.Pool), c.want)
	}
	var archive evidence.Archive
	archive.Add(p.Pool.Current(), &genuine.Headers[0])
	if first, proof := archive.Add(p.Pool.Current(), &genuine.Headers[0]); first || proof != nil {
		t.Error("a header that arrives twice is taken for new, or for a lie")
	}
}

func TestTwoHeadersOfOneTurnOnOneParentAreProofFromFormat4(t *testing.T) {
	p := pooltest.NewSaved()
	r, a := p.Pool.Current(), p.Header(p.NextDispatch(), early)
	renumbered := resigned(p, a, headerChanges["round"])
	for field, change := range headerChanges {
		b := renumbered
		change(&b)
		innocent := slices.Contains([]string{"roster", "interval", "turn", "leader", "parent"}, field)
		if a.Rivals(r, &b) == innocent {
			t.Errorf("with another number and another %s, two headers are rivals: %t", field, innocent)
		}
	}
	if a.Rivals(&pool.Roster{Format: 3}, &renumbered) {
		t.Error("a leader of format 3 is convicted for replacing a round")
	}
}

func TestOnlyTheHeaderBeforeInTheTurnIsAParent(t *testing.T) {
	r := pooltest.NewSaved().Pool.Current()
	first, second := signed.Header{Leader: 1, Turn: 1, Round: 1}, signed.Header{Leader: 1, Turn: 1, Round: 2}
	elsewhere := signed.Header{Leader: 1, Turn: 4, Round: 3}
	var archive evidence.Archive
	for _, h := range []signed.Header{first, second, elsewhere} {
		archive.Add(r, &h)
	}
	for _, c := range []struct {
		round  uint64
		parent signed.Header
		want   bool
	}{{4, second, true}, {2, first, true}, {4, first, false}, {4, elsewhere, false}, {1, second, false}} {
		if h := (signed.Header{Leader: 1, Turn: 1, Round: c.round, Parent: c.parent.Digest()}); archive.HoldsParent(r, &h) != c.want {
			t.Errorf("round %d on round %d: want %t", c.round, c.parent.Round, c.want)
		}
	}
}

func TestAFloodOfHeadersDisplacesOnlyItsSendersOwn(t *testing.T) {
	r := pooltest.NewSaved().Pool.Current()
	var archive evidence.Archive
	archive.Reach(0, limits.HeadersKept)
	archive.Add(r, &signed.Header{Leader: 2, Round: 1})
	for round := range uint64(limits.HeadersKept + 1) {
		archive.Add(r, &signed.Header{Leader: 1, Round: round + 1, Turn: round})
	}
	for leader, kept := range map[int]bool{1: false, 2: true} {
		if _, proof := archive.Add(r, &signed.Header{Leader: leader, Round: 1, Final: true}); (proof != nil) != kept {
			t.Errorf("replica %d's first header: want kept = %t", leader, kept)
		}
	}
}

func TestAProofDoesNotBarAPartyThatHasLeft(t *testing.T) {
	p := pooltest.NewSaved()
	if p.DoubleReport().Bars(p.Pool, new(pool.Roster)) {
		t.Error("an agent is barred from a roster that does not list it")
	}
}

func TestAReportListsOnlyGenuineHeaders(t *testing.T) {
	for _, c := range []struct {
		spoil byte
		want  string
	}{{0, ""}, {1, "header's signature is not"}} {
		p := pooltest.New(4, 3)
		run := p.Open()
		h := run.Round().Header
		h.Signature[0] += c.spoil
		rep := pooltest.Copy(run.Alter(0, func(rep *signed.Report) { rep.Uncertified = []signed.Header{h} }))
		pooltest.Expect(t, "a report with a header", rep.Verify(p.Pool.Current()), c.want)
	}
}
