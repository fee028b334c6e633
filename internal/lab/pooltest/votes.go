package pooltest

import (
	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The methods in this file sign under the roster in force, and add nothing to
// the pool's history. They sign whatever they are asked to, however wrong.

// Aggregate is the signature of the first count agents on a digest.
func (p *Pool) Aggregate(digest pool.Hash, count int) *signed.Aggregate {
	r, shares := p.Pool.Current(), map[int]bls.Share{}
	for i, m := range r.Agents[:count] {
		shares[i] = p.Secret(m.Party).Round.Sign(digest[:])
	}
	signature, signers, _ := must(r.RoundGroup()).Aggregate(digest[:], shares)
	return &signed.Aggregate{Signers: signers, Signature: signature}
}

// Seal is the joint signature on a dispatch of all the agents that it covers.
func (p *Pool) Seal(head *dispatch.Head) pool.Signature {
	r, digest := p.Pool.Current(), head.Digest()
	group := must(r.SealGroup(head.Absent))
	var keys []*musig.SecretKey
	var secrets []*musig.SecretNonce
	var nonces []musig.PublicNonce
	for _, m := range r.Agents {
		if key := p.Secret(m.Party).Seal; head.Covers(m.Party.ID) {
			nonce := must(musig.NewNonce(p.random, key))
			keys, secrets, nonces = append(keys, key), append(secrets, nonce), append(nonces, nonce.Public())
		}
	}
	sum := must(musig.SumNonces(nonces))
	shares := make([]musig.Share, len(keys))
	for i, key := range keys {
		shares[i] = must(group.Sign(key, secrets[i], sum, digest[:]))
	}
	return pool.Signature(must(group.Combine(sum, digest[:], shares)))
}

// Header is the final round in which a ballot's leader puts an outcome forward.
func (p *Pool) Header(o *signed.Outcome, b signed.Ballot) signed.Header {
	r := p.Pool.Current()
	first, _ := o.Span()
	h := signed.Header{
		Roster: r.Hash, Interval: first, Turn: b.Turn, Round: b.Round, Leader: signed.LeaderOf(r, b.Turn),
		Final: true, Refuses: !o.Saved(), Previous: o.Previous(), Update: o.Digest(),
		Parent: pool.Digest("parent", &b), // no other round's
	}
	h.Sign(p.Secret(pool.Replica(h.Leader)))
	return h
}

// Certify has a header signed by the first so many agents, who may be none, and
// countersigned by the witnesses.
func (p *Pool) Certify(h signed.Header, agents int, witnesses ...int) *signed.Certificate {
	cert := &signed.Certificate{Header: h}
	if agents > 0 {
		cert.Agents = p.Aggregate(h.Digest(), agents)
	}
	for _, id := range witnesses {
		cert.Witnesses = append(cert.Witnesses, *signed.Countersign(h.Digest(), id, p.Secret(pool.Replica(id))))
	}
	return cert
}

// Lock has an outcome certified in a ballot, by a quorum of the agents and the
// replica that follows the leader.
func (p *Pool) Lock(o *signed.Outcome, b signed.Ballot) *signed.Lock {
	r := p.Pool.Current()
	cert := p.Certify(p.Header(o, b), r.Quorum(), signed.LeaderOf(r, b.Turn+1))
	return &signed.Lock{Certificate: *cert, Head: o.Head, Seal: o.Seal, Refusal: o.Refusal}
}

// Receipts are those of some replicas for a lock, by their keys in force.
func (p *Pool) Receipts(l *signed.Lock, replicas ...int) *signed.Receipts {
	o := l.Outcome()
	for _, id := range replicas {
		o.AddReceipt(signed.NewReceipt(o, id, p.Secret(pool.Replica(id))))
	}
	return &signed.Receipts{Digest: o.ConfirmationDigest(), List: o.Receipts}
}

// Confirm returns a copy of an outcome that is confirmed in a ballot by the
// first so many agents, who may be none, and by the replicas.
func (p *Pool) Confirm(outcome *signed.Outcome, b signed.Ballot, agents int, replicas ...int) *signed.Outcome {
	o := *outcome
	o.Voters, o.Ballot, o.Confirmed, o.Receipts = p.Pool.Current().Hash, b, nil, nil
	if agents > 0 {
		o.Confirmed = p.Aggregate(o.ConfirmationDigest(), agents)
	}
	for _, id := range replicas {
		o.AddReceipt(signed.NewReceipt(&o, id, p.Secret(pool.Replica(id))))
	}
	return &o
}
