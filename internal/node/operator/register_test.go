package operator

import (
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

// afterARetirement has generator 1, "Harbour", and has had generator 6, "Gas".
func afterARetirement(use grid.FeedsUse) *grid.Region {
	r := inputstest.TwoBuses()
	r.Names.Gens = grid.NameList{{ID: 1, Name: "Harbour"}}
	r.Register = grid.Register{Edition: "2", FeedsUse: use, Gens: grid.Entries{{ID: 6, Keys: []string{"Gas"}, Retired: new(grid.Retired)}}}
	return r
}

func TestAReadingForARetiredUnitDoesNotCostTheRestOfItsRequest(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.StartOn(afterARetirement(""), f.Rules), nil)
	c := f.serve(State{})
	f.Expect(f.put(c, "1", `{"loads": [{"bus": 1, "mw": 11}], "telemetry": [{"gen": "Gas", "mw": 5}, {"gen": 1, "mw": 9}]}`), nil)
	f.ExpectLoads(1, false, 11, 20)
	f.Expect(f.put(c, "2", `{"telemetry": [{"gen": "Oil", "mw": 5}]}`), inputs.ErrInvalid)
}

func TestNoRequestHasABareNumberOnceTheFeedsUseKeys(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.StartOn(afterARetirement(grid.FeedsUseKeys), f.Rules), nil)
	c := f.serve(State{})
	for _, body := range []string{`{"offers": [{"gen": 1, "status": false}]}`, `{"outages": [{"branch": 1, "status": false}]}`} {
		if err := f.put(c, "1", body); err == nil || !strings.Contains(err.Error(), "feeds use keys") {
			t.Errorf("%s gets %v", body, err)
		}
	}
	f.Expect(f.put(c, "1", `{"loads": [{"bus": 1, "mw": 11}], "offers": [{"gen": "Harbour", "status": false}]}`), nil)
}

func TestARetiringUnitsLastSetPointKeepsItsName(t *testing.T) {
	saved := &signed.Outcome{Head: &dispatch.Head{Interval: 1}}
	decision := &message.Decision{Latest: saved, Part: new(dispatch.Part)}
	decision.Part.Outputs.Gens = []model.Output{{Gen: 6, MW: 5}}
	shown := describeInForce(decision, nil, afterARetirement(""), grid.Penalties{}, time.Now())
	if shown.Generators[0].Name != "Gas" {
		t.Errorf("the set point is %+v", shown.Generators[0])
	}
}
