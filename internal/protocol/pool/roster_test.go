package pool

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"
	blst "github.com/supranational/blst/bindings/go"
)

// In each attack agent 4 doctors its own enrolment, and signs the result.
func TestHostileEnrolmentIsRefused(t *testing.T) {
	own, identity := secretOf(Agent(4), 0), Key{1}
	// Under the identity this verifies for every message, by the stock rule.
	universal := Signature{1}
	if !identity.Verify(Hash{7}, universal) {
		t.Fatal("the small-order attack is not mounted properly")
	}
	for _, tc := range []struct {
		name, because string
		doctor        func(m, victim *Member)
	}{
		{"copied link key", "link key", func(m, v *Member) { m.Keys.Link, m.Keys.LinkProof = v.Keys.Link, v.Keys.LinkProof }},
		{"copied round key", "round key", func(m, v *Member) { m.Keys.Round, m.Keys.RoundProof = v.Keys.Round, v.Keys.RoundProof }},
		{"copied seal key", "seal key", func(m, v *Member) { m.Keys.Seal, m.Keys.SealProof = v.Keys.Seal, v.Keys.SealProof }},
		{"all keys copied", "link key", func(m, v *Member) { m.Keys = v.Keys }},
		{"copied message key with fresh proofs", "changed after it was signed", func(m, v *Member) {
			m.Keys.Message = v.Keys.Message
			who := owner(testName, m.Party, m.Keys.Message)
			m.Keys.LinkProof = Signature(ed25519.Sign(own.Link, who[:]))
			m.Keys.RoundProof, m.Keys.SealProof = BLSSignature(own.Round.Prove(who[:])), Signature(own.Seal.Prove(who[:]))
		}},
		{"rogue seal key", "seal key", func(m, v *Member) {
			mine, theirs := must(new(edwards25519.Point).SetBytes(m.Keys.Seal[:])), must(new(edwards25519.Point).SetBytes(v.Keys.Seal[:]))
			m.Keys.Seal = Key(mine.Subtract(mine, theirs).Bytes())
		}},
		{"rogue round key", "round key", func(m, v *Member) {
			var mine blst.P2
			mine.FromAffine(new(blst.P2Affine).Uncompress(m.Keys.Round[:]))
			m.Keys.Round = BLSKey(mine.Sub(new(blst.P2Affine).Uncompress(v.Keys.Round[:])).Compress())
		}},
		{"small-order message key", "message key", func(m, _ *Member) { m.Keys.Message = identity }},
		{"small-order link key", "link key", func(m, _ *Member) { m.Keys.Link, m.Keys.LinkProof = identity, universal }},
		{"small-order seal key", "seal key", func(m, _ *Member) { m.Keys.Seal, m.Keys.SealProof = identity, universal }},
		{"round key at infinity", "round key", func(m, _ *Member) { m.Keys.Round, m.Keys.RoundProof = BLSKey{0xc0}, BLSSignature{0xc0} }},
		{"no round key", "round key", func(m, _ *Member) { m.Keys.Round, m.Keys.RoundProof = BLSKey{}, BLSSignature{} }},
		{"keys proven for another pool", "link key", func(m, _ *Member) { m.Keys = own.public("eastmark", m.Party) }},
		{"one key for two uses", "same key", func(m, _ *Member) {
			m.Keys.Link, m.Keys.LinkProof = m.Keys.Message, own.Sign(owner(testName, m.Party, m.Keys.Message))
		}},
		{"another's bus", "both claim bus 10", func(m, _ *Member) { m.Territory.Buses = []int{10, 40, 41} }},
		{"another's generator", "both claim generator 1", func(m, _ *Member) { m.Territory.Gens, m.Territory.GenBuses = []int{1, 4}, []int{40, 40} }},
		{"a generator at another's bus", "at one of its buses", func(m, _ *Member) { m.Territory.GenBuses = []int{10} }},
		{"another's line", "both claim branch 1", func(m, _ *Member) { m.Territory.Lines = []int{1, 4} }},
		{"another's tie as a line", "both claim branch 101", func(m, _ *Member) { m.Territory.Lines = []int{4, 101} }},
		{"another's line as the far end of a tie to nobody", "both claim branch 1", func(m, _ *Member) {
			m.Territory.Ties = slices.Insert(m.Territory.Ties, 0, Tie{Branch: 1, From: 990, To: 40, Neighbour: 99, MWPerRad: 500})
		}},
		{"a member's bus as one outside the pool", "which is agent-1's", func(m, _ *Member) { m.Territory.Ties[1].To = 10 }},
		{"a bus that no message can name", "numbers", func(m, _ *Member) { m.Territory.Buses = []int{40, 41, 1 << 31} }},
		{"a generator that no message can name", "numbers", func(m, _ *Member) { m.Territory.Gens = []int{1 << 31} }},
		{"a neighbour that no message can name", "numbers", func(m, _ *Member) { m.Territory.Ties[1].Neighbour = 1 << 31 }},
		{"a far bus that no message can name", "numbers", func(m, _ *Member) { m.Territory.Ties[1].To = 1 << 31 }},
		{"a tie that no message can hold", "susceptance", func(m, _ *Member) { m.Territory.Ties[1].MWPerRad = 1e200 }},
		{"a bus twice", "rising order", func(m, _ *Member) { m.Territory.Buses = []int{40, 41, 41} }},
		{"no bus", "no bus", func(m, _ *Member) { m.Territory = Territory{} }},
		{"a weakened tie", "describe tie 103 differently", func(m, _ *Member) { m.Territory.Ties[0].MWPerRad = 5 }},
		{"a denied tie", "describe tie 103 differently", func(m, _ *Member) { m.Territory.Ties = m.Territory.Ties[1:] }},
		{"an invented tie", "describe tie 104 differently", func(m, _ *Member) { m.Territory.Ties[1].To, m.Territory.Ties[1].Neighbour = 10, 1 }},
		{"a tie with no end at home", "exactly one end", func(m, _ *Member) { m.Territory.Ties[1].From = 11 }},
		{"a tie that is not a number", "NaN", func(m, _ *Member) { m.Territory.Ties[1].MWPerRad = math.NaN() }},
		{"a name that JSON would alter", "UTF-8", func(m, _ *Member) { m.Name = "\xff" }},
	} {
		t.Run(tc.name, func(t *testing.T) {
			f := founding()
			honest := must(Found(founding()))
			m := f.member(Agent(4))
			tc.doctor(m, f.member(Agent(1)))
			resign(m)
			_, err := Found(f)
			refused(t, err, tc.because)
			_, err = honest.Amend(consented(proposal(honest, m), 1, 2, 3, 4))
			refused(t, err, tc.because)
		})
	}
}

func TestOneSecretCannotHoldTwoSeats(t *testing.T) {
	f := founding()
	*f.member(Agent(4)) = *Enrol(testName, *f.member(Agent(4)), secretOf(Replica(1), 0))
	_, err := Found(f)
	refused(t, err, "replica-1 and agent-4 list the same key")
}

func TestAssemblerCannotAlterAnEnrolment(t *testing.T) {
	for name, alter := range map[string]func(f *Founding){
		"address":         func(f *Founding) { f.member(Replica(2)).Address = "evil.example.net:7111" },
		"API":             func(f *Founding) { f.member(Replica(2)).API = "https://evil.example.net" },
		"name":            func(f *Founding) { f.member(Agent(2)).Name = "Somebody else" },
		"generator":       func(f *Founding) { f.member(Agent(2)).Territory.Gens[0] = 99 },
		"generator's bus": func(f *Founding) { f.member(Agent(2)).Territory.GenBuses[0]++ },
		"capacitors":      func(f *Founding) { f.member(Agent(2)).Territory.Capacitors = true },
		"shifters":        func(f *Founding) { f.member(Agent(2)).Territory.Shifters = true },
		"both ends of a tie": func(f *Founding) {
			f.member(Agent(1)).Territory.Ties[0].ShiftMW, f.member(Agent(2)).Territory.Ties[0].ShiftMW = 9, 9
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := founding()
			alter(&f)
			_, err := Found(f)
			refused(t, err, "changed after it was signed")
		})
	}
}

func TestMisshapenFoundingIsRefused(t *testing.T) {
	for _, tc := range []struct {
		because string
		alter   func(f *Founding)
	}{
		{"odd number of replicas", func(f *Founding) { f.Members = f.Members[1:] }},
		{"odd number of replicas", func(f *Founding) { f.Members = f.Members[3:] }},
		{"numbered from 1", func(f *Founding) { f.Members[2] = enrolled(Replica(4), 0) }},
		{"agents", func(f *Founding) { f.Members = f.Members[:3] }},
		{"numbers", func(f *Founding) {
			m := Member{Party: Agent(1 << 31), Territory: Territory{Buses: []int{7}}}
			f.Members = append(f.Members, Enrol(testName, m, secretOf(m.Party, 0)))
		}},
		{"max_absent", func(f *Founding) { f.Settings.MaxAbsent = 1 << 60 }},
		{"listed twice", func(f *Founding) { f.Members = append(f.Members, enrolled(Agent(1), 1)) }},
		{"empty", func(f *Founding) { f.Members = append(f.Members, nil) }},
		{"link key", func(f *Founding) { f.Name = "eastmark" }},
		{"deadline", func(f *Founding) { f.Settings.DeadlineMs = 0 }},
		{"period", func(f *Founding) { f.Settings.PeriodMs = 1000 }},
		{"period", func(f *Founding) { f.Settings.PeriodMs = math.MaxInt64 }},
		{"start", func(f *Founding) { f.Settings.StartMs = math.MaxInt64 }},
	} {
		t.Run(tc.because, func(t *testing.T) {
			f := founding()
			tc.alter(&f)
			_, err := Found(f)
			refused(t, err, tc.because)
		})
	}
}

// ParseConfirmed skips the slow checks, so the fingerprint must cover all that
// they would have read.
func TestConfirmedFingerprintCoversEveryValue(t *testing.T) {
	p := must(Found(founding()))
	p = must(p.Amend(consented(proposal(p, enrolled(Agent(4), 1)), 1, 2, 3)))
	file := p.Marshal()
	for i, b := range file {
		// Every short number, and a digit of every key, which are many.
		if b < '0' || b > '9' || i%29 != 0 && !bytes.ContainsAny(file[max(i-8, 0):i], `:[,`) {
			continue
		}
		altered := slices.Clone(file)
		altered[i] ^= 1
		if _, err := ParseConfirmed(altered, p.Fingerprint()); err == nil {
			t.Fatalf("accepted a change at the end of %q", altered[max(i-40, 0):i+1])
		}
	}
	_, err := Parse(append(file, file...))
	refused(t, err, "after its end")
}

func TestQuorumsShareAnHonestAgent(t *testing.T) {
	for n := 1; n <= 400; n++ {
		r := &Roster{Agents: make([]*Member, n), Settings: Settings{MaxAbsent: n}}
		if shared, dishonest := 2*r.Quorum()-n, (n-1)/3; shared <= dishonest || r.Quorum() > n-dishonest || 3*r.MaxAbsent() >= n {
			t.Fatalf("of %d agents, %d are a quorum and %d may be absent", n, r.Quorum(), r.MaxAbsent())
		}
	}
}

func TestIntervalBeginsExactlyAtItsOpening(t *testing.T) {
	for _, n := range []uint64{1, 2, 736_000} {
		at := testSettings.Opening(n)
		if now, before := testSettings.IntervalAt(at), testSettings.IntervalAt(at.Add(-time.Millisecond)); now != n || before != n-1 {
			t.Errorf("interval %d opens between %d and %d", n, before, now)
		}
	}
}

func TestPartyHasOneSpelling(t *testing.T) {
	for _, text := range []string{"agent-01", "agent-+1", "agent-0", "agent--1", "Agent-1", "witness-1", "agent-1 ", "1", ""} {
		if p, err := ParseParty(text); err == nil {
			t.Errorf("%q was read as %s", text, p)
		}
	}
}

func TestFailedCheckIsNeverRememberedAsPassed(t *testing.T) {
	r := must(Found(founding())).Current()
	for range 2 {
		refused(t, r.Once(Hash{1}, func() error { return ErrUnknownRoster }), "another pool")
	}
	runs := 0
	for range 2 {
		if err := r.Once(Hash{1}, func() error { runs++; return nil }); err != nil || runs != 1 {
			t.Fatalf("%d runs, and %v", runs, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	p := must(Found(founding()))
	f.Add(p.Marshal())
	a := proposal(p, enrolled(Agent(5), 0))
	a.Remove, a.Settings = []int{1}, &testSettings
	amended := must(p.Amend(consented(a, 1, 2, 3)))
	f.Add(amended.Marshal())
	f.Add([]byte(`{"founding":{"members":[null]},"amendments":[null,{"enrol":[null]}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The fuzzer cannot sign, so under this fingerprint it can make no new roster.
		got, err := ParseConfirmed(data, p.Fingerprint())
		if err == nil {
			if _, err := amended.Roster(got.Current().Hash); err != nil {
				t.Fatal("a roster that nobody signed was accepted")
			}
		}
		if got, err = Parse(data); err != nil {
			return
		}
		again, err := Parse(got.Marshal())
		if err != nil || again.Current().Hash != got.Current().Hash {
			t.Fatalf("an accepted pool does not survive being written: %v", err)
		}
	})
}
