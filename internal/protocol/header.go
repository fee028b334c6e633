package protocol

import (
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/wire"
)

// A Header is the leader's signed commitment to one round. Every agent must
// get the same one; two for one round are proof of a lie.
type Header struct {
	Roster   Hash // the pool, and its version in force
	Interval uint64
	Term     Term
	Round    uint64 // from 1, rising through the interval whoever leads
	Leader   int
	Final    bool // the round carries the dispatch

	Previous Hash // the last saved dispatch
	Parent   Hash // the header of the interval's last certified round
	Inputs   Hash // the reports and stand-ins used; if Final, also the endorsements
	Update   Hash // the root of the slices; if Final, the dispatch's digest

	Signature pool.Signature
}

// A Term is one replica's spell as leader: its Raft term, followed by 24 bits
// that the replica draws at each start. A leader whose disk was rolled back,
// and that a liar then helps to win the same Raft term again, thus does not
// sign a second header for a term that it has forgotten.
type Term uint64

const termSaltBits = 24

// NewTerm joins a Raft term and a replica's salt.
func NewTerm(raftTerm, salt uint64) Term {
	return Term(raftTerm<<termSaltBits | salt&(1<<termSaltBits-1))
}

// Raft is the Raft term within t.
func (t Term) Raft() uint64 { return uint64(t) >> termSaltBits }

// Digest is what the leader signs, and the agents after it.
func (h *Header) Digest() Hash { return pool.Digest("header", pool.Fields(h.codeSigned)) }

// Sign signs h as its leader.
func (h *Header) Sign(secret *pool.Secret) { h.Signature = secret.Sign(h.Digest()) }

// Verify checks the leader's signature.
func (h *Header) Verify(r *pool.Roster) error {
	leader := r.Member(pool.Replica(h.Leader))
	if h.Roster != r.Hash || leader == nil || h.Round == 0 {
		return errors.New("the header is not from a replica of this roster")
	}
	return r.Once(pool.Digest("check/header", h), func() error {
		if !leader.Keys.Message.Verify(h.Digest(), h.Signature) {
			return fmt.Errorf("the header's signature is not %s's", leader.Party)
		}
		return nil
	})
}

// A Slot is a place for which an honest replica signs one header at most.
type Slot struct {
	Roster   Hash
	Interval uint64
	Term     Term
	Round    uint64
	Leader   int
}

// Slot is the place that h fills.
func (h *Header) Slot() Slot { return Slot{h.Roster, h.Interval, h.Term, h.Round, h.Leader} }

func (h *Header) codeSigned(c *wire.Coder) {
	h.Roster.Code(c)
	wire.Uint(c, &h.Interval)
	wire.Uint(c, &h.Term)
	wire.Uint(c, &h.Round)
	wire.Uint(c, &h.Leader)
	c.Bool(&h.Final)
	h.Previous.Code(c)
	h.Parent.Code(c)
	h.Inputs.Code(c)
	h.Update.Code(c)
}

func (h *Header) Code(c *wire.Coder) {
	h.codeSigned(c)
	h.Signature.Code(c)
}

// A Countersignature is a witness's word that it has checked a round, and that
// no agent has shown it another header for that round.
type Countersignature struct {
	Header    Hash
	Witness   int
	Signature pool.Signature
}

// Countersign vouches for the header with this digest.
func Countersign(header Hash, witness int, secret *pool.Secret) *Countersignature {
	return &Countersignature{header, witness, secret.Sign(pool.Digest("countersignature", &header))}
}

// Verify checks the witness's signature.
func (s *Countersignature) Verify(r *pool.Roster) error {
	m := r.Member(pool.Replica(s.Witness))
	if m == nil || !m.Keys.Message.Verify(pool.Digest("countersignature", &s.Header), s.Signature) {
		return fmt.Errorf("the countersignature is not replica-%d's", s.Witness)
	}
	return nil
}

func (s *Countersignature) Code(c *wire.Coder) {
	s.Header.Code(c)
	wire.Uint(c, &s.Witness)
	s.Signature.Code(c)
}

// An Aggregate is one BLS signature by the agents whose bits are set.
type Aggregate struct {
	Signers   bls.Bitmap
	Signature bls.Signature
}

// Verify checks that a quorum of the roster's agents signed the digest.
func (a *Aggregate) Verify(r *pool.Roster, digest Hash) error {
	if a.Signers.Count() < r.Quorum() {
		return fmt.Errorf("%d agents signed, and %d must", a.Signers.Count(), r.Quorum())
	}
	group, err := r.RoundGroup()
	if err != nil {
		return err
	}
	return group.Verify(digest[:], a.Signers, a.Signature)
}

func (a *Aggregate) Code(c *wire.Coder) {
	c.Bytes((*[]byte)(&a.Signers))
	c.Fixed(a.Signature[:])
}

// A Certificate shows that a quorum of agents were sent one header, and that a
// majority of replicas stand behind it: the leader and enough witnesses. Many
// certificates are valid for a header, so compare headers, never certificates.
type Certificate struct {
	Header    Header
	Agents    Aggregate
	Witnesses []Countersignature // sorted by witness
}

// Verify checks every signature, and that there are enough of them.
func (cert *Certificate) Verify(r *pool.Roster) error {
	return r.Once(pool.Digest("check/certificate", cert), func() error {
		if err := cert.Header.Verify(r); err != nil {
			return err
		}
		if 1+len(cert.Witnesses) < r.Majority() {
			return errors.New("the certificate lacks a majority of replicas")
		}
		digest := cert.Header.Digest()
		for i, s := range cert.Witnesses {
			if s.Header != digest || s.Witness == cert.Header.Leader || i > 0 && s.Witness <= cert.Witnesses[i-1].Witness {
				return errors.New("a countersignature is repeated, or is for another header")
			}
			if err := s.Verify(r); err != nil {
				return err
			}
		}
		return cert.Agents.Verify(r, digest)
	})
}

func (cert *Certificate) Code(c *wire.Coder) {
	cert.Header.Code(c)
	cert.Agents.Code(c)
	wire.List(c, &cert.Witnesses, pool.MaxReplicas)
}
