package outlooks

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

type fixture struct {
	*testing.T
	*Shelf
	signer *pooltest.Pool
	disk   *disktest.FS
}

func newFixture(t *testing.T, roomBytes int64) *fixture {
	f := &fixture{T: t, signer: pooltest.New(4, 2), disk: disktest.New()}
	f.signer.AskForOutlook(3)
	f.restart(roomBytes)
	return f
}

func (f *fixture) restart(roomBytes int64) {
	f.Shelf = New(func() *pool.Pool { return f.signer.Pool }, func() (disk.FS, error) { return f.disk, nil }, roomBytes)
}

// advise saves a dispatch, and keeps so much of its outlook.
func (f *fixture) advise(intervals int) (err error) {
	f.signer.Save()
	saves := []func(*pooltest.Pool) *signed.Outcome{pooltest.Calm, pooltest.Calm, pooltest.Short}
	for _, a := range f.signer.Advise(saves[:intervals]...) {
		err = errors.Join(err, f.Add(a))
	}
	return err
}

func (f *fixture) expect(want string) func([]*tables.Forecast, error) {
	return func(list []*tables.Forecast, err error) {
		f.Helper()
		got := ""
		for _, forecast := range list {
			got += fmt.Sprint(forecast.AdviceKey)
		}
		if got != want || err != nil {
			f.Errorf("it has %q, and not %q: %v", got, want, err)
		}
	}
}

func (f *fixture) expectFiles(want int) {
	f.Helper()
	if names, _ := f.disk.List(); len(names) != want {
		f.Errorf("it has the files %v, and not %d", names, want)
	}
}

func TestTheLastOutlookSpeaksForWhatTheNextHasYetToReach(t *testing.T) {
	f := newFixture(t, MaxBytes)
	pooltest.Expect(t, "adding", errors.Join(f.advise(3), f.advise(1)), "")
	for range 2 {
		f.expect("{2 3}{1 4}")(f.Coming(2))
		f.expect("{1 4}")(f.Coming(3))
		f.expect("")(f.Coming(4))
		f.expect("{1 2}{1 3}{1 4}")(f.After(1))
		f.restart(MaxBytes)
	}
	if f.disk.Syncs() > 0 {
		t.Error("a sync could hold up the ledger's")
	}
}

func TestAnOutlookIsKeptForADay(t *testing.T) {
	f := newFixture(t, MaxBytes)
	pooltest.Expect(t, "adding", f.advise(2), "")
	f.signer.Refuse(287, "the pool was down")
	pooltest.Expect(t, "adding", f.advise(1), "")
	f.expect("{1 2}{1 3}")(f.After(1))
	f.restart(MaxBytes)
	pooltest.Expect(t, "adding", f.advise(1), "")
	f.expect("")(f.After(1))
	f.expectFiles(2)
}

func TestTheOldestAdviceMakesRoom(t *testing.T) {
	f := newFixture(t, 4*leastBytes)
	for range 3 {
		pooltest.Expect(t, "adding", f.advise(3), "")
		f.restart(4 * leastBytes)
	}
	f.expectFiles(4)
	f.expect("{2 5}")(f.After(2))
}

func TestAFullDiskGetsRoomBackForTheLedger(t *testing.T) {
	f := newFixture(t, MaxBytes)
	pooltest.Expect(t, "adding", errors.Join(f.advise(2), f.advise(2)), "")
	f.disk.SetCapacity(f.disk.UsedBytes() + 10)
	if err := f.advise(1); !errors.Is(err, disktest.ErrFull) {
		t.Errorf("the write gives %v", err)
	}
	f.expectFiles(2)
	pooltest.Expect(t, "adding", f.advise(1), "")
	f.expect("{4 5}")(f.Coming(4))
}

func TestDamagedOrMisplacedAdviceIsNeverServed(t *testing.T) {
	for name, harm := range map[string]func(*disktest.FS){
		"a flipped bit": func(d *disktest.FS) { d.FlipBit(rand.New(rand.NewPCG(1, 1))) },
		"another name":  func(d *disktest.FS) { d.Rename(nameOf(Key{After: 1, Interval: 2}), nameOf(Key{After: 1, Interval: 3})) },
	} {
		f := newFixture(t, MaxBytes)
		pooltest.Expect(t, name, f.advise(1), "")
		harm(f.disk)
		f.restart(MaxBytes)
		f.expect("")(f.Coming(1))
	}
}
