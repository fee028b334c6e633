package pool

import (
	"bytes"
	"errors"
	"testing"

	"tieline.dev/tieline/internal/wire"
)

// Each attack tries to give agent 4 a new key, which would lift a bar on it.
func TestReadmissionNeedsAGenuineQuorum(t *testing.T) {
	p := must(Found(founding()))
	elsewhere := founding()
	elsewhere.Salt = Hash{1}
	twin := must(Found(elsewhere))
	for _, tc := range []struct {
		name, because string
		sign          func(a *Amendment)
	}{
		{"nobody", "consent of 0", func(*Amendment) {}},
		{"itself alone", "consent of 1", func(a *Amendment) { consented(a, 4) }},
		{"one short", "consent of 2", func(a *Amendment) { consented(a, 3, 4) }},
		{"itself thrice", "repeated", func(a *Amendment) {
			c := consented(a, 4).Consents[0]
			a.Consents = []Consent{c, c, c}
		}},
		{"a repeat set apart", "repeated", func(a *Amendment) { a.Consents = append(consented(a, 3, 4).Consents, a.Consents[0]) }},
		{"its key under others' names", "not genuine", func(a *Amendment) {
			for region := 2; region <= 4; region++ {
				signAs(a, region, secretOf(Agent(4), 0))
			}
		}},
		{"the replicas", "not genuine", func(a *Amendment) {
			for n := 1; n <= 3; n++ {
				signAs(a, n, secretOf(Replica(n), 0))
			}
		}},
		{"the key that is being enrolled", "not genuine", func(a *Amendment) { signAs(consented(a, 2, 3), 4, secretOf(Agent(4), 1)) }},
		{"members that it brings along", "not genuine", func(a *Amendment) {
			a.Enrol = append(a.Enrol, enrolled(Agent(5), 0), enrolled(Agent(6), 0))
			consented(a, 4, 5, 6)
		}},
		{"those left after a purge", "consent of 1", func(a *Amendment) { a.Remove = []int{1, 2, 3}; consented(a, 4) }},
		{"consents to something else", "not genuine", func(a *Amendment) { a.Consents = consented(proposal(p), 1, 2, 3).Consents }},
		{"consents from a twin pool", "not genuine", func(a *Amendment) { a.Consents = consented(proposal(twin, a.Enrol...), 1, 2, 3).Consents }},
		{"a twin pool's amendment", "does not follow", func(a *Amendment) { *a = *consented(proposal(twin, a.Enrol...), 1, 2, 3) }},
		{"a skipped version", "does not follow", func(a *Amendment) { a.Version++; consented(a, 1, 2, 3) }},
		{"a removal slipped in", "not genuine", func(a *Amendment) { consented(a, 1, 2, 3).Remove = []int{1} }},
		{"settings slipped in", "not genuine", func(a *Amendment) { consented(a, 1, 2, 3).Settings = &testSettings }},
		{"a reason rewritten", "not genuine", func(a *Amendment) { consented(a, 1, 2, 3).Reason = "all agreed" }},
	} {
		t.Run(tc.name, func(t *testing.T) {
			// The genuine one goes first, so that a remembered check would show.
			must(p.Amend(consented(proposal(p, enrolled(Agent(4), 1)), 1, 2, 3)))
			a := proposal(p, enrolled(Agent(4), 1))
			tc.sign(a)
			_, err := p.Amend(a)
			refused(t, err, tc.because)
			_, err = Parse((&Pool{Founding: p.Founding, Amendments: []*Amendment{a}}).Marshal())
			refused(t, err, tc.because)
		})
	}
}

func TestAnAmendmentCannotHideOneEnrolmentBehindAnother(t *testing.T) {
	p := must(Found(founding()))
	_, err := p.Preview(proposal(p, enrolled(Agent(4), 2), enrolled(Agent(4), 1)))
	refused(t, err, "agent-4 twice")
}

func TestRetiredKeyNeitherConsentsNorReturns(t *testing.T) {
	first := must(Found(founding()))
	p := must(first.Amend(consented(proposal(first, enrolled(Agent(4), 1)), 1, 2, 3)))
	_, err := p.Amend(consented(proposal(p), 2, 3, 4))
	refused(t, err, "not genuine")
	_, err = p.Amend(consented(proposal(p, enrolled(Agent(4), 0)), 1, 2, 3))
	refused(t, err, "retired")
	underAnotherName := Enrol(testName, Member{Party: Replica(1), Address: "evil.example.net:1"}, secretOf(Agent(4), 0))
	_, err = p.Amend(consented(proposal(p, underAnotherName), 1, 2, 3))
	refused(t, err, "retired")

	if p.Current().ByLinkKey(first.Current().Member(Agent(4)).Keys.Link) != nil {
		t.Error("the retired key still opens a link")
	}
	ring := Keyring{secretOf(Agent(4), 0), secretOf(Agent(4), 1)}
	if ring.For(first.Current(), Agent(4)) != ring[0] || ring.For(p.Current(), Agent(4)) != ring[1] || ring[:1].For(p.Current(), Agent(4)) != nil {
		t.Error("the roster does not choose the key")
	}
}

func TestLeavingAndRejoiningDoesNotLaunderAKey(t *testing.T) {
	p := must(Found(founding()))
	a := proposal(p)
	a.Remove = []int{4}
	p = must(p.Amend(consented(a, 1, 2, 3)))
	_, err := p.Amend(consented(proposal(p), 2, 3, 4))
	refused(t, err, "not genuine")
	_, err = p.Amend(consented(proposal(p, enrolled(Agent(4), 0)), 1, 2, 3))
	refused(t, err, "retired")
	must(p.Amend(consented(proposal(p, enrolled(Agent(4), 1)), 1, 2, 3)))
}

func TestForkIsRefusedAndLeavesThePoolAlone(t *testing.T) {
	p := must(Found(founding()))
	for range 3 { // so that the slices have spare room for two forks to share
		p = must(p.Amend(consented(proposal(p), 1, 2, 3)))
	}
	left, right := consented(proposal(p, enrolled(Agent(4), 1)), 1, 2, 3), consented(proposal(p, enrolled(Agent(4), 2)), 1, 2, 3)
	leftPool := must(p.Amend(left))
	before := leftPool.Marshal()
	rightPool := must(p.Amend(right))
	_, err := leftPool.Amend(right)
	refused(t, err, "does not follow")
	_, err = leftPool.Amend(consented(proposal(rightPool), 1, 2, 3))
	refused(t, err, "does not follow")
	if _, err := leftPool.Roster(right.Digest()); !errors.Is(err, ErrUnknownRoster) || !bytes.Equal(leftPool.Marshal(), before) {
		t.Error("one fork has leaked into the other")
	}
}

func TestReplayedAmendmentUndoesNothing(t *testing.T) {
	first := must(Found(founding()))
	old := consented(proposal(first, enrolled(Agent(4), 1)), 1, 2, 3)
	p := must(first.Amend(old))
	p = must(p.Amend(consented(proposal(p, enrolled(Agent(4), 2)), 1, 2, 3)))
	if again := must(p.Amend(old)); again.Current() != p.Current() {
		t.Error("a replay changed the roster")
	}
	read := must(Parse(p.Marshal()))
	for _, hash := range []Hash{first.Fingerprint(), old.Digest(), p.Current().Hash} {
		must(read.Roster(hash)) // or old dispatches could not be verified
	}
	if caughtUp := must(first.Amend(p.Since(1)...)); caughtUp.Current().Hash != p.Current().Hash || len(p.Since(3))+len(p.Since(99)) != 0 {
		t.Error("Since does not give what a party lacks")
	}
}

func TestEvenAllAgentsCannotMakeTheseChanges(t *testing.T) {
	p := must(Found(founding()))
	settings := func(change func(s *Settings)) func(*Amendment) {
		return func(a *Amendment) { s := testSettings; change(&s); a.Settings = &s }
	}
	for _, tc := range []struct {
		because string
		change  func(a *Amendment)
	}{
		{"number cannot change", func(a *Amendment) { a.Enrol = []*Member{enrolled(Replica(4), 0), enrolled(Replica(5), 0)} }},
		{"not in the pool", func(a *Amendment) { a.Remove = []int{9} }},
		{"agents", func(a *Amendment) { a.Remove = []int{1, 2, 3, 4} }},
		{"UTF-8", func(a *Amendment) { a.Reason = "\xff" }},
		{"cannot change", settings(func(s *Settings) { s.StartMs++ })},
		{"cannot change", settings(func(s *Settings) { s.PeriodMs++ })},
		{"deadline", settings(func(s *Settings) { s.DeadlineMs = 1 })},
	} {
		t.Run(tc.because, func(t *testing.T) {
			a := proposal(p)
			tc.change(a)
			_, err := p.Amend(consented(a, 1, 2, 3, 4))
			refused(t, err, tc.because)
		})
	}
}

func FuzzAmendment(f *testing.F) {
	p := must(Found(founding()))
	genuine := consented(proposal(p, enrolled(Agent(5), 0)), 1, 2, 3, 4)
	f.Add(wire.Encode(genuine))
	f.Fuzz(func(t *testing.T, data []byte) {
		a := new(Amendment)
		if wire.Decode(data, a) != nil {
			return
		}
		if !bytes.Equal(wire.Encode(a), data) {
			t.Fatal("one amendment has two encodings")
		}
		p.Preview(a) // operators preview what nobody has signed yet
		if _, err := p.Amend(a); err == nil && a.Digest() != genuine.Digest() {
			t.Fatal("an amendment that nobody signed was accepted")
		}
	})
}
