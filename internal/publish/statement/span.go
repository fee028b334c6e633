package statement

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
)

const (
	// excerptsAtOnce is few enough for the largest region's to take a few tens of megabytes.
	excerptsAtOnce = 48
	// onDemandPeriod is how long an interval counts for in a pool that has no timetable.
	onDemandPeriod = 5 * time.Minute
)

// Bids gives the buses that a region bid for its part's outputs, having checked them against the part's commitment.
// They are on the schedules of the outside that were ruled. It gives nil if nobody has that bid.
type Bids func(ctx context.Context, part *dispatch.Part) ([]grid.Bus, error)

type bidsKey struct{}

// WithBids is for an agent that passes on a request for its own region's statement to the API in its process.
func WithBids(ctx context.Context, bids Bids) context.Context {
	return context.WithValue(ctx, bidsKey{}, bids)
}

// BidsIn returns those of WithBids, or nil.
func BidsIn(ctx context.Context) Bids {
	bids, _ := ctx.Value(bidsKey{}).(Bids)
	return bids
}

// A Source is a ledger whose outcomes are verified. Make checks that each follows from the last.
type Source struct {
	// Pool has the roster of every outcome that has been read.
	Pool    func() *pool.Pool
	Outcome func(ctx context.Context, interval uint64) (*signed.Outcome, error)
	// Excerpts, if set, covers a range for one region at less cost than the outcomes would.
	Excerpts func(ctx context.Context, region int, from, to uint64) ([]*document.Excerpt, error)
	// Revision gives the final revision of an interval, verified, or nil if it has none. Only MakeRevised calls it.
	Revision func(ctx context.Context, interval uint64) (*signed.Revision, error)
	// Bids may be set for the statement of one region.
	Bids Bids
	// Workers is how many calls of those may be made at once.
	Workers int
	// Progress, if set, is told how many intervals are done.
	Progress func(done uint64)
}

// ErrNoRegion is for a region that the pool has never had.
var ErrNoRegion = errors.New("the pool has never had that region")

// Hours is how long each of a pool's intervals is settled for. No amendment can change it.
func Hours(s pool.Settings) float64 {
	if s.OnDemand() {
		return onDemandPeriod.Hours()
	}
	return (time.Duration(s.PeriodMs) * time.Millisecond).Hours()
}

// Make returns the statement of some committed intervals, for one region or, with 0, for all.
func Make(ctx context.Context, src Source, region int, from, to uint64) (*Statement, error) {
	src.Revision = nil
	return walk(ctx, src, region, from, to, func(run) {})
}

// walk is Make, and shows each run to also.
func walk(ctx context.Context, src Source, region int, from, to uint64, also func(run)) (*Statement, error) {
	if from == 0 || to < from {
		return nil, errors.New("a statement needs at least one interval, and those are numbered from 1")
	}
	if region != 0 && len(src.Pool().Enrolments(pool.Agent(region))) == 0 {
		return nil, fmt.Errorf("region %d: %w", region, ErrNoRegion)
	}
	r, size := reader{src, region}, uint64(1)
	if r.takesExcerpts() {
		size = excerptsAtOnce
	}
	s := &Statement{Pool: src.Pool().Fingerprint(), Region: region, From: from, To: to}
	var book Book
	var last *signed.Outcome
	read := func(ctx context.Context, i uint64) ([]run, error) {
		return r.runs(ctx, from+i*size, min(to, from+(i+1)*size-1))
	}
	err := parallel.InOrder(ctx, (to-from)/size+1, src.Workers, read, func(runs []run) error {
		for _, run := range runs {
			if last != nil && run.outcome.Digest() != last.Digest() && !run.outcome.Follows(src.Pool(), last) {
				return fmt.Errorf("interval %d does not follow from interval %d: there are two histories", run.outcome.Last(), last.Last())
			}
			last = run.outcome
			s.count(run)
			book.addAll(run.entries, run.intervals)
			also(run)
		}
		if src.Progress != nil {
			src.Progress(s.Saved + s.CarriedOver + s.Unsettled)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	settings := src.Pool().Current().Settings
	if !settings.OnDemand() {
		s.Start = settings.Opening(from).UTC().Format(time.RFC3339Nano)
		s.End = settings.Opening(to + 1).UTC().Format(time.RFC3339Nano)
	}
	_, s.Digest = last.InForce()
	s.Regions, s.Totals = book.Close(Hours(settings))
	return s, nil
}

// A run is some intervals that have one outcome, and the entries of the dispatch that is in force in them.
type run struct {
	outcome   *signed.Outcome // a summary
	intervals uint64
	entries   []Entry
	revised   *revised // nil unless that dispatch has a revision
}

func (s *Statement) count(r run) {
	switch inForce, _ := r.outcome.InForce(); {
	case inForce == 0:
		s.Unsettled += r.intervals
	case r.outcome.Saved():
		s.Saved += r.intervals
	default:
		s.CarriedOver += r.intervals
	}
}

func (b *Book) addAll(entries []Entry, intervals uint64) {
	for range intervals {
		for _, e := range entries {
			b.Add(e)
		}
	}
}

// A reader reads the parts that a statement is about.
type reader struct {
	Source
	region int
}

// A view is an outcome with those parts. It may lack the others.
type view struct {
	*signed.Outcome
	parts  []dispatch.Part
	listed map[int]model.Exchanges
}

func (r reader) takesExcerpts() bool { return r.region != 0 && r.Excerpts != nil }

// viewOf is for a whole outcome.
func (r reader) viewOf(o *signed.Outcome) view {
	for i, part := range o.Parts {
		if part.Region == r.region {
			return view{o, o.Parts[i : i+1], ListedIn(o.Parts)}
		}
	}
	if r.region != 0 {
		return view{Outcome: o}
	}
	return view{o, o.Parts, ListedIn(o.Parts)}
}

// views covers a range, which is of one interval unless the reader takes excerpts.
func (r reader) views(ctx context.Context, from, to uint64) (views []view, err error) {
	if !r.takesExcerpts() {
		o, err := r.Outcome(ctx, from)
		if err != nil {
			return nil, fmt.Errorf("interval %d: %w", from, err)
		}
		return []view{r.viewOf(o)}, nil
	}
	excerpts, err := r.Excerpts(ctx, r.region, from, to)
	if err != nil {
		return nil, fmt.Errorf("intervals %d to %d: %w", from, to, err)
	}
	for _, e := range excerpts {
		v := view{Outcome: e.Outcome, listed: map[int]model.Exchanges{}}
		for _, a := range e.Across {
			v.listed[a.Leaf.Region] = a.Exchanges
		}
		if e.Part != nil {
			v.parts = []dispatch.Part{*e.Part}
		}
		views = append(views, v)
	}
	return views, nil
}

func (r reader) runs(ctx context.Context, from, to uint64) (runs []run, err error) {
	views, err := r.views(ctx, from, to)
	if err != nil {
		return nil, err
	}
	var settled pool.Hash // the dispatch that the entries are of
	var entries []Entry
	var final *revised
	for _, v := range views {
		first, last := v.Span()
		run := run{outcome: v.Summary(), intervals: min(last, to) - max(first, from) + 1}
		if _, inForce := v.InForce(); inForce != settled {
			settled = inForce
			entries, err = r.entries(ctx, v)
			if err == nil {
				final, err = r.revision(ctx, v.Outcome, entries)
			}
			if err != nil {
				return nil, err
			}
		}
		run.entries, run.revised = entries, final
		runs = append(runs, run)
	}
	return runs, nil
}

// entries are those of the dispatch in force after an outcome, of which there must be one.
func (r reader) entries(ctx context.Context, v view) (entries []Entry, err error) {
	interval, digest := v.InForce()
	if !v.Saved() {
		views, err := r.views(ctx, interval, interval)
		if err != nil {
			return nil, err
		}
		v = views[0]
	}
	if err := isDispatch(v.Outcome, interval, digest); err != nil {
		return nil, err
	}
	roster, err := v.Roster(r.Pool())
	if err != nil {
		return nil, err
	}
	whole := v.Outcome
	for i := range v.parts {
		part := &v.parts[i]
		e := Entry{Roster: roster, Part: part, Listed: v.listed, Held: part.Covered < interval, Requirements: v.Head.Requirements}
		if lacksPrices(roster, part) && len(whole.Parts) == 0 {
			whole, err = r.Outcome(ctx, interval)
			if err == nil {
				err = isDispatch(whole, interval, digest)
			}
			if err != nil {
				return nil, fmt.Errorf("interval %d: %w", interval, err)
			}
		}
		if lacksPrices(roster, part) {
			e.Substitute = Substitute(roster, whole.Parts, part.Region)
		}
		if r.region != 0 && r.Bids != nil && !part.Commitment.IsZero() {
			e.Buses, err = r.Bids(ctx, part)
			if err != nil {
				return nil, fmt.Errorf("the bid of interval %d: %w", part.Covered, err)
			}
		}
		e.LacksBid = r.Bids != nil && part.Covered != 0 && e.Buses == nil
		entries = append(entries, e)
	}
	return entries, nil
}

func isDispatch(o *signed.Outcome, interval uint64, digest pool.Hash) error {
	if o.Digest() != digest {
		return fmt.Errorf("interval %d has two outcomes: there are two histories", interval)
	}
	return nil
}
