package coordinator

import (
	"fmt"
	"math"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

func TestALongPriceIsRightToTheCent(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := besideATuner()
	capacitor := &data[0].Lines[0]
	capacitor.ShiftMW = 2000
	lmp := newTestPool().playUnjudged(t, data).dispatch.LMP
	wantNear(t, "the fall in price", lmp[1]-lmp[2], exactFall(capacitor.MWPerRad), 0.01)
}

// fallUnder is that across the capacitor of besideATuner, and what it should be, if a named contingency loses line 4 and more.
func fallUnder(t *testing.T, lost grid.NamedContingency, change func(r *grid.Region)) (got, want float64) {
	data := besideATuner()
	capacitor := &data[0].Lines[0]
	capacitor.ShiftMW = 2000
	change(data[1])
	lost.Name, lost.Branches = "line", append([]int{4}, lost.Branches...)
	for _, r := range data {
		r.Contingencies = grid.Contingencies{Named: []grid.NamedContingency{lost}}
		gridtest.AddLeads(r, r.Contingencies)
	}
	lmp := newTestPool().playUnjudged(t, data).dispatch.LMP
	return lmp[1] - lmp[2], exactFall(capacitor.MWPerRad)
}

func TestALongPriceOfANamedContingencyIsRightToTheCent(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	got, want := fallUnder(t, grid.NamedContingency{}, func(*grid.Region) {})
	wantNear(t, "the fall in price", got, want, 0.01)
	for _, mwPerRad := range []float64{333, 1e12} {
		got, want := fallUnder(t, grid.NamedContingency{Branches: []int{9001}}, func(r *grid.Region) {
			r.Lines = append(r.Lines, grid.Branch{ID: 9001, From: 3, To: 4, InService: true, MWPerRad: mwPerRad})
		})
		wantNear(t, fmt.Sprint("the fall in price with a twin of ", mwPerRad), got, want, 0.01)
	}
}

// The unit has no output to lose, so the price should be the same.
func TestALongPriceOfANamedContingencyThatLosesAUnitIsRightToTheCent(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `the fall in price is`) {
		return
	}
	got, want := fallUnder(t, grid.NamedContingency{Gens: []int{3}}, func(r *grid.Region) {
		r.Gens = append(r.Gens, grid.Gen{ID: 3, Bus: 3, InService: true, C1: 10})
	})
	wantNear(t, "the fall in price", got, want, 0.01)
}

func TestNoRegionTakesALargeShareOfANamedContingencyThatIsOffByMoreThanRounding(t *testing.T) {
	t.Parallel()
	for i, lie := range []func(*model.Part){
		func(p *model.Part) { p.Weight *= 1 + 1e-9 },
		func(p *model.Part) { p.Branch = 5 },
		func(p *model.Part) { p.Region = 3 },
	} {
		data := roundedRow(6, 9000)
		data[1].Lines = append(data[1].Lines, grid.Branch{ID: 9001, From: 3, To: 4, InService: true, MWPerRad: 333})
		iv := newTestPool().playUnjudged(t, losing(data, []grid.NamedContingency{{Name: "lines", Branches: []int{4, 9001}}}))
		for _, b := range iv.boundaries {
			*b = *resend(t, b)
			for _, s := range b.Sums {
				lie(&s.Parts[1])
			}
		}
		wantReason(t, i, iv.checkOutages(iv.standIns), "is not real or not reached")
	}
}

// The factors of these grids are millions, and magnify their own rounding and that of a held line's flow.
func TestAPairWithAFactorOfMillionsIsRightBesideAHeldRegion(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{500141, 500222, 500537, 500540} {
		data, p := tunedGrid(seed, 1e-7, true), newTestPool()
		p.solve(t, data)
		p.absent = map[int]bool{data[len(data)-1].ID: true}
		p.solve(t, data)
	}
}

// roundedRow has a row beside region 1's capacitor, whose many equal lines all round its equivalent the same way. Only the first has a rating.
func roundedRow(lines int, factor float64) []*grid.Region {
	const mwPerRad = 777.7
	data := unratedThrough()
	r := data[0]
	r.Lines[0].MWPerRad = -1/(0.003*(1-1/(3*factor))) - mwPerRad
	addRowOf(r, lines, mwPerRad, 1, 2, 1000*float64(lines))
	for i := 2; i < len(r.Lines); i++ {
		r.Lines[i].EmergencyMW = 0
	}
	return data
}

func TestAnEquivalentOfManyLinesLeavesNoRegionOutBesideALargeFactor(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, lines := range []int{200, 2000} {
		for _, factor := range []float64{100, 1000} {
			newTestPool().centrally().wantEveryPairPriced(t, roundedRow(lines, factor))
		}
	}
}

func TestAnEquivalentOfThousandsOfEqualLinesInARowLeavesNoRegionOut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if openbug.Expect(t, `honest region 1 would be left out`) {
		return
	}
	newTestPool().centrally().wantEveryPairPriced(t, roundedRow(5000, 1000))
}

// The factor is 90,000, at which the last bit of the capacitor is worth over $10.
func TestAPriceOfHundredsOfBillionsIsRightToTheCent(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `but the shadow prices make it (10\.0|9\.9)`) {
		return
	}
	data := magnifying(90_000)
	capacitor := &data[0].Lines[0]
	if bit := exactFall(math.Nextafter(capacitor.MWPerRad, 0)) - exactFall(capacitor.MWPerRad); math.Abs(bit) < 10 {
		t.Fatalf("the last bit is worth only $%g", bit)
	}
	data = besideARow(90_000, true)
	p := newTestPool().centrally()
	p.judge = func(regions []*grid.Region) { data = regions }
	iv := p.playUnjudged(t, data)
	if err := gridtest.CheckSecure(data, iv.dispatch, iv.security(data)); err != nil {
		t.Error(err)
	}
}

func TestAnOutageThatCancelsALoopToEightDigitsIsGuardedAgainst(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `branch \d+ would carry`) {
		return
	}
	newTestPool().solve(t, tunedGrid(500148, 1e-7, true))
}

// The loop does not cancel exactly at either reactance, so the outage leaves a power flow.
func TestAnOutageThatMagnifiesOverAHundredThousandTimesIsGuardedAgainst(t *testing.T) {
	t.Parallel()
	shedMW := func(capacitorPU float64) float64 {
		return newTestPool().solve(t, nearlySingular(capacitorPU, 0)).dispatch.Shortage[3]
	}
	wantNear(t, "the load that is shed for that outage's sake", shedMW(-0.171274), shedMW(-0.1712736), 0.1)
}
