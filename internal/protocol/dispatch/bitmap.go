package dispatch

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// An octet is a byte of a bitmap that is not zero, and how many zero bytes precede it.
type octet struct {
	zeros uint32
	bits  [1]byte
}

func (o *octet) Code(c *wire.Coder) {
	wire.Uint(c, &o.zeros)
	c.Fixed(o.bits[:])
}

// codeBitmap codes a set of regions as a bitmap of their numbers. A head must be
// readable without its roster, so indices will not do. The numbers may be far
// apart, so the bitmap leaves out its zero bytes.
func codeBitmap(c *wire.Coder, regions *[]int) {
	var octets []octet
	at := -1 // the place of the last octet
	for _, region := range slices.Sorted(slices.Values(*regions)) {
		if region>>3 != at || octets == nil {
			octets, at = append(octets, octet{zeros: uint32(region>>3 - at - 1)}), region>>3
		}
		octets[len(octets)-1].bits[0] |= 1 << (region & 7)
	}
	wire.List(c, &octets, pool.MaxAgents)
	if !c.Decoding() {
		return
	}
	for _, o := range octets {
		if o.bits[0] == 0 || int64(at)+1+int64(o.zeros) > math.MaxInt32>>3 || len(*regions) > pool.MaxAgents {
			c.Fail("a bitmap of regions has a needless byte, or is too long")
			return
		}
		at += 1 + int(o.zeros)
		for bit := range 8 {
			if o.bits[0]>>bit&1 == 1 && c.Spend(8) {
				*regions = append(*regions, at<<3|bit)
			}
		}
	}
}
