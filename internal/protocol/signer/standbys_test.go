package signer

import (
	"crypto/rand"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func copyOf(t *testing.T, p *pooltest.Pool, standby bool) *bench {
	a, err := NewAgent(Config{ID: 1, Standby: standby, Pool: p.Pool, Keys: pool.Keyring{p.Secret(pool.Agent(1))}, Random: rand.Reader})
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{T: t, p: p, a: a, out: new(machine.Output)}
	for id := range 3 {
		a.Heard(id+1, a.Challenge(), signed.Progress{})
	}
	a.Rejoin(nil, b.out)
	a.Turns().Reach(1, b.out)
	return b
}

// signs has the copy sign a round that follows its pool's history, and returns the key that verifies it.
func (b *bench) signs() (key int, err error) {
	b.a.Advance(b.p.Latest())
	h := b.header(1)
	h.Interval = b.p.Latest().Last() + 1
	_, h.Previous = b.p.Latest().InForce()
	share, err := b.a.Sign(h, nil, b.out)
	group, _ := b.p.Pool.Current().RoundGroup()
	for key := range b.p.Pool.Current().RoundKeys() {
		if _, signers, _ := group.Aggregate(new(h.Digest())[:], map[int]bls.Share{key: share}); signers.Has(key) {
			return key, err
		}
	}
	return -1, err
}

func TestTheFirstCopyHasTheWholeVoteUntilItsStandbyIsSeated(t *testing.T) {
	p := pooltest.New(4, 2)
	made := p.NextDispatch()
	p.SetStandbys(true, 1)
	first, standby := copyOf(t, p, false), copyOf(t, p, true)
	standby.want(ErrUnseated, standby.confirm(standby.lock()))
	for _, commit := range []func(){func() {}, func() { p.Commit(made) }} { // the new roster confirms that, but has not made it
		commit()
		if key, err := first.signs(); key != 0 || err != nil {
			t.Errorf("the first copy signs with key %d: %v", key, err)
		}
		standby.want(ErrUnseated, errorOf(standby.signs()))
	}
	p.Save()
	for want, b := range map[int]*bench{4: first, 5: standby} {
		if key, err := b.signs(); key != want || err != nil {
			t.Errorf("%s signs with key %d: %v", b.a.Party(), key, err)
		}
	}
}

func TestOnlyACopyWithHalfAVoteSignsForWhatItHasNotSealed(t *testing.T) {
	for want, p := range map[error]*pooltest.Pool{ErrUnsealed: pooltest.New(4, 2), nil: pooltest.New(4, 2, pooltest.WithStandby)} {
		b := copyOf(t, p, false)
		h, _ := b.dispatch()
		b.want(want, errorOf(b.a.Sign(h, nil, b.out, pool.Hash{}, pool.Hash{}, h.Digest())))
	}
}

func TestAStandbyIsSightedOnlyInItsPresentSeat(t *testing.T) {
	p := pooltest.New(4, 2, pooltest.WithStandby)
	p.SetStandbys(false, 1)
	p.SetStandbys(true, 1)
	r := replicaOf(t, p)
	r.Advance(p.Save())
	for _, voter := range []pool.Party{pool.Agent(1), pool.Agent(2), pool.Agent(3), pool.Standby(1), pool.Standby(2), pool.Standby(3)} {
		r.Heard(voter, 0, signed.Progress{Version: 3})
	}
	for region := 1; region <= 3; region++ {
		if r.SeenBefore(1) {
			t.Fatalf("only %d standbys have said that they are seated", region-1)
		}
		r.HeardSeated(pool.Standby(region), signed.Progress{Version: 1})
	}
	if r.SeenBefore(1) {
		t.Error("a standby counts for a seat that it has since lost")
	}
	r.HeardSeated(pool.Standby(1), signed.Progress{Version: 3})
	if !r.SeenBefore(1) {
		t.Error("six halves are no quorum")
	}
}

func TestStandbysGoOneAtATime(t *testing.T) {
	p := pooltest.New(4, 2)
	consents := func(a *pool.Amendment) bool { return errorOf(Review(p.Pool, a, p.Latest())) == nil }
	if !consents(p.StandbysDraft(true, 1, 2, 3, 4)) {
		t.Fatal("they cannot all be enrolled together")
	}
	p.SetStandbys(true, 1, 2, 3, 4)
	made := p.NextDispatch()
	if consents(p.StandbysDraft(false, 1, 2)) || !consents(p.StandbysDraft(false, 1)) {
		t.Fatal("one may go, and no more")
	}
	p.SetStandbys(false, 1)
	if consents(p.StandbysDraft(false, 2)) {
		t.Error("a second goes before any outcome")
	}
	p.Commit(made)
	if consents(p.StandbysDraft(false, 2)) {
		t.Error("a second goes after an outcome that the new roster has only confirmed")
	}
	p.Save()
	if !consents(p.StandbysDraft(false, 2)) {
		t.Error("a second can never go")
	}
}

func TestTwoStandbysCannotGoTogetherHoweverWidelyTheQuorumsOverlap(t *testing.T) {
	p := pooltest.New(6, 2, pooltest.WithStandby)
	older := p.Pool.Current()
	p.SetStandbys(false, 1, 2)
	if err := CheckOverlap(older, p.Pool.Current()); err == nil || !strings.Contains(err.Error(), "one at a time") {
		t.Error("their removal gives", err)
	}
}

func TestAStandbyThatWasFirstSeenInATurnWasNotSeenBeforeIt(t *testing.T) {
	r := replicaOf(t, pooltest.New(4, 2, pooltest.WithStandby))
	for region := 1; region <= 4; region++ {
		r.Heard(pool.Agent(region), 0, signed.Progress{Version: 1})
		r.HeardSeated(pool.Standby(region), signed.Progress{Version: 1, Turn: 2})
	}
	if r.SeenBefore(2) || !r.SeenBefore(3) {
		t.Error("the standbys' turn does not decide")
	}
}
