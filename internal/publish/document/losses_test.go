package document

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

func TestAPoolWithoutLossesCannotSealAny(t *testing.T) {
	p := pooltest.New(4, 2)
	o := p.SaveAltered(func(parts []dispatch.Part) { parts[0].Listing.Lost = model.AllLost{{Bus: 1, MW: 1}} })
	if err := o.Head.CheckSums(p.Pool.Current(), o.Parts); err == nil || !strings.Contains(err.Error(), "the losses at bus 1") {
		t.Errorf("got %v", err)
	}
}
