package pool

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
)

func TestAnEnrolledStandInsOpenLinesAreItsOwn(t *testing.T) {
	data := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}, {ID: 2}}, Lines: []grid.Branch{{ID: 1, From: 1, To: 2, MWPerRad: 100}}}
	territory := TerritoryOf(data)
	e, err := interior.Enrol(data)
	if err != nil || territory.checkEnrolled(1, e) != nil {
		t.Fatal("an honest one is refused, or:", err)
	}
	e.Out[0].ID = 2
	if territory.checkEnrolled(1, e) == nil {
		t.Error("another region's line is taken")
	}
}
