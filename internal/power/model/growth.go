package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// A report with bids has a number for each pair of an offer and a monitored line. How many of
// each it needs depends on prices and flows, which other regions move: one false load makes a
// region want to bid everything. So that nobody can make a report too large to arrive in time:
//
//   - the offers at one bus share one list of shift factors (Bid.Twin);
//   - a report that would have many gives the region's mesh in their place (Placing);
//   - a report can travel without what it repeats of an earlier one (Report.Abridged);
//   - an answer appends no more than the region's line can carry (Region.fit). The rest waits
//     for the next round, and in the end for the central solve, which asks only for the region's data.

// WholeAnswers is how many answers' worth a whole report may hold. A replica that has restarted
// needs it whole, and the region must still not be late.
const WholeAnswers = 3

// Abridgement returns the mark of an abridged report, or nil if the report is whole.
func (r *Report) Abridgement() *Abridgement {
	if r.Bids == nil {
		return nil
	}
	return r.Bids.Abridged
}

// Abridged returns r without what it repeats of the region's answer to an earlier round. It
// returns r itself unless r extends that answer's bids, or repeats its disclosure.
func (r *Report) Abridged(earlier *Report, round uint64) *Report {
	if r.Disclosure != nil && earlier.Disclosure != nil && r.Disclosure.Equal(earlier.Disclosure) {
		short := *r
		short.Disclosure, short.Bids = nil, &Bids{Abridged: &Abridgement{Since: round}}
		return &short
	}
	if r.Bids == nil || earlier.Bids == nil || !r.Placing().extends(earlier.Placing()) || !r.Extends(earlier) {
		return r
	}
	short, known := *r, len(earlier.Bids.Offers)
	short.Monitored = r.Monitored[len(earlier.Monitored):]
	short.Bids = &Bids{Abridged: &Abridgement{Since: round}, Offers: r.Bids.Offers[known:], Aggregates: r.Bids.Aggregates}
	if p := r.Placing(); p != nil {
		short.Bids.Placing = p.after(earlier.Placing())
		return &short
	}
	for _, b := range r.Bids.Offers[:known] {
		if b.Twin == 0 && len(b.ShiftFactors) > 0 {
			short.Bids.Abridged.Tails = append(short.Bids.Abridged.Tails, b.ShiftFactors[len(earlier.BaseMW):]...)
		}
	}
	return &short
}

// Restored undoes Abridged, for a report from a sender who may be hostile. earlier must be valid.
// The result has yet to be validated.
func (r *Report) Restored(earlier *Report) (*Report, error) {
	return r.RestoredWithin(earlier, math.MaxInt)
}

// RestoredWithin is Restored, but works out no placing that would take more than so many bytes of memory.
func (r *Report) RestoredWithin(earlier *Report, memory int) (*Report, error) {
	if earlier.Disclosure != nil {
		whole := *r
		whole.Disclosure, whole.Bids = earlier.Disclosure, nil
		return &whole, nil
	}
	errMisfit := errors.New("an abridged report does not fit the report that it adds to")
	added := len(r.Monitored)
	if earlier.Bids == nil || len(earlier.Bids.Offers)+len(r.Bids.Offers) > MaxBids {
		return nil, errMisfit
	}
	whole, tails := *r, r.Bids.Abridged.Tails
	whole.Monitored = slices.Concat(earlier.Monitored, r.Monitored)
	whole.Bids = &Bids{Offers: slices.Concat(earlier.Bids.Offers, r.Bids.Offers), Aggregates: r.Bids.Aggregates}
	if more, p := r.Placing(), earlier.Placing(); more != nil {
		if p != nil && more.Mesh != nil || len(tails) > 0 {
			return nil, errMisfit
		}
		if p == nil {
			p = &Placing{Mesh: more.Mesh}
		}
		whole.Bids.Placing = &Placing{p.Mesh, slices.Concat(p.Buses, more.Buses), slices.Concat(p.Lines, more.Lines)}
		if whole.placedBytes() > memory {
			return nil, wire.ErrNoRoom
		}
		return &whole, whole.place(len(p.Lines))
	}
	if earlier.Placing() != nil { // or a few bytes could have all that its mesh stands for written out
		return nil, errMisfit
	}
	for k, b := range earlier.Bids.Offers {
		if b.Twin != 0 || len(b.ShiftFactors) == 0 {
			continue
		}
		if len(tails) < added {
			return nil, errMisfit
		}
		whole.Bids.Offers[k].ShiftFactors, tails = append(slices.Clip(b.ShiftFactors), tails[:added]...), tails[added:]
	}
	if len(tails) > 0 || !whole.Bids.joinTwins() {
		return nil, errMisfit
	}
	return &whole, nil
}
