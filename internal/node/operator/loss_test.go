package operator

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/signed"
)

var lineOut = grid.Inputs{Outages: []grid.Outage{{Branch: 1}}}

// dispatch plays an interval that is saved with the region's data.
func (f *fixture) dispatch(interval uint64) {
	f.Helper()
	data, dated := f.Open(interval, false)
	if data == nil {
		f.Fatalf("the region sat out interval %d: %s", interval, f.Status().Problem)
	}
	f.expect(f.KeepBid(), nil)
	f.Passed(interval, interval, dated)
}

// writeFile writes one of the CSV files, and polls until it has been read.
func (f *fixture) writeFile(name, text string) error {
	f.expect(os.WriteFile(filepath.Join(f.folder, name), []byte(text), 0o600), nil)
	return f.poll()
}

func (f *fixture) poll() error {
	f.Poll()
	_, err := f.Poll()
	return err
}

func TestAnOldDiskWithPlansForTheSignedIntervalIsNotTakenForWhole(t *testing.T) {
	for name, planned := range map[string]grid.Inputs{"an outage": lineOut, "a forecast": load(1, 30)} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expect(f.Put(1, 0, load(1, 11)), nil)
			f.dispatch(1)
			f.expect(f.Put(2, 0, planned), nil)
			f.expect(f.Put(3, 0, planned), nil)
			old := f.disk.Clone()
			f.expect(f.Put(2, 0, load(1, 80)), nil)
			f.dispatch(2)
			f.disk = old
			for range 2 {
				f.restart()
				f.Passed(2, 2, 2)
				f.expectLoads(3, false)
			}
			f.expect(f.Put(3, 0, load(1, 81)), nil)
			restated := f.disk.Clone()
			f.expectLoads(3, false, 81, 20)
			f.dispatch(3)
			f.restart()
			f.Passed(3, 3, 3)
			f.expectLoads(4, false, 81, 20)
			// A restatement that comes back with an old disk does not mend that loss too, however it is found.
			for _, find := range []func(){
				func() { f.Passed(3, 3, 3) },
				func() { f.Lose(signed.Revision{Version: 1, Count: 9}) },
				func() { f.Passed(3, 0, 0); f.Undispatched(2, false) },
			} {
				f.disk = restated.Clone()
				f.restart()
				f.Passed(2, 2, 2)
				find()
				f.expectLoads(4, false)
				f.restart()
				f.expectLoads(4, false)
				f.expect(f.Put(4, 0, load(1, 82)), nil)
				f.expectLoads(4, false, 82, 20)
			}
		})
	}
}

func TestARetryBeforeTheAgentHasCaughtUpDoesNotHideALoss(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(2, 0, grid.Inputs{}), nil)
	f.Passed(2, 2, 2)
	f.expectLoads(3, false)
}

func TestInputsRestatedBeforeTheAgentHasCaughtUpMendALoss(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(3, 0, load(1, 13)), nil)
	f.Passed(2, 2, 2)
	f.expectLoads(3, false, 13, 20)
}

func TestAWholeDiskIsNeverTakenForAnOldOne(t *testing.T) {
	f := newFixture(t)
	for n := uint64(1); n <= 20; n++ {
		if n%3 == 1 {
			f.expect(f.Put(n, n-min(n, 3), lineOut), nil)
		}
		f.dispatch(n)
		f.restart()
		f.Passed(n, n, 0) // outages date nothing
	}
}

func TestAFileOfOutagesDoesNotStandInForLostLoads(t *testing.T) {
	f := newFixture(t)
	f.expect(f.writeFile("outages.csv", "interval,branch,status\n3,1,0\n"), nil)
	f.expect(f.Put(2, 0, load(1, 80)), nil)
	f.dispatch(2)
	f.disk = disktest.New()
	f.restart()
	f.Passed(2, 2, 2)
	f.expectLoads(3, false)
	f.expect(f.writeLoads("3,1,81\n"), nil)
	f.expectLoads(3, false, 81, 20)
}

func TestNextWeeksLoadsDoNotMendADamagedDiskToday(t *testing.T) {
	f := newFixture(t)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	for random := rand.New(rand.NewPCG(1, 1)); f.Status().Problem == ""; f.restart() {
		f.disk.FlipBit(random)
	}
	f.expect(f.Put(2000, 0, load(2, 23)), nil)
	f.expectLoads(2, false)
}

func TestOneDeskCannotVouchForAnothersLostInputs(t *testing.T) {
	f := newFixture(t)
	f.rules.Feeds = []string{"loads", "outages"}
	f.restart()
	f.Passed(2, 2, 2)
	for n := uint64(3); n < 20; n++ {
		f.expect(f.Put(n, 0, load(1, 13)), nil)
		f.expectLoads(n, false)
		f.Passed(n, 2, 2)
	}
	if problem := f.Status().Problem; !strings.Contains(problem, "all its outages") {
		t.Errorf("the problem is %q", problem)
	}
	f.expect(f.Put(20, 0, grid.Inputs{Outages: []grid.Outage{}}), nil)
	f.expectLoads(20, false, 13, 20)
}

func TestAPlannedOutageDoesNotEndTheWaitForInputs(t *testing.T) {
	f := newFixture(t)
	f.rules.WaitForInputs = true
	f.restart()
	f.expect(f.writeFile("outages.csv", "interval,branch,status\n9000,1,0\n"), nil)
	f.expect(f.Put(1, 0, load(1, 11)), nil)
	f.expectLoads(1, true, 11, 20)
	f.expectLoads(2, true)
}

// An operator plans ahead, sends changes, takes them back and restates, while its agent restarts, is
// absent, and comes back with any earlier disk. The agent must bid what the operator has said, or sit
// out because it has lost something that it signed for. Every old disk here lacks such inputs.
func TestAnAgentBidsWhatItWasToldOrSitsOut(t *testing.T) {
	for seed := range uint64(40) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 1))
		told := map[uint64]float64{} // the load at bus 1, by the interval that it is for
		var covered, signed uint64
		disks, older := []*disktest.FS{disktest.New()}, 0 // so many of those are from before the last signed inputs
		lost := false
		for n := uint64(1); n <= 60; n++ {
			switch at := n + random.Uint64N(3)*random.Uint64N(4); random.IntN(8) {
			case 0:
				f.expect(f.Put(at, 0, lineOut), nil)
			case 1:
				f.expect(f.Put(at, 0, grid.Inputs{}), nil)
			case 2:
				f.expect(f.Delete(at, "outages"), nil)
			case 3, 4, 5:
				if !lost || at == n {
					told[at], lost = float64(random.IntN(1000)), false
					f.expect(f.Put(at, 0, load(1, told[at])), nil)
				}
			}
			disks = append(disks, f.disk.Clone())
			data, dated := f.Open(n, false)
			f.expect(f.KeepBid(), nil)
			wantMW := 10.0
			for at := range n + 1 {
				if mw, given := told[at]; given {
					wantMW = mw
				}
			}
			if (data == nil) != lost || data != nil && data.Buses[0].LoadMW != wantMW {
				t.Fatalf("seed %d, interval %d: lost is %v and the load %g MW, but the agent has %+v", seed, n, lost, wantMW, data)
			}
			if data != nil && random.IntN(5) > 0 {
				if dated > signed {
					older = 1 + slices.IndexFunc(disks[1:], func(d *disktest.FS) bool { return bidOn(d) >= dated })
					older = cmp.Or(older, len(disks))
				}
				covered, signed = n, dated
			}
			if random.IntN(12) == 0 && older > 0 {
				f.disk, lost = disks[random.IntN(older)].Clone(), true
				disks, older, told = disks[:1], 1, map[uint64]float64{}
				f.restart()
				for _, held := range f.Held() { // the operator reads what is left, and takes it as its plan
					for _, l := range held.Inputs.Loads {
						told[held.Interval] = l.MW
					}
				}
			} else if random.IntN(4) == 0 {
				f.restart()
			}
			f.Passed(n, covered, signed)
		}
	}
}

func bidOn(d *disktest.FS) uint64 {
	in, _ := OpenInputs(testRegion(), Rules{}, os.DevNull, d.Clone())
	return in.progress.Bid
}
