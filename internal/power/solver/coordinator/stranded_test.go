package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// Buses 1 and 2 have a tie, and else hang by lines that cancel exactly. They are an island whichever end opens that tie.
func TestAPieceBehindLinesThatCancelIsAnIslandWhicheverEndOpensItsTie(t *testing.T) {
	if openbug.Expect(t, `opened by region 2: honest region 1 would be left out`) {
		return
	}
	for opener := range 2 {
		data := priced(sketch{regions: []int{1, 1, 1, 2}, loadsMW: []float64{0, 90, 0, 150}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 3, C1: 50}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(2, 3, -0.1, 0),
				sketchedLine(3, 4, 0.1, 0), sketchedLine(1, 4, 0.1, 0)}}.split())
		data[opener].Ties[1].InService = false
		iv, err := reservingPool().play(data)
		if err != nil {
			t.Fatalf("opened by region %d: %v", data[opener].ID, err)
		}
		wantNear(t, "the island's unit", iv.dispatch.MW[1], 90, 1e-6)
	}
}
