package signed

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// An Advice is one advisory dispatch of an outlook. It is sealed and confirmed as any dispatch is, but under the
// outlook's own roster. So its Outcome never verifies in the pool itself, and it binds nobody.
type Advice struct {
	Base    pool.Base
	Outcome Outcome
}

// Interval is the one that it foretells.
func (a *Advice) Interval() uint64 { return a.Outcome.Last() }

// Under returns the pool in which the outcome can be read. It checks no signature.
func (a *Advice) Under(p *pool.Pool) (*pool.Pool, error) {
	advisory, err := p.Advisory(a.Base)
	if err != nil {
		return nil, err
	}
	switch r := advisory.Current(); {
	case !a.Outcome.Saved() || a.Outcome.Head.Roster != r.Hash: // that pool knows the binding rosters too
		return nil, errors.New("it is no dispatch of the outlook that it names")
	case a.Interval() <= a.Base.Interval || a.Interval()-a.Base.Interval > uint64(r.Settings.Outlook):
		return nil, fmt.Errorf("the outlook after interval %d does not reach interval %d", a.Base.Interval, a.Interval())
	}
	return advisory, nil
}

// Verify checks all of it.
func (a *Advice) Verify(p *pool.Pool) error {
	advisory, err := a.Under(p)
	if err != nil {
		return err
	}
	return a.Outcome.Verify(advisory)
}

func (a *Advice) Code(c *wire.Coder) {
	a.Base.Code(c)
	a.Outcome.Code(c)
}
