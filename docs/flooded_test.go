package docs_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/document"
)

func TestThePythonVerifierTakesAnOverloadWithNoPriceOnlyOnAGuardedRegionsOwnBranch(t *testing.T) {
	need(t, "python3")
	const lister = 4
	for _, owner := range []int{lister, lister + 1} {
		p := pooltest.New(7, 2).InFormat(3)
		p.SaveSecure()
		line := func(index int) int { return p.Pool.Current().Agents[index].Territory.Lines[0] }
		o := p.SaveAltered(func(parts []dispatch.Part) {
			parts[lister].Listing.Sums = []model.BindingSum{{Branch: line(owner), Contingency: line(0), OverMW: 4}}
		})
		data := must(document.WriteOutcome(p.Pool, o))
		_, inGo := document.ReadOutcome(p.Pool, data)
		out, inPython := verifyInPython(t, p.Pool.Marshal(), p.Pool.Fingerprint(), data)
		if inGo != nil || (inPython == nil) != (owner == lister) {
			t.Errorf("on a line of region %d: %v; %s", 1+owner, inGo, out)
		}
	}
}

func TestEveryReaderTakesOverloadsWithAndWithoutAPriceOnOneBranch(t *testing.T) {
	need(t, "python3")
	const lister = 4
	for unpriced := range 3 {
		p := pooltest.New(7, 2).InFormat(3)
		p.SaveSecure()
		roster := p.Pool.Current()
		line := func(index int) int { return roster.Agents[index].Territory.Lines[0] }
		var sums []model.BindingSum
		for k := range 3 {
			sums = append(sums, model.BindingSum{Branch: line(lister), Contingency: line(k), Shadow: roster.Settings.Market.ContingencyPriceCap / 2})
		}
		sums[unpriced].Shadow, sums[unpriced].OverMW = 0, 9
		sums[slices.IndexFunc(sums, func(s model.BindingSum) bool { return s.Shadow != 0 })].OverMW = 4
		data := must(document.WriteOutcome(p.Pool, p.SaveAltered(func(parts []dispatch.Part) { parts[lister].Listing.Sums = sums })))
		_, inGo := document.ReadOutcome(p.Pool, data)
		if out, inPython := verifyInPython(t, p.Pool.Marshal(), p.Pool.Fingerprint(), data); inGo != nil || inPython != nil {
			t.Errorf("with no price on pair %d: %v; %s", unpriced, inGo, out)
		}
	}
}

func TestNoReaderTakesAPairWithNoPriceToday(t *testing.T) {
	p := pooltest.New(4, 3)
	p.SaveSecure()
	lines := p.Pool.Current().Agents[3].Territory.Lines
	o := p.SaveAltered(func(parts []dispatch.Part) {
		parts[3].Listing = model.Listing{Sums: []model.BindingSum{{Branch: lines[0], Contingency: lines[1], OverMW: 3}}}
	}, 4)
	data := must(document.WriteOutcome(p.Pool, o))
	_, inGo := document.ReadOutcome(p.Pool, data)
	if out, inPython := verifyInPython(t, p.Pool.Marshal(), p.Pool.Fingerprint(), data); inGo == nil || inPython == nil {
		t.Errorf("%v; %s", inGo, out)
	}
}
