package clearing

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/dense"
)

var withPlants = synth.Options{Buses: 3000, Regions: 40, Intervals: 2, Seed: 1, Market: true, Reserves: true, Losses: true}

// A guard that is late would only slow an auction down, since every plant wakes at the end of a pass.
func TestGuardsWakeAPlantJustWhenItWouldMove(t *testing.T) {
	random, joint := rand.New(rand.NewPCG(1, 1)), 0
	eachAuction(t, withPlants, 5, func(a *auction) {
		a.watchedOffers = len(a.plants) / 4
		a.iterate(a.problem.AuctionBudget, check.AdmitMW)
		for k := range a.allColumns {
			a.allColumns[k].move = random.NormFloat64()
		}
		for _, p := range plantsWhere(a.plants, (*plant).isResting) {
			var woken plant
			p.copyTo(&woken)
			woken.wake()
			for i, v := range woken.members {
				if !dense.Within(1e-3, v.mw-p.members[i].mw) {
					t.Fatalf("a plant has rested at %g MW, where it wanted %g", p.members[i].mw, v.mw)
				}
			}
			woken.takeMoves()
			woken.aim()
			if want, _ := woken.next(noEvent); !woken.hasModes() && !dense.Within(1e-6, min(want, 1e3)-min(p.guards.reach(), 1e3)) {
				t.Fatalf("a plant that moves at %g is woken at %g", want, p.guards.reach())
			}
			if len(p.terms) > len(p.guards) {
				joint++
			}
		}
		a.run()
	})
	if joint < 100 {
		t.Errorf("only %d plants rested with a full room", joint)
	}
}

// The watch does not see small moves. So such a plant once spoiled the same sprint until the work ran out.
func TestAPlantThatIsAboutToMoveStaysListed(t *testing.T) {
	near := 0
	eachAuction(t, withPlants, 5, func(a *auction) {
		a.iterate(a.problem.AuctionBudget, check.AdmitMW)
		a.shortlist()
		for _, p := range a.plants {
			if gap := p.gap(); gap > 0 && gap < a.watch.margin/2 {
				near++
				if !p.listed {
					t.Fatalf("a plant that is $%g from moving is not listed", gap)
				}
			}
		}
		a.run()
	})
	if near == 0 {
		t.Error("no plant was near")
	}
}

func TestPlantsClearToTheSameBitsOnAnyNumberOfCores(t *testing.T) {
	options := withPlants
	options.Buses, options.Intervals = 6000, 1
	eachAuction(t, options, 1000, func(a *auction) {
		solve := func(cores int) []float64 {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
			m := a.problem.Copy()
			m.DirectWork = 1e7
			p := Solve(m, nil, NewShiftFactors())
			return slices.Concat(p.TakenMW, p.Multipliers, []float64{float64(m.Work)})
		}
		if !slices.Equal(solve(1), solve(8)) {
			t.Error("the answer or the work depends on the number of cores")
		}
		a.run()
	})
}
