package coordinator

import (
	"errors"
	"math"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// The injection at a boundary bus moves no line's flow, so no check of a claim sees it. The held region's payment is worked out from it.
func TestARegionCannotChooseWhatItsLoadPaysWhileItIsHeld(t *testing.T) {
	data := throughFlow(2, 4, 10)
	data[1].Buses[0].LoadMW = 50
	p := newTestPool()
	iv := p.solve(t, data)
	claim, outline := *iv.regions[2].Claim(iv.final), data[1].Outline()
	lie, err := refrozen(claim.StandIn, func(f *model.Frozen) { f.BusMW[0] += 1e5 })
	claim.StandIn = lie
	if err != nil || errors.Join(claim.Consistent(&outline), claim.CheckBorder(iv.boundaries), claim.ExactBorder(1, iv.boundaries),
		region.CheckFollows(claim, iv.inputs[iv.final-1][1].Report, &iv.updates[iv.final-1].Slices[1])) != nil {
		return
	}
	p.absent, p.standIns[2] = map[int]bool{2: true}, claim.StandIn
	held := p.solve(t, data)
	o, err := interior.Priced(claim.StandIn, iv.results[2].Outputs, held.boundaries[2], nil)
	if want := iv.results[2].Outputs.LoadPaymentPerH; err != nil || math.Abs(o.LoadPaymentPerH-want) > 1 {
		t.Errorf("its load pays $%.0f/h, and honestly $%.0f/h: %v", o.LoadPaymentPerH, want, err)
	}
}

// Replicas that all lie solve as if the held region had no emergency ratings. Its auditors have the true stand-in.
func TestAuditorsDeclineADispatchThatIgnoresAHeldRegionsOwnPairs(t *testing.T) {
	p := newTestPool()
	p.solve(t, throughFlow(2, 4, 10))
	signed := p.standIns[2]
	p.absent, p.standIns[2] = map[int]bool{2: true}, forged(t, signed, lineLie{change: func(_ int, l *grid.Branch, _ float64) { l.EmergencyMW = 0 }}, nil)
	iv, _ := p.play(throughFlow(2, 4, 600))
	iv.in[1].StandIn = signed
	want := "over its relaxed emergency rating"
	if err := iv.checkOutages(iv.standIns); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}
