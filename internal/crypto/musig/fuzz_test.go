package musig

import (
	"bytes"
	"testing"

	ed "filippo.io/edwards25519"
)

// fit pads or cuts data to n bytes, so that every input reaches a decoder.
func fit(data []byte, n int) []byte { return append(bytes.Clone(data), make([]byte, n)...)[:n] }

// The quick check for a canonical point must agree with encoding it again.
func FuzzPointHasOneEncoding(f *testing.F) {
	f.Add(ed.NewGeneratorPoint().Bytes())
	f.Add(orderEight.Bytes())
	for _, sign := range []byte{0, 0x80} {
		f.Add(append(fit([]byte{1}, 31), sign))
		for low := 0xec; low <= 0xff; low++ { // y from p-1 upwards
			f.Add(append(append([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f|sign))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		encoded := [32]byte(fit(data, 32))
		p, err := new(ed.Point).SetBytes(encoded[:])
		canonical := err == nil && bytes.Equal(p.Bytes(), encoded[:])
		_, ok := decodePoint(encoded)
		expect(t, ok == canonical, "decoded only if canonical")
		expect(t, canonical || CheckPoint(encoded) != nil, "admitted only if canonical")
	})
}

// Whatever one member sends, there is a signature or that member alone is blamed.
func FuzzSpoilerAloneIsBlamed(f *testing.F) {
	for _, nonce := range []PublicNonce{nonceOf(identity, identity), nonceOf(orderEight, ed.NewGeneratorPoint()), {2}} {
		f.Add(nonce[:], []byte{1})
	}
	f.Fuzz(func(t *testing.T, nonce, share []byte) {
		s := begin(2)
		s.nonces[1] = PublicNonce(fit(nonce, 64))
		_, err := SumNonces(s.nonces)
		expect(t, (err == nil) == (CheckNonce(s.nonces[1]) == nil), "CheckNonce foretells SumNonces")
		if err != nil {
			return
		}
		s.signAll().shares[1] = Share(fit(share, 32))
		_, err = s.Combine(s.sum, message, s.shares)
		blamed := s.blamed()
		expect(t, err != nil && len(blamed) == 1 && blamed[0] == 1, "member 1 alone is blamed, got %v", blamed)
	})
}
