package inputs_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	. "tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

var deadMeter = grid.Inputs{Loads: Load(1, 11).Loads, Telemetry: []grid.Telemetry{{Gen: 1, MW: 999}}}

func TestAnUpgradedAgentKnowsABidThatItWouldHaveMadeOtherwise(t *testing.T) {
	var long grid.Curve
	for i := range grid.MaxCurvePoints {
		long = append(long, grid.Point{MW: float64(i), Price: float64(i)})
	}
	offering := func(points grid.Curve) grid.Inputs {
		return grid.Inputs{Loads: deadMeter.Loads, Curves: []grid.OfferCurve{{Gen: 1, Points: points}}}
	}
	for name, c := range map[string]struct{ given, bid grid.Inputs }{
		"a dead meter": {deadMeter, deadMeter},
		"a long curve": {offering(long), offering(append(slices.Clone(long[:63]), grid.Point{MW: 63, Price: 62.5}))},
	} {
		t.Run(name, func(t *testing.T) {
			f, terms := dispatchedOnce(t, 3), TermsOf(TwoBuses(), 0)
			f.Expect(f.Put(2, 0, c.given), nil)
			terms.Offers.Cap = new(62.5)
			f.Amend(inputs.Outlook{Present: terms})
			f.confirmAll()
			file, _ := json.Marshal(terms.File)
			bid, _ := json.Marshal(c.bid)
			text := fmt.Sprintf(`{"region":7,"interval":2,"region_file":%s,"inputs":%s}`, file, bid)
			f.SaveUnseen(2, dispatch.Commit(f.Rules.Key.Salt(2, 0), []byte(text)))
			f.loseFolder(3)
			f.Restart()
			f.ExpectLoads(3, false, 11, 20)
			if read, err := f.Read(2); err != nil || read.Opening == nil || read.Opening.Text != text {
				t.Errorf("the saved bid reads as %+v, %v", read, err)
			}
		})
	}
}
