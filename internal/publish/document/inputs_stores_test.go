package document

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestAnExportShowsUpAFalseEnergyOrCostOfAdders(t *testing.T) {
	p := pooltest.WithAStore()
	part, bid := p.Open().Save().Parts[0], &Bid{Region: 1, Interval: 1, Data: p.Regions[0]}
	for want, lie := range map[string]func(*model.Outputs){
		"":                             func(*model.Outputs) {},
		"did not sign the 25.0":        func(o *model.Outputs) { o.Energies = []model.Energy{{Gen: 2, MWh: 26}} },
		"that it read for generator 2": func(o *model.Outputs) { o.Energies = nil },
		"did not bid as a store":       func(o *model.Outputs) { o.Energies = []model.Energy{{Gen: 1, MWh: 5}, {Gen: 2, MWh: 25}} },
		"worths give $125.00/h":        func(o *model.Outputs) { o.AdderPerH++ },
	} {
		signed := part
		lie(&signed.Outputs)
		err := bid.checkStores(&signed, p.Pool.Current().Settings.StoreRules())
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A region that is held has its stores' energies carried forward, so they are no longer those that it read.
func TestAnExportsEnergiesAreCheckedOnlyInItsOwnInterval(t *testing.T) {
	p := pooltest.WithAStore()
	o := p.Open().Save()
	bid := &Bid{Region: 1, Interval: 1, Data: p.Regions[0], Commitment: o.Parts[0].Commitment}
	o.Parts[0].Outputs.Energies = []model.Energy{{Gen: 2, MWh: 26}}
	pooltest.WantError(t, bid.Check(p.Pool, o), "did not sign the 25.0")
	o.Head.Interval++
	pooltest.Expect(t, "a later interval", bid.Check(p.Pool, o), "")
}

func TestAnExportShowsUpTheEnergyOfAStoreThatHasEnded(t *testing.T) {
	p, zero := pooltest.WithAStore(), new(0.0)
	part, bid := p.Open().Save().Parts[0], &Bid{Region: 1, Interval: 1, Data: p.Regions[0]}
	bid.Data.Stores = []grid.Store{{StoreSetting: grid.StoreSetting{Gen: 2, MinMWh: zero, MaxMWh: zero, Charge: zero, Discharge: zero}}}
	pooltest.WantError(t, bid.checkStores(&part, p.Pool.Current().Settings.StoreRules()), "did not bid as a store")
}
