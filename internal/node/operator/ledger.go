package operator

import (
	"context"
	"time"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/publish/document"
)

// A ledger gives a region's verified parts of past outcomes. An agent's console is one: see mirror.Lazy.
type ledger interface {
	Excerpts(ctx context.Context, region int, from, to uint64) ([]*document.Excerpt, error)
}

// ledgerPatience is how long a read waits for the replicas.
const ledgerPatience = 5 * time.Second

func (region Region) read(ctx context.Context, interval uint64) (*inputs.Interval, error) {
	read, _, err := region.readWithFile(ctx, interval)
	return read, err
}

// readWithFile holds an inferred bid to the interval's outcome. If that is not to be had, the inference stands,
// since a region that has left the pool may never be let to read it again.
func (region Region) readWithFile(ctx context.Context, interval uint64) (*inputs.Interval, func() ([]byte, error), error) {
	read, file, err := region.Inputs.ReadWithFile(interval)
	outcomes, hasLedger := region.Console.(ledger)
	if err != nil || !read.Inferred || !hasLedger {
		return read, file, err
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	excerpts, err := outcomes.Excerpts(ctx, region.Inputs.Region().ID, interval, interval)
	if err != nil {
		return read, file, nil
	}
	var saved inputs.Saved
	if part := excerpts[0].Part; part != nil {
		saved = inputs.Saved{Covered: part.Covered, Dated: part.Inputs, Commitment: part.Commitment}
	}
	return region.Inputs.ReadSaved(interval, saved)
}
