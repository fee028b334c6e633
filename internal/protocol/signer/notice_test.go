package signer

import (
	"crypto/rand"
	"testing"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// model/notice shows that these rules are enough.

// A stocked dispatch store holds every dispatch.
type stocked struct{}

func (stocked) Dispatch(pool.Hash) *dispatch.Body { return new(dispatch.Body) }

func (stocked) Store(pool.Hash, *machine.Output) {}

func (b *bench) pledge(l signed.Lapse) error { return errorOf(b.r.Pledge(l, b.out)) }

func (b *bench) notice(l signed.Lapse) error { return errorOf(b.r.GiveNotice(b.p.Pledge(l), b.out)) }

func (b *bench) receipt(l *signed.Lock) error { return errorOf(b.r.Confirm(l, stocked{}, b.out)) }

func (b *bench) lockIn(turn uint64, o *signed.Outcome) *signed.Lock {
	return b.p.Lock(o, signed.Ballot{Turn: turn, Round: 10 + turn})
}

// countersign asks the replica to sign for an outcome in a new turn.
func (b *bench) countersign(turn uint64, o *signed.Outcome, earlier *signed.Lock) error {
	b.r.Turns().Reach(turn, b.out)
	return errorOf(b.r.Countersign(&b.lockIn(turn, o).Certificate.Header, earlier, stocked{}, b.out))
}

func (b *bench) restartReplica() {
	keys := pool.Keyring{b.p.Secret(pool.Replica(1))}
	r, err := NewReplica(Config{ID: 1, Pool: b.p.Pool, Keys: keys, Random: rand.Reader, Stored: b.out.Store})
	b.want(nil, err)
	b.r = r
	b.want(ErrRecovering, b.r.Ready())
	b.r.rejoined = true
}

func TestAReplicaPledgesOnlyWhereItStands(t *testing.T) {
	for _, c := range []struct {
		want   error
		change func(*bench, *signed.Lapse)
	}{
		{nil, func(*bench, *signed.Lapse) {}},
		{ErrOtherRoster, func(_ *bench, l *signed.Lapse) { l.Roster[0]++ }},
		{ErrOtherTurn, func(_ *bench, l *signed.Lapse) { l.Turn-- }},
		{ErrNotNext, func(_ *bench, l *signed.Lapse) { l.First++ }},
		{ErrNotNext, func(_ *bench, l *signed.Lapse) { l.InForce++ }},
		{ErrNotNext, func(_ *bench, l *signed.Lapse) { l.Previous[0]++ }},
		{ErrForgotten, func(b *bench, _ *signed.Lapse) { b.r.voter.Advance(2) }},
		{ErrRecovering, func(b *bench, _ *signed.Lapse) { b.r.rejoined = false }},
		{ErrLocked, func(b *bench, _ *signed.Lapse) { b.want(nil, b.receipt(b.lock())) }},
		{ErrLocked, func(b *bench, _ *signed.Lapse) { b.r.Recall(b.lock(), b.out) }},
		{ErrReceipted, func(b *bench, _ *signed.Lapse) {
			b.want(nil, b.receipt(b.lock()), b.receipt(b.lockIn(1, b.p.NextRefusal(1, "late"))))
			b.restartReplica()
		}},
		{nil, func(b *bench, _ *signed.Lapse) { b.want(nil, b.receipt(b.lockIn(1, b.p.NextRefusal(1, "late")))) }},
	} {
		b := ready(t)
		l := b.p.Lapse(2, 1)
		c.change(b, &l)
		b.want(c.want, b.pledge(l), b.notice(l))
	}
}

func TestAPledgeBarsReceiptsForADispatchOfItsOwnTurnAndInterval(t *testing.T) {
	pledged := func() *bench {
		b := ready(t)
		b.want(nil, b.pledge(b.p.Lapse(2, 1)))
		b.restartReplica()
		return b
	}
	b := pledged()
	b.want(ErrPledged, b.receipt(b.lock()))
	b.want(nil, b.receipt(b.lockIn(1, b.p.NextRefusal(1, "late"))))
	b.r.Turns().Reach(2, b.out)
	b.want(nil, b.receipt(b.lockIn(2, b.p.NextDispatch())))

	b = pledged()
	b.r.Advance(b.p.Refuse(1, "late"))
	b.want(nil, b.receipt(b.lock()))
}

func TestANoticeYieldsOnlyToALockOfALaterTurn(t *testing.T) {
	b := ready(t)
	short := b.p.Pledge(b.p.Lapse(2, 1))
	short.Signatures = short.Signatures[:2]
	b.want(ErrNoPledges, errorOf(b.r.GiveNotice(short, b.out)))
	b.want(nil, b.notice(b.p.Lapse(2, 1)), b.notice(b.p.Lapse(1, 1)))
	b.restartReplica()
	o := b.p.NextDispatch()
	b.want(ErrNoticeGiven, b.countersign(2, o, nil), b.countersign(2, o, b.lockIn(1, o)))
	b.want(nil, b.countersign(2, b.p.NextRefusal(1, "late"), nil), b.countersign(3, o, b.lockIn(2, o)))
	b.r.Advance(b.p.Refuse(1, "late"))
	b.want(ErrNoticeGiven, b.countersign(3, b.p.NextDispatch(), nil))
	b.r.Advance(b.p.Refuse(1, "late"))
	b.want(nil, b.countersign(3, b.p.NextDispatch(), nil))
}

func TestPledgesReleaseAVoterFromAllButADispatchThatItHasConfirmed(t *testing.T) {
	b := ready(t)
	saved, refused := b.p.NextDispatch(), b.p.NextRefusal(1, "late")
	void, pledges := b.lockIn(2, saved), b.p.Pledge(b.p.Lapse(1, 2))
	for name, c := range map[string]struct {
		confirmed, adopted, shown *signed.Lock
		staysIn                   uint64 // the turn of its lock afterwards
	}{
		"it has adopted the void lock":           {nil, void, void, 0},
		"it has confirmed an earlier refusal":    {b.lockIn(1, refused), nil, void, 0},
		"it has confirmed the void lock":         {void, nil, void, 2},
		"it has confirmed that dispatch earlier": {b.lockIn(1, saved), void, void, 2},
		"it has adopted a later lock":            {nil, b.lockIn(3, saved), void, 3},
		"the lock that it is shown is not void":  {b.lockIn(1, refused), nil, b.lockIn(3, saved), 1},
	} {
		v, out := &Voter{interval: 1}, new(machine.Output)
		if c.confirmed != nil {
			b.want(nil, v.Confirm(c.confirmed, c.confirmed.Ballot().Turn, out))
		}
		v.Adopt(c.adopted, out)
		v, _ = LoadVoter(out.Store)
		v.Release(c.shown, pledges, out)
		v, err := LoadVoter(out.Store)
		if err != nil || v.Lock().Ballot().Turn != c.staysIn {
			t.Errorf("%s: its lock is of %v, %v", name, v.Lock().Ballot(), err)
		}
	}
	free, out := &Voter{interval: 1}, new(machine.Output)
	if free.Release(void, pledges, out); len(out.Store) > 0 {
		t.Error("a voter with no lock writes each time that it is shown the pledges")
	}
}

func TestOnlyADispatchThatItHasConfirmedBindsAParty(t *testing.T) {
	b := ready(t)
	if b.want(nil, b.receipt(b.p.Lock(b.p.NextRefusal(1, "late"), signed.Ballot{Turn: 1, Round: 4}))); b.r.Bound() {
		t.Error("a refusal binds it")
	}
	if b.r.Recall(b.lock(), b.out); b.r.Bound() {
		t.Error("a lock that it has adopted binds it")
	}
	if b.want(nil, b.receipt(b.lock())); !b.r.Bound() {
		t.Error("its receipt does not bind it")
	}
}

func TestAReplicaKeepsToANoticeThatItHasForgottenGiving(t *testing.T) {
	b := ready(t)
	notice, o := b.p.NoticeOf(b.p.Lapse(1, 1)), b.p.NextDispatch()
	b.want(nil, b.r.NoticeBoard().Take(b.p.Pool, b.p.Latest(), notice, b.out))
	b.want(ErrNoticeGiven, b.countersign(2, o, nil), b.countersign(2, o, b.lockIn(1, o)))
	b.want(nil, b.countersign(3, o, b.lockIn(2, o)), b.receipt(b.lockIn(3, o)))

	b = ready(t)
	b.want(nil, b.r.NoticeBoard().Take(b.p.Pool, b.p.Latest(), b.p.NoticeOf(b.p.Lapse(1, 1)), b.out))
	b.want(ErrPledged, b.receipt(b.lock()))
	b.r.Advance(b.p.Refuse(1, "late"))
	b.want(nil, b.receipt(b.lock()))
	b.r.Advance(b.p.Refuse(1, "late"))
	b.want(nil, b.countersign(2, b.p.NextDispatch(), nil))
}
