package inputs_test

import (
	"encoding/binary"
	"errors"
	"math"
	"path/filepath"
	"testing"

	"tieline.dev/tieline/internal/lab/disktest"
	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/pool"
)

// newCounted is an agent whose folder counts what is confirmed, in a pool of some format.
func newCounted(t *testing.T, format int) *fixture {
	f := newFixture(t)
	f.loseFolder(format)
	f.Restart()
	return f
}

// loseFolder has the next run start with nothing of the last one's, as a standby does.
func (f *fixture) loseFolder(format int) {
	f.Folder, f.Kept, f.Data = f.TempDir(), disktest.New(), disktest.New()
	path := filepath.Join(f.TempDir(), "count")
	f.Prepare = func(s *inputs.Store) {
		s.NoteFormat(format)
		s.UseCountFile(inputs.CountFile{Open: func() (disk.File, error) { return disk.OpenMark(path) }})
	}
}

func (f *fixture) confirmAll() {
	f.Flush()
	f.Confirm(math.MaxUint64)
}

func TestAConfirmedPlanDoesNotVanishInSilenceWithAnOldVault(t *testing.T) {
	for name, then := range map[string]func(*fixture){
		"the folder is kept":         func(*fixture) {},
		"the region is undispatched": func(f *fixture) { f.Passed(2, 0) },
		"only a dispatch can tell":   func(f *fixture) { f.Dispatch(2); f.loseFolder(pool.NewestFormat) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newCounted(t, pool.NewestFormat)
			f.Rules.Feeds = []string{"loads"}
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.confirmAll()
			f.Dispatch(1)
			f.confirmAll()
			backup := *f.Vault
			f.Expect(f.Put(500, 0, LineOut), nil)
			f.confirmAll()
			then(f)
			f.LoseUnwritten()
			f.Vault = &backup
			f.Restart()
			f.ExpectAwaited("loads")

			f.Expect(f.Put(3, 0, Load(1, 12)), nil)
			f.Restart() // the loss is not found a second time
			f.ExpectLoads(3, false, 12, 20)
		})
	}
}

func TestAVaultThatLacksOnlyBidsHasLostNoInputs(t *testing.T) {
	f := newCounted(t, pool.NewestFormat)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Expect(f.Put(2, 0, Load(1, 12)), nil)
	f.confirmAll()
	backup := *f.Vault
	for n := uint64(1); n <= 9; n++ {
		f.Dispatch(n)
		f.confirmAll()
	}
	f.Vault = &backup
	f.Restart()
	f.ExpectLoads(10, false, 12, 20)
}

func TestAStandbyGoesOnThoughTheLastBidHadAChangeThatWasNeverConfirmed(t *testing.T) {
	for lostMore, wantMW := range map[bool][]float64{false: {11, 20}, true: nil} {
		f := newCounted(t, pool.NewestFormat)
		f.Expect(f.Put(1, 0, Load(1, 11)), nil)
		f.confirmAll()
		f.Dispatch(1)
		f.confirmAll()
		backup := *f.Vault
		f.Expect(f.Put(500, 0, LineOut), nil)
		f.confirmAll()
		f.Expect(f.WriteLoads("2,2,22\n"), nil)
		f.Dispatch(2)
		f.LoseUnwritten()
		if lostMore {
			f.Vault = &backup
		}
		f.loseFolder(pool.NewestFormat)
		f.Restart()
		f.ExpectLoads(3, false, wantMW...)
	}
}

// Each run has its own count, and so its own salt, for the same bid.
func TestABidWithAChangeOnItsWayIsOpenedByALaterRun(t *testing.T) {
	for _, beforeOutcome := range []bool{false, true} {
		f := newCounted(t, pool.NewestFormat)
		f.Expect(f.Put(1, 0, Load(1, 11)), nil)
		f.Flush()
		f.Seal(1)
		sealed := f.Commitment(1)
		f.confirmAll()
		if beforeOutcome {
			f.Restart()
		}
		f.Passed(1, 1)
		f.LoseUnwritten()
		f.loseFolder(pool.NewestFormat)
		f.Restart()
		f.confirmAll()
		f.dispatchUpTo(2, 9)
		f.expectOpens(1, sealed)
	}
}

func TestAStandbyGoesOnHoweverManyChangesArrivedAfterTheOpening(t *testing.T) {
	f := newCounted(t, pool.NewestFormat)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.confirmAll()
	for n := range uint64(40) {
		f.Expect(f.Put(500+n, 0, LineOut), nil)
		f.Flush()
	}
	f.Expect(f.Put(2, 0, Load(2, 22)), nil)
	f.Dispatch(2)
	f.LoseUnwritten()
	f.loseFolder(pool.NewestFormat)
	f.Restart()
	f.ExpectLoads(3, false, 11, 20)
}

func TestAnUpgradedAgentKnowsThatItsLastBidHadAChangeThatWasNeverConfirmed(t *testing.T) {
	for lostMore, wantMW := range map[bool][]float64{false: {11, 20}, true: nil} {
		f := newCounted(t, 3)
		f.Expect(f.Put(1, 0, Load(1, 11)), nil)
		f.Dispatch(1)
		f.confirmAll()
		backup := *f.Vault
		f.Expect(f.Put(500, 0, LineOut), nil)
		f.confirmAll()
		f.Expect(f.Put(2, 0, Load(2, 22)), nil)
		f.Dispatch(2)
		f.LoseUnwritten()

		f.loseFolder(3) // format 3's program left only this note
		head := f.Vault.Status().Head
		note, _ := binary.Append(nil, binary.BigEndian, []uint64{2, head.Run, head.Seq})
		file, err := f.Data.Create("inputs-pending")
		f.Expect(err, nil)
		f.Expect(errors.Join(disk.WriteMark(file, note), file.Close()), nil)
		if lostMore {
			f.Vault = &backup
		}
		f.Restart()
		f.ExpectLoads(3, false, wantMW...)
	}
}
