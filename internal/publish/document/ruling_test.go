package document_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/publish/document"
)

func TestTheBidOfAHolderThatWasOutvotedStillVerifies(t *testing.T) {
	p := pooltest.NewOn(pooltest.AlongAnOutside(3, 30, 30), grid.DefaultMarket())
	saved := p.Open().Save()
	bid := &document.Bid{Region: 1, Interval: saved.Parts[0].Covered, Data: p.Regions[0]}
	pooltest.Expect(t, "its bid", bid.Check(p.Pool, saved), "")
}
