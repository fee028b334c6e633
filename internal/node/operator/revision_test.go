package operator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/signed"
)

func (f *fixture) expectRevision(version int, count uint64) {
	f.Helper()
	if got, want := f.Newest(), (signed.Revision{Version: version, Count: count}); got != want {
		f.Fatalf("the inputs are at revision %v, want %v", got, want)
	}
}

func TestEachChangeRaisesTheRevisionInTheSameWrite(t *testing.T) {
	f := newFixture(t)
	f.Number(1, 1)
	f.expectRevision(0, 0)
	f.expect(f.Put(2, 0, lineOut), nil)
	f.expect(f.Put(2, 0, lineOut), nil)
	f.expectRevision(1, 1)
	f.expect(f.Delete(2, "outages"), nil)
	f.expect(f.writeLoads("1,1,11\n"), nil)
	f.expectRevision(1, 3)
	f.disk.SetCapacity(0)
	f.expect(f.Put(2, 0, lineOut), disktest.ErrFull)
	f.expectRevision(1, 3) // a note of more would make the next start look like a loss
	f.disk.SetCapacity(-1)
	f.restart()
	f.Number(1, 1)
	f.dispatch(1)
	f.expectRevision(1, 3)
	f.Number(2, 1)
	f.expectRevision(2, 1)
}

func TestAnOldDiskCannotCountItsWayPastWhatItLost(t *testing.T) {
	f := newFixture(t)
	f.Number(1, 1)
	f.expect(f.Put(2, 0, load(1, 11)), nil)
	for mw := range 3 {
		f.restart()
		f.expect(f.Put(2, 0, load(1, float64(mw))), nil)
	}
	f.restart()
	f.expectRevision(1, 1)
	f.Number(1, 1)
	f.expectRevision(1, 2)
}

func TestALossOutlastsARestartAndLeapsPastNotesThatWereKeptBack(t *testing.T) {
	f := newFixture(t)
	f.Lose(signed.Revision{Version: 1, Count: 5})
	f.restart()
	f.expectAwaited("loads")
	f.expectRevision(1, 5+lossStride)
	f.Lose(signed.Revision{Version: 1, Count: maxCount}) // by a thief of the key
	f.Number(2, 1)
	f.expectRevision(2, 1)
}

func TestARegionThatHasBidWithoutInputsHasARevision(t *testing.T) {
	f := newFixture(t)
	f.Number(1, 1)
	f.dispatch(1)
	f.expectRevision(1, 1)
}

func TestVouchingEndsADoubtButNoLoss(t *testing.T) {
	for name, c := range map[string]struct {
		then    func(*fixture)
		awaited []string
	}{
		"a doubt":             {func(*fixture) {}, nil},
		"a loss":              {func(f *fixture) { f.Lose(signed.Revision{Version: 1, Count: 1}); f.found = f.Newest() }, []string{"loads"}},
		"a note of the doubt": {func(f *fixture) { f.Number(2, 1) }, []string{"loads"}},
		"an earlier doubt":    {(*fixture).restart, []string{"loads"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Number(1, 1)
			f.dispatch(1)
			f.restart()
			f.Passed(3, 0, 0)
			f.Undispatched(2, false)
			f.expectAwaited("loads")
			c.then(f)
			f.Vouch(f.Newest())
			f.expectAwaited(c.awaited...)
		})
	}
}

// The clock is synctest's, so these times are exact. Package agent tests how many notes it takes.
func TestAChangeIsConfirmedOnlyOnceThePoolHasItsNote(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var state atomic.Pointer[State]
		news := make(chan struct{})
		state.Store(&State{NewNotes: news})
		region, mw := Region{Inputs: f.Inputs, State: state.Load}, 0.0
		const trip = 20 * time.Millisecond
		expectWait := func(want time.Duration, answer error, confirmed func() signed.Revision) {
			t.Helper()
			mw++
			var took time.Duration
			go func(began time.Time) {
				f.expect(region.confirm(t.Context(), 1, func() error { return f.Put(2, 0, load(1, mw)) }), answer)
				took = time.Since(began)
			}(time.Now())
			synctest.Wait()
			time.Sleep(trip)
			old := news
			news = make(chan struct{})
			next := &State{NewNotes: news}
			next.Confirmed = confirmed()
			state.Store(next)
			close(old)
			time.Sleep(time.Minute)
			if synctest.Wait(); took != want {
				t.Errorf("with %v confirmed the answer took %v, want %v", next.Confirmed, took, want)
			}
		}
		expectWait(confirmPatience, errUnconfirmed, f.Newest) // the change has yet to be counted
		expectWait(trip, nil, func() signed.Revision { f.Number(1, 1); return f.Newest() })
		expectWait(trip, nil, f.Newest)
		before := f.Newest()
		expectWait(confirmPatience, errUnconfirmed, func() signed.Revision { return before })
		expectWait(trip, nil, f.Newest)

		gone, cancel := context.WithCancel(t.Context())
		cancel()
		f.expect(region.confirm(gone, 1, func() error { return f.Put(2, 0, lineOut) }), errUnconfirmed)
	})
}

func TestAnIntervalThatWasOpenAsALossWasFoundIsNotBidAgain(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.sealInterval(1)
	f.Lose(signed.Revision{Version: 1, Count: 5})
	f.expectLoads(1, false)
	f.restart()
	f.expectLoads(1, false)
	f.expect(f.Put(2, 0, load(1, 12)), nil)
	f.expectLoads(2, false, 12, 20)
}

func TestTheStoreSaysWhichRunCountedARevisionOrSaysNothing(t *testing.T) {
	f := newFixture(t)
	const runs = limits.RunsRemembered + 2
	for run := uint64(1); run <= runs; run++ {
		f.Number(1, run)
		f.expect(f.Put(2, 0, load(1, float64(run))), nil)
		f.expect(f.Put(3, 0, load(1, float64(run))), nil)
		f.restart()
		f.Number(1, 99) // a run that changes nothing
		f.restart()
	}
	expect := func(version int, count, want uint64) {
		t.Helper()
		if got := f.Lineage().Author(signed.Revision{Version: version, Count: count}); got != want {
			t.Errorf("revision %d of version %d is by run %d, want %d", count, version, got, want)
		}
	}
	expect(1, 4, 0)
	for count := uint64(5); count <= 2*runs; count++ {
		expect(1, count, (count+1)/2)
	}
	expect(1, 2*runs+1, 0)
	expect(2, 5, 0)

	f.Number(1, 7)
	f.Lose(signed.Revision{Version: 1, Count: 9})
	expect(1, 10, 0) // a liar may show the next note of the same loss
	f.expect(f.Put(2, 0, lineOut), nil)
	expect(1, 10+lossStride, 7)
	f.Number(2, 7)
	expect(1, 10+lossStride, 0) // a thief may have that version's key
	expect(2, 1, 7)
}
