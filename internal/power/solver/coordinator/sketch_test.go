package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/model"
)

func TestASketchStandsUntilBidsAreDueAndExactBidsForEver(t *testing.T) {
	for _, c := range []struct {
		from, to int
		may      bool
	}{
		{model.BidStep - 2, model.BidStep - 1, false},
		{model.BidStep - 1, model.BidStep, true},
		{model.BidStep, model.BidStep + 1, false},
		{model.BidStep, model.BidStep - 1, false}, // a leader cannot turn the clock back
	} {
		basedOn := &model.Report{Bids: &model.Bids{Offers: []model.Bid{{HighMW: 1}}}, Steps: c.from}
		slice := &model.Slice{Signals: model.Signals{Step: c.to}}
		answer := &model.Report{Bids: new(model.Bids), Residuals: new(model.Residuals)}
		answer.Echo(basedOn, slice)
		if err := check.Answer(basedOn, slice, answer); (err == nil) != c.may {
			t.Errorf("a region withdraws a bid of step %d at step %d: %v", c.from, c.to, err)
		}
	}
}

func TestNoRoundWithASketchMayBeTheLast(t *testing.T) {
	p, sketched := biddingPool(t), 0
	p.observe = func(iv *interval, u *model.Update) {
		if model.Sketches(iv.in[0].Report) {
			sketched++
			if u.Slices[0].Closing {
				t.Error("a round of sketches is closing")
			}
		}
	}
	if iv := p.solve(t, synthetic(t, 300, 10, 1).Regions(1)); sketched != model.ColdSteps || iv.round > model.ColdSteps+2 {
		t.Errorf("%d of %d rounds had sketches", sketched, iv.round)
	}
}
