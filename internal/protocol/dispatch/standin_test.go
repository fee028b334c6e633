package dispatch_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestNoStandInOutlastsTheSwitchOfFormat(t *testing.T) {
	p := pooltest.New(4, 3).InFormat(2)
	last := p.Save().Head
	p.Upgrade()
	if holding, _ := dispatch.NewHolding(p.Pool, p.Pool.Current(), last, []int{2}); holding.Keeps(2) {
		t.Error("region 2 is held by a stand-in of format 2")
	}
}
