package document

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Region 1's one unit asks $21 and an eighth of its output for energy, and $1 for reserve. At first it made 40 MW, and kept 10.
func TestAnExportShowsUpAUnitThatWouldGainByMovingTowardItsFirstDispatch(t *testing.T) {
	const forgone = "could have moved toward its first 40.000 MW"
	for name, c := range map[string]struct {
		mw, price, awardMW, awardPrice float64
		alter                          func(first, final *dispatch.Part)
		want                           string
	}{
		"it follows its price down":      {24, 24, 10, 1, nil, ""},
		"it follows its price up":        {80, 31, 10, 1, nil, ""},
		"it may be at a limit":           {50, 99, 10, 1, nil, ""},
		"it is withheld":                 {0, 30, 10, 1, nil, forgone},
		"it is withheld a little":        {20, 24, 10, 1, nil, forgone},
		"it runs at a loss":              {80, 24, 10, 1, nil, forgone},
		"its reserve is withheld":        {40, 26, 0, 9, nil, forgone},
		"its reserve is not worth it":    {40, 26, 0, 0.5, nil, ""},
		"it makes room for more reserve": {35, 30, 15, 9, nil, ""},
		"it has a price of its own": {24, 99, 10, 1, func(_, final *dispatch.Part) {
			final.Outputs.OwnPrices = []model.OwnPrice{{Gen: 1, LMP: 24}}
		}, ""},
		"its bus is dead":     {0, 30, 10, 1, func(_, final *dispatch.Part) { final.Outputs.Dead = []model.DeadBus{{Bus: 1}} }, ""},
		"it is the proposer":  {0, 30, 10, 1, func(first, _ *dispatch.Part) { first.Commitment = pool.Hash{1} }, ""},
		"it signs other load": {24, 24, 10, 1, func(_, final *dispatch.Part) { final.Outputs.LoadMW++ }, "but signed for"},
	} {
		p := pooltest.New(4, 3)
		p.AddReserves()
		bid := &Bid{Region: 1, Interval: 1, Data: p.Regions[0]}
		outcome := func(mw, price, awardMW, awardPrice float64) *signed.Outcome {
			head := &dispatch.Head{Roster: p.Pool.Current().Hash, Interval: 1, Requirements: make(model.Requirements, 1)}
			head.Requirements[0].Product, head.Requirements[0].Shadow = 1, awardPrice
			return &signed.Outcome{Head: head, Parts: []dispatch.Part{{Region: 1, Covered: 1, Outputs: model.Outputs{
				Gens: []model.Output{{Gen: 1, MW: mw}}, Prices: []model.Price{{Bus: 1, LMP: price}}, Awards: model.Awards{{Gen: 1, Product: 1, MW: awardMW}},
				LoadMW: 30, CostPerH: bid.Data.Gens[0].CostPerH(mw) + awardMW,
			}}}}
		}
		first, final := outcome(40, 26, 10, 1), outcome(c.mw, c.price, c.awardMW, c.awardPrice)
		if c.alter != nil {
			c.alter(&first.Parts[0], &final.Parts[0])
		}
		pooltest.Expect(t, name, bid.CheckRerun(p.Pool, first, final), c.want)
	}
}
