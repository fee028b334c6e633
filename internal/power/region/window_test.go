package region

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/storage"
)

// ladder is one bus with 100 MW of load, and units at $10, $20 and so on up to $200, each dearer by a markup.
func ladder(markup float64) *grid.Region {
	data := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1, LoadMW: 100}}}
	data.Penalties.ShortagePrice = 5000
	for id := 1; id <= 20; id++ {
		data.Gens = append(data.Gens, grid.Gen{ID: id, Bus: 1, InService: true, MaxMW: 10, C1: 10*float64(id) + markup})
	}
	return data
}

// play opens an interval, answers a round at each price, and keeps the last. It counts the offers of each report.
func play(t *testing.T, r *Region, data *grid.Region, prices ...float64) (offers []int) {
	t.Helper()
	e, report, err := r.Open(data)
	for round := uint64(0); err == nil; round++ {
		if report.Bids != nil {
			offers = append(offers, len(report.Bids.Offers))
		}
		if int(round) == len(prices) {
			r.Keep(round)
			return offers
		}
		report, err = r.Step(round+1, round, &model.Slice{
			Prices: slices.Repeat(prices[round:round+1], len(e.Buses)), Angles: make([]float64, len(e.Buses)),
			TakenMW: make([]float64, report.Bids.Count()),
			Signals: model.Signals{SlopeScale: 1, Step: max(report.Steps+1, model.BidStep)}})
	}
	t.Fatal(err)
	return nil
}

// resumed is a ladder whose last price was $5, so that every unit is off.
func resumed(method model.Method) *Region {
	r := New()
	r.Use(method)
	r.Resume(&model.Outputs{Prices: []model.Price{{Bus: 1, LMP: 5}}})
	return r
}

var relative = model.Method{Bids: true, Relative: true}

func TestAnOfferIsBidAgainOnlyWhileTheReplicasKnowItsPrice(t *testing.T) {
	r := resumed(relative)
	play(t, r, ladder(0), 55, 5)
	if offers := play(t, r, ladder(0)); offers[0] != 5 {
		t.Errorf("five offers were shown, and %d are bid again", offers[0])
	}
	if offers := play(t, r, ladder(1)); offers[0] != 0 {
		t.Errorf("%d offers that have changed are shown, far from the price", offers[0])
	}
}

func TestAPoolWithAFixedWindowBidsNothingBeyondIt(t *testing.T) {
	r := resumed(model.Method{Bids: true, Window: 0.01})
	offers := slices.Concat(play(t, r, ladder(0), 55, 105, 4000, 5), play(t, r, ladder(0)))
	if want := []int{0, 5, 10, 20, 20, 0}; !slices.Equal(offers, want) {
		t.Errorf("it bid %v offers, want %v", offers, want)
	}
}

func TestAShortageIsBidEarlyButNotForEver(t *testing.T) {
	r := resumed(relative)
	offers := slices.Concat(play(t, r, ladder(0), 4000, 5), play(t, r, ladder(0)))
	if want := []int{0, 21, 21, 20}; !slices.Equal(offers, want) {
		t.Errorf("it bid %v offers, want %v", offers, want)
	}
}

func TestOnlyARegionThatKeepsTheRoundsGoingWidensItsWindow(t *testing.T) {
	const markup = 2000 // so that eight windows span three offers, and the shortage
	if offers := play(t, resumed(relative), ladder(markup), markup+55, markup+105); !slices.Equal(offers, []int{0, 5, 14}) {
		t.Error("passed in two rounds, it bid", offers)
	}
	if offers := play(t, resumed(relative), ladder(markup), markup+105, markup+105, markup+105); !slices.Equal(offers, []int{0, 10, 10, 10}) {
		t.Error("content after one round, it bid", offers)
	}
}

func TestAStoreIsBidAgainAsItsEnergyMovesButNotOnceItsWorthChanges(t *testing.T) {
	holding := func(mwh, fullPrice float64) *grid.Region {
		data := ladder(1000)
		data.Gens[0].C1, data.Stores = 0, []grid.Store{{
			StoreSetting: grid.StoreSetting{Gen: 1, MinMWh: new(0.0), MaxMWh: new(100.0), Charge: new(1.0), Discharge: new(1.0)},
			Worth:        []grid.WorthPoint{{Price: 90}, {MWh: 100, Price: fullPrice}}, ReadingMWh: &mwh,
		}}
		data, _ = storage.Offer(data, storage.Rules{Market: grid.Market{RampMinutes: 5}}, 1, nil)
		return data
	}
	r := resumed(relative)
	offers := slices.Concat(play(t, r, holding(50, 40), 70, 5), play(t, r, holding(49, 40)), play(t, r, holding(49, 41)))
	if want := []int{0, 1, 1, 1, 0}; !slices.Equal(offers, want) {
		t.Errorf("it bid %v offers, want %v", offers, want)
	}
}
