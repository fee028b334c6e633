package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
)

func TestAWitnessWorksOutWhatEachRegionOwes(t *testing.T) {
	p := pooltest.New(4, 6)
	r, closing := p.Pool.Current(), p.Close()
	d := closing.Draft(r)
	pooltest.Expect(t, "the honest draft", figures.CheckDraft(d, p.Pool, r, nil, nil, closing.Answers), "")
	d.Parts[0].Exchanges[0].PaymentPerH, d.Parts[1].Exchanges[0].PaymentPerH = 1, -1
	pooltest.Expect(t, "a payment that both sides list", figures.CheckDraft(d, p.Pool, r, nil, nil, closing.Answers), "not its tie flows")
}

func TestAReaderRejectsExchangesThatDoNotCancelAndPricesOfTheAbsent(t *testing.T) {
	with := func(neighbour int, mw float64) model.Exchanges {
		return model.Exchanges{{Neighbour: neighbour, ImportMW: mw}}
	}
	for _, c := range []struct {
		want  string
		spoil func(parts []dispatch.Part)
	}{
		{"", func(parts []dispatch.Part) { parts[2].Exchanges, parts[3].Exchanges = with(4, 1), with(3, -1) }},
		{"signs reversed", func(parts []dispatch.Part) { parts[0].Exchanges[0].PaymentPerH++ }},
		{"signs reversed", func(parts []dispatch.Part) { parts[0].Exchanges[0].ImportMW++ }},
		{"signs reversed", func(parts []dispatch.Part) { parts[1].Exchanges = nil }},
		{"signs reversed", func(parts []dispatch.Part) { parts[2].Exchanges = with(9, 1) }},
		{"signs reversed", func(parts []dispatch.Part) { // no tie joins these two
			parts[0].Exchanges, parts[1].Exchanges, parts[2].Exchanges = with(3, 1), nil, with(1, -1)
		}},
		{"ascending by neighbour", func(parts []dispatch.Part) { parts[0].Exchanges = append(parts[0].Exchanges, parts[0].Exchanges[0]) }},
		{"six decimals", func(parts []dispatch.Part) { parts[2].Exchanges, parts[3].Exchanges = with(4, 1e-7), with(3, -1e-7) }},
		{"yet has prices", func(parts []dispatch.Part) { parts[2].Outputs.LoadPaymentPerH = 1 }},
		{"not its own", func(parts []dispatch.Part) { parts[2].Outputs.Prices = []model.Price{{Bus: 2, LMP: 1}} }},
		{"not its own", func(parts []dispatch.Part) {
			parts[2].Outputs.Prices, parts[2].Outputs.Constraints = []model.Price{{Bus: 3}}, []model.Constraint{{Branch: 1, Shadow: 1}}
		}},
		{"its generators earn", func(parts []dispatch.Part) { parts[2].Outputs.Prices = []model.Price{{Bus: 3, LMP: 1}} }},
	} {
		p := pooltest.New(4, 3)
		p.Save()
		pooltest.Expect(t, c.want, p.SaveAltered(c.spoil, 3).Verify(p.Pool), c.want)
	}
}
