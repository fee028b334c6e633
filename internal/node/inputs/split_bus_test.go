package inputs_test

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

const firstSplit = 1_000_002_001

// splitOff adds buses with numbers in a row.
func splitOff(names ...string) *grid.Region {
	r := TwoBuses()
	for i, name := range names {
		r.Buses = append(r.Buses, grid.Bus{ID: firstSplit + i})
		r.Names.Buses = append(r.Names.Buses, grid.Name{ID: firstSplit + i, Name: name})
	}
	return r
}

func TestASplitBusNeverTakesTheLoadOfOneWhoseNumberItGets(t *testing.T) {
	for _, names := range [][]string{{"2/2", "2/3"}, {"2/2"}, {"2/3", "2/4"}, {"East bar"}} {
		a := newAmended(t, splitOff("2/3"))
		a.Expect(a.Put(3, 0, Load(firstSplit, 80)), nil)
		a.enrol(2, splitOff(names...))
		warning, bid := "", `"mw":80`
		if names[0] == "2/2" {
			warning, bid = "will not count from interval 2", "!"+bid
		}
		a.expectWarning(warning)
		a.runTo(3)
		a.expectBid(bid)
	}
}
