package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/pool"
)

// feedAndDispatch returns the commitments, by interval. None of its requests is confirmed.
func (f *fixture) feedAndDispatch(first, last uint64) map[uint64]pool.Hash {
	commitments := map[uint64]pool.Hash{}
	for n := first; n <= last; n++ {
		f.Expect(f.Put(n, 0, Load(1, float64(n))), nil)
		f.Dispatch(n)
		commitments[n] = f.Commitment(n)
	}
	f.Flush()
	return commitments
}

func TestABidOnTheDiskOpensWhicheverChainHoldsIt(t *testing.T) {
	for name, goOnFrom := range map[string]func(f *fixture, backup Vault) Vault{
		"the vault begins anew":       func(*fixture, Vault) Vault { return Vault{} },
		"the region has been away":    func(f *fixture, _ Vault) Vault { f.Passed(14, 0); return Vault{} },
		"no replica took some writes": func(_ *fixture, backup Vault) Vault { return backup },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCounted(t, 3)
			f.Rules.Feeds = []string{"loads"}
			f.feedAndDispatch(1, 2)
			backup := *f.Vault
			commitments := f.feedAndDispatch(3, 12)
			next := goOnFrom(f, backup)
			next.Earlier, f.Vault = f.Vault, &next
			f.Restart()
			for _, first := range []uint64{15, 25} { // at once, and when they are long past
				for n, commitment := range commitments {
					f.expectOpens(n, commitment)
				}
				f.feedAndDispatch(first, first+9)
			}
		})
	}
}

func TestNoBidIsMadeUpForAnIntervalThatNoDiskHas(t *testing.T) {
	f := newCounted(t, 3)
	f.feedAndDispatch(1, 2)
	backup := *f.Vault
	commitments := f.feedAndDispatch(3, 12)
	f.Vault = &backup
	f.Restart()
	for n := range commitments {
		if read, err := f.Read(n); err != nil || read.Opening != nil || !read.BidLost {
			t.Errorf("interval %d reads back as %+v (%v)", n, read, err)
		}
	}
}

func TestAnAgentThatHasNoVaultOpensItsPastBids(t *testing.T) {
	f := newFixture(t)
	commitments := f.feedAndDispatch(1, 8)
	f.Dispatch(9)
	commitments[9] = f.Commitment(9)
	f.LoseUnwritten()
	f.Restore(nil)
	for hasLeft, want := range map[bool]error{false: inputs.ErrUnsure, true: inputs.ErrGone} {
		f.NoteLeaving(hasLeft)
		for n, commitment := range commitments {
			if n != 8 || hasLeft { // no later write shows that it was saved
				f.expectOpens(n, commitment)
			}
		}
		_, err := f.Read(10)
		f.Expect(err, want)
	}
}

func TestABidWhoseOutcomeNeverComesIsWrittenDown(t *testing.T) {
	f := newFixture(t)
	f.Seal(1)
	sealed := f.Commitment(1)
	f.Release(1)
	f.Flush()
	f.Restore(nil)
	f.NoteLeaving(true)
	f.expectOpens(1, sealed)
}
