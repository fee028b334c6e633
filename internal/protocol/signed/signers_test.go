package signed_test

import (
	"bytes"
	"testing"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func TestSignersHaveOneEncodingWhichIsShortIfMostSigned(t *testing.T) {
	for _, agents := range []int{4, 8, 4001, pool.MaxAgents} {
		sent, got := signed.Aggregate{Signers: bls.NewBitmap(agents)}, signed.Aggregate{}
		for i := range agents {
			if i != 3000 {
				sent.Signers.Set(i)
			}
		}
		data := wire.Encode(&sent)
		if err := wire.Decode(data, &got); err != nil || !bytes.Equal(got.Signers, sent.Signers) || len(data) > len(sent.Signature)+8+agents/1000 {
			t.Errorf("%d signers take %d bytes, or come back changed: %v", agents, len(data), err)
		}
	}
	for _, packed := range [][]byte{{0xff}, {0xff, 0}, {0xff, 1, 0xff, 1}, bytes.Repeat([]byte{0xff}, 1<<12)} {
		data := append(wire.Encode(pool.Fields(func(c *wire.Coder) { c.Bytes(&packed) })), make([]byte, len(bls.Signature{}))...)
		pooltest.Expect(t, "a loose or a huge bitmap", wire.Decode(data, new(signed.Aggregate)), "too long, or is not packed")
	}
}
