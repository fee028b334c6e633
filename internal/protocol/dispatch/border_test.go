package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Region 2 has a thousand ratings priced, and as many pairs within itself and with region 3.
func TestWhatANeighbourHasPricedDoesNotSwellAFinal(t *testing.T) {
	p, run := pooltest.Running(3)
	r, quiet := p.Pool.Current(), run.Finish().Final()
	flooded := run.Sign(pooltest.Changed(quiet, func(rd *signed.Round) {
		b := &rd.Draft.Boundaries[1]
		for line := 1000; line < 2000; line++ {
			pooltest.PriceLine(b, line, 1)
			for _, outageRegion := range []int{2, 3} {
				pair := contingency.Pair{Name: contingency.Name{Line: line, Outage: 5000 + outageRegion}, Regions: [2]int{2, outageRegion}, Factor: 1, RateMW: 1}
				b.Sums = append(b.Sums, model.PricedSum{Sum: model.SumOfPair(pair, 0), Shadow: 1, Lister: 2})
			}
		}
	}))
	f := message.FinalsOf(flooded, r)(0)
	if got, want := wire.Measure(f).Bytes, wire.Measure(message.FinalsOf(quiet, r)(0)).Bytes; got != want {
		t.Errorf("region 1 is sent %d bytes, and otherwise %d", got, want)
	}
	if _, err := f.Open(r, 1); err != nil {
		t.Error(err)
	}
}
