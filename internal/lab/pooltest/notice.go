package pooltest

import "tieline.dev/tieline/internal/protocol/signed"

// Notice is that of all the replicas for the next few intervals.
func (p *Pool) Notice(count uint64) *signed.Notice {
	r, last := p.Pool.Current(), p.Latest().Last()
	n := &signed.Notice{Lapse: signed.Lapse{Roster: r.Hash, First: last + 1, Last: last + count, Turn: r.FirstTurn}}
	n.InForce, n.Previous = p.Latest().InForce()
	for _, m := range r.Replicas {
		signature := p.Secret(m.Party).Sign(n.NoticeDigest())
		n.Signatures = append(n.Signatures, signed.Receipt{Replica: m.Party.ID, Signature: signature})
	}
	return n
}
