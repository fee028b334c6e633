package pool

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// MaxOutlook is the most advisory intervals that may follow a dispatch.
const MaxOutlook = 12

// A Base names a saved dispatch, such as the one that an outlook starts from.
type Base struct {
	Roster   Hash   `json:"roster"` // that the dispatch was made under
	Interval uint64 `json:"interval"`
	Dispatch Hash   `json:"dispatch"` // its digest
}

func (b *Base) Code(c *wire.Coder) {
	b.Roster.Code(c)
	wire.Uint(c, &b.Interval)
	b.Dispatch.Code(c)
}

// Digest is the hash of the outlook's roster.
func (b Base) Digest() Hash { return Digest("outlook", &b) }

// Advisory returns the pool as an outlook sees it: as if an amendment had followed the base, and had changed only the rules of a second run.
// Whatever is signed in the outlook names that roster. No real amendment has its hash, and no other outlook, so
// such a signature counts nowhere else. The result must never be amended or stored.
//
// As many regions may be left out as the quorum can spare.
func (p *Pool) Advisory(b Base) (*Pool, error) {
	binding, err := p.Roster(b.Roster)
	if err != nil {
		return nil, err
	}
	if binding.Settings.Outlook == 0 || binding.IsSecondRun() {
		return nil, fmt.Errorf("version %d of the pool has no outlook", binding.Version)
	}
	second := p.fork(binding, b.Digest(), b.Interval+1, binding.Settings.IdleEnds(b.Interval+1))
	second.Current().Settings.MaxAbsent = MaxAgents
	return second, nil
}

// IsAdvisory reports whether the roster is that of an outlook.
func (r *Roster) IsAdvisory() bool { return r.IsSecondRun() && !r.IsRerun() }

func (s Settings) checkOutlook() error {
	switch {
	case s.Outlook < 0 || s.Outlook > MaxOutlook:
		return fmt.Errorf("an outlook has from 1 to %d intervals, or 0 for none", MaxOutlook)
	case s.Outlook > 0 && s.OnDemand():
		return errors.New("an outlook is solved in the time before the next opening, so the pool needs a period")
	}
	return nil
}

// HasHadOutlook reports whether any roster asks for one.
func (p *Pool) HasHadOutlook() bool {
	return slices.ContainsFunc(p.rosters, func(r *Roster) bool { return r.Settings.Outlook > 0 })
}
