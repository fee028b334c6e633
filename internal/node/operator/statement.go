package operator

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync/atomic"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/web"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
)

// statements has the console's verified API make a region's statement, with the loads that only its agent knows.
func statements() operation {
	turns := gate.NewTurns(consoleTurns)
	return func(w http.ResponseWriter, r *http.Request, region Region) {
		if err := web.CheckQuery(r, "from", "to", "view"); err != nil {
			reply(w, http.StatusBadRequest, failure{err.Error()})
			return
		}
		if region.Console == nil {
			reply(w, http.StatusNotFound, failure{"this agent reads no replica's API"})
			return
		}
		own := &bids{
			read: func(ctx context.Context, n uint64) (*inputs.Interval, error) {
				return gate.Work(ctx, func() (*inputs.Interval, error) { return region.read(ctx, n, pool.Hash{}) })
			},
			export: func(ctx context.Context, n uint64) (*document.Inputs, error) {
				return region.export(ctx, n, pool.Hash{})
			},
		}
		query := r.URL.Query()
		query.Set("region", r.PathValue("region"))
		r = r.Clone(statement.WithBids(gate.WithTurns(r.Context(), turns), own.buses))
		r.URL.Path, r.URL.RawPath, r.URL.RawQuery = "/v1/statement", "", query.Encode()
		region.Console.ServeHTTP(w, r)
	}
}

// Bids gives a statement the region's loads.
func (c *Client) Bids() statement.Bids { return (&bids{read: c.Inputs, export: c.Export}).buses }

// bids reads a region's past bids. It asks for an export only to get a region's file that it lacks.
type bids struct {
	read   func(context.Context, uint64) (*inputs.Interval, error)
	export func(context.Context, uint64) (*document.Inputs, error)
	last   atomic.Pointer[baseCase]
}

type baseCase struct {
	hash pool.Hash
	*grid.Region
}

// buses is a statement.Bids. An agent that has lost its disk may have another bid than the saved one, which counts as none.
func (b *bids) buses(ctx context.Context, part *dispatch.Part) ([]grid.Bus, error) {
	read, err := b.read(ctx, part.Covered)
	if err != nil || read.Opening == nil || dispatch.Commit(read.Opening.Salt, []byte(read.Opening.Text)) != part.Commitment {
		return nil, unlessGone(err)
	}
	text, err := document.ParseBidText(read.Opening.Text)
	if err != nil {
		return nil, err
	}
	base, err := b.baseOf(ctx, text)
	if err != nil {
		return nil, unlessGone(err)
	}
	data, err := base.WithUnchecked(text.Inputs)
	if err != nil {
		return nil, err
	}
	return data.OnSchedules(part.Outputs.Ruled).Buses, nil
}

func (b *bids) baseOf(ctx context.Context, text *document.BidText) (*grid.Region, error) {
	if last := b.last.Load(); last != nil && last.hash == text.RegionFile {
		return last.Region, nil
	}
	export, err := b.export(ctx, text.Interval)
	if err != nil {
		return nil, err
	}
	if sha256.Sum256(export.RegionFile) != text.RegionFile {
		return nil, errors.New("the agent gave another region.json than the one that it bid on")
	}
	base, err := document.ParseRegionFile(export.RegionFile)
	if err == nil {
		b.last.Store(&baseCase{text.RegionFile, base})
	}
	return base, err
}

func unlessGone(err error) error {
	if errors.Is(err, inputs.ErrGone) {
		return nil
	}
	return err
}
