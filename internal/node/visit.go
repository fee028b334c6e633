package node

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/transport"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Amendments usually travel over links. But links are pinned to the keys in the roster,
// so two parties cannot link if one of them has missed an amendment that changed the
// other's key. The one that dials then visits the other, and whichever is ahead sends
// its amendments. That needs no trust in the peer, because an amendment is taken only
// with the consents of the roster before it. A party that does not know the pool's format
// learns of the switch in the same way, so no format may change what a visit carries up to there.

// A visitor makes the visits to one replica.
type visitor struct {
	*links
	replica pool.Party
	address string
	count   int
	last    time.Time
}

// after makes a visit if a dial has failed over a key. expected is the replica's.
func (v *visitor) after(ctx context.Context, failure error, expected transport.Key) {
	if wrong, ok := errors.AsType[*transport.WrongKeyError](failure); ok {
		expected = wrong.Shown
	} else if !errors.Is(failure, transport.ErrRefused) {
		return
	}
	if time.Since(v.last) < visitEvery {
		return
	}
	// The replica may know this party by a newer key than its roster lists, or an older.
	self := v.keys.anyLink(v.count)
	v.count++
	// Anyone could be at the address, so it gets no more room than an amendment takes.
	lim := limitsFrom(pool.AgentRole, v.self.Role)
	lim.Network = v.network
	lim.MaxFrameBytes = message.LimitOf(v.pool.Load().Current(), message.Encode(new(message.Amendments))[0], v.replica).Bytes
	if raw, err := transport.Visit(ctx, v.address, self, expected, lim); err == nil {
		v.compareRosters(ctx, raw, v.replica)
	}
	v.last = time.Now()
}

const versionBytes = 4

// compareRosters is what both ends of a visit do. Each sends its roster's version as
// 4 bytes, big-endian. The one that is ahead then sends a frame for each amendment
// that the other lacks, and the other hangs up.
func (ls *links) compareRosters(ctx context.Context, raw *transport.Link, peer pool.Party) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	context.AfterFunc(ctx, raw.Close)

	known := ls.pool.Load().Eventually()
	raw.Send(binary.BigEndian.AppendUint32(nil, uint32(known.Current().Version)))
	frame, err := raw.Receive()
	if err != nil {
		return
	}
	if len(frame) != versionBytes {
		if !peer.IsReplica() {
			ls.relayRollCall(ctx, raw, peer, frame)
		}
		return
	}
	theirs := int(binary.BigEndian.Uint32(frame))
	ls.noteVersion(raw.Peer(), theirs)
	// Strangers are not told who is in the pool.
	if theirs < known.Current().Version && everListed(known, peer, raw.Peer()) {
		lacked := ls.briefings.due(peer, known, theirs)
		if lacked == nil {
			return
		}
		for _, a := range pool.ReadableBy(raw.Program().Format, lacked.List) {
			raw.Send(message.Encode(&message.Amendments{List: []*pool.Amendment{a}}))
		}
		_, _ = raw.Receive() // closing now would drop what is still queued
	}
	for known != nil && known.Current().Version < theirs {
		known = ls.takeAmendment(ctx, raw, peer, known)
	}
}

// briefings pace the amendments that each party is sent in visits.
type briefings struct {
	mu    sync.Mutex
	began time.Time
	of    map[pool.Party]*message.Briefing
}

func (b *briefings) due(peer pool.Party, p *pool.Pool, version int) *message.Amendments {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.of == nil {
		b.of, b.began = map[pool.Party]*message.Briefing{}, time.Now()
	}
	if b.of[peer] == nil {
		b.of[peer] = new(message.Briefing)
	}
	return b.of[peer].Due(time.Since(b.began), p, version)
}

// takeAmendment passes a visit's next amendment to the loop, and returns the pool that
// it makes. If none comes that is genuine and new, it returns nil.
func (ls *links) takeAmendment(ctx context.Context, raw *transport.Link, peer pool.Party, known *pool.Pool) *pool.Pool {
	frame, err := raw.Receive()
	if err != nil {
		return nil
	}
	m, _ := message.Read(known.Current(), frame, peer, ls.self.Role)
	news, ok := m.(*message.Amendments)
	if !ok || len(news.List) != 1 {
		return nil
	}
	amended, err := known.Amend(news.List...)
	if ls.leftBehind(err) || err != nil || amended.Current() == known.Current() {
		return nil
	}
	from := ls.inbox.sender(peer, weight(peer, known.Current()))
	if !from.reserve(ctx, 1) {
		return nil
	}
	from.put(arrival{link: &link{Link: raw, party: peer}, message: news, credits: 1, visit: true})
	return amended
}

// everListed reports whether some version of the roster gave a party this link key.
func everListed(p *pool.Pool, party pool.Party, key transport.Key) bool {
	holds := func(m *pool.Member) bool {
		if party.IsStandby() {
			return m.Party == party.Member() && m.Standby != nil && m.Standby.Link == key
		}
		return m.Party == party && m.Keys.Link == key
	}
	return slices.ContainsFunc(p.Founding.Members, holds) ||
		slices.ContainsFunc(p.Amendments, func(a *pool.Amendment) bool { return slices.ContainsFunc(a.Enrol, holds) })
}
