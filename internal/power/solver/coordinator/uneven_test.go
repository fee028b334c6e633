package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

// besideASpoiler hangs a region behind a full tie from tiedTriangle. Its two offers are all but equal, and feed its load by a
// triangle. One side of that may be just about full, and they may hardly differ in what they put on it.
func besideASpoiler(seed uint64) []*grid.Region {
	random := rand.New(rand.NewPCG(seed, 9))
	pick := func(of ...float64) float64 { return of[random.IntN(len(of))] }
	return tiedTriangle(func(s *sketch) {
		apart := pick(0, 2e-10, 5e-10, 2e-9, 1e-7, 1e-6, 1e-5)
		importing(grid.Gen{Bus: 5, C1: 50}, grid.Gen{Bus: 6, C1: 50 + apart}, grid.Gen{Bus: 4, C1: 50 + pick(1e-6, 1e-4, 1e-3, 10), C2: pick(0, 0, 0.01)})(s)
		s.gens[1].C1 += 1e-10 // in the place of the pair's rounding
		s.regions, s.loadsMW = append(s.regions, 3, 3), append(s.loadsMW, 0, 0)
		betweenPU := pick(0.1, 1e-3, 2e-5)
		fullAtMW := 25 + pick(-20, -0.02, -0.002, 0, 0.002, 0.02, 20)*betweenPU/(0.2+betweenPU)
		limitsMW := []float64{0, 0}
		limitsMW[random.IntN(2)] = fullAtMW - pick(0, 1e-5, 2e-5)
		s.branches = append(s.branches, sketchedLine(5, 6, betweenPU, 0), sketchedLine(5, 4, 0.1, limitsMW[0]), sketchedLine(6, 4, 0.1, limitsMW[1]))
	})
}

func wantEqualSharesBesideASpoiler(t *testing.T, seed uint64) {
	for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
		mw := p.solve(t, besideASpoiler(seed)).dispatch.MW
		wantNear(t, fmt.Sprintf("at seed %d, generator 1's lead", seed), mw[1]-mw[2], 0, 2e-6)
	}
}

// farSpoilerSeed is the first in which the take-back moves the spoiler's offers far, and their tilt alone prices its line.
const farSpoilerSeed = 27

func TestARegionThatCannotBeUntiltedLeavesNoOthersOffTheirShares(t *testing.T) {
	t.Parallel()
	for seed := range uint64(farSpoilerSeed) {
		wantEqualSharesBesideASpoiler(t, seed)
	}
}

func TestARegionThatCannotBeUntiltedAndIsTakenFarBackLeavesNoOthersOffTheirShares(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `generator 1's lead is 0\.129`) {
		return
	}
	wantEqualSharesBesideASpoiler(t, farSpoilerSeed)
}
