package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
)

// This is TestHeldOutputsThatPinALineAreNotRefused with thirty turns for its seven. Nothing changes
// from one interval to the next but who is absent, so the last dispatch is always still there to be had.
func TestHeldOutputsThatPinALineAreNotRefusedAfterALongChainOfAbsences(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, seed := range []int{13, 53, 54, 59} { // of the first 60
		playChainOfAbsences(t, newTestPool(), seed, 30)
	}
}

func TestAPinnedLineSurvivesAStillLongerChainOfAbsencesUnderADMM(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	if openbug.Expect(t, "prices that are too high to publish") {
		return
	}
	p := newTestPool()
	p.method = admm
	playChainOfAbsences(t, p, 54, 60)
}

// playChainOfAbsences has another third of the regions absent in each turn.
func playChainOfAbsences(t *testing.T, p *testPool, seed, turns int) {
	data := awkward(seed)
	p.solve(t, data)
	for turn := 0; turn < turns && len(data) > 1; turn++ {
		p.absent = map[int]bool{}
		for i, r := range data {
			if i%3 == turn%3 {
				p.absent[r.ID] = true
			}
		}
		if iv, err := p.play(data); err != nil {
			t.Errorf("seed %d, turn %d, round %d: %v", seed, turn, iv.round, err)
			return
		}
	}
}
