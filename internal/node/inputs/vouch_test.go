package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/protocol/pool"
)

// revise changes a plan so many times, and has none of that confirmed.
func (f *fixture) revise(times int) {
	for i := range times {
		f.Expect(f.Put(500, 0, Load(1, float64(i))), nil)
	}
	f.Flush()
}

// takeOver starts a standby on a copy of a vault.
func (f *fixture) takeOver(v Vault) {
	f.LoseUnwritten()
	f.Vault = &v
	f.loseFolder(pool.NewestFormat)
	f.Restart()
}

// A vault that ends in a burst may have any of thousands of counts, and so had the best chance to pass.
func TestNoOldVaultPassesByChance(t *testing.T) {
	f := dispatchedOnce(t, pool.NewestFormat)
	f.revise(4096)
	old := *f.Vault
	f.Expect(f.Put(600, 0, LineOut), nil)
	f.confirmAll()
	for n := uint64(2); n < 48; n++ {
		f.Expect(f.Put(n, 0, Load(1, float64(n))), nil)
		if n%2 == 0 {
			f.confirmAll()
		}
		f.Dispatch(n)
		f.confirmAll()
		whole := *f.Vault
		f.takeOver(old)
		f.ExpectProblem("inputs have been lost")
		f.takeOver(whole)
	}
}

func TestNoVaultPassesBecauseItLacksARoundNumberOfChanges(t *testing.T) {
	for _, lacked := range []int{63, 64, 65, 128, 1025} {
		for _, last := range []uint64{2, 17, 33} {
			f := dispatchedOnce(t, pool.NewestFormat)
			old := *f.Vault
			f.revise(lacked)
			f.confirmAll()
			f.dispatchUpTo(2, last-1)
			f.confirmAll()
			whole := *f.Vault
			f.Expect(f.Put(last, 0, Load(2, 22)), nil)
			f.Dispatch(last)
			f.takeOver(old)
			f.ExpectProblem("inputs have been lost")
			f.takeOver(whole)
			f.ExpectProblem("")
		}
	}
}

func TestAStandbyGoesOnAfterABurstOfThousands(t *testing.T) {
	f := dispatchedOnce(t, pool.NewestFormat)
	f.revise(5000)
	f.Expect(f.Put(2, 0, Load(2, 22)), nil)
	f.Dispatch(2)
	f.takeOver(*f.Vault)
	f.ExpectLoads(3, false, 11, 20)
}

func TestAStandbyOnDemandGoesOnAfterASmallUnconfirmedChangeWasBid(t *testing.T) {
	f := dispatchedOnce(t, pool.NewestFormat)
	f.Expect(f.Put(2, 0, Load(2, 22)), nil)
	f.ExpectLoads(2, true, 11, 22)
	f.Passed(2, 2)
	f.takeOver(*f.Vault)
	f.ExpectLoads(3, false, 11, 20)
}
