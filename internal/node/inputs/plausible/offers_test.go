package plausible

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

func TestACapDoesNotDerateAUnitThatTheLongestCurveRates(t *testing.T) {
	var points grid.Curve
	for k := range grid.MaxCurvePoints - 1 {
		points = append(points, grid.Point{MW: float64(10 * k), Price: float64(k)})
	}
	in := grid.Inputs{Curves: []grid.OfferCurve{{Gen: 1, Points: append(points, grid.Point{MW: 720, Price: 4100})}}}
	r := &grid.Region{Gens: []grid.Gen{{ID: 1, Bus: 1, InService: true, Unrated: true}}}
	limits := grid.OfferLimits{Cap: new(1000.0)}
	if g := Offered(r.Gens, WithinLimits(r, in, limits))[0]; g.MaxMW != 720 || limits.Check(&g) != nil {
		t.Errorf("it is bid as %+v", g)
	}
}
