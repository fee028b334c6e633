package comb

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	ed "filippo.io/edwards25519"
)

// Verifiers are known to differ on parts of small order in the key or in R, and on an S that is not reduced.
func TestAcceptsExactlyWhatTheStandardLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	scalar := func() *ed.Scalar {
		var wide [64]byte
		_, _ = random.Read(wide[:])
		s, _ := ed.NewScalar().SetUniformBytes(wide[:])
		return s
	}
	ofOrder8, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	torsion, _ := new(ed.Point).SetBytes(ofOrder8)
	spoilt := func(s *ed.Scalar, times int) []byte {
		p := new(ed.Point).ScalarBaseMult(s)
		for range times {
			p.Add(p, torsion)
		}
		return p.Bytes()
	}
	accepted := 0
	for i := range 512 {
		secret, nonce, digest := scalar(), scalar(), [32]byte(scalar().Bytes())
		if i/64 == 1 {
			secret = ed.NewScalar()
		} else if i/64 == 2 {
			nonce = ed.NewScalar()
		}
		a, r := spoilt(secret, i%8), spoilt(nonce, i/8%8)
		hash := sha512.Sum512(slices.Concat(r, a, digest[:]))
		k, _ := ed.NewScalar().SetUniformBytes(hash[:])
		s := ed.NewScalar().MultiplyAdd(k, secret, nonce).Bytes()
		flipped := slices.Concat(r, s)
		flipped[i/8] ^= 1 << (i % 8)
		key := NewKey([32]byte(a))
		for _, signature := range [][]byte{slices.Concat(r, s), slices.Concat(r, plusOrder(s)), flipped} {
			want := ed25519.Verify(a, digest[:], signature)
			if key.Verify(digest, [64]byte(signature)) != want {
				t.Fatalf("key %x, digest %x, signature %x: want %t", a, digest, signature, want)
			}
			if want {
				accepted++
			}
		}
	}
	if accepted < 32 {
		t.Errorf("only %d signatures were good", accepted)
	}
}

func plusOrder(scalar []byte) []byte {
	n, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	b := slices.Clone(scalar)
	slices.Reverse(b)
	n.Add(n, new(big.Int).SetBytes(b)).FillBytes(b)
	slices.Reverse(b)
	return b
}
