package docs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/document"
)

func TestEveryReaderTakesAShadowPriceOfNineDecimals(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(4, 3)
	p.SaveSecure()
	lines := p.Pool.Current().Agents[0].Territory.Lines
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[0].Listing.Sums = []model.BindingSum{{Branch: lines[0], Contingency: lines[1], Shadow: -4e-9}, {Branch: lines[1], Contingency: lines[0], Shadow: 12.345678901}}
		parts[0].Outputs.Constraints = []model.Constraint{{Branch: lines[0], Shadow: 0.000036041}, {Branch: lines[1], Shadow: -3}}
	})
	data := must(document.WriteOutcome(p.Pool, o))
	if _, err := document.ReadOutcome(p.Pool, data); err != nil {
		t.Error(err)
	}
	if out, err := verifyInPython(t, p.Pool.Marshal(), p.Pool.Fingerprint(), data); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func TestEveryReaderTakesAPairThatTwoUnguardedRegionsLeaveOverloaded(t *testing.T) {
	need(t, "python3")
	p := pooltest.New(7, 2).InFormat(3)
	before := p.SaveSecure().Parts
	o := p.SaveAltered(func(parts []dispatch.Part) {
		for _, i := range []int{4, 5} {
			parts[i].Outputs = before[i].Outputs
			parts[i].Listing = model.Listing{Sums: []model.BindingSum{{Branch: 5, Contingency: 6, OverMW: float64(i)}}}
			parts[i] = parts[i].AsFormat3or4(true)
		}
	}, 5, 6)
	data := must(document.WriteOutcome(p.Pool, o))
	if _, err := document.ReadOutcome(p.Pool, data); err != nil {
		t.Error(err)
	}
	if out, err := verifyInPython(t, p.Pool.Marshal(), p.Pool.Fingerprint(), data); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
