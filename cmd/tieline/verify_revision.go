package main

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/correcting"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
	"tieline.dev/tieline/internal/wire"
)

// dispatchAmong returns the outcome of an interval that has verified, if it is one of the files.
func dispatchAmong(verdicts []*verdict, interval uint64) (*signed.Outcome, error) {
	for _, v := range verdicts {
		if o := new(signed.Outcome); v.outcome != nil && v.Interval == interval && wire.Decode(v.encoding, o) == nil {
			return o, nil
		}
	}
	return nil, fmt.Errorf("give it together with a genuine dispatch of interval %d", interval)
}

// checkRevisions gives each revision its verdict, by the dispatches that verified beside it.
func checkRevisions(p *pool.Pool, verdicts []*verdict) {
	for _, v := range verdicts {
		if v.revision == nil {
			continue
		}
		first, err := dispatchAmong(verdicts, v.revision.Interval())
		if err == nil {
			err = v.revision.BoundTo(p, first)
		}
		if err != nil {
			v.reject(err)
			continue
		}
		v.describeRevision(p, first)
	}
	for _, v := range verdicts {
		for _, other := range verdicts {
			if v.revision != nil && other.revision != nil && v.Interval == other.Interval && v.revision.Key(p).Compare(other.revision.Key(p)) < 0 {
				v.say("  REPLACED  by %s, which was solved later", other.File)
			}
		}
	}
}

func (v *verdict) describeRevision(p *pool.Pool, first *signed.Outcome) {
	r := v.revision
	v.Interval, v.Digest, v.Party = r.Interval(), r.Digest(), pool.Agent(r.Correction.Region)
	what := "revision"
	if len(r.Consents) == 0 {
		what = "DRAFT, which binds nobody,"
	}
	v.say("a genuine %s of interval %d, solved after interval %d", what, r.Interval(), r.After.Interval)
	printProposal(&v.words, &r.Correction)
	if was, is := tables.Sum(first.Parts...).Prices, tables.Sum(r.Outcome.Parts...).Prices; was != nil && is != nil {
		v.say("  prices    from %.2f to %.2f $/MWh, and at first from %.2f to %.2f", is.MinLMP, is.MaxLMP, was.MinLMP, was.MaxLMP)
	}
	voters, _ := p.Roster(r.Correction.Roster) // it has been verified under that
	v.say("  consents  by %d of %d operators", len(r.Consents), len(voters.Agents))
	v.say("  digest    %s", r.Digest())
}

// checkBids gives each export of inputs its verdict, by the dispatches and the revisions that verified beside it.
func checkBids(p *pool.Pool, verdicts []*verdict) {
	for _, v := range verdicts {
		if v.bid == nil {
			continue
		}
		if err := v.checkBid(p, verdicts); err != nil {
			v.reject(err)
		}
	}
	for _, truth := range verdicts {
		for _, first := range verdicts {
			if truth.corrected && first.bid != nil && !first.corrected && first.Party == truth.Party && first.Interval == truth.Interval {
				truth.Changes = correcting.Changes(first.bid, truth.bid)
				printChanges(&truth.words, truth.Changes)
			}
		}
	}
}

// checkBid holds an export to the figures of each run that must rest on it. So it catches a region that kept its commitment
// in a rerun, and signed the load, the cost or the set points of other inputs.
func (v *verdict) checkBid(p *pool.Pool, verdicts []*verdict) error {
	b := v.bid
	first, err := dispatchAmong(verdicts, b.Interval)
	if err != nil {
		return err
	}
	var resting, proposing []*verdict
	for _, other := range verdicts {
		if other.revision == nil || other.Interval != b.Interval {
			continue
		}
		switch c := &other.revision.Correction; {
		case slices.Contains(c.Without, b.Region): // it is held on an earlier bid
		case c.Region != b.Region:
			resting = append(resting, other)
		case c.Commitment == b.Commitment:
			proposing = append(proposing, other)
		}
	}
	v.corrected = len(proposing) > 0
	if v.corrected {
		resting = proposing
		v.say("the true inputs of region %d for interval %d, as the correction commits to them", b.Region, b.Interval)
	} else {
		err = b.Check(p, first)
		v.say("all that region %d bid in interval %d, as the dispatch commits to it", b.Region, b.Interval)
	}
	for _, other := range resting {
		final, _ := other.revision.InPlaceOf(first.Digest()) // it is bound to that
		if broken := b.CheckRerun(p, first, final); broken != nil {
			err = errors.Join(err, fmt.Errorf("in the rerun of %s, %w", other.File, broken))
		}
		v.say("  %s rests on it", other.File)
	}
	v.Interval, v.Digest, v.Party = b.Interval, b.Commitment, pool.Agent(b.Region)
	return err
}
