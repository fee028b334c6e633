package coordinator

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/wire"
)

// FuzzMessages decodes its input as each kind of message. Whatever decodes must
// have that one encoding, and is then put to every use that a hostile sender
// could cause, among honest messages.
func FuzzMessages(f *testing.F) {
	data := ring()
	data[1].Lines[0].LimitMW = 40
	fuzzMessages(f, data)
}

// FuzzMarketMessages starts from a market with an offer curve, a shortage and an overload.
func FuzzMarketMessages(f *testing.F) {
	data := priced(ring())
	data[1].Lines[0].LimitMW, data[2].Buses[0].LoadMW = 40, 500
	data[1].Gens = []grid.Gen{{ID: 3, Bus: 4, InService: true, MaxMW: 20, Curve: grid.Curve{{MW: 5, Price: 15}, {MW: 15, Price: 9000}}}}
	fuzzMessages(f, data)
}

func fuzzMessages(f *testing.F, data []*grid.Region) {
	p, prices := newTestPool(), data[0].Penalties
	p.method = narrow // a cold interval has ADMM rounds too
	cold := p.solve(f, data)
	iv, central := p.solve(f, data), newTestPool().centrally().solve(f, data)
	last := iv.updates[len(iv.updates)-1]
	short := ring()
	shortages["branch 2 (region 2)"](short, 1)
	refused, proof := newTestPool().refuse(f, short)
	for _, v := range []wire.Value{iv.in[1].Equivalent, iv.in[1].Report, refused.in[1].Report, last,
		&last.Slices[1], iv.results[2], p.standIns[2], proof, cold.inputs[1][1].Report, central.in[1].Report, central.updates[1]} {
		f.Add(wire.Encode(v))
	}
	solveWith := func(t *testing.T, honest []model.Input, hostile model.Input) {
		in := slices.Clone(honest)
		in[1] = hostile
		NewSolver(prices).CheckInfeasible(in, proof)
		if u, err := NewSolver(prices).Solve(in); err == nil && NewSolver(prices).Check(in, resend(t, u)) != check.Follows {
			t.Error("the solver's own update does not follow")
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decodes := func(v wire.Value) bool {
			err := wire.Decode(input, v)
			if err == nil && !bytes.Equal(wire.Encode(v), input) {
				t.Errorf("a %T has two encodings", v)
			}
			return err == nil
		}
		if e := new(model.Equivalent); decodes(e) && e.Validate() == nil && region.ValidateReport(iv.in[1].Report, e) == nil {
			solveWith(t, iv.in, model.Input{Region: 2, Equivalent: e, Report: iv.in[1].Report})
		}
		if r := new(model.Report); decodes(r) && region.ValidateReport(r, iv.in[1].Equivalent) == nil {
			solveWith(t, iv.in, model.Input{Region: 2, Equivalent: iv.in[1].Equivalent, Report: r})
			solveWith(t, central.in, model.Input{Region: 2, Equivalent: iv.in[1].Equivalent, Report: r})
			solveWith(t, refused.in, model.Input{Region: 2, Equivalent: iv.in[1].Equivalent, Report: r})
		}
		if s := new(model.StandIn); decodes(s) && s.Validate() == nil {
			solveWith(t, iv.in, model.Input{Region: 2, StandIn: s})
			_ = check.StandIn(s, iv.boundaries[2], iv.boundaries)
		}
		if u := new(model.Update); decodes(u) {
			NewSolver(prices).Check(iv.inputs[len(iv.inputs)-1], u)
			NewSolver(prices).Check(central.in, u)
		}
		if s := new(model.Slice); decodes(s) {
			bidder := region.New()
			bidder.Use(narrow)
			bidder.Resume(p.published[2])
			for _, r := range []*region.Region{region.New(), bidder} {
				if _, _, err := r.Open(data[1]); err == nil {
					_, _ = r.Step(1, 0, s)
					r.Result(1)
				}
			}
			_, _ = p.standIns[2].Boundary(s)
		}
		if r := new(model.Result); decodes(r) {
			_ = check.Result(data[1], r, iv.boundaries)
			_ = check.Result(data[0], iv.results[1], map[int]*model.Boundary{2: &r.Boundary, 3: iv.boundaries[3]})
			_ = check.StandIn(p.standIns[2], &r.Boundary, iv.boundaries)
		}
		if proof := new(model.Infeasible); decodes(proof) {
			NewSolver(hard).CheckInfeasible(refused.in, proof)
		}
	})
}

func TestOutputsSurviveTheWireAndJSONExactly(t *testing.T) {
	size := 0
	for _, r := range newTestPool().solve(t, synthetic(t, 900, 4, 1).Regions(1)).results {
		var read model.Outputs
		text, err := json.Marshal(r.Outputs)
		if err != nil || json.Unmarshal(text, &read) != nil || !reflect.DeepEqual(*resend(t, &read), r.Outputs) {
			t.Errorf("region %d's outputs changed on the way", r.Boundary.Region)
		}
		size += len(wire.Encode(&read))
		if read.Prices[0].LMP += 1e-9; read.Validate() == nil {
			t.Error("a price with nine decimals is valid")
		}
	}
	if size > 6500 {
		t.Errorf("the outputs of 900 buses take %d bytes", size)
	}
}
