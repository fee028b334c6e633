package protocol_test

import (
	"testing"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestBallotsAreOrderedByTurnAndThenByRound(t *testing.T) {
	rising := []protocol.Ballot{(*protocol.Lock)(nil).Ballot(), {Turn: 1, Round: 1}, {Turn: 1, Round: 900}, {Turn: 2, Round: 3}}
	for i, a := range rising {
		for j, b := range rising {
			if a.Before(b) != (i < j) {
				t.Errorf("%v before %v: want %t", a, b, i < j)
			}
		}
	}
}

func TestALockNeedsItsOwnCertificateAndSeal(t *testing.T) {
	p := newPool()
	o, other := p.NextDispatch(), p.NextDispatch(4)
	l := p.Lock(o, early)
	if l.Ballot() != early || l.Digest() != o.Digest() || l.Outcome().ConfirmationDigest() != p.Confirm(o, early, 0).ConfirmationDigest() {
		t.Error("the lock is not on the outcome, in its ballot")
	}
	expect(t, "a dispatch", changed(l, func(*protocol.Lock) {}).Verify(p.Pool), "")
	expect(t, "a refusal", changed(p.Lock(p.NextRefusal(2, "down"), early), func(*protocol.Lock) {}).Verify(p.Pool), "")
	for want, change := range map[string]func(*protocol.Lock){
		"for another outcome": func(l *protocol.Lock) { l.Head, l.Seal = other.Head, other.Seal },
		"the seal is not":     func(l *protocol.Lock) { l.Seal = other.Seal },
		"too few":             func(l *protocol.Lock) { l.Certificate.Witnesses = nil },
		"another pool":        func(l *protocol.Lock) { l.Certificate.Header.Roster[0]++ },
	} {
		expect(t, want, changed(l, change).Verify(p.Pool), want)
	}
}

// Every replica together may certify a refusal. They must not get a dispatch
// through by calling it one.
func TestReplicasAloneCannotLockOnADispatch(t *testing.T) {
	p := newPool()
	o := p.NextDispatch()
	h := resigned(p, p.Header(o, early), headerChanges["refuses"])
	l := &protocol.Lock{Certificate: *p.Certify(h, 0, 2, 3), Head: o.Head, Seal: o.Seal}
	expect(t, "its certificate", l.Certificate.Verify(p.Pool.Current()), "")
	expect(t, "the lock", l.Verify(p.Pool), "for another outcome")
}

func TestALockMayBeCertifiedUnderANewerRosterButNotAnOlder(t *testing.T) {
	p := newPool()
	before, old := *p, p.NextDispatch()
	p.Rotate(pool.Agent(1))
	expect(t, "newer", p.Lock(old, late).Verify(p.Pool), "")
	expect(t, "older", before.Lock(p.NextDispatch(), late).Verify(p.Pool), "older roster")
}

func TestAProposalCarriesWhatItsHeaderCommitsTo(t *testing.T) {
	p := newPool()
	dispatch, refusal := p.NextDispatch(), p.NextRefusal(1, "late")
	propose := func(b protocol.Ballot, m protocol.Proposal) *protocol.Proposal {
		m.Header = protocol.Header{Roster: p.Pool.Current().Hash, Interval: 2, Turn: b.Turn, Round: b.Round, Leader: 1, Previous: dispatch.Previous()}
		m.Sign(p.Secret(pool.Replica(1)))
		expect(t, "its header", m.Header.Verify(p.Pool.Current()), "")
		return changed(&m, func(*protocol.Proposal) {})
	}
	fresh, again := propose(late, protocol.Proposal{Refusal: refusal.Refusal}), protocol.Proposal{Earlier: p.Lock(dispatch, early)}
	uncertified := changed(again.Earlier, func(l *protocol.Lock) { l.Certificate.Witnesses = nil })
	backwards := changed(refusal.Refusal, func(f *protocol.Refusal) { f.Last = 1 })
	for name, c := range map[string]struct {
		proposal *protocol.Proposal
		want     string
	}{
		"a new refusal":       {fresh, ""},
		"an earlier dispatch": {propose(late, again), ""},
		"an earlier refusal":  {propose(late, protocol.Proposal{Earlier: p.Lock(refusal, early)}), ""},
		"reworded":            {changed(fresh, func(m *protocol.Proposal) { m.Refusal.Reason += "!" }), "commits to"},
		"another lock":        {changed(fresh, func(m *protocol.Proposal) { m.Earlier = again.Earlier }), "commits to"},
		"a malformed refusal": {propose(late, protocol.Proposal{Refusal: backwards}), "out of order"},
		"its own ballot":      {propose(early, again), "not from an earlier ballot"},
		"a later ballot":      {propose(early, protocol.Proposal{Earlier: p.Lock(dispatch, late)}), "not from an earlier ballot"},
		"no certificate":      {propose(late, protocol.Proposal{Earlier: uncertified}), "too few"},
	} {
		expect(t, name, c.proposal.Verify(p.Pool), c.want)
	}
}

func TestAPositionCoversOnlyWhatItKnows(t *testing.T) {
	type at = protocol.Position
	mine := at{Version: 2, Turn: 5, Settled: 7, Locked: early}
	for _, c := range []struct {
		theirs        at
		covers, lacks bool
	}{
		{mine, true, false},
		{at{}, true, false},
		{at{Version: 3}, false, false},
		{at{Turn: 6}, false, false},
		{at{Settled: 6, Locked: late}, true, false}, // that lock's interval is settled
		{at{Settled: 7}, true, false},
		{at{Settled: 7, Locked: late}, false, true},
		{at{Settled: 8}, false, false},
		{at{Settled: 8, Locked: early}, false, true},
	} {
		if covers, lacks := mine.Covers(c.theirs), mine.LacksLock(c.theirs); covers != c.covers || lacks != c.lacks {
			t.Errorf("%+v: covers %t, lacks its lock %t", c.theirs, covers, lacks)
		}
	}
}
