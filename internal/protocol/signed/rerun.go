package signed

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Rerun is the draft that a correction leads to: its interval, solved again. It is sealed and confirmed as any
// dispatch is, but under a roster of its own. So its Outcome never verifies in the pool itself, and it binds nobody.
//
// A correction may have several, one for each try. They have the same inputs, and so the same figures to the solver's tolerance.
type Rerun struct {
	Correction Correction
	After      pool.Base // the binding dispatch in whose idle time it was solved
	Outcome    Outcome
}

// Interval is the one that it corrects.
func (d *Rerun) Interval() uint64 { return d.Correction.First.Interval }

// Under returns the pool in which the outcome can be read. It checks no signature.
func (d *Rerun) Under(p *pool.Pool) (*pool.Pool, error) {
	if !d.Outcome.Saved() {
		return nil, errors.New("the rerun has no dispatch")
	}
	terms, err := d.Correction.Terms(d.After, d.Outcome.Head.Absent)
	if err != nil {
		return nil, err
	}
	second, err := p.Rerun(terms)
	if err != nil {
		return nil, err
	}
	if d.Outcome.Head.Roster != second.Current().Hash || d.Outcome.Last() != d.Interval() { // that pool knows the binding rosters too
		return nil, errors.New("it is no dispatch of the rerun that it names")
	}
	return second, nil
}

// Verify checks all that can be checked without the first dispatch. BoundTo checks the rest.
func (d *Rerun) Verify(p *pool.Pool) error {
	if err := d.Correction.Verify(p); err != nil {
		return err
	}
	second, err := d.Under(p)
	if err != nil {
		return err
	}
	return d.Outcome.Verify(second)
}

// BoundTo checks a verified rerun against the verified first dispatch, with its parts. Both must ramp from one dispatch
// and leave out the same regions, but for any that the correction names.
// Each other region must have signed for the inputs that it first committed to, or the proposer for its true ones.
func (d *Rerun) BoundTo(p *pool.Pool, first *Outcome) error {
	if err := d.Correction.Fits(p, first); err != nil {
		return err
	}
	o := &d.Outcome
	if o.Head.Previous != first.Head.Previous {
		return errors.New("the rerun does not start from the set points that the first dispatch did")
	}
	if !slices.Equal(o.Head.Absent, d.Correction.LeftOut(first.Head.Absent)) || len(o.Parts) != len(first.Parts) {
		return errors.New("the rerun leaves out other regions than the first dispatch and the correction do")
	}
	for i := range first.Parts {
		was := &first.Parts[i]
		held := slices.Contains(d.Correction.Without, was.Region)
		if !held && o.Parts[i].Commitment != d.Correction.CommitmentOf(was.Region, was.Commitment) {
			return fmt.Errorf("region %d has bid other inputs in the rerun than it had committed to", was.Region)
		}
	}
	return nil
}

func (d *Rerun) Code(c *wire.Coder) {
	d.Correction.Code(c)
	d.After.Code(c)
	d.Outcome.Code(c)
}
