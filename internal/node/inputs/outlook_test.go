package inputs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

func (f *fixture) expectWarning(words string) {
	f.Helper()
	if got := strings.Join(f.Warnings().All(), "; "); !strings.Contains(got, words) || words == "" && got != "" {
		f.Fatalf("the warnings are %q, want %q", got, words)
	}
}

// moved is TwoBuses with bus 3 in place of bus 2.
func moved() *grid.Region {
	r := TwoBuses()
	r.Buses[1], r.Interfaces = grid.Bus{ID: 3}, nil
	r.Lines = []grid.Branch{{ID: 2, From: 1, To: 3, InService: true, MWPerRad: 100}}
	return r
}

func TestEachIntervalsInputsAreForTheEquipmentOfThatInterval(t *testing.T) {
	f := newFixture(t)
	old, next := TermsOf(f.Region(), 0), TermsOf(moved(), 3)
	const rows = "1,1,11\n1,2,21\n3,3,31\n"
	f.Dispatch(1)
	if f.WriteLoads(rows+"end\n") == nil {
		t.Fatal("a file names a bus that is not enrolled")
	}
	f.Amend(inputs.Outlook{Present: old, Coming: []inputs.Terms{next}})
	f.Expect(f.Poll(), nil)
	f.ExpectProblem("")

	f.Expect(f.Put(2, 0, Load(3, 1)), inputs.ErrInvalid)
	f.Expect(f.Put(4, 0, Load(2, 1)), inputs.ErrInvalid)
	f.Expect(f.Put(4, 0, Load(3, 32)), nil)
	for row, says := range map[string]string{"2,3,5\n": "bus 3 in interval 2", "3,2,5\n": "bus 2 in interval 3"} {
		_ = f.WriteLoads(rows + row + "end\n")
		f.ExpectProblem(says)
	}
	f.Expect(f.WriteLoads(rows+"end\n"), nil)
	f.Flush()
	f.ExpectLoads(2, false, 11, 21)
	f.Passed(2, 2)

	// The run dies before the vault has that bid, and the next one starts on the new file.
	f.LoseUnwritten()
	dead := f.Store
	f.Amend(inputs.Outlook{Present: next, Former: old})
	if data, known := dead.Used(2); !known || data.Buses[1].LoadMW != 21 {
		t.Errorf("the dispatch in force is shown with %+v", data)
	}
	f.LoseUnwritten()
	f.Expect(f.StartOn(next.Region, f.Rules), nil)
	f.ExpectProblem("")
	f.ExpectLoads(3, false, 11, 31)
	f.ExpectLoads(4, false, 11, 32)
}

func TestTheBoundsHoldForNewEquipmentBeforeItComes(t *testing.T) {
	f := newBounded(t)
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0), Coming: []inputs.Terms{TermsOf(moved(), 5)}})
	f.Expect(f.Put(5, 0, Load(3, 101)), inputs.ErrBeyondBound)
	f.Expect(f.WriteLoads("1,1,11\n2,1,12\n7,3,101\nend\n"), inputs.ErrBeyondBound)
}

func TestAnOperatorIsToldAheadWhatEquipmentThatItTakesOverStillLacks(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	bought := moved()
	bought.Register = grid.Register{Edition: "2", Buses: grid.Entries{{ID: 3, Transferred: true, InputsFrom: 3}}}
	old, next := TermsOf(f.Region(), 0), TermsOf(bought, 3)
	f.Amend(inputs.Outlook{Present: old, Coming: []inputs.Terms{next}})
	f.expectWarning("would sit out interval 3: the region has taken over")
	f.Expect(f.Put(3, 0, Load(3, 31)), nil)
	f.expectWarning("")
	f.Dispatch(2)
	f.Amend(inputs.Outlook{Present: next, Former: old})
	f.ExpectLoads(3, false, 10, 31)
}

func cost(c2, c1 float64) grid.Inputs {
	return grid.Inputs{Offers: []grid.Offer{{Gen: 1, Polynomial: &grid.Polynomial{C2: c2, C1: c1}}}}
}

func (f *fixture) limited(from uint64, floor, most float64) inputs.Terms {
	t := TermsOf(f.Region(), from)
	t.Offers = grid.OfferLimits{Floor: &floor, Cap: &most}
	return t
}

func TestAnOfferBeyondThePoolsLimitsIsTurnedAwayWhicheverWayItComes(t *testing.T) {
	f := newFixture(t)
	f.Amend(inputs.Outlook{Present: f.limited(0, 0, 100), Coming: []inputs.Terms{f.limited(9, 0, 50)}})
	curve := grid.Inputs{Curves: []grid.OfferCurve{{Gen: 1, Points: grid.Curve{{MW: 0, Price: 5}, {MW: 9, Price: 101}}}}}
	for _, beyond := range []grid.Inputs{cost(0, 100.01), cost(0, -0.01), cost(0.5, 1), curve} {
		f.Expect(f.Put(1, 0, beyond), inputs.ErrBeyondOfferLimits)
	}
	derated := cost(0.5, 1)
	derated.Offers[0].Limits = &grid.Limits{MaxMW: 99}
	for _, within := range []grid.Inputs{cost(0, 100), cost(0, 0), derated} {
		f.Expect(f.Put(1, 0, within), nil)
	}
	f.Expect(f.Put(8, 0, cost(0, 60)), nil)
	f.Expect(f.Put(9, 0, cost(0, 60)), inputs.ErrBeyondOfferLimits)
	f.Expect(f.WriteFile("curves.csv", "interval,gen,mw,price\n2,1,0,-1\n2,1,9,50\n"), inputs.ErrBeyondOfferLimits)
	f.ExpectProblem("in interval 2 generator 1 asks -1 $/MWh at 0 MW, but the pool's offer floor is 0")
	f.Expect(f.WriteFile("curves.csv", "interval,gen,mw,price\n"), nil)
	f.Expect(f.WriteFile("offers.csv", "interval,gen,pmin,pmax,c2,c1\n2,1,,,0,101\n"), inputs.ErrBeyondOfferLimits)
}

func TestAnOfferFromBeforeTheCapIsBidAtTheCap(t *testing.T) {
	f := newFixture(t)
	const rows = "interval,gen,pmin,pmax,c2,c1\n1,1,,,0.5,20\n"
	expectCost := func(interval uint64, wantPerH float64) {
		t.Helper()
		f.Dispatch(interval)
		bid, _ := f.Store.Read(interval)
		data, _ := f.Region().With(bid.InForce)
		if got := data.Gens[0].CostPerH(100); got != wantPerH || f.Used(interval).Gens[0].CostPerH(100) != got {
			t.Fatalf("in interval %d, 100 MW cost %g, want %g", interval, got, wantPerH)
		}
	}
	f.Expect(f.WriteFile("offers.csv", rows), nil)
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0), Coming: []inputs.Terms{f.limited(2, 0, 70)}})
	f.expectWarning("will be bid at that limit from interval 2")
	expectCost(1, 7000)
	f.Amend(inputs.Outlook{Present: f.limited(2, 0, 70)})
	f.expectWarning("generator 1 asks 120 $/MWh at 100 MW, but the pool's offer cap is 70")
	// The old row keeps out neither a derating, nor the other files.
	f.Expect(f.WriteFile("offers.csv", rows+"9,1,0,90,,\n"), nil)
	f.Expect(f.Put(8, 0, HourlyLimits), nil)
	f.Flush()
	expectCost(2, 45*50+70*50)

	// The run dies before the vault has that bid, and the cap is lifted while the agent is down.
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0)})
	f.LoseUnwritten()
	f.Restart()
	f.ExpectProblem("")
	expectCost(3, 7000)
	f.expectWarning("")
}

func TestAPriceOfReserveKeepsToThePoolsCap(t *testing.T) {
	f := newFixture(t)
	const rows = "interval,gen,product,mw,price\n1,1,2,10,500\n"
	region := f.Region().Clone()
	region.Reserves = []grid.ReserveOffer{{Gen: 1, Product: 1, MW: 10, Price: 400}}
	f.Expect(f.StartOn(region, inputs.Rules{}), nil)
	expectPrices := func(interval uint64, want ...float64) {
		t.Helper()
		f.Dispatch(interval)
		if got := f.Used(interval).Reserves; !slices.EqualFunc(got, want, func(o grid.ReserveOffer, price float64) bool { return o.Price == price }) {
			t.Fatalf("in interval %d the offers are %v, want the prices %v", interval, got, want)
		}
	}
	asking := func(price float64) grid.Inputs {
		return grid.Inputs{Reserves: []grid.ReserveSetting{{Gen: 1, Product: 3, MW: new(10.0), Price: &price}}}
	}
	f.Expect(f.WriteFile("reserves.csv", rows), nil)
	f.Amend(inputs.Outlook{Present: f.limited(0, 5, 100)})
	f.expectWarning("generator 1 asks 400 $/MWh for reserve product 1, but the pool's offer cap is 100, so it is bid at that limit")
	f.Expect(f.Put(1, 0, asking(100.01)), inputs.ErrBeyondOfferLimits)
	f.Expect(f.Put(1, 0, asking(100)), nil)
	f.Expect(f.Put(1, 0, asking(0)), nil)
	f.Expect(f.WriteFile("reserves.csv", rows+"2,1,2,,101\n"), inputs.ErrBeyondOfferLimits)
	f.Expect(f.WriteFile("reserves.csv", rows+"2,1,2,5,\n"), nil)
	expectPrices(1, 100, 100, 0)
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0)})
	expectPrices(2, 400, 500, 0)
}

func TestTelemetryThatAUnitCouldNotHaveReachedIsFlaggedBeforeItIsBid(t *testing.T) {
	read := func(mw float64) grid.Inputs { return grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: mw}}} }
	f := newFixture(t)
	f.Amend(inputs.Outlook{Present: TermsOf(f.Region(), 0), Settings: pool.Settings{PeriodMs: 300_000}})
	first := read(50)
	first.Ramps = []grid.Ramp{{Gen: 1, Up: 2, Down: 4}}
	f.Expect(f.Put(1, 0, first), nil)
	f.Dispatch(1)
	f.NoteSetPoints(1, map[int]float64{1: 60})
	// From 50 or 60 MW it can come to between 30 and 70, and the meter may be out by 3.
	for mw, says := range map[float64]string{
		27: "", 73: "", 26: "was 50 MW, and it ramps down by 4", 74: "ramps up by 2", 104: "ranges from 0 to 100", -4: "ranges", 0: "tripped",
	} {
		f.Expect(f.Put(2, 0, read(mw)), nil)
		f.expectWarning(says)
	}
	for _, known := range []grid.Offer{{Gen: 1, InService: new(false)}, {Gen: 1, Limits: &grid.Limits{MaxMW: 5}}} {
		trip := read(0)
		trip.Offers = []grid.Offer{known}
		f.Expect(f.Put(2, 0, trip), nil)
		f.expectWarning("")
	}
	f.Expect(f.Delete(2, ""), nil)
	f.Expect(f.WriteFile("telemetry.csv", "interval,gen,mw\n2,1,500\n3,1,65\n"), nil)
	if got := fmt.Sprint(f.Warnings().Telemetry); got != "[in interval 2 the telemetry of generator 1 is 500 MW, but it ranges from 0 to 100 MW, so that is not bid]" {
		t.Error(got)
	}
}
