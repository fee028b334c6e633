package vault

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A gossiper sends each peer the notes and inventories that it lacks. It falls silent once the peer has them.
type gossiper struct {
	cfg     *Config
	out     *Output
	desks   *desks
	settler *settler
	peers   []*peer
	ownTick uint64 // as of the last step
}

type peer struct {
	party pool.Party
	// These are what it last said, and that with what it has been sent since.
	said, sent holdings
	heard      bool // since the link came up, and under this roster
	asks       bool

	// matched says that the replica has had all the notes that the peer listed under this roster,
	// and sure that the peer was not refilling then.
	matched, sure bool

	looked pace
	repeat backoff
}

type holdings struct {
	rows  map[int]Row
	ticks Ticks
}

func holdingsOf(rows []Row, ticks Ticks) holdings {
	h := holdings{make(map[int]Row, len(rows)), ticks}
	for _, r := range rows {
		h.rows[r.Region] = r
	}
	return h
}

func (h holdings) lacks(r Row) bool { return !h.rows[r.Region].covers(r) }

func newGossiper(cfg *Config, out *Output, desks *desks, settler *settler, self int) *gossiper {
	g := &gossiper{cfg: cfg, out: out, desks: desks, settler: settler}
	for _, id := range cfg.Replicas {
		if id != self {
			g.peers = append(g.peers, &peer{party: pool.Replica(id)})
		}
	}
	return g
}

func (g *gossiper) parties() (all []pool.Party) {
	for _, p := range g.peers {
		all = append(all, p.party)
	}
	return all
}

func (g *gossiper) amend() {
	for _, p := range g.peers {
		*p = peer{party: p.party, said: p.said, sent: p.said}
	}
}

func (g *gossiper) connected(party pool.Party) {
	if i := slices.Index(g.parties(), party); i >= 0 {
		p := g.peers[i]
		p.heard, p.looked, p.repeat = false, pace{}, backoff{}
	}
}

func (g *gossiper) onGossip(from pool.Party, m *Gossip) {
	i := slices.Index(g.parties(), from)
	if i < 0 {
		return
	}
	for _, n := range m.Notes {
		if d := g.desks.member(n.Region); d != nil && d.takeNote(n) {
			return // a liar could go on for hundreds; a peer that has a later roster will send the rest again
		}
	}
	for j := range m.Inventories {
		g.settler.hold(&m.Inventories[j])
	}
	g.settler.urged = g.settler.urged || m.Waits
	p := g.peers[i]
	p.said = holdingsOf(m.Rows, m.Marks.ticks())
	p.sent = p.said
	p.asks = p.asks || m.Asks
	p.heard = m.Marks.Version == g.cfg.Version
	if p.heard && g.desks.cover(m.Rows, g.cfg.Version) {
		p.matched, p.sure = true, p.sure || !m.Refilling
	}
}

// step sends an inventory of the replica's own at once, since writers wait for it, and another's within a beat.
// Notes alone can wait, since their agents have sent them to the peer too.
func (g *gossiper) step(now time.Time) {
	held, waits := g.settler.held(), g.settler.waits(now)
	listed := held[g.settler.self] != g.ownTick
	g.ownTick = held[g.settler.self]
	for _, p := range g.peers {
		if !p.looked.due(now, g.cfg.Beat) && !listed {
			continue
		}
		rows := g.desks.rows()
		behind := !p.said.ticks.covers(held) || slices.ContainsFunc(rows, p.said.lacks)
		known := p.heard && p.matched
		if known && !behind && !waits {
			p.repeat.reset(now)
		}
		asks := p.repeat.due(now, g.cfg.Beat, urgentBeats)
		if asks {
			p.sent = p.said
		}
		if asks || p.asks || !p.sent.ticks.covers(held) {
			g.send(p, &Gossip{Rows: rows, Marks: marksOf(g.cfg.Version, held), Asks: asks, Waits: waits})
		}
	}
}

func (g *gossiper) send(p *peer, m *Gossip) {
	m.Refilling = g.settler.refilling()
	for _, r := range m.Rows {
		if p.sent.lacks(r) {
			m.Notes = append(m.Notes, g.desks.byRegion[r.Region].notes()...)
		}
	}
	for i, v := range g.settler.inventories {
		if v.Tick > p.sent.ticks[i] {
			m.Inventories = append(m.Inventories, v)
		}
	}
	p.sent, p.asks = holdingsOf(m.Rows, m.Marks.ticks()), false
	g.out.post(p.party, m)
}
