package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
)

// This is TestHeldOutputsThatPinALineAreNotRefused with thirty turns for its seven. Nothing changes
// from one interval to the next but who is absent, so the last dispatch is always still there to be had.
func TestHeldOutputsThatPinALineAreNotRefusedAfterALongChainOfAbsences(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, seed := range []int{13, 53, 54, 59} { // of the first 60
		p, data := newTestPool(), awkward(seed)
		p.solve(t, data)
		for turn := 0; turn < 30 && len(data) > 1; turn++ {
			p.absent = map[int]bool{}
			for i, r := range data {
				if i%3 == turn%3 {
					p.absent[r.ID] = true
				}
			}
			if iv, err := p.play(data); err != nil {
				t.Errorf("seed %d, turn %d, round %d: %v", seed, turn, iv.round, err)
				break
			}
		}
	}
}
