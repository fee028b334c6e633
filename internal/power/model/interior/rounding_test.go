package interior

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// The units are fixed, all at one bus or each at its own, and every third is off.
func TestNoAmountIsSoNearAWholeWattThatThousandsOfItsErrorsAddUp(t *testing.T) {
	const units = 9000
	for _, buses := range []int{1, 100, units} {
		for _, watts := range []float64{0.5, 0.25, 0.0101, 0.009, -0.009, 0.001, -0.0003, 0} {
			data := &grid.Region{ID: 1}
			for id := 1; id <= buses; id++ {
				data.Buses = append(data.Buses, grid.Bus{ID: id})
				if id > 1 {
					data.Lines = append(data.Lines, grid.Branch{ID: id, From: id / 2, To: id, InService: true, MWPerRad: 1000})
				}
			}
			amounts := map[Source]float64{}
			for id := 1; id <= units; id++ {
				mw := float64(min(id%3, 1)) * (7 + watts*1e-6)
				data.Gens = append(data.Gens, grid.Gen{ID: id, Bus: 1 + id%buses, InService: true, MinMW: mw, MaxMW: mw})
				amounts[Source{Generator, id}] = mw
			}
			n, err := New(data)
			if err != nil {
				t.Fatal(err)
			}
			n.Round(Units(data, n), amounts)
			sumMW := 0.0
			for _, g := range data.Gens {
				mw := amounts[Source{Generator, g.ID}] - g.MaxMW
				if math.Abs(mw) >= 1e-6 || (g.MaxMW == 0 || watts == 0) && mw != 0 {
					t.Fatalf("on %d buses, a unit at %v MW is published %v MW from that", buses, g.MaxMW, mw)
				}
				sumMW += mw
			}
			if math.Abs(sumMW) > 1.01e-6 {
				t.Errorf("on %d buses, errors of %v W add up to %.3g W", buses, watts, sumMW*1e6)
			}
		}
	}
}
