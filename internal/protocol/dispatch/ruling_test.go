package dispatch_test

import (
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
)

// Region 1 is outvoted only with the figure of region 3, which is not its neighbour.
func TestAHolderWorksOutItsRulingFromAllTheHoldersFigures(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(3, 30, 30), grid.DefaultMarket())
	r, final := p.Pool.Current(), p.Open().Finish().Final()
	opened, err := message.FinalsOf(final, r)(0).Open(r, 1)
	if err != nil {
		t.Fatal(err)
	}
	pooltest.Expect(t, "the true ruling", opened.CheckExchanges(r, &final.Draft.Head, 1), "")
	opened[1].Boundary.Ruling.Interchange[0].ExportMW = 3
	pooltest.WantError(t, opened.CheckExchanges(r, &final.Draft.Head, 1), "its ruling")
}

func TestAScheduleThatChangesWhileAHolderIsAbsentIsDispatchedWhole(t *testing.T) {
	if openbug.Expect(t, "the pool's load falls by") {
		return
	}
	p := pooltest.NewOn(pooltest.AlongAnOutside(0, 0, 0), grid.DefaultMarket())
	before := p.Open().Save()
	p.Regions = pooltest.AlongAnOutside(30, 30, 30)
	fallMW := 0.0
	for i, part := range p.Open(1).Save().Parts {
		fallMW += before.Parts[i].Outputs.LoadMW - part.Outputs.LoadMW
	}
	if math.Abs(fallMW-30) > 0.01 {
		t.Errorf("the neighbour exports 30 MW more, and the pool's load falls by %g MW", fallMW)
	}
}
