package inputs_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestABackupThatHasLostItsDateChangesNoFigureOfAPlanInSilence(t *testing.T) {
	if openbug.Expect(t, `nothing is said`) {
		return
	}
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n9,1,19\n"), nil)
	f.Expect(f.WriteLoads("1,1,11\n9,1,5\n"), nil)
	if f.Status().Problem == "" && len(f.Warnings().All()) == 0 {
		t.Error("nothing is said")
	}
}

func TestAWrongReadingJustAboveAUnitsRangeIsNotBid(t *testing.T) {
	if openbug.Expect(t, `is bid at 115 MW`) {
		return
	}
	f := newFixture(t)
	f.NoteSetPoints(1, map[int]float64{1: 30})
	f.Expect(f.Put(2, 0, grid.Inputs{Telemetry: []grid.Telemetry{{Gen: 1, MW: 115}}}), nil)
	if data, _ := f.Open(2, false); data.Gens[0].TelemetryMW != nil {
		t.Errorf("a unit of 100 MW is bid at %g MW", *data.Gens[0].TelemetryMW)
	}
}

func TestANewProductsFigureCountsThoughTheOldOneHadTheSame(t *testing.T) {
	if openbug.Expect(t, `has map\[\] map\[\], want map\[1:80\]`) {
		return
	}
	a := newAmended(t, TwoBuses(), spinning)
	_, rows := owing(1, []float64{80})
	a.Expect(a.WriteFile("obligations.csv", rows), nil)
	a.enrol(0, TwoBuses(), regulation)
	a.Expect(a.WriteFile("obligations.csv", "# for regulation\n"+rows), nil)
	a.expectReserves("map[1:80] map[]")
}

func TestATwinThatIsPutInFirstTakesNoInputOfItsLike(t *testing.T) {
	if openbug.Expect(t, `want !"branch":2`) {
		return
	}
	a := newAmended(t, twins(10))
	a.Expect(a.Put(1, 0, grid.Inputs{Outages: []grid.Outage{{Branch: 2}}}), nil)
	a.enrol(0, twins(10, 10))
	a.expectBid(`!"branch":2`)
}

func TestAStandbyGoesOnThoughItsVaultHasLongTakenNoWrite(t *testing.T) {
	if openbug.Expect(t, `has the loads \[\], want \[11 20\]`) {
		return
	}
	f := dispatchedOnce(t, pool.NewestFormat)
	whole := *f.Vault
	f.Expect(f.Put(2, 0, Load(2, 22)), nil)
	f.dispatchUpTo(2, 33)
	f.takeOver(whole)
	f.ExpectLoads(34, false, 11, 20)
}

func TestARegionStaysInThoughNobodySaysWhatAnInputIsFor(t *testing.T) {
	if openbug.Expect(t, `the region sat out interval 3`) {
		return
	}
	a := newAmended(t, withLine8(1, 3))
	a.Expect(a.Put(1, 0, line8Out), nil)
	a.enrol(3, withLine8(1, 4))
	a.runTo(4)
}

func TestAPastRowKeepsOutNoFileOnceAnotherUnitSharesItsName(t *testing.T) {
	if openbug.Expect(t, `"Gas" could be generator 6 or generator 7`) {
		return
	}
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.Expect(a.WriteFile("offers.csv", limitsHeader+"1,Gas,0,17\n"), nil)
	a.runTo(3)
	a.enrol(0, changed(namedUnit(6, 1, "Gas"), namedUnit(7, 2, "Gas")))
	a.Expect(a.WriteLoads("3,1,12\n"), nil)
}

func TestAUnitThatIsReplacedUnderItsNameKeepsNoRegionOut(t *testing.T) {
	if openbug.Expect(t, `generator 6, but that number no longer stands for the same thing`) {
		return
	}
	a := newAmended(t, changed(namedUnit(6, 1, "Gas")))
	a.Expect(a.Put(1, 0, limitOf(6, 17)), nil)
	a.enrol(3, changed(namedUnit(7, 2, "Gas")))
	a.Expect(a.Put(3, 0, limitOf(7, 18)), nil)
	a.runTo(3)
	a.expectBid(`"pmax":18`)
}

func TestNoLineIsBidTurnedRoundUnderItsOldSignOnAnInterface(t *testing.T) {
	if openbug.Expect(t, `has the loads \[.+\], want \[\]`) {
		return
	}
	withTurnedLine(t).ExpectLoads(1, false) // the region must sit out
}
