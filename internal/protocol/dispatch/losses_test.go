package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAReaderHoldsEachBusToItsOwnIslandsPriceOfEnergy(t *testing.T) {
	p := pooltest.New(4, 4)
	o := p.SaveAltered(func([]dispatch.Part) {})
	r := p.Pool.Current()
	r.Settings.Market.LossPriceCap = 10000

	// A tie joins the first two regions, from the last bus of one to the first of the other. The third is another island.
	for _, c := range []struct {
		want     string
		energies [3][4]float64
	}{
		{"", [3][4]float64{{30, 30, 30, 30}, {30, 30, 30, 30}, {900, 900, 900, 900}}},
		{"the price of the losses there", [3][4]float64{{900, 900, 900, 900}, {900, 900, 900, 900}, {900, 900, 900, 900}}},
		{"the price of the losses there", [3][4]float64{{30, 30, 30, 30}, {30, 30, 30, 30}, {}}},
		{"two ends of tie", [3][4]float64{{30, 30, 30, 30}, {900, 900, 900, 900}, {900, 900, 900, 900}}},
		{"two ends of tie", [3][4]float64{{30, 30, 30, 30}, {}, {900, 900, 900, 900}}},
		{"does not reach its region", [3][4]float64{{30, 30, 30, 30}, {30, 900, 30, 30}, {900, 900, 900, 900}}},
	} {
		for i, energies := range c.energies {
			out := &o.Parts[i].Outputs
			out.Parts = nil
			for at, energy := range energies {
				if energy != 0 {
					out.Parts = append(out.Parts, model.PriceParts{Bus: out.Prices[at].Bus, Energy: energy})
				}
			}
		}
		o.Parts[0].Listing.Lost = model.AllLost{{Bus: o.Parts[0].Outputs.Prices[0].Bus, Price: 30}}
		o.Parts[2].Listing.Lost = model.AllLost{{Bus: o.Parts[2].Outputs.Prices[0].Bus, Price: 900}}
		pooltest.Expect(t, c.want, o.Head.CheckSums(r, o.Parts), c.want)
	}
}
