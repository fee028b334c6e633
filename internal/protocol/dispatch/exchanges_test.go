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
	d.Parts[0].Exchanges[0].Ties[0].Price++
	pooltest.Expect(t, "a tie's price", figures.CheckDraft(d, p.Pool, r, nil, nil, closing.Answers), "not its tie flows")
	d = closing.Draft(r)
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
		{"", func(parts []dispatch.Part) {
			parts[2].Exchanges, parts[3].Exchanges = with(4, 1), with(3, -1)
			parts[2].Exchanges[0].Ties = []model.TieFlow{{Branch: 10, ImportMW: 1}}
		}},
		{"are missing", func(parts []dispatch.Part) { parts[0].Exchanges[0].Ties = nil }},
		{"out of place", func(parts []dispatch.Part) { parts[1].Exchanges[0].Ties = parts[0].Exchanges[0].Ties }},
		{"not enrolled", func(parts []dispatch.Part) { parts[0].Exchanges[0].Ties[0].Branch = 1 }},
		{"not enrolled", func(parts []dispatch.Part) { parts[0].Exchanges[0].Ties[0].Branch = 12 }}, // to another neighbour
		{"do not add up", func(parts []dispatch.Part) { parts[0].Exchanges[0].Ties[0].Price = 24.46 }},
		{"do not add up", func(parts []dispatch.Part) {
			parts[0].Exchanges[0].Ties[0].ImportMW, parts[0].Exchanges[0].Ties[0].Price = 5, 12.225
		}},
		{"six decimals", func(parts []dispatch.Part) { parts[0].Exchanges[0].Ties[0].Price = 24.4500001 }},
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

func TestBothEndsCheckTheTiesThatOnlyOneLists(t *testing.T) {
	p := pooltest.New(4, 6)
	r := p.Pool.Current()
	d := p.Close().Draft(r)
	for _, want := range []string{"", "not its tie flows"} {
		near := dispatch.Neighbourhood{}
		for i, part := range d.Parts {
			near[part.Region] = &dispatch.Inclusion{Boundary: d.Boundaries[i].Border(), Exchanges: part.Exchanges}
		}
		for region := 1; region <= 2; region++ {
			pooltest.Expect(t, "one end", near.CheckExchanges(r, &d.Head, region), want)
		}
		d.Parts[0].Exchanges[0].Ties[0].ImportMW++
	}
}
