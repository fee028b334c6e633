package protocol

import (
	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/wire"
)

// The messages in this file pass between replicas only.

// A Status is a replica's heartbeat to the others.
type Status struct {
	Version  int
	HeldBack bool // it has restarted, and is still catching up
	Settled  uint64
	Barred   []pool.Party

	Term                uint64 // the Raft term
	Backs               int    // whom it follows, or else voted for, in Term
	Leads               bool
	LastIndex, LastTerm uint64 // of its Raft log

	// A refusal without pledges takes three steps, each once all replicas have
	// shown the one before: Refusing, Resolved, and the receipt. So nobody
	// signs it while another replica may still sign the dispatch.
	Refusing Hash
	Resolved bool
	Wavering uint64 // an interval whose dispatch it would sign for after all
	Voted    uint64 // the newest interval that it may have signed a receipt for

	// A replica answers a new Probe at once, with that number as its Echo. The
	// asker then knows that the status is newer than the read that it serves.
	Probe, Echo uint64
	// MyMs is the sender's own clock. YourMs is the last MyMs that it got from the
	// receiver, plus the time since, which lets the receiver time the round trip.
	MyMs, YourMs int64
}

// Raft carries one message of the Raft library, in that library's encoding.
type Raft struct {
	Data []byte
}

// An Entry is what the leader puts through Raft: how it means to end an
// interval. It holds either a certified final round or a refusal.
type Entry struct {
	Round       *Round
	Certificate *Certificate

	Refusal *Refusal
	// An infeasible interval comes with what shows it, for witnesses to check.
	Inputs Inputs
	Cause  *admm.Infeasible
}

// A Need asks for materials by digest. The answer is a Materials.
type Need struct {
	Digests []Hash
}

// A Lack asks the witnesses for agents' answers that have not reached the
// leader. They send reports as Materials, and the rest as a Relay.
type Lack struct {
	Interval uint64
	Want     Want
	Round    uint64 // that the reports or approvals must answer
	Regions  []int  // sorted
}

// A Want is a kind of answer.
type Want uint8

const (
	WantReports Want = iota
	WantApprovals
	WantSealShares
)

// A Relay passes on answers that agents sent to a witness.
type Relay struct {
	Answers []Relayed
}

// Relayed is one agent's approval of the final round, or its share of the seal.
type Relayed struct {
	Region    int
	Approval  *Share
	SealShare *SealShare
}

// A Fetch asks for history from an interval on. The answer is a Records.
type Fetch struct {
	From   uint64
	Repair bool // only that interval, to replace a damaged record
}

// Records are consecutive entries of a ledger.
type Records struct {
	Repair  bool
	Records []*Record
}

// A Challenge asks a replica for all that it has promised. One that has just
// started cannot tell whether its disk is old, so it asks the others.
type Challenge struct {
	Nonce uint64
}

// An Answer meets a Challenge. A replica that is held back answers too.
type Answer struct {
	Nonce    uint64
	HeldBack bool
	Founded  bool // its disk has been part of this pool
	Leads    bool
	Log      []byte   // its Raft state and log
	Latest   *Outcome // a summary of its newest settled outcome
	Vote     *Outcome // what it has signed but not seen settled
}

func (s *Status) Code(c *wire.Coder) {
	wire.Uint(c, &s.Version)
	c.Bool(&s.HeldBack)
	wire.Uint(c, &s.Settled)
	wire.List(c, &s.Barred, pool.MaxAgents)
	wire.Uint(c, &s.Term)
	wire.Uint(c, &s.Backs)
	c.Bool(&s.Leads)
	wire.Uint(c, &s.LastIndex)
	wire.Uint(c, &s.LastTerm)
	s.Refusing.Code(c)
	c.Bool(&s.Resolved)
	wire.Uint(c, &s.Wavering)
	wire.Uint(c, &s.Voted)
	wire.Uint(c, &s.Probe)
	wire.Uint(c, &s.Echo)
	wire.Uint(c, &s.MyMs)
	wire.Uint(c, &s.YourMs)
}

func (r *Raft) Code(c *wire.Coder) { c.Bytes(&r.Data) }

func (e *Entry) Code(c *wire.Coder) {
	wire.Optional(c, &e.Round)
	if e.Round != nil {
		wire.Ref(c, &e.Certificate)
		return
	}
	wire.Ref(c, &e.Refusal)
	e.Inputs.Code(c)
	wire.Optional(c, &e.Cause)
}

func (n *Need) Code(c *wire.Coder) { wire.List(c, &n.Digests, maxBlobs) }

func (l *Lack) Code(c *wire.Coder) {
	wire.Uint(c, &l.Interval)
	wire.Uint(c, &l.Want)
	wire.Uint(c, &l.Round)
	wire.Each(c, &l.Regions, pool.MaxAgents, wire.Uint[int])
}

func (r *Relay) Code(c *wire.Coder) { wire.List(c, &r.Answers, pool.MaxAgents) }

func (r *Relayed) Code(c *wire.Coder) {
	wire.Uint(c, &r.Region)
	wire.Optional(c, &r.Approval)
	wire.Optional(c, &r.SealShare)
}

func (f *Fetch) Code(c *wire.Coder) {
	wire.Uint(c, &f.From)
	c.Bool(&f.Repair)
}

func (r *Records) Code(c *wire.Coder) {
	c.Bool(&r.Repair)
	wire.Each(c, &r.Records, FetchRecords, wire.Ref[Record])
}

func (ch *Challenge) Code(c *wire.Coder) { wire.Uint(c, &ch.Nonce) }

func (a *Answer) Code(c *wire.Coder) {
	wire.Uint(c, &a.Nonce)
	c.Bool(&a.HeldBack)
	c.Bool(&a.Founded)
	c.Bool(&a.Leads)
	c.Bytes(&a.Log)
	wire.Optional(c, &a.Latest)
	wire.Optional(c, &a.Vote)
}
