package message

import (
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// A Briefing paces the amendments that one peer is sent. A few bytes can claim to lack them all, and
// they add up over the years. So one peer gets them no faster than would take a quarter of the slowest line.
type Briefing struct {
	version int // of the pool, when they were last sent
	next    timer.Timer
	newLink bool // none has been sent over it
}

// Linked notes a new link to an agent. That may have missed amendments which are waiting, and its status does not say.
func (b *Briefing) Linked() { b.newLink = true }

// Due returns the amendments that a peer at some version lacks, or nil if it is to be sent none now.
func (b *Briefing) Due(now time.Duration, p *pool.Pool, version int) *Amendments {
	own := p.Current().Version
	mayLack := version < own || b.newLink && version < p.Newest().Version
	if !mayLack || own == b.version && !b.next.Due(now, 0) {
		return nil
	}
	lacked := &Amendments{List: p.Since(version)}
	b.Sent(now, p, lacked)
	return lacked
}

// Sent notes that the peer has been sent all that it lacked.
func (b *Briefing) Sent(now time.Duration, p *pool.Pool, lacked *Amendments) {
	b.version, b.newLink = p.Current().Version, false
	b.next.Set(now + 4*limits.TransferTime(Size(lacked)))
}
