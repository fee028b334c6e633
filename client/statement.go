package client

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
)

// These are as docs/settlement.md describes them.
type (
	Statement = statement.Statement
	Account   = statement.Account
	Line      = statement.Line
	Total     = statement.Total
)

// Statement adds up some intervals, which must all be committed, for one region or, with 0, for all. It verifies
// every dispatch. A region's load is one line, since only its own agent knows each bus's.
func (c *Client) Statement(ctx context.Context, region int, from, to uint64) (*Statement, error) {
	src, err := c.statementSource(ctx, region)
	if err != nil {
		return nil, err
	}
	return statement.Make(ctx, src, region, from, to)
}

func (c *Client) statementSource(ctx context.Context, region int) (statement.Source, error) {
	if region != 0 && len(c.pool.Load().Enrolments(pool.Agent(region))) == 0 { // it may have joined since the client's file was made
		if err := c.Refresh(ctx); err != nil {
			return statement.Source{}, err
		}
	}
	outcome := func(ctx context.Context, interval uint64) (*signed.Outcome, error) {
		e, err := c.encoded(ctx, interval)
		return e.outcome, err
	}
	excerpts := func(ctx context.Context, region int, from, to uint64) ([]*document.Excerpt, error) {
		list, err := c.Excerpts(ctx, region, from, to)
		return convert(list, func(e *Excerpt) *document.Excerpt { return e.signed }), err
	}
	return statement.Source{
		Pool: func() *pool.Pool { return c.pool.Load() }, Outcome: outcome, Excerpts: excerpts, Workers: min(runtime.GOMAXPROCS(0)+1, 8),
	}, nil
}

// VerifyInputs checks a file of 'tieline export inputs' against the commitment in the pool's saved dispatch.
// It returns the region that bid those inputs, and the interval.
func (c *Client) VerifyInputs(ctx context.Context, export []byte) (region int, interval uint64, err error) {
	bid, err := document.ParseInputs(export)
	if err != nil {
		return 0, 0, err
	}
	o, err := c.Committed(ctx, bid.Interval)
	if err == nil {
		err = bid.Check(c.pool.Load(), o.signed)
	}
	if err != nil {
		return 0, 0, err
	}
	return bid.Region, bid.Interval, nil
}

// IntervalAt is the interval that runs at a time. It fails before the pool's start, and if the pool runs on demand.
func (c *Client) IntervalAt(t time.Time) (uint64, error) {
	return c.pool.Load().Current().Settings.IntervalDuring(t.Format(time.RFC3339Nano))
}

// Between gives the intervals from one opening until just before another, such as a month's.
func (c *Client) Between(start, end time.Time) (from, to uint64, err error) {
	s := c.pool.Load().Current().Settings
	from, errFrom := s.IntervalFrom(start.Format(time.RFC3339Nano))
	to, errTo := s.IntervalUntil(end.Format(time.RFC3339Nano))
	return from, to, cmp.Or(errFrom, errTo)
}
