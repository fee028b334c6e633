package pool

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tieline.dev/tieline/internal/wire"
)

// MaxOutlook is the most advisory intervals that may follow a dispatch.
const MaxOutlook = 12

// A Base is the saved dispatch that an outlook starts from. It names the outlook.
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

// Advisory returns the pool as an outlook sees it: as if an amendment had followed the base, and had changed only the rules below.
// Whatever is signed in the outlook names that roster. No real amendment has its hash, and no other outlook, so
// such a signature counts nowhere else. The result must never be amended or stored.
//
//   - Each interval opens as soon as the last has its outcome.
//   - As many regions may be left out as the quorum can spare.
//   - A region has one voice, with its whole key, though it may have two copies.
func (p *Pool) Advisory(b Base) (*Pool, error) {
	binding, err := p.Roster(b.Roster)
	if err != nil {
		return nil, err
	}
	if binding.Settings.Outlook == 0 || binding.IsAdvisory() {
		return nil, fmt.Errorf("version %d of the pool has no outlook", binding.Version)
	}
	r := *binding
	r.Version, r.Hash, r.FirstInterval = binding.Version+1, b.Digest(), b.Interval+1
	r.Settings.advisory, r.Settings.MaxAbsent, r.Settings.MinRounds = true, MaxAgents, 0
	r.Standbys, r.standbys, r.byLink = nil, nil, maps.Clone(r.byLink)
	maps.DeleteFunc(r.byLink, func(_ Key, m *Member) bool { return m.Party.IsStandby() })
	r.memos, r.next, r.derived = new(atomic.Pointer[memos]), newMemo[*Roster](2), new(sync.Map)
	r.memos.Store(newMemos(len(r.Agents) + len(r.Replicas)))
	return &Pool{
		Format: r.Format, Founding: p.Founding, Amendments: slices.Clip(p.Amendments[:binding.Version-1]),
		rosters: append(slices.Clip(p.rosters[:binding.Version]), &r),
	}, nil
}

// IsAdvisory reports whether the roster is that of an outlook.
func (r *Roster) IsAdvisory() bool { return r.Settings.advisory }

// quietShare is the part of each period, before the opening, that is kept free of outlooks. In five minutes that is
// 30 s, in which the slowest line drains all that a link can have in flight.
const quietShare = 10

// OutlookEnds is when all work under an outlook's roster must be over.
func (r *Roster) OutlookEnds() time.Time {
	return r.Settings.Opening(r.FirstInterval).Add(-time.Duration(r.Settings.PeriodMs) * time.Millisecond / quietShare)
}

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
