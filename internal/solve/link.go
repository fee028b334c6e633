package solve

import (
	"fmt"
	"runtime"
	"sync"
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
	if err := wire.Decode(data, received); err != nil {
		return nil, fmt.Errorf("a message could not be decoded: %w", err)
	}
	return received, nil
}

// eachRegion does every region's work on all cores. Of several errors it
// returns the first region's, so that the outcome does not depend on timing.
func (s *session) eachRegion(work func(i int) error) error {
	errs := make([]error, len(s.data))
	var next atomic.Int64
	var wg sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(errs)) {
		wg.Go(func() {
			for i := int(next.Add(1) - 1); i < len(errs); i = int(next.Add(1) - 1) {
				errs[i] = work(i)
			}
		})
	}
	wg.Wait()
	for i, err := range errs {
		if err != nil {
			return fmt.Errorf("region %d: %w", s.data[i].ID, err)
		}
	}
	return nil
}
