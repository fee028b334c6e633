package agent

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The witnesses may never have had a round: they may have crashed, or its leader may have kept it from them.
// What the agents were sent is then the only trace of a lie, so they hand that back.

// denounce keeps the first false part that a leader has signed for the region, and shows it to the replicas.
func (a *Agent) denounce(roster *pool.Roster, f *message.Final) {
	kept := &a.inbox.falseParts[f.Header.Leader]
	for i := range f.Inclusions {
		own := &f.Inclusions[i]
		if own.Leaf.Region != a.self.ID || *kept != nil {
			continue
		}
		x := &signed.Excerpt{Header: f.Header, Part: &signed.PartExcerpt{Head: f.Head, Leaf: own.Leaf, Outputs: f.Outputs, Boundary: own.Boundary, Path: own.Path}}
		if _, err := signed.ProvePart(x).Flaw(roster); err == nil {
			*kept = x
			for _, m := range roster.Replicas {
				a.line.handBack(x, m.Party)
			}
		}
		return
	}
}

// handBackAll is for a replica on a new link.
func (l *line) handBackAll(in *inbox, to pool.Party) {
	for _, x := range in.falseParts {
		if x != nil {
			l.handBack(x, to)
		}
	}
	for _, d := range slices.Concat(in.deliveries[:]...) {
		l.handBackSlice(d, to)
	}
}

// handBackAsked is for a witness that has asked for a round by its header's digest.
func (l *line) handBackAsked(in *inbox, id int, m *message.GetByDigest) {
	if len(m.Digests) != 1 {
		return
	}
	if d := in.find(m.Digests[0]); d != nil && l.replicas[id].excerpt.Due(l.clock.Running, limits.IdleHeartbeat) {
		l.handBackSlice(d, pool.Replica(id))
	}
}

func (l *line) handBackSlice(d *delivery, to pool.Party) {
	if d.update == nil || d.certified || d.update.Slice.Disclose {
		return
	}
	if x := d.update.Excerpt(); x.Light() {
		l.handBack(x, to)
	}
}

func (l *line) handBack(x *signed.Excerpt, to pool.Party) {
	if x.Header.Roster == l.roster().Hash && x.Header.Leader != to.ID {
		l.out.Post(to, x)
	}
}
