package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
)

func TestAnEmptyPackedFrameNeedsALabelToo(t *testing.T) {
	for name, pieces := range map[string][]byte{
		"none":                     {},
		"an author that overflows": bytes.Repeat([]byte{255}, binary.MaxVarintLen64+1),
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			client, server, _ := pair(t, packing)
			go client.conn.Write(packedRecord(firstChunk, 0, pieces))
			_, err := server.Receive()
			wantError(t, err, ErrMalformed)
		})
	}
}
