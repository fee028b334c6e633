package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestBallotsAreOrderedByTurnAndThenByRound(t *testing.T) {
	rising := []signed.Ballot{(*signed.Lock)(nil).Ballot(), {Turn: 1, Round: 1}, {Turn: 1, Round: 900}, {Turn: 2, Round: 3}}
	for i, a := range rising {
		for j, b := range rising {
			if a.Before(b) != (i < j) {
				t.Errorf("%v before %v: want %t", a, b, i < j)
			}
		}
	}
}

func TestALockNeedsItsOwnCertificateAndSeal(t *testing.T) {
	p := pooltest.NewSaved()
	o, other := p.NextDispatch(), p.NextDispatch(4)
	l := p.Lock(o, early)
	if l.Ballot() != early || l.Digest() != o.Digest() || l.Outcome().ConfirmationDigest() != p.Confirm(o, early, 0).ConfirmationDigest() {
		t.Error("the lock is not on the outcome, in its ballot")
	}
	pooltest.Expect(t, "a dispatch", pooltest.Changed(l, func(*signed.Lock) {}).Verify(p.Pool), "")
	pooltest.Expect(t, "a refusal", pooltest.Changed(p.Lock(p.NextRefusal(2, "down"), early), func(*signed.Lock) {}).Verify(p.Pool), "")
	for want, change := range map[string]func(*signed.Lock){
		"for another outcome": func(l *signed.Lock) { l.Head, l.Seal = other.Head, other.Seal },
		"the seal is not":     func(l *signed.Lock) { l.Seal = other.Seal },
		"too few":             func(l *signed.Lock) { l.Certificate.Witnesses = nil },
		"another pool":        func(l *signed.Lock) { l.Certificate.Header.Roster[0]++ },
	} {
		pooltest.Expect(t, want, pooltest.Changed(l, change).Verify(p.Pool), want)
	}
}

// Agents sign for a refusal without checking any figures.
func TestADispatchCannotBeLockedOnByCallingItARefusal(t *testing.T) {
	p := pooltest.NewSaved()
	o := p.NextDispatch()
	h := resigned(p, p.Header(o, early), headerChanges["refuses"])
	l := &signed.Lock{Certificate: *p.Certify(h, quorum, 2, 3), Head: o.Head, Seal: o.Seal}
	pooltest.Expect(t, "its certificate", l.Certificate.Verify(p.Pool.Current()), "")
	pooltest.Expect(t, "the lock", l.Verify(p.Pool), "for another outcome")
}

func TestALockMayBeCertifiedUnderANewerRosterButNotAnOlder(t *testing.T) {
	p := pooltest.NewSaved()
	before, old := *p, p.NextDispatch()
	p.Rotate(pool.Agent(1))
	pooltest.Expect(t, "newer", p.Lock(old, late).Verify(p.Pool), "")
	pooltest.Expect(t, "older", before.Lock(p.NextDispatch(), late).Verify(p.Pool), "older roster")
}

// A lock that an amendment had made unreadable could neither be shown to a new leader nor release a voter.
func TestALockOutlivesTheRosterThatCertifiedIt(t *testing.T) {
	p := pooltest.NewSaved()
	l := p.Lock(p.NextDispatch(), early)
	p.Rotate(pool.Agent(1))
	pooltest.Expect(t, "after an amendment", l.Verify(p.Pool), "")
}

func TestAProposalCarriesWhatItsHeaderCommitsTo(t *testing.T) {
	p := pooltest.NewSaved()
	dispatch, refusal := p.NextDispatch(), p.NextRefusal(1, "late")
	propose := func(b signed.Ballot, m signed.Proposal) *signed.Proposal {
		m.Header = signed.Header{Roster: p.Pool.Current().Hash, Interval: 2, Turn: b.Turn, Round: b.Round, Leader: 1, Previous: dispatch.Previous()}
		m.Sign(p.Secret(pool.Replica(1)))
		pooltest.Expect(t, "its header", m.Header.Verify(p.Pool.Current()), "")
		return pooltest.Changed(&m, func(*signed.Proposal) {})
	}
	fresh, again := propose(late, signed.Proposal{Refusal: refusal.Refusal}), signed.Proposal{Earlier: p.Lock(dispatch, early)}
	uncertified := pooltest.Changed(again.Earlier, func(l *signed.Lock) { l.Certificate.Witnesses = nil })
	backwards := pooltest.Changed(refusal.Refusal, func(f *signed.Refusal) { f.Last = 1 })
	for name, c := range map[string]struct {
		proposal *signed.Proposal
		want     string
	}{
		"a new refusal":       {fresh, ""},
		"an earlier dispatch": {propose(late, again), ""},
		"an earlier refusal":  {propose(late, signed.Proposal{Earlier: p.Lock(refusal, early)}), ""},
		"reworded":            {pooltest.Changed(fresh, func(m *signed.Proposal) { m.Refusal.Reason += "!" }), "commits to"},
		"another lock":        {pooltest.Changed(fresh, func(m *signed.Proposal) { m.Earlier = again.Earlier }), "commits to"},
		"a malformed refusal": {propose(late, signed.Proposal{Refusal: backwards}), "out of order"},
		"its own ballot":      {propose(early, again), "not from an earlier ballot"},
		"a later ballot":      {propose(early, signed.Proposal{Earlier: p.Lock(dispatch, late)}), "not from an earlier ballot"},
		"no certificate":      {propose(late, signed.Proposal{Earlier: uncertified}), "too few"},
	} {
		pooltest.Expect(t, name, c.proposal.Verify(p.Pool), c.want)
	}
}

func TestProgressCoversOnlyWhatItKnows(t *testing.T) {
	type at = signed.Progress
	mine := at{Version: 2, Turn: 5, Committed: 7, Locked: early}
	for _, c := range []struct {
		theirs        at
		covers, lacks bool
	}{
		{mine, true, false},
		{at{}, true, false},
		{at{Version: 3}, false, false},
		{at{Turn: 6}, false, false},
		{at{Committed: 6, Locked: late}, true, false}, // that lock's interval is committed
		{at{Committed: 7}, true, false},
		{at{Committed: 7, Locked: late}, false, true},
		{at{Committed: 8}, false, false},
		{at{Committed: 8, Locked: early}, false, true},
	} {
		if covers, lacks := mine.Covers(c.theirs), mine.LacksLock(c.theirs); covers != c.covers || lacks != c.lacks {
			t.Errorf("%+v: covers %t, lacks its lock %t", c.theirs, covers, lacks)
		}
	}
}

func TestReceiptsMustBeAMajoritysForThatVeryLock(t *testing.T) {
	p := pooltest.New(4, 2)
	o, before := p.NextDispatch(), p.Fork()
	l := p.Lock(o, early)
	pooltest.Expect(t, "a majority", p.Receipts(l, 1, 3).Verify(p.Pool, l), "")
	pooltest.Expect(t, "one", p.Receipts(l, 3).Verify(p.Pool, l), "1 receipts and needs 2")
	pooltest.Expect(t, "another ballot", p.Receipts(p.Lock(o, late), 1, 3).Verify(p.Pool, l), "not genuine")
	p.Rotate(pool.Replica(1))
	l = p.Lock(o, early)
	pooltest.Expect(t, "a retired key", before.Receipts(l, 1, 3).Verify(p.Pool, l), "not genuine")
	if p.Receipts(l, 1, 3).Verify(before.Pool, l) == nil {
		t.Error("receipts under an unknown roster pass")
	}
}
