package coordinator

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// wholeMarket has N-1, named contingencies that lose branches and units, losses and a link.
func wholeMarket(seed uint64, interval int) []*grid.Region {
	data := withNamed(secured(gridtest.RandomMarket(seed, interval), seed, interval, 2000), seed)
	gridtest.RandomPoints(seed, interval, data)
	if from, to := data[0], data[len(data)-1]; from != to {
		link := grid.CaseLink{ID: 1, From: from.Buses[0].ID, To: to.Buses[0].ID, InService: true, MaxMW: 30, Loss0MW: 1, Loss1: 0.02}
		from.Links, to.Links = []grid.Link{link.Between(from.ID, to.ID)}, []grid.Link{link.Between(from.ID, to.ID)}
	}
	return losing(data, gridtest.RandomLosses(data, seed))
}

// Each region is held at the very boundary values that it signed. Its ends then leave the sums of losses,
// so its prices may differ by their loss parts, and by nothing else.
func TestAHeldRegionHasTheFiguresThatItHadWhilePresent(t *testing.T) {
	longtest.Medium(t)
	for seed := range longtest.Choose[uint64](16, 200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := reservingPool()
			if seed%4 == 0 {
				p.centrally()
			}
			for interval := range 2 {
				data := wholeMarket(seed, interval)
				iv := p.solve(t, data)
				for _, r := range data {
					present := iv.results[r.ID]
					held, err := interior.Priced(reopened(t, p.standIns[r.ID]), present.Outputs, &present.Boundary, func(gen int) int { return r.Gen(gen).Bus })
					if err != nil {
						t.Fatal(err)
					}
					wantHeldAsPresent(t, &held, &present.Outputs)
					wantPaymentsAtOwnPrices(t, r, &held)
					wantPaymentsAtOwnPrices(t, r, &present.Outputs)
				}
			}
		})
	}
}

func wantHeldAsPresent(t *testing.T, held, present *model.Outputs) {
	t.Helper()
	sameBus := func(a, b model.DeadBus) bool { return a.Bus == b.Bus }
	if !new(held.Unpriced()).Equal(new(present.Unpriced())) || !slices.Equal(held.Constraints, present.Constraints) ||
		held.Watched != present.Watched || !slices.EqualFunc(held.Dead, present.Dead, sameBus) {
		t.Fatalf("held, it has %+v, and present %+v", held, present)
	}
	for _, want := range present.Prices {
		if _, dead := held.DeadBus(want.Bus); dead { // a held unit offers nothing, so it prices no dead bus
			continue
		}
		got, _ := held.Price(want.Bus)
		gotParts, _ := held.PartsAt(want.Bus)
		wantParts, _ := present.PartsAt(want.Bus)
		wantNear(t, "a price less its loss part", got-gotParts.Loss, want.LMP-wantParts.Loss, 1e-4)
		wantNear(t, "an energy part", gotParts.Energy, wantParts.Energy, 0)
	}
}

func wantPaymentsAtOwnPrices(t *testing.T, r *grid.Region, o *model.Outputs) {
	t.Helper()
	var paymentPerH, revenuePerH float64
	tolerancePerH := 0.01
	worth := func(bus int, mw float64) float64 {
		price, _ := o.Price(bus)
		tolerancePerH += 1e-6 * (math.Abs(price) + math.Abs(mw))
		return price * mw
	}
	for _, bus := range r.Buses {
		paymentPerH += worth(bus.ID, bus.LoadMW+bus.ShuntMW)
	}
	for _, short := range o.Shortages {
		paymentPerH -= worth(short.Bus, short.MW)
	}
	for _, g := range o.Gens {
		revenuePerH += worth(r.Gen(g.Gen).Bus, g.MW)
	}
	wantNear(t, "what the loads pay", o.LoadPaymentPerH, paymentPerH, tolerancePerH)
	wantNear(t, "what the units earn", o.GenRevenuePerH, revenuePerH, tolerancePerH)
}

func TestAStandInCannotMisstateItsLosses(t *testing.T) {
	p, data := reservingPool(), lossy(nil)
	honest, outline := p.regions, data[0].Outline()
	iv := p.solve(t, data)
	for name, lie := range map[string]func(*model.Frozen){
		"none":           func(f *model.Frozen) { f.LossesMW = nil },
		"more":           func(f *model.Frozen) { f.LossesMW[0]++ },
		"some cancel":    func(f *model.Frozen) { f.LossesMW[0], f.LossesMW[1] = f.LossesMW[0]+50, f.LossesMW[1]-50 },
		"at another bus": func(f *model.Frozen) { f.LossesMW = append(f.LossesMW, 0) },
	} {
		claim := *honest[1].Claim(iv.final)
		var err error
		if claim.StandIn, err = refrozen(claim.StandIn, lie); err == nil && claim.Consistent(&outline) == nil {
			t.Errorf("%s: it passes", name)
		}
	}
}
