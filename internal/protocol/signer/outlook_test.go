package signer

import (
	"crypto/rand"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func withOutlook() *pooltest.Pool { return pooltest.New(4, 2).WithOutlook(3) }

// sealed has the bench's agent seal a dispatch of interval 1, and returns that as saved.
func (b *bench) sealed() *signed.Outcome {
	h, head := b.dispatch()
	b.want(nil, errorOf(b.a.Seal(h, head)))
	return &signed.Outcome{Head: head}
}

func TestAnAgentHasOneSignerForTheOutlookOfADispatchThatItSealed(t *testing.T) {
	b := readyIn(t, withOutlook())
	saved := b.sealed()
	b.a.Advance(saved)
	second, terms := b.a.Outlook(rand.Reader)
	if second == nil || terms.Last != 4 || second.Pool().Newest().Hash != terms.Base.Digest() || terms.Base.Dispatch != saved.Digest() {
		t.Fatalf("its outlook is %+v", terms)
	}
	b.a.Advance(saved)
	if again, _ := b.a.Outlook(rand.Reader); again != nil {
		t.Error("it has two signers for one outlook")
	}

	// This is the same agent after a restart with an empty disk, or else its standby.
	b = readyIn(t, b.p)
	b.a.Advance(saved)
	if again, _ := b.a.Outlook(rand.Reader); again != nil {
		t.Error("it takes part without having sealed the base")
	}
}

func TestAReplicaHasNoOutlookThatItMayHaveHadBeforeItStarted(t *testing.T) {
	for _, c := range []struct {
		name              string
		saved, lock, want bool // what it finds of interval 1 before it rejoins
	}{{name: "nothing", want: true}, {name: "the outcome", saved: true}, {name: "a lock", lock: true}} {
		p := withOutlook()
		r, dispatch := replicaOf(t, p), p.NextDispatch()
		var lock *signed.Lock
		if c.saved {
			r.Advance(dispatch)
		} else if c.lock {
			lock = p.Lock(dispatch, signed.Ballot{Turn: 1, Round: 5})
		}
		for _, m := range p.Pool.Current().Members() {
			r.Heard(m.Party, r.FirstProbe(), signed.Progress{})
		}
		r.Rejoin(lock, new(machine.Output))
		r.Advance(p.Commit(dispatch))
		if second, _ := r.Outlook(rand.Reader); (second != nil) != c.want {
			t.Errorf("it found %s, and its having an outlook is not %v", c.name, c.want)
		}
		r.Advance(p.Save())
		if second, _ := r.Outlook(rand.Reader); second == nil {
			t.Errorf("it found %s, and misses the next outlook too", c.name)
		}
	}
}

func TestAnOutlookFollowsOnlyADispatchAndEndsBeforeAnAmendment(t *testing.T) {
	for first, last := range map[uint64]uint64{2: 0, 3: 2, 9: 4} {
		p := withOutlook()
		saved := p.Save()
		p.Schedule(p.Pool.Current().Settings, first)
		b := readyIn(t, p)
		b.r.Advance(saved)
		if second, terms := b.r.Outlook(rand.Reader); (second != nil) != (last != 0) || second != nil && terms.Last != last {
			t.Errorf("with an amendment from interval %d, the outlook reaches %d", first, terms.Last)
		}
	}
	for name, outcome := range map[string]func(*bench) *signed.Outcome{
		"a refusal": func(b *bench) *signed.Outcome { return b.p.Refuse(1, "none") },
		"a dispatch under retired keys": func(b *bench) *signed.Outcome {
			saved := b.p.Save()
			b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Replica(2))}, b.out))
			return saved
		},
	} {
		b := readyIn(t, withOutlook())
		b.r.Advance(outcome(b))
		if second, _ := b.r.Outlook(rand.Reader); second != nil {
			t.Error("an outlook follows", name)
		}
	}
	b := ready(t)
	b.r.Advance(b.p.Save())
	if second, _ := b.r.Outlook(rand.Reader); second != nil {
		t.Error("a pool has an outlook that it never asked for")
	}
}

func TestAnOutlooksSignerDisclosesNothingAndSignsOnlyUnderItsRoster(t *testing.T) {
	b := readyIn(t, withOutlook())
	saved := b.sealed()
	b.a.Advance(saved)
	second, terms := b.a.Outlook(rand.Reader)
	second.Advance(saved)
	for id := 1; id <= 3; id++ {
		second.Heard(id, second.Challenge(), signed.Progress{})
	}
	second.Rejoin(nil, b.out)
	second.Turns().Reach(1, b.out)
	b.a = second

	h := b.header(1)
	h.Interval, h.Previous = 2, saved.Digest()
	b.want(ErrOtherRoster, errorOf(second.Sign(h, nil, b.out)))
	h.Roster = terms.Base.Digest()
	disclosing := &signed.Report{Values: model.Report{Disclosure: new(model.Disclosure)}}
	b.want(nil, b.act(h))
	b.want(ErrAdvisory, second.Answer(disclosing), second.Open(disclosing, b.out), second.SignDetour(new(message.Detour)))
	b.want(nil, second.Answer(new(signed.Report)))
	if second.Plead(1, 2).Signature != (pool.Signature{}) || second.Present(new(message.RollCall)).Signature != (pool.Signature{}) {
		t.Error("it signs what names no roster")
	}
}
