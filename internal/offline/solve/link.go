package solve

import (
	"fmt"
	"sync/atomic"

	"tieline.dev/tieline/internal/wire"
)

// A link is the only way between the regions and the coordinator.
type link struct{ messages, bytes atomic.Int64 }

// send returns what the other side would decode, which shares no memory with v.
func send[T any, P wire.Pointer[T]](l *link, v P) (P, error) {
	data, received := wire.Encode(v), P(new(T))
	l.messages.Add(1)
	l.bytes.Add(int64(len(data)))
	if err := wire.DecodeOwn(data, received); err != nil {
		return nil, fmt.Errorf("a message could not be decoded: %w", err)
	}
	return received, nil
}
