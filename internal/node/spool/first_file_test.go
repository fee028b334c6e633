package spool_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func TestABadFirstFileKeepsOutOnlyARegionThatHasNeverBid(t *testing.T) {
	for _, hasBid := range []bool{true, false} {
		f := New(t)
		if hasBid {
			f.Expect(f.Put(1, 0, Load(1, 11)), nil)
			f.Dispatch(1)
		}
		f.PlaceFile("telemetry.csv", "interval,gen,mw\n2,1,5")
		f.Restart()
		f.ExpectProblem("may be cut off")
		if hasBid {
			f.ExpectLoads(3, false, 11, 20)
			continue
		}
		f.ExpectLoads(3, false)
		f.ExpectProblem("sits out until")
	}
}
