package signer

import (
	"testing"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A voter checks no signatures, so these locks have none. Outcomes are named by a letter.
func lock(outcome byte, turn, round uint64) *signed.Lock {
	return &signed.Lock{Certificate: signed.Certificate{Header: *final(outcome, turn, round)}, Refusal: new(signed.Refusal)}
}

func final(outcome byte, turn, round uint64) *signed.Header {
	return &signed.Header{Interval: 1, Turn: turn, Round: round, Final: true, Update: pool.Hash{outcome}}
}

// A forgetful voter restarts from its disk before each vote, so a promise that it
// does not store is lost.
type forgetful struct {
	*testing.T
	out machine.Output
}

func (f *forgetful) load() *Voter {
	v, err := LoadVoter(f.out.Store)
	if err != nil {
		f.Fatal(err)
	}
	v.Advance(1)
	return v
}

func (f *forgetful) sign(h *signed.Header, earlier *signed.Lock) bool {
	return f.load().Sign(h, earlier, &f.out) == nil
}

func (f *forgetful) confirm(l *signed.Lock, turn uint64) bool {
	return f.load().Confirm(l, turn, &f.out) == nil
}

func TestBallotsAreSignedOnceAndInRisingOrder(t *testing.T) {
	v := &forgetful{T: t}
	if !v.sign(final('a', 2, 5), nil) || v.sign(final('b', 2, 5), nil) || v.sign(final('a', 1, 9), nil) || !v.sign(final('b', 2, 6), nil) {
		t.Error("an unlocked voter must sign any outcome in a later ballot, and none in another")
	}
}

func TestOnlyALaterCertificateForThatOutcomeReleasesALock(t *testing.T) {
	v := &forgetful{T: t}
	v.confirm(lock('a', 2, 5), 2)
	for name, earlier := range map[string]*signed.Lock{
		"no certificate": nil, "an older one": lock('b', 1, 4), "one of the same ballot": lock('b', 2, 5), "one for a third outcome": lock('c', 3, 6),
	} {
		if v.sign(final('b', 4, 9), earlier) {
			t.Errorf("%s released the voter", name)
		}
	}
	if !v.sign(final('a', 4, 9), nil) || !v.sign(final('b', 4, 10), lock('b', 3, 6)) {
		t.Error("the voter must sign its own outcome, and one with a later certificate")
	}
}

func TestALockIsNotConfirmedAfterALaterBallotOrInAnotherTurn(t *testing.T) {
	v := &forgetful{T: t}
	v.sign(final('b', 2, 6), nil)
	if v.confirm(lock('a', 2, 5), 2) || v.confirm(lock('b', 2, 6), 3) || v.confirm(lock('b', 3, 7), 2) {
		t.Error("the voter confirmed")
	}
	for range 2 {
		if !v.confirm(lock('b', 2, 6), 2) {
			t.Error("the voter must confirm the ballot that it signed, as often as it is asked")
		}
	}
}

func TestAdoptingALockNeverWeakensAPromise(t *testing.T) {
	var out machine.Output
	v := &Voter{interval: 1}
	later := lock('c', 9, 99)
	later.Certificate.Header.Interval = 2
	for _, l := range []*signed.Lock{lock('a', 2, 5), lock('b', 1, 4), nil, later} {
		if v.Adopt(l, &out); v.Lock().Digest() != (pool.Hash{'a'}) {
			t.Fatalf("the voter has let go of its lock for %v", l.Ballot())
		}
	}
	if v.Sign(final('a', 2, 4), nil, &out) == nil {
		t.Error("the voter signed a ballot before its lock")
	}
}

func TestAVoterWhoseLedgerHasLostItsEndVotesOnNothing(t *testing.T) {
	var out machine.Output
	v := new(Voter)
	v.Advance(2)
	if v.Advance(1); v.Sign(final('a', 1, 1), nil, &out) == nil || v.Confirm(lock('a', 1, 1), 1, &out) == nil {
		t.Error("the voter went back to an interval whose promises it has forgotten")
	}
}

func TestPromisesEndWithTheirInterval(t *testing.T) {
	f := &forgetful{T: t}
	f.confirm(lock('a', 2, 5), 2)
	v, h := f.load(), final('b', 1, 1)
	h.Interval = 2
	if v.Advance(2); v.Sign(h, nil, &f.out) != nil {
		t.Error("the last interval's lock holds up the next")
	}
}
