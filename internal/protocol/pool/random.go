package pool

import "io"

// RandomHash draws 32 bytes. A party cannot go on safely without randomness.
func RandomHash(random io.Reader) (h Hash) {
	if _, err := io.ReadFull(random, h[:]); err != nil {
		panic("pool: the source of randomness failed: " + err.Error())
	}
	return h
}

// RandomNumber draws 64 bits.
func RandomNumber(random io.Reader) (n uint64) {
	h := RandomHash(random)
	for _, b := range h[:8] {
		n = n<<8 | uint64(b)
	}
	return n
}
