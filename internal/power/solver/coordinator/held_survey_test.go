package coordinator

import (
	"runtime"
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A region of 1,600 lines is held, and the loss of its last line is the one that limits the flow through it.
// Its closed breakers make it slow to survey.
func TestAnAuditorSurveysALargeHeldRegionInStepsAndKeepsLittle(t *testing.T) {
	longtest.Medium(t)
	const lines, breakers = 1600, 300
	regions := func(loadMW float64) []*grid.Region {
		data := throughFlow(lines, 4, loadMW)
		all := data[1].Lines
		all[0].EmergencyMW, all[lines-1].EmergencyMW, all[lines-1].MWPerRad = all[lines-1].EmergencyMW, 0, 1e5
		data[1].Buses = append(data[1].Buses, grid.Bus{ID: 5})
		for i := range breakers {
			data[1].Lines = append(data[1].Lines, grid.Branch{ID: 4 + lines + i, From: 3, To: 5, InService: true, MWPerRad: 1e8})
		}
		for _, r := range data {
			r.Contingencies.Branches = counted(lines+breakers, func(i int) int { return 3 + i })
		}
		return data
	}
	p := newTestPool()
	p.judge = judgeNothing
	for _, loadMW := range []float64{10, 600} {
		iv, err := p.play(regions(loadMW))
		if err := iv.declined(0, err); err != nil {
			t.Fatal(err)
		}
		if p.absent != nil {
			auditInSteps(t, iv, lines, breakers)
		}
		p.absent = map[int]bool{2: true}
	}
}

// judgeNothing is for grids on which the independent check would be far too slow.
func judgeNothing(judged []*grid.Region) {
	for i, r := range judged {
		judged[i] = &grid.Region{ID: r.ID, Buses: r.Buses[:1]}
	}
}

func auditInSteps(t *testing.T, iv *interval, lines, breakers int) {
	own, s := iv.boundaries[2], reopened(t, iv.standIns[2])
	if priced := own.Pairs(); len(priced) != 1 || priced[0].Outage != 3+lines || own.Contingencies.Checked != lines+breakers {
		t.Fatalf("it prices %+v, and counts %+v", priced, own.Contingencies)
	}
	standIns, boundaries := []*model.StandIn{iv.standIns[1], iv.standIns[2]}, []model.Boundary{*iv.boundaries[1], *own}
	_, briefs, err := iv.leader.Briefs(0, standIns, []int{2}, boundaries, nil)
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	patch, _ := check.PatchOf(s, iv.leader.Skeleton(), iv.leader.Contingencies, true)
	audit, err := check.OpenBrief(patch, s, own, iv.boundaries, true, briefs[1])
	if err != nil {
		t.Fatal(err)
	}
	step, steps := audit.Steps(1), 0
	runtime.ReadMemStats(&after)
	if bytes := int(after.TotalAlloc - before.TotalAlloc); bytes > 2*lines*lines {
		t.Errorf("it takes %d bytes before its first step, which is more than two for each pair", bytes)
	}
	for over := false; !over; steps++ {
		over, err = step(new(contingency.StepBudget / 4))
	}
	if err != nil || steps < 3 {
		t.Errorf("after %d steps: %v", steps, err)
	}
}
