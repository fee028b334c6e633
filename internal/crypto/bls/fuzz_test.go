package bls

import (
	"bytes"
	"testing"
)

// fit pads or cuts data to n bytes, so that every input reaches a decoder.
func fit(data []byte, n int) []byte { return append(bytes.Clone(data), make([]byte, n)...)[:n] }

func FuzzPointHasOneEncoding(f *testing.F) {
	k := testKey(0)
	key, share, proof := k.Public(), k.Sign(message), k.Prove(owner)
	for _, seed := range [][]byte{key[:], share[:], proof[:], {0xc0}, {0x40}, {0x80}, {}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		long, short := fit(data, 96), fit(data, 48)
		if point, ok := decodeKey(PublicKey(long)); ok {
			expect(t, bytes.Equal(point.Compress(), long), "a key has one encoding")
		}
		if point, ok := decodeShare(Share(long)); ok {
			expect(t, bytes.Equal(point.Serialize(), long), "a share has one encoding")
		}
		if point, ok := decodeSignature(Signature(short)); ok {
			expect(t, bytes.Equal(point.Compress(), short), "a signature has one encoding")
		}
	})
}

func FuzzOnlyTheHonestShareCounts(f *testing.F) {
	g, shares := signAll(f, testKeys(2)...)
	honest := shares[1]
	f.Add(honest[:])
	f.Add([]byte{0x40})
	f.Fuzz(func(t *testing.T, data []byte) {
		share := Share(fit(data, 96))
		sig, signers, _ := g.Aggregate(message, map[int]Share{0: shares[0], 1: share})
		expect(t, g.Verify(message, signers, sig) == nil && signers.Has(0), "the good share survives")
		expect(t, signers.Has(1) == (share == honest), "only the honest share is kept")
		expect(t, g.VerifyShare(1, message, share) == (share == honest), "only the honest share verifies")
	})
}

func FuzzBitmapHasOneEncoding(f *testing.F) {
	f.Add([]byte{0xff, 0b011}, int16(11))
	f.Add([]byte{0xff, 0b1000}, int16(11))
	f.Add([]byte{}, int16(-1))
	f.Fuzz(func(t *testing.T, data []byte, size int16) {
		b, n := Bitmap(data), int(size)
		rebuilt, count := NewBitmap(max(n, 0)), 0
		for i := -1; i < n; i++ {
			if b.Has(i) {
				rebuilt.Set(i)
				count++
			}
		}
		expect(t, b.Valid(n) == (n >= 0 && bytes.Equal(b, rebuilt)), "valid only in the one encoding")
		expect(t, !b.Valid(n) || b.Count() == count, "only members are counted")
	})
}
