package protocol

import (
	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/wire"
)

// The messages in this file pass between an agent and a replica. The link
// tells who sent them; they prove nothing to anyone else but for the signed
// things that they carry.

// A Share shows the replicas a header that the agent was sent, and signs it if
// the agent may.
type Share struct {
	Header Header
	Signed bool
	Share  bls.Share // on the header's digest, if Signed
	// Approved says that the header is final and that the agent has checked
	// its part of the dispatch. It is then ready to seal with Nonce.
	Approved bool
	Nonce    musig.PublicNonce
	Declined bool // its part failed that check
}

// A SealRequest asks an agent to seal a dispatch.
type SealRequest struct {
	Dispatch Hash
	Nonce    musig.PublicNonce // the agent's own
	Sum      musig.PublicNonce // of all the sealing agents' nonces
}

// A SealShare answers a SealRequest. Any replica can combine the shares.
type SealShare struct {
	SealRequest
	Share musig.Share
}

// A Pledge is an agent's share of Refusal.PledgeDigest.
type Pledge struct {
	Digest Hash
	Share  bls.Share
}

// A Standing says how far an agent has got. It is the first message on a link,
// and is repeated whenever the agent is kept waiting.
type Standing struct {
	Challenge uint64 // drawn at each start; a View must echo it
	Version   int    // of the roster
	Settled   uint64 // the newest interval whose outcome it holds

	Interval uint64 // the interval that it has open, or 0
	AgeMs    int64  // since it opened that interval
	Report   Hash   // its newest report
	Acted    uint64 // the newest round that it has answered

	Certificate *Certificate // the newest that it holds for that interval
}

// A View tells an agent where one replica stands. An agent believes what a
// majority's views agree on, so no one replica can make it follow, seal or
// pledge. A replica sends a view on each Standing, and when it changes.
type View struct {
	Challenge uint64
	Version   int
	Settled   uint64

	Term   uint64 // the Raft term
	Leader int    // 0 if it follows none
	// Holding is the dispatch that is committed in its log, or on its disk in
	// an entry of Term. If a majority says so in one term, it is committed.
	Holding Hash
	// Refusing is the committed refusal that it agrees with.
	Refusing *Refusal

	Resend bool // it lacks the agent's newest report
}

// A Notice tells an agent the newest outcome, and its own part of the dispatch
// in force.
type Notice struct {
	Latest  *Outcome // a summary
	InForce *Outcome // a summary; nil if there is none, or if it is Latest
	Part    *Part    // nil if that dispatch has none for the region
	Path    Path
}

// Dispatch is the summary of the dispatch in force, or nil.
func (n *Notice) Dispatch() *Outcome {
	if n.Latest.Saved() {
		return n.Latest
	}
	return n.InForce
}

// Amendments bring a party's roster up to date. Any party may send them.
type Amendments struct {
	List []*pool.Amendment
}

func (s *Share) Code(c *wire.Coder) {
	s.Header.Code(c)
	c.Bool(&s.Signed)
	if s.Signed {
		c.Fixed(s.Share[:])
	}
	c.Bool(&s.Approved)
	if s.Approved {
		c.Fixed(s.Nonce[:])
	}
	c.Bool(&s.Declined)
}

func (r *SealRequest) Code(c *wire.Coder) {
	r.Dispatch.Code(c)
	c.Fixed(r.Nonce[:])
	c.Fixed(r.Sum[:])
}

func (s *SealShare) Code(c *wire.Coder) {
	s.SealRequest.Code(c)
	c.Fixed(s.Share[:])
}

func (p *Pledge) Code(c *wire.Coder) {
	p.Digest.Code(c)
	c.Fixed(p.Share[:])
}

func (s *Standing) Code(c *wire.Coder) {
	wire.Uint(c, &s.Challenge)
	wire.Uint(c, &s.Version)
	wire.Uint(c, &s.Settled)
	wire.Uint(c, &s.Interval)
	wire.Uint(c, &s.AgeMs)
	s.Report.Code(c)
	wire.Uint(c, &s.Acted)
	wire.Optional(c, &s.Certificate)
}

func (v *View) Code(c *wire.Coder) {
	wire.Uint(c, &v.Challenge)
	wire.Uint(c, &v.Version)
	wire.Uint(c, &v.Settled)
	wire.Uint(c, &v.Term)
	wire.Uint(c, &v.Leader)
	v.Holding.Code(c)
	wire.Optional(c, &v.Refusing)
	c.Bool(&v.Resend)
}

func (n *Notice) Code(c *wire.Coder) {
	wire.Ref(c, &n.Latest)
	wire.Optional(c, &n.InForce)
	wire.Optional(c, &n.Part)
	n.Path.Code(c)
}

func (a *Amendments) Code(c *wire.Coder) {
	wire.Each(c, &a.List, maxAmendments, wire.Ref[pool.Amendment])
}
