package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// ratedRow is a ring that magnifies 900 times, at the default cap and with no contingencies. Region 2 has the
// capacitor, behind a row of lines that are each rated at 1 MW. Region 1 has a phase shifter.
func ratedRow(shiftMW float64) []*grid.Region {
	const lines = 800
	data := throughFlow(2, 4, 0)
	for _, r := range data {
		r.Contingencies, r.LinePriceCap = grid.Contingencies{}, 7000
	}
	honest, liar, from := data[0], data[1], 3
	honest.Gens, honest.Lines[0].ShiftMW, liar.Lines = honest.Gens[:1], shiftMW, nil
	for id := 100; id < 100+lines; id++ {
		liar.Buses = append(liar.Buses, grid.Bus{ID: id})
		liar.Lines = append(liar.Lines, grid.Branch{ID: id, From: from, To: id, InService: true, MWPerRad: 1000 * lines, LimitMW: 1})
		from = id
	}
	liar.Lines = append(liar.Lines, grid.Branch{ID: 9000, From: from, To: 4, InService: true, MWPerRad: -1 / (0.004 * (1 - 1./900))})
	return withBystander(data)
}

// Once the shifter moves, no output can relieve the row, and every line of it is priced at the cap.
func TestAHeldRegionsMagnifiedRowCannotHaveAPlainNeighbourLeftOut(t *testing.T) {
	t.Parallel()
	p := newTestPool()
	p.unjudged = true
	for _, shiftMW := range []float64{0, 2000} {
		if _, err := p.play(ratedRow(shiftMW)); err != nil || !takes(p.standIns[2], nil) {
			t.Fatalf("with a shift of %v MW: %v", shiftMW, err)
		}
		p.absent = map[int]bool{2: true}
	}
}
