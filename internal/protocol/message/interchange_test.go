package message_test

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/wire"
)

func TestALeaderCannotInventADifferenceInInterchange(t *testing.T) {
	// finalOf1 is what region 1 is sent if the regions export so much from outside network 9.
	finalOf1 := func(exportsMW ...float64) (*pooltest.Pool, *message.Final) {
		p := pooltest.New(3, 3)
		for i, mw := range exportsMW {
			p.Regions[i].Outside = []grid.Outside{{ID: 9, ExportMW: mw}}
		}
		var sent message.Final
		if err := wire.Decode(wire.Encode(message.FinalsOf(p.Open().Finish().Final(), p.Pool.Current())(0)), &sent); err != nil {
			t.Fatal(err)
		}
		return p, &sent
	}
	p, f := finalOf1(10, 12)
	if said := f.OtherInterchange(p.Pool.Current(), 1); !strings.Contains(said, "region 2's had 12 MW") {
		t.Errorf("of a true difference it says %q", said)
	}
	p, f = finalOf1(10, 10)
	if said := f.OtherInterchange(p.Pool.Current(), 1); said != "" {
		t.Errorf("of figures that agree it says %q", said)
	}
	f.Inclusions[1].Boundary.Interchange[0].ExportMW = 12
	if said := f.OtherInterchange(p.Pool.Current(), 1); said != "" {
		t.Errorf("of a figure that no region signed it says %q", said)
	}
}
