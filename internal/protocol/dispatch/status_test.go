package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAReaderRejectsAFalseStatusThatEveryoneSigned(t *testing.T) {
	verify := func(alter func(*model.Outputs)) error {
		p := pooltest.New(4, 2)
		p.SaveSecure()
		return p.SaveWithStatuses(func(parts []dispatch.Part) { alter(&parts[0].Outputs) }).Verify(p.Pool)
	}
	if err := verify(func(*model.Outputs) {}); err != nil {
		t.Fatal(err)
	}
	for want, alter := range map[string]func(*model.Outputs){
		"the live bus that it names": func(out *model.Outputs) { out.Prices[1].LMP = 1000 },
		"its bound is 3":             func(out *model.Outputs) { out.Watched = 4 },
		"runs at a dead bus": func(out *model.Outputs) {
			out.Dead[0] = model.DeadBus{Bus: out.Dead[0].PricedAs, PricedAs: out.Dead[0].Bus}
		},
		"and yet another bus's price": func(out *model.Outputs) {
			price := pooltest.Market.ShortagePrice
			out.Prices[0].LMP, out.Prices[1].LMP = price, price
			out.Shortages = []model.Unbalance{{Bus: out.Dead[0].Bus, MW: 1}}
		},
	} {
		pooltest.WantError(t, verify(alter), want)
	}
	p := pooltest.New(4, 2)
	withoutContingencies := p.SaveAltered(func(parts []dispatch.Part) { parts[0].Outputs.Watched = 1 })
	pooltest.WantError(t, withoutContingencies.Verify(p.Pool), "watched more branches")
}

func TestAReaderChecksAHeldRegionsRevenue(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SaveSecure()
	o := p.SaveWithStatuses(func(parts []dispatch.Part) { parts[3].Outputs.GenRevenuePerH = 1 })
	pooltest.WantError(t, o.Verify(p.Pool), "generators earn")
}

func TestACommitmentDependsOnItsSaltAndItsInputs(t *testing.T) {
	commitment := dispatch.Commit(pool.Hash{1}, []byte("loads"))
	if commitment == dispatch.Commit(pool.Hash{2}, []byte("loads")) {
		t.Error("equal inputs show as equal")
	}
	if commitment == dispatch.Commit(pool.Hash{1}, []byte("other loads")) {
		t.Error("it does not bind the inputs")
	}
}
