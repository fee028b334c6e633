package fieldfuzz

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
)

// Run makes some tries for each seed. Under "go test" there are ten fixed seeds, and with -fuzz any number.
// A seed is bytes, since Go's fuzzer moves a number only by small steps, and would come back to the same few.
func Run(f *testing.F, tries int, try func(*testing.T, *rand.Rand)) {
	for seed := range byte(10) {
		f.Add([]byte{seed})
	}
	f.Fuzz(func(t *testing.T, seed []byte) {
		rng := rand.New(rand.NewChaCha8(sha256.Sum256(seed)))
		for range tries {
			try(t, rng)
		}
	})
}
