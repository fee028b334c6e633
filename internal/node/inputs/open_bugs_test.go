package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/pool"
)

// dispatchedOnce has bid a load of 11 MW in interval 1, and has had all its writes confirmed.
func dispatchedOnce(t *testing.T, format int) *fixture {
	f := newCounted(t, format)
	f.Expect(f.Put(1, 0, Load(1, 11)), nil)
	f.confirmAll()
	f.Dispatch(1)
	f.confirmAll()
	return f
}

func TestAPlanSinceTheLastDispatchDoesNotVanishInSilence(t *testing.T) {
	if openbug.Expect(t, `has the loads \[11 20\], want \[\]`) {
		return
	}
	f := dispatchedOnce(t, pool.NewestFormat)
	backup := *f.Vault
	f.Expect(f.Put(500, 0, LineOut), nil)
	f.confirmAll()
	f.LoseUnwritten()
	f.Vault = &backup
	f.loseFolder(pool.NewestFormat)
	f.Restart()
	f.ExpectLoads(2, false) // the region must sit out
}
