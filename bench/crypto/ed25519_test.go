package crypto

import (
	"crypto/ed25519"
	"testing"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// BenchmarkEd25519 times the ways to check one signature from each agent, on one
// core. journal/decisions/processor-time.md says why the product does not check in batches.
func BenchmarkEd25519(b *testing.B) {
	message := make([]byte, 32)
	var keys []voi.PublicKey
	var expanded []*voi.ExpandedPublicKey
	var signatures [][]byte
	for range agents {
		key, secret, _ := voi.GenerateKey(nil)
		e, _ := voi.NewExpandedPublicKey(key)
		keys, expanded, signatures = append(keys, key), append(expanded, e), append(signatures, voi.Sign(secret, message))
	}
	stock := &voi.Options{Verify: voi.VerifyOptionsStdLib}
	batchOf := func(size int) func(int) bool {
		batch := voi.NewBatchVerifier()
		return func(i int) bool {
			if batch.AddExpanded(expanded[i], message, signatures[i]); (i+1)%size != 0 {
				return true
			}
			defer batch.Reset()
			return batch.VerifyBatchOnly(nil)
		}
	}
	for _, way := range []struct {
		name  string
		check func(i int) bool
	}{
		{"standard-library", func(i int) bool { return ed25519.Verify([]byte(keys[i]), message, signatures[i]) }},
		{"one-by-one", func(i int) bool { return voi.VerifyWithOptions(keys[i], message, signatures[i], stock) }},
		{"expanded-keys", func(i int) bool { return voi.VerifyExpandedWithOptions(expanded[i], message, signatures[i], stock) }},
		{"batches-of-10", batchOf(10)},
		{"batches-of-50", batchOf(50)},
	} {
		b.Run(way.name, func(b *testing.B) {
			for b.Loop() {
				for i := range agents {
					if !way.check(i) {
						b.Fatal("a good signature was refused")
					}
				}
			}
		})
	}
}
