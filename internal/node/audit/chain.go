package audit

import (
	"context"
	"fmt"

	"tieline.dev/tieline/internal/protocol/signed"
)

// Chain is Outcome for a caller that asks for each outcome in turn, or for the dispatch that is in force after
// the last. It sees that all of them are of one history.
func (s *Source) Chain(ctx context.Context) func(interval uint64) (*signed.Outcome, error) {
	var last *signed.Outcome
	return func(interval uint64) (*signed.Outcome, error) {
		o, err := s.Outcome(ctx, interval)
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", interval, err)
		}
		if last == nil || o.Follows(s.Pool(), last) {
			last = o.Summary()
		} else if _, inForce := last.InForce(); o.Digest() != inForce {
			return nil, fmt.Errorf("intervals %d and %d do not agree: there are two histories", last.Last(), interval)
		}
		return o, nil
	}
}
