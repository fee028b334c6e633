package dispatch_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model/interior"
)

// Only region 2 has said that tie 12 is out. It has no name, and both ends enrol it under another number.
// Region 2 then sits out, since its outage is in doubt.
func TestATieThatIsOutStaysOpenUnderAnotherNumberWhileItsRegionIsHeld(t *testing.T) {
	if openbug.Expect(t, "tie 200 is held closed") {
		return
	}
	p := pooltest.New(4, 4)
	files := map[int]*grid.Region{2: p.Regions[1].Clone(), 3: p.Regions[2].Clone()}
	p.Regions[1].Branch(12).InService = false
	p.Open().Save()
	for region, file := range files {
		next := file.Clone()
		next.Branch(12).ID = 200
		slices.SortFunc(next.Ties, func(a, b grid.Tie) int { return a.ID - b.ID })
		p.Regions[region-1] = next
	}
	_, held, _ := refitted(t, p, p.EnrolStandInsAfter(files)[2])
	x, err := interior.Thaw(&held.StandIn)
	if err != nil {
		t.Fatal(err)
	}
	if x.Equipment.Branch(200).InService {
		t.Error("tie 200 is held closed")
	}
}
