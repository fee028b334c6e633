package pooltest

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Notice is that of all the replicas for the next few intervals.
func (p *Pool) Notice(count uint64) *signed.Notice { return p.NoticeOf(p.Lapse(count, p.Turn(0))) }

// NoticeOf is the whole notice of a lapse.
func (p *Pool) NoticeOf(l signed.Lapse) *signed.Notice {
	return &signed.Notice{Lapse: l, Signatures: p.byEveryReplica(l.NoticeDigest())}
}

// Lapse is that of the next few intervals, in a turn.
func (p *Pool) Lapse(count, turn uint64) signed.Lapse {
	last := p.Latest().Last()
	l := signed.Lapse{Roster: p.Pool.Current().Hash, First: last + 1, Last: last + count, Turn: turn}
	l.InForce, l.Previous = p.Latest().InForce()
	return l
}

// Pledge is that of all the replicas.
func (p *Pool) Pledge(l signed.Lapse) *signed.Pledge {
	return &signed.Pledge{Lapse: l, Signatures: p.byEveryReplica(l.PledgeDigest())}
}

func (p *Pool) byEveryReplica(digest pool.Hash) (signatures []signed.Receipt) {
	for _, m := range p.Pool.Current().Replicas {
		signatures = append(signatures, signed.Receipt{Replica: m.Party.ID, Signature: p.Secret(m.Party).Sign(digest)})
	}
	return signatures
}
