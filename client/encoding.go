package client

import (
	"context"
	"fmt"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

// Encoding returns what Committed(ctx, interval).Encoding() would, as well verified. It fetches no document, and so suits
// a long history. The caller must see for itself that each outcome follows from the last.
func (c *Client) Encoding(ctx context.Context, interval uint64) ([]byte, error) {
	e, err := c.encoded(ctx, interval)
	return e.bytes, err
}

type encoded struct {
	bytes   []byte
	outcome *signed.Outcome
}

func (c *Client) encoded(ctx context.Context, interval uint64) (encoded, error) {
	if c.pool.Load().Current().IsFormat1or2() || interval == 0 { // the replicas of those formats serve only documents
		o, err := c.Committed(ctx, interval)
		if err != nil {
			return encoded{}, err
		}
		return encoded{o.Encoding(), o.signed}, nil
	}
	return first(ctx, c, excerptsHedge, func(ctx context.Context, r replica) (e encoded, err error) {
		e.bytes, _, err = c.do(ctx, r, request{path: fmt.Sprintf("/v1/intervals/%d/encoding", interval)})
		if code(err) == "unknown" && interval > c.seen() {
			return e, ErrUnknown
		}
		if err != nil {
			return e, err
		}
		e.outcome, err = verified(ctx, c, r, func(p *pool.Pool) (*signed.Outcome, error) {
			o, err := document.ReadEncoding(p, e.bytes)
			if err != nil {
				return nil, err
			}
			if first, last := o.Span(); interval < first || last < interval {
				return nil, fmt.Errorf("it sent interval %d for interval %d", last, interval)
			}
			return o, nil
		})
		return e, err
	})
}
