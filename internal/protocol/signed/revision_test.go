package signed_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/wire"
)

func TestNoRevisionVerifiesWithoutItsConsents(t *testing.T) {
	p := pooltest.NewSaved()
	good, rival := p.Revise(1), p.Revise(1)
	pooltest.EachSpoiled(t, good, func(v *signed.Revision) error { return v.Verify(p.Pool) }, []pooltest.Spoiler[*signed.Revision]{
		{Want: "of 0 operators and needs 3", Change: func(v *signed.Revision) { v.Consents = nil }},
		{Want: "of 2 operators and needs 3", Change: func(v *signed.Revision) { v.Consents = v.Consents[:2] }},
		{Want: "region 2 is repeated", Change: func(v *signed.Revision) { v.Consents[2] = v.Consents[1] }},
		{Want: "region 4 is repeated or not genuine", Change: func(v *signed.Revision) { v.Consents[2].Region = 4 }},
		{Want: "region 9 is repeated or not genuine", Change: func(v *signed.Revision) { v.Consents[2].Region = 9 }},
		{Want: "not genuine", Change: func(v *signed.Revision) { v.Consents = v.Correction.Leaves }},
		{Want: "not genuine", Change: func(v *signed.Revision) { v.Consents = rival.Consents }},
		{Want: "seal", Change: func(v *signed.Revision) { v.Outcome.Seal[0]++ }},
	}...)
}

func TestARevisionIsSignedWithTheKeysOfItsProposalAndOutlastsThem(t *testing.T) {
	p := pooltest.NewSaved()
	early, retired := p.Revise(1), pool.Keyring{p.Secret(pool.Agent(3))}
	p.Rotate(pool.Agent(3))
	p.Save()
	late := p.Revise(1)
	pooltest.Expect(t, "signed before", early.Verify(p.Pool), "")
	pooltest.Expect(t, "signed after", late.Verify(p.Pool), "")
	pooltest.WantError(t, pooltest.ErrorOf(signer.AgreeTo(late, p.Pool, 3, retired)), "none of these keys")
	late.Add(pool.Consent{Region: 3, Signature: retired[0].Sign(late.Digest())})
	pooltest.WantError(t, late.Verify(p.Pool), "region 3 is repeated or not genuine")
}

func TestNewcomersAndTheIntervalsOperatorsMustBothAgree(t *testing.T) {
	p := pooltest.NewSaved()
	p.Join(5)
	p.Join(6)
	p.Join(7)
	p.Refuse(1, "the pool was down")
	draft := p.DraftOf(1)
	pooltest.Expect(t, "both", p.Agree(draft, 1, 2, 3, 5, 6).Verify(p.Pool), "")
	pooltest.WantError(t, p.Agree(draft, 1, 2, 5, 6, 7).Verify(p.Pool), "2 of the operators of interval 1, and needs 3")
	pooltest.WantError(t, p.Agree(draft, 1, 2, 3, 4).Verify(p.Pool), "4 operators and needs 5")
}

func TestTheRevisionThatWasSolvedLastIsFinal(t *testing.T) {
	p := pooltest.NewSaved()
	var keys []signed.RevisionKey
	for range 6 {
		keys = append(keys, p.Revise(1).Key(p.Pool))
		p.Save()
	}
	last, other := keys[5], p.Revise(3).Key(p.Pool)
	keys = append(keys, other)
	slices.SortFunc(keys, signed.RevisionKey.Compare)
	for interval, want := range []signed.RevisionKey{1: last, 3: other, 4: {}} {
		if got, found := signed.FinalKey(keys, uint64(interval)); got != want || found != (want != signed.RevisionKey{}) {
			t.Errorf("interval %d is settled on %v, and should be on %v", interval, got, want)
		}
	}
}

func TestRetiredKeysSignNoRevisionThatTodaysCannotReplace(t *testing.T) {
	p := pooltest.NewSaved()
	thief := p.Fork()
	p.Rotate(pool.Agent(1))
	p.Save()
	forged := func(after uint64) *signed.Revision {
		base := thief.Latest().Base()
		base.Interval = after
		return thief.Agree(thief.DraftAfter(1, base, nil), 1, 2, 3)
	}
	if forged(1<<40).Key(p.Pool).Compare(p.Revise(1).Key(p.Pool)) > 0 {
		t.Error("the thief's revision stays final")
	}
	pooltest.WantError(t, forged(1<<53).Verify(p.Pool), "no pool reaches")
}

func TestARevisionIsReadOnlyUnderItsOwnKeyAndDispatch(t *testing.T) {
	p := pooltest.NewSaved()
	v, other := p.Revise(1), p.Revise(1)
	read := func(k signed.RevisionKey, v *signed.Revision) error {
		return pooltest.ErrorOf(signed.ReadRevision(p.Pool, k, wire.Encode(v)))
	}
	pooltest.Expect(t, "its own", read(v.Key(p.Pool), v), "")
	pooltest.WantError(t, read(other.Key(p.Pool), v), "another revision")
	pooltest.WantError(t, read(v.Key(p.Pool), p.Agree(v, 1, 2)), "needs 3")
	pooltest.WantError(t, pooltest.ErrorOf(signed.ReadRevision(p.Pool, v.Key(p.Pool), append(wire.Encode(v), 0))), "")
	pooltest.WantError(t, pooltest.ErrorOf(v.InPlaceOf(p.Save().Digest())), "two histories")

	var k signed.RevisionKey
	if err := k.UnmarshalText([]byte(v.Key(p.Pool).String())); err != nil || k != v.Key(p.Pool) {
		t.Errorf("a key is read back as %v: %v", k, err)
	}
	for _, text := range []string{"", "1-1", "0" + k.String(), "+" + k.String(), k.String() + "0", "99999999999999999999" + k.String()} {
		pooltest.WantError(t, k.UnmarshalText([]byte(text)), "INTERVAL-VERSION-AFTER-DIGEST")
	}
}
