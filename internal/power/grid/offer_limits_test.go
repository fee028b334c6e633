package grid

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestAClampedOfferDiffersOnlyWhereItWasBeyondALimit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	priceAt := func(g *Gen, mw float64) float64 { return (g.CostPerH(mw+1e-4) - g.CostPerH(mw)) / 1e-4 }
	for range 2000 {
		g := Gen{ID: 1, Bus: 1, InService: true, MinMW: float64(rng.IntN(40) - 20), MaxMW: 100}
		at := Point{-10, float64(rng.IntN(200) - 100)}
		for range rng.IntN(3) * rng.IntN(20) {
			at = Point{at.MW + float64(rng.IntN(8)), at.Price + float64(rng.IntN(12))}
			g.Curve = append(g.Curve, at)
		}
		if len(g.Curve) == 0 {
			g.C2, g.C1 = float64(rng.IntN(3))/2, at.Price
		}
		limits := OfferLimits{new(float64(rng.IntN(40) - 40)), new(float64(1 + rng.IntN(60)))}
		clamped := g
		OfferCurve{1, limits.Clamp(&g)}.apply(&clamped)
		if clamped.Validate() != nil || limits.Check(&clamped) != nil {
			t.Fatalf("%+v becomes %v", g, clamped.Curve)
		}
		for mw := g.MinMW + 0.3137; mw < g.MaxMW; mw++ {
			was := priceAt(&g, mw)
			want := min(max(was, *limits.Floor), *limits.Cap)
			if math.Abs(priceAt(&clamped, mw)-want) > 0.01 || math.Abs(was-want) > 0.01 && limits.Check(&g) == nil {
				t.Fatalf("at %g MW, %+v becomes %v", mw, g, clamped.Curve)
			}
		}
	}
}

func TestTheLongestCurveKeepsItsPricesBelowACap(t *testing.T) {
	g := Gen{ID: 1, Bus: 1, InService: true, MaxMW: 720}
	for k := range MaxCurvePoints - 1 {
		g.Curve = append(g.Curve, Point{float64(10 * k), float64(38 + k)})
	}
	g.Curve = append(g.Curve, Point{720, 4100})
	clamped := g
	OfferCurve{1, OfferLimits{Cap: new(1000.0)}.Clamp(&g)}.apply(&clamped)
	if clamped.Validate() != nil || math.Abs(clamped.CostPerH(640)-g.CostPerH(640)) > 1e-6 {
		t.Errorf("it becomes %v", clamped.Curve)
	}
}

func TestAPolynomialMayEndExactlyAtALimit(t *testing.T) {
	limits := OfferLimits{new(-1000.0), new(1000.0)}
	for _, g := range []Gen{{C2: 1.1, C1: 120, MaxMW: 400}, {C2: 1.1, C1: -120, MinMW: -400}} {
		if err := limits.Check(&g); err != nil {
			t.Error(err)
		}
		if g.C1 *= 1 + 1e-9; limits.Check(&g) == nil {
			t.Errorf("%+v passes", g)
		}
	}
}
