package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/web"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// A ledger gives a region's verified parts of past outcomes. An agent's console is one: see mirror.Lazy.
type ledger interface {
	Excerpts(ctx context.Context, region int, from, to uint64) ([]*document.Excerpt, error)
}

// ledgerPatience is how long a read waits for the replicas.
const ledgerPatience = 5 * time.Second

// bidAskedFor returns the interval of a request and, if its query has that, the commitment that was saved.
func (region Region) bidAskedFor(r *http.Request) (interval uint64, saved pool.Hash, err error) {
	err = web.CheckQuery(r, "commitment")
	if text := r.URL.Query().Get("commitment"); err == nil && text != "" {
		err = saved.UnmarshalText([]byte(text))
	}
	if err != nil {
		return 0, saved, fmt.Errorf("%w: %w", inputs.ErrInvalid, err)
	}
	interval, err = region.intervalDuring(r)
	return interval, saved, err
}

func (region Region) read(ctx context.Context, interval uint64, saved pool.Hash) (*inputs.Interval, error) {
	read, _, err := region.readWithFile(ctx, interval, saved)
	return read, err
}

// readWithFile holds an inferred or missing bid to the interval's outcome. A region that has left the pool may never
// be let to read that again, so the caller may say which commitment it has.
func (region Region) readWithFile(ctx context.Context, interval uint64, saved pool.Hash) (*inputs.Interval, func() ([]byte, error), error) {
	read, file, err := region.Inputs.ReadWithFile(interval)
	inferred := err == nil && read.Inferred
	if missing := errors.Is(err, inputs.ErrGone) || err == nil && read.Unrecorded; !inferred && !missing {
		return read, file, err
	}
	part, known := region.savedPart(ctx, interval)
	switch {
	case known:
	case !saved.IsZero():
		part = inputs.Saved{Covered: interval, Commitment: saved}
	case inferred:
		return nil, nil, errUnseen(interval)
	default:
		return read, file, err
	}
	again, file, err := region.Inputs.ReadSaved(interval, part)
	if err == nil && !known && read != nil && read.Unrecorded { // the caller's word does not show that there was a bid
		again.BidLost = again.BidLost && read.BidLost
	}
	return again, file, err
}

func errUnseen(interval uint64) error {
	return fmt.Errorf("%w: it never saw the outcome of interval %d, and can read no replica's API; try again, or add "+
		"?commitment= and the region's inputs_commitment from that dispatch, if it covered the region", inputs.ErrUnsure, interval)
}

func (region Region) savedPart(ctx context.Context, interval uint64) (saved inputs.Saved, known bool) {
	if region.findPart != nil {
		return region.findPart(interval)
	}
	outcomes, hasLedger := region.Console.(ledger)
	if !hasLedger {
		return saved, false
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	excerpts, err := outcomes.Excerpts(ctx, region.Inputs.Region().ID, interval, interval)
	if err != nil {
		return saved, false
	}
	if part := excerpts[0].Part; part != nil {
		saved = inputs.Saved{Covered: part.Covered, Dated: part.Inputs, Commitment: part.Commitment}
	}
	return saved, true
}

func getInputs(w http.ResponseWriter, r *http.Request, region Region) {
	replyWithBid(w, r, region, Region.read)
}

func getExport(w http.ResponseWriter, r *http.Request, region Region) {
	replyWithBid(w, r, region, Region.export)
}

// ledgerTurns are for the reads of one process that wait for the replicas.
var ledgerTurns = gate.NewTurns(consoleTurns)

// replyWithBid reads once without the replicas. If that needs them, it asks and reads again.
// So it holds none of the port's few workers while it waits, and holds up no answer that needs no replica.
func replyWithBid[T any](w http.ResponseWriter, r *http.Request, region Region, read func(Region, context.Context, uint64, pool.Hash) (T, error)) {
	part, known, wanted, local := inputs.Saved{}, false, uint64(0), region
	local.findPart = func(interval uint64) (inputs.Saved, bool) {
		wanted = interval
		return part, known
	}
	work := func() (any, error) {
		interval, saved, err := region.bidAskedFor(r)
		if err != nil {
			return nil, err
		}
		return read(local, r.Context(), interval, saved)
	}
	answer, err := gate.Work(r.Context(), work)
	if wanted != 0 {
		ctx, cancel := context.WithTimeout(gate.WithTurns(r.Context(), ledgerTurns), ledgerPatience)
		defer cancel()
		_, _ = gate.Work(ctx, func() (any, error) { // with no turn in time, the part is not known
			part, known = region.savedPart(ctx, wanted)
			return nil, nil
		})
	}
	if !known {
		work = func() (any, error) { return answer, err }
	}
	replyInTurn(w, r, work)
}
