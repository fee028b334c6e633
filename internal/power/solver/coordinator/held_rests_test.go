package coordinator

import (
	"errors"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// Rests have room for a take-back. The seal counts them and a held region's flows do not, so they must have room for no more.
func TestAStandInCannotHideMegawattsInItsRests(t *testing.T) {
	data := securedRing()
	for i := range data[1].Lines {
		data[1].Lines[i].LimitMW, data[1].Lines[i].EmergencyMW = 1000, 1000
	}
	_, fresh := newTestPool().close(t, data, 1)
	for _, mw := range []float64{0, 1, 90} {
		c := fresh()
		honest, s, angles := *c.StandIn, c.StandIn, c.Result.Boundary.WideAngles()
		s.Frozen = &model.Frozen{Wiring: s.Frozen.Wiring, BusMW: slices.Clone(s.Frozen.BusMW), Ratings: s.Frozen.Ratings}
		s.Frozen.BusMW[slices.Index(s.Frozen.Wiring.Buses, 7)] += mw
		if err := interior.Open(s); err != nil {
			t.Fatal(err)
		}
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
