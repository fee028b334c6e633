package pool

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// Ed25519 libraries disagree about keys and nonces with a part of small order, and about
// encodings that are not canonical. A hostile signer can make any of them.
func TestVerifyAgreesWithTheStandardLibraryOnOddSignatures(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	scalar := func(wide []byte) *edwards25519.Scalar {
		s, _ := new(edwards25519.Scalar).SetUniformBytes(wide)
		return s
	}
	decode := func(text string) []byte {
		b, _ := hex.DecodeString(text)
		return b
	}
	ofOrderEight, err := new(edwards25519.Point).SetBytes(decode("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
	if err != nil {
		t.Fatal(err)
	}
	// A pair is a secret, and an encoding of its point but for a part of small order.
	type pair struct {
		secret *edwards25519.Scalar
		point  []byte
	}
	var pairs []pair
	small := edwards25519.NewIdentityPoint()
	for range 8 {
		var wide [64]byte
		_, _ = random.Read(wide[:])
		point := new(edwards25519.Point).ScalarBaseMult(scalar(wide[:]))
		pairs = append(pairs, pair{scalar(wide[:]), point.Add(point, small).Bytes()}, pair{edwards25519.NewScalar(), small.Bytes()})
		small.Add(small, ofOrderEight)
	}
	for _, odd := range []string{
		"0100000000000000000000000000000000000000000000000000000000000080", // x is minus zero
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // y is not reduced
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"0200000000000000000000000000000000000000000000000000000000000000", // not on the curve
	} {
		pairs = append(pairs, pair{edwards25519.NewScalar(), decode(odd)})
	}
	order := decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	accepted := map[bool]int{}
	for _, key := range pairs {
		for _, nonce := range pairs {
			for try := range byte(8) {
				digest := Hash{try}
				challenge := sha512.Sum512(slices.Concat(nonce.point, key.point, digest[:]))
				sig := Signature(slices.Concat(nonce.point, new(edwards25519.Scalar).MultiplyAdd(scalar(challenge[:]), key.secret, nonce.secret).Bytes()))
				unreduced, carry := sig, 0
				for i := range order {
					carry += int(sig[32+i]) + int(order[i])
					unreduced[32+i], carry = byte(carry), carry>>8
				}
				for _, sig := range []Signature{sig, unreduced} {
					want := ed25519.Verify(key.point, digest[:], sig[:])
					if accepted[want]++; Key(key.point).Verify(digest, sig) != want {
						t.Fatalf("key %x, signature %x: the standard library says %t", key.point, sig, want)
					}
				}
			}
		}
	}
	if accepted[true] < 100 || accepted[false] < 100 {
		t.Errorf("the cases are too one-sided to show anything: %v", accepted)
	}
}
