package operator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// The agent seals interval 2, and comes back with a copy of its folder from just before.
func (f *fixture) sealAndGoBack() {
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.dispatch(1)
	f.expect(f.Put(2, 0, load(1, 12)), nil)
	old := f.disk.Clone()
	f.expect(f.Put(2, 0, load(1, 80)), nil)
	f.sealInterval(2)
	f.disk = old
	f.restart()
	f.MayHaveSealed(func() uint64 { return 2 })
	f.Passed(1, 1, 1)
}

func TestAnOldFolderTakesNoInputsForAnIntervalThatItMayHaveSealed(t *testing.T) {
	f := newFixture(t)
	f.sealAndGoBack()
	f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
	f.expect(f.Put(2, 0, load(1, 12)), ErrUnsure) // this is no retry: 80 MW were sealed
	f.expect(f.Delete(2, "loads"), ErrUnsure)
	f.expect(f.Delete(2, "outages"), ErrUnsure)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.expect(f.Put(3, 0, load(1, 90)), nil)
	f.Passed(2, 2, 2)
	f.expect(f.Put(2, 0, load(1, 90)), ErrOpened)
}

// Interval 2 was refused, so loads that are given for it would hold in interval 3.
func TestAnOldFolderTakesNoInputsThatWouldHoldInAnIntervalThatItMayHaveSealed(t *testing.T) {
	f := newFixture(t)
	f.sealAndGoBack()
	f.MayHaveSealed(func() uint64 { return 3 })
	f.Passed(2, 1, 1)
	f.expect(f.Put(2, 0, load(1, 90)), ErrUnsure)
}

func TestInputsAreTakenAgainOnceTheIntervalHasPassedWithoutTheRegion(t *testing.T) {
	f := newFixture(t)
	f.sealAndGoBack()
	f.Passed(2, 1, 1)
	f.expect(f.Put(2, 0, load(1, 90)), nil)
	f.expectLoads(3, false, 90, 20)
}

// The agent opens interval 2 again, on its old loads. Before any round has used those, its earlier seal is saved.
func TestAnOldFolderIsFoundEvenIfItHasOpenedTheSealedIntervalAgain(t *testing.T) {
	f := newFixture(t)
	f.sealAndGoBack()
	f.expectLoads(2, false, 12, 20)
	f.Passed(2, 2, 2)
	f.expectLoads(3, false)
	f.expect(f.Put(3, 0, load(1, 81)), nil)
	f.expectLoads(3, false, 81, 20)
	f.Passed(2, 2, 2)
	f.dispatch(3)
	f.restart()
	f.Passed(3, 3, 3)
	f.expectLoads(4, false, 81, 20)
}

// The old folder lacks the loads of interval 2. A round uses its new report, and a later leader then finds the earlier seal and has that saved.
func TestAnOldFolderIsFoundIfTheSavedBidHasAnotherDateThanItsOwn(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.dispatch(1)
	old := f.disk.Clone()
	f.expect(f.Put(2, 0, load(1, 80)), nil)
	f.sealInterval(2)
	f.disk = old
	f.restart()
	f.Passed(1, 1, 1)
	f.sealInterval(2)
	for range 2 {
		f.Passed(2, 2, 2)
		f.expectAwaited("loads")
		f.restart()
	}
	f.Passed(2, 2, 2)
	f.expect(f.Put(3, 0, load(1, 81)), nil)
	f.expectLoads(3, false, 81, 20)
	f.Passed(2, 2, 2)
	f.expectAwaited()
}

func TestAfterTellsADeskThatItsCorrectionMayBeLost(t *testing.T) {
	for name, restarts := range map[string]int{"at once": 0, "after another restart": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expect(f.Put(1, 0, load(1, 11)), nil)
			f.dispatch(1)
			f.expect(f.Put(2, 1, load(1, 12)), nil)
			old := f.disk.Clone()
			f.expect(f.Put(2, 1, load(1, 80)), nil)
			f.disk = old
			f.restart()
			f.Passed(1, 1, 1)
			f.dispatch(2)
			for range restarts {
				f.restart()
				f.Passed(2, 2, 2)
			}
			f.expect(f.Put(3, 2, load(2, 23)), ErrGap)
			f.expect(f.Put(3, 2, grid.Inputs{}), ErrGap)
			f.expect(f.Put(3, 0, load(1, 80)), nil)
			f.expect(f.Put(4, 3, load(2, 23)), nil)
		})
	}
}

// Each restart comes between a bid and the feed's next request, as most do.
func TestAFeedOfChangesOutlastsRestartsThatCanHaveLostNothing(t *testing.T) {
	f := newFixture(t)
	for n := uint64(1); n <= 9; n++ {
		f.expect(f.Put(n, n-1, grid.Inputs{Loads: load(1, float64(n)).Loads, Outages: []grid.Outage{}}), nil)
		f.dispatch(n)
		f.restart()
		f.Passed(n, n, n)
	}
}

func TestADiskThatSawTheRegionUndispatchedVouchesOnlyForThatRoster(t *testing.T) {
	f := newFixture(t)
	f.dispatch(1)
	f.Passed(2, 0, 0)
	f.Undispatched(2, true)
	for later, awaited := range [][]string{nil, {"loads"}} {
		for range 2 {
			f.restart()
			f.Passed(9, 0, 0)
			f.Undispatched(uint64(2+later), false)
			f.expectAwaited(awaited...)
		}
	}
}

// The feed had no answer to its request for interval 2, and tries again once interval 3 has been bid.
func TestALateRequestWithAfterIsNotToldOfALoss(t *testing.T) {
	f := newFixture(t)
	for n := uint64(1); n <= 3; n++ {
		f.expect(f.Put(n, n-1, load(1, float64(n))), nil)
		f.dispatch(n)
	}
	f.expect(f.Put(2, 1, load(1, 2)), nil)
	f.expect(f.Put(2, 1, load(1, 50)), ErrOpened)
}
