package inputs_test

import (
	"math"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// The backup has a forecast for every interval, so the date of its loads gives nothing away.
func TestARegionWhoseVaultIsOlderThanItsLastSavedPartSitsOut(t *testing.T) {
	f := newFixture(t)
	f.Rules.Feeds = []string{"outages"}
	for n := uint64(1); n <= 9; n++ {
		f.Expect(f.Put(n, 0, Load(1, 11)), nil)
	}
	f.Dispatch(1)
	f.Flush()
	backup := *f.Vault
	f.Expect(f.Put(2, 0, LineOut), nil)
	f.LoseUnwritten() // though the replicas confirm it
	f.Confirm(math.MaxUint64)
	f.Dispatch(2)
	f.LoseUnwritten()
	f.Vault = &backup
	for range 2 {
		f.Restart()
		f.ExpectAwaited("loads", "outages")
		f.ExpectLoads(3, false)
	}
	_, err := f.Read(2)
	f.Expect(err, inputs.ErrGone)
	f.Expect(f.Put(3, 2, Load(1, 12)), inputs.ErrGap)
	f.Expect(f.Put(3, 0, grid.Inputs{}), nil)
	f.Expect(f.Put(3, 0, Load(1, 12)), nil)
	f.Expect(f.Put(3, 0, grid.Inputs{Loads: []grid.Load{}}), nil) // which takes the place of the whole list
	f.Expect(f.Put(8, 0, LineOut), nil)                           // a plan restates nothing yet
	f.ExpectAwaited("loads", "outages")
	f.Expect(f.Put(3, 0, Load(1, 12)), nil)
	f.Expect(f.Put(3, 0, LineOut), nil)
	f.Expect(f.Delete(3, "outages"), nil)
	f.ExpectAwaited("outages")
	f.Expect(f.WriteFile("outages.csv", "interval,branch,status\n2,1,0\n"), nil)
	f.Restart()
	f.ExpectLoads(3, false, 12, 20)
}

// A feed that was written before those lists existed could otherwise never bring its region back.
func TestNoListIsAwaitedThatThePoolsMarketDoesNotRead(t *testing.T) {
	f := newFixture(t)
	f.Rules.Feeds = []string{"reserves", "obligations", "flows"}
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Dispatch(1)
	f.LoseUnwritten()
	f.Restart()
	f.ExpectAwaited("loads")
	var reserves, losses grid.Market
	reserves.Products, losses.LossPriceCap = make([]grid.Product, 1), 6000
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0), Markets: []grid.Market{reserves}})
	f.ExpectAwaited("loads", "reserves", "obligations")
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0), Markets: []grid.Market{{}, losses}})
	f.ExpectAwaited("loads", "flows")
}

func TestAnEmptyVaultIsNotFilledFromTheFilesThatAStartFinds(t *testing.T) {
	f := newFixture(t)
	f.Rules.Feeds = []string{"loads"}
	f.Expect(f.WriteLoads("1,1,11\n2,1,12\n"), nil)
	f.Dispatch(1)
	f.LoseUnwritten()
	f.Restart()
	f.ExpectLoads(2, false)
	f.Expect(f.WriteLoads("1,1,11\n2,1,13.0\n"), nil)
	f.ExpectLoads(2, false, 13, 20)
}

func TestARunThatDiedBeforeItWroteItsBidDownHasLostNothing(t *testing.T) {
	for name, edit := range map[string]func(*grid.Region){
		"the same file": func(*grid.Region) {},
		"a new rating":  func(r *grid.Region) { r.Lines[0].LimitMW++ },
	} {
		t.Run(name, func(t *testing.T) {
			f, r := newFixture(t), TwoBuses()
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Flush()
			f.Dispatch(1)
			sealed := f.Commitment(1)
			f.LoseUnwritten()
			edit(r)
			f.Expect(f.StartOn(r, f.Rules), nil)
			f.ExpectProblem("")
			if read, err := f.Read(1); err != nil || read.Opening == nil || read.Opening.Commitment != sealed {
				t.Errorf("the commitment cannot be opened: %+v (%v)", read, err)
			}
		})
	}
}

func TestAnEditOfTheRegionsFileDoesNotHideAnOldVault(t *testing.T) {
	f, r := newFixture(t), TwoBuses()
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.Flush()
	f.Expect(f.Put(1, 0, LineOut), nil)
	f.LoseUnwritten() // though the replicas confirm it
	f.Confirm(math.MaxUint64)
	f.Dispatch(1)
	f.LoseUnwritten()
	r.Gens[0].C1++
	f.Expect(f.StartOn(r, f.Rules), nil)
	f.ExpectLoads(2, false)
}

// A long file is still on its way to the replicas when it is bid, and when the agent is killed.
func TestAVaultThatLacksOnlyWhatWasNeverConfirmedKeepsNoRegionOut(t *testing.T) {
	// The saved bid itself shows how much had been confirmed, so a lost disk costs only the file.
	format, withoutDiskMW := pool.NewestFormat, []float64{11, 20}
	for name, c := range map[string]struct {
		then   func(*fixture)
		wantMW []float64
	}{
		"nothing else happens":     {func(*fixture) {}, []float64{11, 22}},
		"the file was confirmed":   {func(f *fixture) { f.Confirm(math.MaxUint64) }, nil},
		"the vault has lost more":  {func(f *fixture) { f.Vault = new(Vault) }, nil},
		"the agent's disk is lost": {func(f *fixture) { f.loseFolder(format) }, withoutDiskMW},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCounted(t, format)
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Flush()
			_, last := f.Unwritten()
			f.Confirm(last)
			f.NoteVault(f.Vault.Status())
			f.Expect(f.WriteLoads("1,2,22\n"), nil)
			f.Dispatch(1)
			f.LoseUnwritten()
			c.then(f)
			f.Restart()
			f.ExpectLoads(2, false, c.wantMW...)
		})
	}
}
