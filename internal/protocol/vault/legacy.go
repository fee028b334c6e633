package vault

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A region of format 1 or 2 begins its vault with what its agent's folder held, and that may be an old copy.
// So each replica keeps what it knew of the region's inputs at the upgrade, and an agent whose vault is empty asks for that.
//
// It asks as for an entry, which no run can have written. So a replica that has no legacy, or a program that knows
// of none, answers with an empty page.

// A Legacy is what a replica knew of one region's inputs when its pool left format 1 or 2.
type Legacy struct {
	Revision Revision // the newest that it had a note of; format 1 had none
	// The last dispatch had the region's bid of the interval Covered, whose loads dated from Dated.
	Covered, Dated uint64
}

// A Revision of format 2 rose with each change to a region's inputs.
type Revision struct {
	Version uint64 `json:"version"` // of the roster under which it was counted
	Count   uint64 `json:"count"`
	Author  uint64 `json:"author,omitempty"` // the run that counted it, or 0
}

// Compare is as cmp.Compare.
func (r Revision) Compare(o Revision) int {
	return cmp.Or(cmp.Compare(r.Version, o.Version), cmp.Compare(r.Count, o.Count))
}

// Code implements wire.Value.
func (l *Legacy) Code(c *wire.Coder) {
	for _, n := range []*uint64{&l.Revision.Version, &l.Revision.Count, &l.Revision.Author, &l.Covered, &l.Dated} {
		wire.Uint(c, n)
	}
}

// LegacyKey is where a replica's store has a region's legacy.
func LegacyKey(region int) string { return shelfKey(region, "legacy") }

var legacyRef = Ref{Stamp: Stamp{Run: 0, Seq: 1}}

// HasLegacy reports whether a region has been in a pool since before that had vaults, with no new start of its own.
func HasLegacy(p *pool.Pool, region int) (has bool) {
	self, closing := pool.Agent(region), p.LedgerClosedBy()
	for _, a := range p.Amendments {
		if a == closing {
			before, _ := p.Version(a.Version - 1)
			has = before.Member(self) != nil
		}
		startsAnew := slices.ContainsFunc(a.Enrol, func(m *pool.Member) bool { return m.Party == self && m.Vault != nil })
		has = has && !startsAnew && !slices.Contains(a.Remove, region)
	}
	return has
}

// An Heir asks the replicas for a region's legacy.
type Heir struct {
	cfg     *Config
	region  int
	answers map[int]Legacy
	repeat  backoff
	heard   pace // when a majority had answered
}

// NewHeir returns one that has asked nobody yet.
func NewHeir(cfg *Config, region int) *Heir {
	return &Heir{cfg: cfg, region: region, answers: map[int]Legacy{}}
}

// Receive takes a message from a replica.
func (h *Heir) Receive(replica int, m wire.Value) {
	if page, is := m.(*Page); is && page.Wanted == legacyRef {
		var l Legacy
		if len(page.Entries) == 0 || wire.Decode(page.Entries[0].Box, &l) != nil {
			l = Legacy{}
		}
		h.answers[replica] = l
	}
}

// Step asks those who have not answered. It is done once all have, or a majority have and the rest are overdue.
func (h *Heir) Step(now time.Time) (out Output, done bool) {
	if len(h.answers) < h.cfg.majority() {
		h.heard.last = now
	}
	if len(h.answers) >= len(h.cfg.Replicas) || h.heard.over(now, retryBeats*h.cfg.Beat) {
		return out, true
	}
	if h.repeat.due(now, h.cfg.Beat, urgentBeats) {
		for _, id := range h.cfg.Replicas {
			out.post(pool.Replica(id), &Want{Region: h.region, Entry: legacyRef})
		}
	}
	return out, false
}

// Legacy is the most that a majority of the replicas may have known. No answer is signed, so one replica's word
// counts only where another is silent. A liar could then have the region give its inputs again, once.
func (h *Heir) Legacy() (l Legacy) {
	answers := slices.Collect(maps.Values(h.answers))
	if len(answers) < h.cfg.majority() {
		return l
	}
	minority := len(h.cfg.Replicas) - h.cfg.majority()
	slices.SortFunc(answers, func(a, b Legacy) int { return cmp.Or(cmp.Compare(a.Covered, b.Covered), cmp.Compare(a.Dated, b.Dated)) })
	l = answers[minority]
	slices.SortFunc(answers, func(a, b Legacy) int {
		return cmp.Or(a.Revision.Compare(b.Revision), cmp.Compare(a.Revision.Author, b.Revision.Author))
	})
	l.Revision = answers[minority].Revision
	return l
}
