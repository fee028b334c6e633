package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/region"
)

// Region 1 is a star about bus 1. Bus 2 has a load, bus 3 a unit that just serves its own, bus 4 a load that is cut off, and bus 5 a link.
func TestNoBusThatMakesOrTakesPowerCanBeCalledIdle(t *testing.T) {
	const idle = 0b10001 // a region leaves its links out, and the market adds them
	for _, lossy := range []bool{false, true} {
		data := priced(sketch{regions: []int{1, 1, 1, 1, 1, 2}, loadsMW: []float64{0, 50, 20, 5, 0, 0},
			gens: []grid.Gen{{Bus: 3, C1: 5}, {Bus: 6, C1: 10}},
			branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(1, 3, 0.1, 0), sketchedLine(1, 4, 0.1, 0),
				sketchedLine(1, 5, 0.1, 0), sketchedLine(6, 1, 0.1, 0)}}.split())
		own := data[0]
		own.Gens[0].MaxMW, own.Lines[0].ShiftMW, own.Lines[2].InService = 20, 30, false
		for _, r := range data {
			r.Links = []grid.Link{grid.CaseLink{ID: 1, From: 6, To: 5, InService: true, MaxMW: 10}.Between(2, 1)}
			r.Contingencies.Named = []grid.NamedContingency{{Branches: []int{1, 2}}}
		}
		if lossy {
			withLosses(data, nil)
		}
		iv := reservingPool().solve(t, data)
		claim, outline := iv.regions[1].Claim(iv.final), own.Outline()
		if !slices.Equal(claim.StandIn.Idle, contingency.Bitmap{idle}) {
			t.Fatalf("the idle buses are %b", claim.StandIn.Idle)
		}
		for at, want := range []string{"", "called idle", "called idle", "called idle"} {
			claim.StandIn.Idle = contingency.Bitmap{idle | 1<<at}
			claim.Report.Note.Idle = claim.StandIn.Idle
			wantVerdict(t, at, claim.Consistent(&outline), want)
		}
	}
}

// An amendment may bring the first named contingency while the region is absent, and its stand-in is then believed.
func TestNoBusyBusCanBeCalledIdleBeforeAnyContingencyIsNamed(t *testing.T) {
	data := securedRing()
	iv := newTestPool().solve(t, data)
	claim := ownClaim(t, *iv.regions[1].Claim(iv.final))
	claim.StandIn.Idle = contingency.BitmapOf(len(data[0].Buses), func(int) bool { return true })
	wantAbout(t, "called idle", claim.Consistent(new(data[0].Outline())))
}

func TestAStandInHasItsDisclosuresIdleBusesBeforeAnyContingencyIsNamed(t *testing.T) {
	data := securedRing()
	data[0].Buses = append(data[0].Buses, grid.Bus{ID: 100})
	iv := newTestPool().centrally().solve(t, data)
	claim := ownClaim(t, *iv.regions[1].Claim(iv.final))
	basedOn, slice := iv.inputs[iv.final-1][0].Report, &iv.updates[iv.final-1].Slices[0]
	wantAbout(t, "", region.CheckFollows(claim, basedOn, slice))
	claim.StandIn.Idle = make(contingency.Bitmap, len(claim.StandIn.Idle))
	wantAbout(t, "its idle buses", region.CheckFollows(claim, basedOn, slice))
}
