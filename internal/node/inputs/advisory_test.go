package inputs_test

import (
	"reflect"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
)

// withPlans has dispatched interval 1, and holds plans for the next three from both sources.
func withPlans(t *testing.T, shares bool) *Agent {
	a := New(t)
	a.Obey(folder.BidSettings{SharePlans: shares, ShareOffers: shares})
	first := Load(1, 11)
	first.Telemetry, first.Stores, first.Energy = []grid.Telemetry{{Gen: 1, MW: 40}}, []grid.StoreSetting{aStore}, aReading
	a.Expect(a.Put(1, 0, first), nil)
	a.Expect(a.WriteLoads("2,2,22\n"), nil)
	a.Expect(a.Put(3, 0, LineOut), nil)
	a.Expect(a.Put(4, 0, HourlyLimits), nil)
	a.Dispatch(1)
	return a
}

func TestAdvisoryDataAreWhatIsLaterBid(t *testing.T) {
	a := withPlans(t, true)
	advised, dates := map[uint64]*grid.Region{}, map[uint64]uint64{}
	for n := uint64(2); n <= 5; n++ {
		advised[n], dates[n] = a.Advisory(n)
	}
	for n := uint64(2); n <= 5; n++ {
		if bid, dated := a.Open(n, false); bid == nil || !reflect.DeepEqual(bid, advised[n]) || dated != dates[n] {
			t.Errorf("interval %d was advised as %+v of %d, and bid as %+v of %d", n, advised[n], dates[n], bid, dated)
		}
		a.Passed(n, n)
	}
}

func TestNoPlanIsAdvisedUnasked(t *testing.T) {
	a := withPlans(t, false)
	data, dated := a.Advisory(4)
	if dated != 1 || data.Buses[0].LoadMW != 11 || data.Buses[1].LoadMW != 20 || !data.Lines[0].InService || data.Gens[0].MaxMW != 100 {
		t.Errorf("it shows %+v, of interval %d", data, dated)
	}
	if data.Gens[0].C1 != 31.38 {
		t.Errorf("an offer of $30 shows as %v", data.Gens[0].C1)
	}
	if data.Gens[0].TelemetryMW != nil || data.Stores[0].ReadingMWh != nil {
		t.Error("interval 1's readings would pull the unit and its store back to where they were")
	}

	a = New(t)
	a.Expect(a.Put(1, 0, Load(1, 11)), nil)
	if data, _ := a.Advisory(2); data != nil {
		t.Errorf("a region that has bid nothing shows %+v", data)
	}
}

func TestAdvisingFixesNothing(t *testing.T) {
	a := withPlans(t, true)
	a.Flush()
	before := a.Status()
	a.Advisory(2)
	if changes, _ := a.Unwritten(); changes != nil || !reflect.DeepEqual(a.Status(), before) {
		t.Errorf("it wrote %v, and its status is %+v", changes, a.Status())
	}
	a.Expect(a.Put(2, 0, Load(1, 15)), nil)
	a.ExpectLoads(2, false, 15, 22)
}

func TestARegionThatWouldSitOutAdvisesNothing(t *testing.T) {
	for _, shares := range []bool{true, false} {
		a := withPlans(t, shares)
		a.SaveAnotherBid(2)
		if data, _ := a.Advisory(3); data != nil || len(a.Status().Awaited) == 0 {
			t.Errorf("it awaits %v, and shows %+v", a.Status().Awaited, data)
		}
	}
}
