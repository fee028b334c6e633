package client

import (
	"context"
	"errors"
	"iter"
	"math"

	"tieline.dev/tieline/internal/sleep"
)

// History yields the outcomes of the intervals from one to another, in order,
// and stops early at the first that is not committed. Each is checked to follow
// from the one before. A refusal that began earlier has its First moved on to from.
// It lasts through outages, and the same errors end it as end Watch.
func (c *Client) History(ctx context.Context, from, to uint64) iter.Seq2[*Outcome, error] {
	return chain(ctx, from, to, c.committedPatiently)
}

// committedPatiently is Committed, but asks until enough replicas answer.
func (c *Client) committedPatiently(ctx context.Context, interval uint64) (*Outcome, error) {
	for pause := firstRetry; ; pause = min(2*pause, lastRetry) {
		o, err := c.Committed(ctx, interval)
		if isFinal(err) || errors.Is(err, ErrUnknown) || errors.Is(err, errIntervalZero) || errors.Is(err, errNoURLs) {
			return o, err
		}
		if !sleep.For(ctx, pause) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

// Watch yields every outcome from an interval on, as soon as any replica has
// it, with no gap and no repeat. It lasts through outages, and ends with an
// error: the context's, unless the pool has forked, refuses the token or
// has switched to a newer format.
//
// Each interval is told of once. After a Pending refusal, the committed one is yielded only
// for any further intervals that it covers, with First moved on to the first of those.
func (c *Client) Watch(ctx context.Context, from uint64) iter.Seq2[*Outcome, error] {
	return chain(ctx, from, math.MaxUint64, c.Await)
}

func chain(ctx context.Context, from, to uint64, get func(context.Context, uint64) (*Outcome, error)) iter.Seq2[*Outcome, error] {
	return func(yield func(*Outcome, error) bool) {
		var last *Outcome
		for next := from; next <= to; next = last.Interval + 1 {
			o, err := get(ctx, next)
			if err == nil {
				err = agree(last, o)
			}
			if err != nil {
				if !errors.Is(err, ErrUnknown) {
					yield(nil, err)
				}
				return
			}
			if o.First < next {
				o = new(*o)
				o.First = next
			}
			last = o
			if !yield(o, nil) {
				return
			}
		}
	}
}
