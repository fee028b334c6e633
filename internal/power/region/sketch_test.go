package region

import (
	"bytes"
	"math"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// openCold returns the opening report of a region with one generator.
func openCold(t *testing.T, method model.Method, g grid.Gen) *model.Report {
	t.Helper()
	g.ID, g.Bus, g.InService = 1, 1, true
	r := New()
	r.Use(method)
	_, report, err := r.Open(&grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1, LoadMW: 50}}, Gens: []grid.Gen{g}})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestASketchTellsNoMoreOfAnOfferThanItsCell(t *testing.T) {
	seen := map[string]bool{}
	for cents := range 600 {
		report := openCold(t, relative, grid.Gen{MaxMW: 100, C1: 20 + float64(cents)/100, C2: 0.01 + float64(cents)*5e-7})
		if !model.Sketches(report) {
			t.Fatal("a cold start does not open with a sketch")
		}
		seen[string(wire.Encode(report))] = true
	}
	if len(seen) != 4 {
		t.Errorf("offers that lie in four cells gave %d different sketches", len(seen))
	}
}

func TestASketchFollowsACurveWithAFewStrokes(t *testing.T) {
	for name, c := range map[string]struct {
		price   func(step int) float64
		strokes int
	}{
		"a ramp":      {func(step int) float64 { return 20 + float64(step)/4 }, 1},
		"one cliff":   {func(step int) float64 { return 20 + 280*float64(step/24) }, 2},
		"many cliffs": {func(step int) float64 { return 20 + float64(step*step) }, 1 << mostHalvings},
	} {
		g := grid.Gen{MaxMW: 320}
		for step := range 32 {
			g.Curve = append(g.Curve, grid.Point{MW: 10 * float64(step), Price: c.price(step)}, grid.Point{MW: 10 * float64(step+1), Price: c.price(step)})
		}
		strokes, rangeMW := openCold(t, relative, g).Bids.Offers, 0.0
		for _, b := range strokes {
			rangeMW += b.HighMW - b.LowMW
		}
		first, last := strokes[0], strokes[len(strokes)-1]
		off := max(math.Abs(first.Price+first.Rise*first.LowMW-c.price(0)), math.Abs(last.Price+last.Rise*last.HighMW-c.price(31)))
		if len(strokes) > c.strokes || c.strokes <= 2 && len(strokes) < c.strokes || rangeMW != g.MaxMW || off > strokeBlur {
			t.Errorf("%s has %d strokes of %g MW, whose ends are $%g off", name, len(strokes), rangeMW, off)
		}
	}
}

func TestARegionWhoseSketchIsTooMuchForItsLineTakesADMMRounds(t *testing.T) {
	r := New()
	r.Use(model.Method{Bids: true, Relative: true, AnswerBytes: 300})
	_, report, err := r.Open(ladder(0))
	if err != nil || report.Bids != nil || report.Steps != model.BidStep-model.ColdSteps {
		t.Errorf("it opens with %+v: %v", report, err)
	}
}

// A leader may call any round closing, and may base its updates on the sketch for as long as it likes.
func TestARegionNeverConvergesOnASketch(t *testing.T) {
	data := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}}}
	r := New()
	r.Use(relative)
	e, sketch, err := r.Open(data)
	if err != nil || !model.Sketches(sketch) {
		t.Fatalf("it opens with %+v: %v", sketch, err)
	}
	before := wire.Encode(sketch)
	answer, err := r.Step(1, 0, &model.Slice{Prices: make([]float64, len(e.Buses)), Angles: make([]float64, len(e.Buses)),
		Signals: model.Signals{SlopeScale: 1, Step: sketch.Steps, Closing: true}})
	if err != nil || answer.Converged() || !model.BidsExactly(answer) || !bytes.Equal(before, wire.Encode(sketch)) {
		t.Errorf("it answers %+v: %v", answer, err)
	}
}
