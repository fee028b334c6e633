package signed

import (
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"tieline.dev/tieline/internal/protocol/bounds"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// MaxCorrectionReason is in bytes.
const MaxCorrectionReason = limits.MaxCorrectionReason

// A Correction is an operator's proposal to solve a saved interval again, with other inputs for its own region.
// It holds only a commitment to those. Its JSON is the file that goes round the operators.
type Correction struct {
	// Roster is the version whose keys sign it. It lapses with the next amendment.
	Roster     pool.Hash `json:"roster"`
	First      pool.Base `json:"first"` // the dispatch that is to be corrected
	Region     int       `json:"region"`
	Commitment pool.Hash `json:"inputs_commitment"` // to all that the region should have bid: see dispatch.Commit
	Reason     string    `json:"reason"`
	ProposedMs int64     `json:"proposed_ms"` // Unix time
	// Without are regions that bid, and are to be held as if they had been absent, sorted. So a region that
	// stays out of the rerun cannot prevent it, and yet no fault or leader decides who is left out.
	Without []int `json:"without,omitempty"`
	// Leaves are by the operators who let it be solved, sorted by region. The proposer's is its signature.
	// A leave agrees to no figure, since nobody has seen any yet.
	Leaves []pool.Consent `json:"leaves"`
}

// Digest is what each leave signs.
func (c *Correction) Digest() pool.Hash { return pool.Digest("correction", pool.Fields(c.codeSigned)) }

// AddLeave takes one, in place of any that its region gave before. It checks nothing.
func (c *Correction) AddLeave(leave pool.Consent) { c.Leaves = withConsent(c.Leaves, leave) }

// VerifyProposed checks that its region has proposed it, and that each leave is genuine, however few there are.
func (c *Correction) VerifyProposed(p *pool.Pool) error {
	r, err := p.Roster(c.Roster)
	switch {
	case err != nil:
		return err
	case r.IsSecondRun():
		return fmt.Errorf("version %d of the pool has no corrections", r.Version)
	case c.Reason == "" || len(c.Reason) > MaxCorrectionReason || !utf8.ValidString(c.Reason):
		return fmt.Errorf("a correction needs a reason, of at most %d bytes of UTF-8", MaxCorrectionReason)
	case c.ProposedMs <= 0 || c.Commitment.IsZero():
		return errors.New("a correction needs a time and a commitment to inputs")
	}
	if err := bounds.Check(p, c); err != nil {
		return err
	}
	digest, proposed := c.Digest(), false
	for i, leave := range c.Leaves {
		m := r.Member(pool.Agent(leave.Region))
		if m == nil || i > 0 && leave.Region <= c.Leaves[i-1].Region || !m.Keys.Message.Verify(digest, leave.Signature) {
			return fmt.Errorf("the leave of region %d is repeated or not genuine", leave.Region)
		}
		proposed = proposed || leave.Region == c.Region
	}
	if !proposed {
		return fmt.Errorf("region %d has not signed it, and only it may correct its inputs", c.Region)
	}
	return nil
}

// Verify also checks that it has a quorum's leave.
func (c *Correction) Verify(p *pool.Pool) error {
	if err := c.VerifyProposed(p); err != nil {
		return err
	}
	if r, _ := p.Roster(c.Roster); len(c.Leaves) < r.Quorum() {
		return fmt.Errorf("it has the leave of %d operators and needs %d", len(c.Leaves), r.Quorum())
	}
	return nil
}

// Fits checks that a verified outcome, or its summary, is the dispatch that the correction names, and can be solved again.
func (c *Correction) Fits(p *pool.Pool, first *Outcome) error {
	if !first.Saved() {
		return fmt.Errorf("interval %d was refused, so it has no dispatch to correct", c.First.Interval)
	}
	if first.Base() != c.First {
		return fmt.Errorf("the correction names another dispatch than that of interval %d", first.Last())
	}
	then, thenErr := p.Roster(c.First.Roster)
	now, nowErr := p.Roster(c.Roster)
	if err := errors.Join(thenErr, nowErr); err != nil {
		return err
	}
	bid := func(region int) bool { return then.Member(pool.Agent(region)) != nil && first.Head.Covers(region) }
	if !bid(c.Region) {
		return fmt.Errorf("region %d took no part in interval %d, so it has no bid there to correct", c.Region, first.Last())
	}
	for i, region := range c.Without {
		if !bid(region) || region == c.Region || i > 0 && region <= c.Without[i-1] {
			return fmt.Errorf("it cannot go without region %d, which is the proposer, did not bid, or is out of order", region)
		}
	}
	if len(c.Without) > 0 && then.Settings.BeginTogether && first.Head.Previous.IsZero() {
		return errors.New("the pool's first dispatch must cover every region, and so must its correction")
	}
	return pool.CheckCorrectable(then, now, c.LeftOut(first.Head.Absent))
}

// LeftOut are the regions that its rerun holds, given those that were absent from the first dispatch.
func (c *Correction) LeftOut(absent []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(absent, c.Without))))
}

// Base names a saved outcome's dispatch.
func (o *Outcome) Base() pool.Base {
	return pool.Base{Roster: o.Head.Roster, Interval: o.Head.Interval, Dispatch: o.Head.Digest()}
}

// ErrLapsed is for a correction of another roster than the one in force.
var ErrLapsed = errors.New("the pool has been amended since the correction was proposed, so it must be proposed again")

// Terms are those of a try at solving it, after a binding dispatch. absent are the first dispatch's.
func (c *Correction) Terms(after pool.Base, absent []int) (pool.RerunTerms, error) {
	if after.Roster != c.Roster {
		return pool.RerunTerms{}, ErrLapsed
	}
	return pool.RerunTerms{Correction: c.Digest(), First: c.First, Absent: c.LeftOut(absent), After: after}, nil
}

// CommitmentOf is what a region must bid in the rerun, given what it committed to at first.
func (c *Correction) CommitmentOf(region int, atFirst pool.Hash) pool.Hash {
	if region == c.Region {
		return c.Commitment
	}
	return atFirst
}

func (c *Correction) codeSigned(w *wire.Coder) {
	c.Roster.Code(w)
	c.First.Code(w)
	wire.Uint(w, &c.Region)
	c.Commitment.Code(w)
	w.String(&c.Reason, MaxCorrectionReason)
	wire.Uint(w, &c.ProposedMs)
	wire.Each(w, &c.Without, pool.MaxAgents, wire.Uint[int])
}

func (c *Correction) Code(w *wire.Coder) {
	c.codeSigned(w)
	codeConsents(w, &c.Leaves)
}
