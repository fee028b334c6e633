package client

import (
	"context"
	"errors"
	"iter"
	"math"
)

// History yields the outcomes of the intervals from one to another, in order,
// and stops early at the first that is not committed. Each is checked to follow
// from the one before. An error ends the sequence.
func (c *Client) History(ctx context.Context, from, to uint64) iter.Seq2[*Outcome, error] {
	return chain(ctx, from, to, c.Outcome)
}

// Watch yields every outcome from an interval on, as soon as any replica has
// it, with no gap and no repeat. It lasts through outages, and ends with an
// error: the context's, unless the pool has forked, refuses the token or
// has switched to a newer format.
func (c *Client) Watch(ctx context.Context, from uint64) iter.Seq2[*Outcome, error] {
	return chain(ctx, from, math.MaxUint64, c.Await)
}

func chain(ctx context.Context, from, to uint64, get func(context.Context, uint64) (*Outcome, error)) iter.Seq2[*Outcome, error] {
	return func(yield func(*Outcome, error) bool) {
		var last *Outcome
		for next := from; next <= to; next = last.Interval + 1 {
			o, err := get(ctx, next)
			if err == nil && last != nil {
				err = errors.Join(consistent(last, o), consistent(o, last))
			}
			if err != nil {
				if !errors.Is(err, ErrUnknown) {
					yield(nil, err)
				}
				return
			}
			last = o
			if !yield(o, nil) {
				return
			}
		}
	}
}
