package musig

import (
	"crypto/rand"
	"fmt"
	"testing"
)

func BenchmarkMember(b *testing.B) {
	s := begin(1).signAll()
	k := s.secrets[0]
	proof := k.Prove(owner)
	bench(b, "NewNonce+Sign+Combine", func() bool {
		nonce := must(NewNonce(rand.Reader, k))
		share := must(s.Sign(k, nonce, nonce.Public(), message))
		_, err := s.Combine(nonce.Public(), message, []Share{share})
		return err == nil
	})
	bench(b, "CheckNonce", func() bool { return CheckNonce(s.nonces[0]) == nil })
	bench(b, "VerifyShare", func() bool { return s.VerifyShare(0, s.nonces[0], s.sum, message, s.shares[0]) })
	bench(b, "VerifyPossession", func() bool { return VerifyPossession(k.Public(), owner, proof) == nil })
}

func BenchmarkGroup(b *testing.B) {
	for _, n := range []int{40, 400, 4000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			s := begin(n).signAll()
			sig := must(s.Combine(s.sum, message, s.shares))
			bench(b, "NewGroup", func() bool { return must(NewGroup(s.keys)).Key() == s.Key() })
			bench(b, "SumNonces", func() bool { return must(SumNonces(s.nonces)) == s.sum })
			bench(b, "Combine", func() bool { return must(s.Combine(s.sum, message, s.shares)) == sig })
		})
	}
}

func bench(b *testing.B, name string, right func() bool) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if !right() {
				b.Fatal("wrong answer")
			}
		}
	})
}
