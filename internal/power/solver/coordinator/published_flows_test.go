package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/region"
)

func TestANoteHasTheTakeBackOfItsStandIn(t *testing.T) {
	p := newTestPool()
	iv := p.solve(t, towers())
	claim := *p.regions[1].Claim(iv.final)
	claim.Report = resend(t, claim.Report)
	if err := claim.CheckScreened(1); err != nil {
		t.Fatal(err)
	}
	claim.Report.Note.BackMW[0] += 1e-4
	wantReason(t, 0, claim.CheckScreened(1), "other flows")
}

func TestAStandInHasTheTakeBackOfItsSchedule(t *testing.T) {
	p := newTestPool().centrally()
	iv := p.solve(t, towers())
	claim := *p.regions[1].Claim(iv.final)
	claim.StandIn = new(*claim.StandIn)
	claim.StandIn.BackMW = slices.Repeat([]float64{1e-4}, len(claim.StandIn.BusMW))
	wantReason(t, 0, region.CheckFollows(claim, iv.inputs[iv.final-1][0].Report, &iv.updates[iv.final-1].Slices[0]), "does not take back")
}
