package node

import (
	"cmp"
	"fmt"

	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Correct has the pool solve a correction's interval again, after the next dispatch. It is enough to give it to one replica.
func (r *Replica) Correct(c *signed.Correction) error {
	if _, err := r.firstOf(c); err != nil {
		return err
	}
	return r.docket.Add(c)
}

// Corrections are those that this replica has been given since it started, or has seen a draft of.
func (r *Replica) Corrections() []corrections.Case { return r.docket.Cases() }

// firstOf checks a correction, and returns the dispatch that it names.
func (r *Replica) firstOf(c *signed.Correction) (*signed.Outcome, error) {
	p := r.Pool()
	if err := c.Verify(p); err != nil {
		return nil, err
	}
	if c.First.Interval == 0 || c.First.Interval > r.ledger.Last() {
		return nil, fmt.Errorf("interval %d has no outcome here", c.First.Interval)
	}
	record, err := history.Get(r.ledger, c.First.Interval)
	if err != nil {
		return nil, err
	}
	if c.Roster != p.Current().Hash {
		err = signed.ErrLapsed
	}
	return &record.Outcome, cmp.Or(err, c.Fits(p, &record.Outcome))
}
