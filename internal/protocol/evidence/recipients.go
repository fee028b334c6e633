package evidence

import (
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// NoteRecipients adds to each incident that is not yet in the ledger the agents'
// signatures on its headers, as far as find knows the header. Record then stores them.
func (d *Store) NoteRecipients(find func(header pool.Hash) *signed.Recipients) {
	for _, f := range d.cases {
		if f.recorded != 0 {
			continue
		}
		for i, h := range f.Proof.Told() {
			if found := find(h.Digest()); found != nil {
				f.Recipients[i], _ = found.With(&f.Recipients[i])
			}
		}
	}
}

// An Exchange is what a replica and one peer have told each other of the recipients. It tells the peer once on each link,
// so a new disk gets them all back. It hears the peer once on each header, so a liar cannot have signatures checked without end.
// The zero Exchange is ready to use.
type Exchange struct {
	sent  map[pool.Key]bool
	heard map[pool.Hash]bool // by header
}

// Reconnect is called when the link to the peer comes up.
func (x *Exchange) Reconnect() { clear(x.sent) }

// Tell returns the recipients that a peer has yet to be sent, of the proofs that its status shows it to hold.
func (d *Store) Tell(x *Exchange, status *message.ReplicaStatus) (list []*message.Told) {
	if x.sent == nil {
		x.sent = map[pool.Key]bool{}
	}
	for _, f := range d.cases {
		if f.recorded == 0 || x.sent[f.key] || !d.heldBy(status, f) {
			continue
		}
		x.sent[f.key] = true
		for i, h := range f.Proof.Told() {
			if rs := f.Recipients[i]; rs.Aggregate != nil || len(rs.Shares) > 0 {
				list = append(list, &message.Told{Header: h.Digest(), Recipients: rs})
			}
		}
	}
	return list
}

// Hear stores the genuine signatures that a peer has on a header of one of the proofs.
func (d *Store) Hear(x *Exchange, p *pool.Pool, m *message.Told, out *machine.Output) {
	if x.heard == nil {
		x.heard = map[pool.Hash]bool{}
	}
	for _, f := range d.cases {
		for i, h := range f.Proof.Told() {
			if x.heard[m.Header] || h.Digest() != m.Header {
				continue
			}
			x.heard[m.Header] = true
			if _, more := f.Recipients[i].With(&m.Recipients); more {
				f.Recipients[i], _ = f.Recipients[i].With(new(m.Recipients.Genuine(p, &h)))
				out.Put(storeKey(notesPrefix, f.key), f)
			}
		}
	}
}
