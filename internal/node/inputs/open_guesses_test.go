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
