package coordinator

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
)

// doubtLongPrices has prices judged to 13 digits of the largest, if it has more than that before its cents.
func (iv *interval) doubtLongPrices() {
	if largest := dense.Largest(slices.Collect(maps.Values(iv.dispatch.LMP))); largest > 1e11 {
		iv.dispatch.PriceDoubt = 5e-14 * largest
	}
}

// The market's rules know no flood: a pair that is over has the cap for its price.
func TestATunerCannotCostAPlainNeighbourTheOptimum(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		data := besideATuner()
		data[0].Lines[0].ShiftMW = 2000
		p.judge = func(regions []*grid.Region) { data = regions }
		iv := p.playUnjudged(t, data)
		s := iv.security(data)
		if err := gridtest.CheckSecure(data, iv.dispatch, s); err != nil {
			t.Error(err)
		}
	}
}

// exactFall is by how much the price falls across the capacitor of besideATuner, with the whole row at the cap. It rounds nothing.
func exactFall(capacitorMWPerRad float64) float64 {
	const lines, priceCap = 600, 2000
	capacitor := new(big.Rat).Inv(new(big.Rat).SetFloat64(capacitorMWPerRad))
	share := new(big.Rat).Quo(capacitor, new(big.Rat).Add(capacitor, big.NewRat(3, 1000)))
	fall, _ := share.Mul(share, big.NewRat(-lines*priceCap, 1)).Float64()
	return fall
}

func TestALongPriceIsRightToTenDigitsThoughOneBitOfAReactanceDecidesItsCents(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	data := besideATuner()
	capacitor := &data[0].Lines[0]
	capacitor.ShiftMW = 2000
	lmp := newTestPool().playUnjudged(t, data).dispatch.LMP
	want, nextBit := exactFall(capacitor.MWPerRad), exactFall(math.Nextafter(capacitor.MWPerRad, 0))
	t.Logf("the price falls by %.3f, and should by %.3f, or with the next bit by %.3f", lmp[1]-lmp[2], want, nextBit)
	if !dense.Within(1e-10*want, lmp[1]-lmp[2]-want) || dense.Within(0.1, want-nextBit) {
		t.Fail()
	}
}

// manyLoops gives region 2 more loops than the central solve may hold. Each has its own outage, which puts one line over at a factor of 20.
func manyLoops() []*grid.Region {
	data := throughFlow(2, 4, 400)
	r, outages := data[1], []int{4}
	for bus := 100; bus <= 116+heldPairs; bus++ {
		r.Buses, outages = append(r.Buses, grid.Bus{ID: bus}), append(outages, 3*bus)
		for i, l := range []grid.Branch{{MWPerRad: 1000}, {MWPerRad: -950}, {MWPerRad: 1000, ShiftMW: 10, EmergencyMW: 1}} {
			l.ID, l.From, l.To, l.InService = 3*bus+i, 4, bus, true
			r.Lines = append(r.Lines, l)
		}
	}
	data[0].Contingencies.Branches, r.Contingencies.Branches = outages, outages
	return data
}

func TestThousandsOfMagnifiedOutagesAreAllPriced(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if b := newTestPool().centrally().playUnjudged(t, manyLoops()).boundaries[2]; len(b.Pairs()) <= heldPairs {
		t.Errorf("only %d pairs have a price", len(b.Pairs()))
	}
}
