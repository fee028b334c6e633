package signed

import (
	"bytes"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// CodeSigners codes a bitmap with each run of full bytes as one full byte and the
// length of the run. Nearly every agent signs nearly every round, so a certificate
// is then no longer in a pool of thousands than in a pool of forty.
func CodeSigners(c *wire.Coder, signers *bls.Bitmap) {
	packed := packRuns(*signers)
	c.Bytes(&packed)
	if !c.Decoding() {
		return
	}
	for i := 0; i < len(packed) && len(*signers) <= pool.MaxRoundKeys/8; i++ {
		if packed[i] != 0xff || i+1 == len(packed) {
			*signers = append(*signers, packed[i])
		} else {
			i++
			*signers = append(*signers, bytes.Repeat([]byte{0xff}, int(packed[i]))...)
		}
	}
	if !bytes.Equal(packRuns(*signers), packed) {
		c.Fail("a bitmap is too long, or is not packed as tightly as it can be")
	}
}

func packRuns(bitmap []byte) (packed []byte) {
	for i := 0; i < len(bitmap); {
		run := 0
		for i+run < len(bitmap) && bitmap[i+run] == 0xff && run < 0xff {
			run++
		}
		packed = append(packed, bitmap[i])
		i += max(run, 1)
		if run > 0 {
			packed = append(packed, byte(run))
		}
	}
	return packed
}
