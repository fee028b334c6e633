package bls

import "math/bits"

// A Bitmap says who signed: member i is bit i%8 of byte i/8, lowest bit first.
type Bitmap []byte

// NewBitmap returns an empty bitmap for a group of n.
func NewBitmap(n int) Bitmap { return make(Bitmap, (n+7)/8) }

// Set marks member i. Like a slice, it panics if i is out of range.
func (b Bitmap) Set(i int) { b[i>>3] |= 1 << (i & 7) }

// Has reports whether member i is marked. It is false if i is out of range.
func (b Bitmap) Has(i int) bool { return i >= 0 && i/8 < len(b) && b[i/8]>>(i%8)&1 == 1 }

// Count returns the number of marks. It counts members only if b is [Bitmap.Valid].
func (b Bitmap) Count() int {
	count := 0
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// Valid reports whether b has the exact length for a group of n and no mark beyond
// it. Such marks would count towards a quorum with no key behind them.
func (b Bitmap) Valid(n int) bool {
	return n >= 0 && len(b) == (n+7)/8 && (n%8 == 0 || b[n/8]>>(n%8) == 0)
}
