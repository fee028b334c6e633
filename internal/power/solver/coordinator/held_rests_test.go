package coordinator

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// The seal counts rests and a held region's flows do not, so they must have room for nothing but rounding.
func TestAStandInCannotHideMegawattsInItsRests(t *testing.T) {
	data := securedRing()
	for i := range data[1].Lines {
		data[1].Lines[i].LimitMW, data[1].Lines[i].EmergencyMW = 1000, 1000
	}
	iv, fresh := newTestPool().close(t, data, 1)
	for _, mw := range []float64{0, 1, 90} {
		c := fresh()
		honest, angles := c.StandIn, c.Result.Boundary.WideAngles()
		s, err := refrozen(honest, func(f *model.Frozen) { // the boundary takes up what bus 7 injects, so only flows change
			n := iv.regions[2].Network
			f.BusMW[n.Index(7)] += mw
			for _, share := range n.SharesOf(n.Index(7)) {
				f.BusMW[n.Index(f.Equivalent.Buses[share.Bus])] -= mw * share.MWPerRad
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		c.StandIn = s
		s.Screened.Rests = nil
		for i := range s.LineLimits {
			g := &s.LineLimits[i]
			if restMW := honest.ScheduledMW(&honest.LineLimits[i], angles) - s.ScheduledMW(g, angles); restMW != 0 {
				s.Screened.Rests = append(s.Screened.Rests, model.Meter{Branch: g.Branch, FlowMW: restMW})
			}
		}
		if err := errors.Join(s.Validate(), c.Consistent(&c.outline), region.CheckFollows(c.Claim, c.basedOn, c.slice)); (err == nil) != (mw == 0) {
			t.Errorf("with a bus that is %g MW out, the checks say: %v", mw, err)
		}
	}
}

// The same 90 MW are here called a take-back, which leaves the scheduled flows as they were.
func TestAStandInCannotHideMegawattsInItsTakeBack(t *testing.T) {
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		data := securedRing()
		for i := range data[1].Lines {
			data[1].Lines[i].LimitMW, data[1].Lines[i].EmergencyMW = 1000, 1000
		}
		iv, fresh := p.close(t, data, 1)
		c, n := fresh(), iv.regions[2].Network
		lie, err := refrozen(c.StandIn, func(f *model.Frozen) {
			f.BackMW = append(f.BackMW, make([]float64, len(f.BusMW)-len(f.BackMW))...)
			for _, byBusMW := range [][]float64{f.BusMW, f.BackMW} {
				byBusMW[n.Index(7)] += 90
				for _, share := range n.SharesOf(n.Index(7)) {
					byBusMW[n.Index(f.Equivalent.Buses[share.Bus])] -= 90 * share.MWPerRad
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		c.StandIn = lie
		if errors.Join(c.Consistent(&c.outline), region.CheckFollows(c.Claim, c.basedOn, c.slice)) == nil {
			t.Error("the claim passes")
		}
	}
}
