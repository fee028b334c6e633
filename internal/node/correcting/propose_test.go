package correcting

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The agent bids what the new export says, so that must be the old bid with the changes, and with nothing else.
func TestTheTrueInputsAreTheBidWithJustItsChanges(t *testing.T) {
	w := must(synth.Generate(synth.Options{Buses: 120, Regions: 2, Intervals: 3, Seed: 1, Market: true, Switchings: 1, Links: 2, Reserves: true, Stores: 8}))
	base, settings := w.Base()[0], pool.Settings{PeriodMs: 300_000, Market: w.Market}
	file := must(json.Marshal(base))
	text := must(json.Marshal(document.BidText{Region: 1, Interval: 3, RegionFile: sha256.Sum256(file), Inputs: w.Inputs(1, 3)}))
	export := &document.Inputs{Kind: document.KindInputs, Text: string(text), RegionFile: file}
	bid := must(corrections.Open(export))
	gen, line, store := bid.Data.Gens[0].ID, base.Lines[0].ID, bid.Data.Restated().Stores[0].Gen
	for body, changed := range map[string]string{
		`{}`:                "",
		`{"telemetry": []}`: "telemetry_mw was",
		fmt.Sprintf(`{"loads": [{"bus": %d, "mw": 3.5}]}`, base.Buses[0].ID): fmt.Sprintf("bus %d: ", base.Buses[0].ID),
		fmt.Sprintf(`{"telemetry": [{"gen": %d, "mw": 3.5}]}`, gen):          fmt.Sprintf("generator %d: telemetry_mw", gen),
		fmt.Sprintf(`{"offers": [{"gen": %d, "c2": 0, "c1": 3.5}]}`, gen):    fmt.Sprintf("generator %d: c1 was 0, and is 3.5", gen),
		fmt.Sprintf(`{"ratings": [{"branch": %d, "rate_a": 3.5}]}`, line):    fmt.Sprintf("branch %d: ", line),
		fmt.Sprintf(`{"energy": [{"gen": %d, "mwh": 0.5}]}`, store):          "is 0.5",
	} {
		truth := must(corrections.Open(must(corrected(export, bid, settings, []byte(body)))))
		due := must(inputs.Corrected(bid.Data, settings, 3, must(operator.DecodeInputs(strings.NewReader(body), bid.Data))))
		if apart := Changes(truth, &document.Bid{Data: due}); len(apart) > 0 || truth.Commitment == bid.Commitment {
			t.Errorf("%s: the export has the old commitment, or differs in %v", body, apart)
		}
		if got := Changes(bid, truth); (len(got) == 0) != (changed == "") || !strings.Contains(fmt.Sprint(got), changed) {
			t.Errorf("%s: it changes %v", body, got)
		}
	}
}
