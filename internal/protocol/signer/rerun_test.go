package signer

import (
	"crypto/rand"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAPartyHasOneSignerForEachRerunThatAQuorumHasAllowed(t *testing.T) {
	b := ready(t)
	first := b.p.Save()
	b.r.Advance(first)
	reruns := b.r.Reruns(rand.Reader)
	if reruns == nil || b.r.Reruns(rand.Reader) != nil {
		t.Fatal("it does not hand out its reruns just once")
	}
	c, unallowed := &b.p.DraftOf(1).Correction, &b.p.DraftOf(1).Correction
	unallowed.Leaves = unallowed.Leaves[:2]
	if errorOf(reruns.Replica(unallowed, first)) == nil || errorOf(reruns.Replica(c, b.p.NextDispatch())) == nil {
		t.Error("it has a signer without leave, or for another dispatch")
	}
	b.want(nil, errorOf(reruns.Replica(c, first)), errorOf(reruns.Replica(&b.p.DraftOf(1).Correction, first)))
	b.want(ErrRerunTwice, errorOf(reruns.Replica(c, first)), errorOf(reruns.Agent(c, first)))

	b.want(nil, b.r.Amend([]*pool.Amendment{b.p.Rotate(pool.Agent(2))}, b.out))
	b.r.Advance(b.p.Save())
	b.want(signed.ErrLapsed, errorOf(b.r.Reruns(rand.Reader).Replica(c, first)))
}

func TestNoRerunFollowsADispatchThatAnEarlierRunMayHaveSeen(t *testing.T) {
	b := ready(t)
	b.a.Advance(b.p.Save())
	if b.a.Reruns(rand.Reader) != nil {
		t.Error("an agent takes part without having sealed that dispatch")
	}
	b = ready(t)
	b.a.Advance(b.sealed())
	if b.a.Reruns(rand.Reader) == nil {
		t.Error("it takes no part though it has")
	}
}

// A rerun's pool has the binding rosters too, and its signer knows nothing of what the party has signed under those.
func TestARerunsSignerSignsNothingUnderABindingRosterAndDisclosesNothing(t *testing.T) {
	p := pooltest.New(4, 2)
	before := p.Save()
	p.Save()
	b := readyIn(t, p)
	under, unknown := p.DraftOf(2).Under(p.Pool)
	second, err := NewAgent(Config{ID: 1, Pool: under, Keys: pool.Keyring{p.Secret(pool.Agent(1))}, Random: rand.Reader})
	b.want(nil, unknown, err)
	for id := 1; id <= 3; id++ {
		second.Heard(id, second.Challenge(), signed.Progress{})
	}
	second.Rejoin(nil, b.out)
	b.want(ErrOtherRoster, second.Ready())
	second.Advance(before)
	b.want(nil, second.Ready())
	b.want(ErrAdvisory, second.Open(&signed.Report{Values: model.Report{Disclosure: new(model.Disclosure)}}, b.out))
}
