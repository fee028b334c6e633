package replica

import (
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
)

// A rebuilder gets a locked dispatch back from the agents, when no peer supplies it.
// That happens if every replica that stored it has lost its disk, or is away.
//
// The pool cannot refuse the interval instead. Those replicas may have saved the dispatch
// and shown it to a client, and would not remember. Rebuilding is safe, because the lock's
// head commits to every part and stand-in, whoever sends them.
type rebuilder struct {
	self          *member
	clock         *timer.Clock
	it            *interval
	out           *Output
	chain         *history.Chain
	dispatchStore *history.DispatchStore
	absence       *absence
	library       *library

	digest pool.Hash             // of the dispatch that it is asking for
	parts  map[int]dispatch.Part // those that it has so far, by region
	ask    timer.Backoff
}

// step asks the agents for their pieces, once the peers have had ample time.
func (b *rebuilder) step() {
	lock := b.it.liveLock()
	if lock == nil || !b.self.active() || b.clock.Since(b.it.lockedAt) < b.it.timing.Patience || b.library.stored(lock) {
		b.digest, b.parts = pool.Hash{}, nil
		return
	}
	if b.digest != lock.Digest() {
		b.digest, b.parts, b.ask = lock.Digest(), map[int]dispatch.Part{}, timer.Backoff{}
	}
	if !b.ask.Due(b.clock.Running, limits.Retry) {
		return
	}
	for _, agent := range b.it.roster.Agents {
		if _, held := b.parts[agent.Party.ID]; !held && lock.Head.Covers(agent.Party.ID) {
			b.out.Post(agent.Party, &message.GetByDigest{Digests: []pool.Hash{b.digest}})
		}
	}
}

// onPiece takes a region's part and stand-in, and the parts of its absent neighbours.
// The dispatch goes in the dispatch store once it is whole.
func (b *rebuilder) onPiece(region int, m *message.Piece) error {
	head := &m.Final.Head
	if _, held := b.parts[region]; held || head.Digest() != b.digest || head.Interval != b.it.number {
		return nil
	}
	roster, err := b.self.pool().Roster(head.Roster)
	if err != nil {
		return err
	}
	part, opened, err := m.Open(roster, region)
	if err != nil {
		return err
	}
	holding, err := dispatch.NewHolding(b.self.pool(), roster, b.chain.Head(), head.Absent)
	if err != nil {
		return err
	}
	if err := b.dispatchStore.PutStandIn(part.StandIn, &m.StandIn); err != nil {
		return err
	}
	if len(b.absence.allHeld(head.Absent)) < len(head.Absent) {
		return nil // their prices follow from their stand-ins, so the piece is asked for again while those are fetched
	}
	b.parts[region] = part
	for _, absent := range head.Absent {
		if o := opened[absent]; o != nil {
			held := b.absence.nextPart(holding, absent, &o.Boundary)
			held.Exchanges = o.Exchanges
			b.parts[absent] = held
		}
	}
	if len(b.parts) < len(roster.Agents) {
		return nil
	}
	content := &dispatch.Body{Head: *head}
	for _, agent := range roster.Agents {
		content.Parts = append(content.Parts, b.parts[agent.Party.ID])
	}
	if err := head.CheckParts(roster, content.Parts); err != nil {
		return err
	}
	b.dispatchStore.Put(content)
	return nil
}
