package message

import (
	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// The messages in this file pass between an agent and a replica. The link
// tells who sent them; they prove nothing to anyone else but for the signed
// things that they carry.

// A Share shows the replicas a header that the agent was sent, and signs it if
// the agent may. A witness sends one with only a header, for an agent to compare with those that it holds.
type Share struct {
	Header signed.Header
	Signed bool
	Share  bls.Share // on the header's digest, if Signed

	// An agent that a new dispatch covers checks its own part, and then either
	// gives its share of the seal or declines. If regions are absent, it first
	// says that it is auditing some.
	Auditing bool
	Sealed   bool
	Seal     musig.Share
	Declined bool
}

// A Vouch tells an agent that the witness which sends it has checked and signed a final round. An agent signs
// for a new outcome only after a majority of the replicas, so a retired key finds no certificate to complete.
// The signature itself stays with the witness until the agents have had their grace to show another header.
type Vouch struct {
	Header pool.Hash
}

// An AgentStatus says how far an agent has got. It is the first message on a link,
// answers a probe or a new turn, announces a large report, and is repeated while the agent is kept waiting.
type AgentStatus struct {
	signed.Progress
	Challenge uint64 // drawn at each start; zero once the agent has caught up: see Blank
	Echo      uint64 // the newest Probe of the replica that this is sent to
	ClockMs   int64  // what the agent's clock shows, since 1970

	// These are of the oldest interval that is not committed.
	Signed    uint64    // the agent signs only later rounds than this
	Certified uint64    // the newest round whose certificate it holds
	Shown     pool.Hash // the last header that it showed
	Bound     bool      // it has confirmed a dispatch, and is still locked on it
	Noticed   uint64    // the last interval of the notice that it holds, or 0

	Interval    uint64    // the interval that it has open, or 0
	AgeMs       int64     // since it opened that interval, by its running time: a leap of its clock must not age the interval
	Report      pool.Hash // its newest report
	ReportBytes int       // the size of that: see limits.Large
	LineMbitS   int       // the rate of its line, or 0 if it is not told: see limits.PassedOn
	Acted       uint64    // it acts only on later rounds than this

	// Withdraws ends the sending of the last report, which the replica has got another
	// way (see StatusToAgent.HasReport), or which a certified round has used.
	Withdraws bool
	// LacksStarts asks for the FormerParts, without which the agent opens no interval.
	LacksStarts bool
	// Skeletons are those that it holds: see Survey.
	Skeletons []pool.Hash
	// Preparing says that it has yet to study the newest of those, or is writing to its vault between intervals.
	Preparing bool

	// These are for a region with a standby.
	Seated bool   // the agent is the standby, and holds an outcome that seats it
	Run    uint64 // in which it claims or speaks, or 0 while it follows
}

// Blank reports whether the agent knows that it may have forgotten its votes, and has yet to catch up.
// It shows that by an even Challenge.
func (s *AgentStatus) Blank() bool { return s.Challenge != 0 && s.Challenge%2 == 0 }

// A StatusToAgent tells an agent where one replica stands. A replica sends one when it
// wants something of the agent, or to let in an agent that has just started.
type StatusToAgent struct {
	signed.Progress
	// Challenge repeats the agent's own, once the replica has made a probe since
	// it heard that number. Progress then covers all that was committed or locked
	// before the agent started.
	Challenge uint64
	Probe     uint64 // a new number asks for an AgentStatus at once
	// ClockMs is the replica's time, for an agent whose own is behind by more than the patience. Otherwise it is zero.
	ClockMs int64

	LacksReport bool
	LacksVotes  bool // the agent's shares, certificates or confirmation
	// HasReport, unless it is nil, names a large report that the replica has asked for,
	// and has meanwhile got in another way.
	HasReport *pool.Hash
	// Incarnation and BornMs are those of the agent's newest report that the replica holds, or zero.
	// An agent whose clock has gone back learns from them how to date a later incarnation.
	Incarnation, BornMs uint64
}

// A Decision tells an agent the newest outcome, and its own part of the dispatch
// in force.
type Decision struct {
	Latest  *signed.Outcome // a summary
	InForce *signed.Outcome // a summary; nil if there is none, or if it is Latest
	// Part is nil if that dispatch has none for the region. A leader also leaves it out for an agent that has just sealed it.
	Part *dispatch.Part
	Path dispatch.Path
}

// Dispatch is the summary of the dispatch in force, or nil.
func (n *Decision) Dispatch() *signed.Outcome {
	if n.Latest.Saved() {
		return n.Latest
	}
	return n.InForce
}

// A FormerPart is another region's part of the dispatch in force. It is for an agent to which an amendment has
// since given some of that region's generators, and which must know where they start: see pool.Roster.FormerOwners.
type FormerPart struct {
	Interval uint64 // the oldest that is not committed
	Part     dispatch.Part
	Path     dispatch.Path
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
	c.Bool(&s.Sealed)
	if s.Sealed {
		c.Fixed(s.Seal[:])
	}
	c.Bool(&s.Declined)
	c.Bool(&s.Auditing)
}

func (v *Vouch) Code(c *wire.Coder) { v.Header.Code(c) }

func (s *AgentStatus) Code(c *wire.Coder) {
	s.Progress.Code(c)
	wire.Uint(c, &s.Challenge)
	wire.Uint(c, &s.Echo)
	wire.Uint(c, &s.ClockMs)
	wire.Uint(c, &s.Signed)
	wire.Uint(c, &s.Certified)
	s.Shown.Code(c)
	c.Bool(&s.Bound)
	wire.Uint(c, &s.Noticed)
	wire.Uint(c, &s.Interval)
	wire.Uint(c, &s.AgeMs)
	s.Report.Code(c)
	wire.Uint(c, &s.ReportBytes)
	wire.Uint(c, &s.LineMbitS)
	wire.Uint(c, &s.Acted)
	c.Bool(&s.Withdraws)
	hasRun := s.Run != 0
	c.Flags(&s.LacksStarts, &s.Preparing, &s.Seated, &hasRun)
	if hasRun {
		wire.Uint(c, &s.Run)
	}
	if hasRun && s.Run == 0 {
		c.Fail("a run of 0 is not left out")
	}
	wire.List(c, &s.Skeletons, limits.SkeletonsHeld)
}

func (v *StatusToAgent) Code(c *wire.Coder) {
	v.Progress.Code(c)
	wire.Uint(c, &v.Challenge)
	wire.Uint(c, &v.Probe)
	wire.Uint(c, &v.ClockMs)
	c.Bool(&v.LacksReport)
	c.Bool(&v.LacksVotes)
	wire.Optional(c, &v.HasReport)
	wire.Uint(c, &v.Incarnation)
	wire.Uint(c, &v.BornMs)
}

func (n *Decision) Code(c *wire.Coder) {
	wire.Ref(c, &n.Latest)
	wire.Optional(c, &n.InForce)
	wire.Optional(c, &n.Part)
	n.Path.Code(c)
}

func (f *FormerPart) Code(c *wire.Coder) {
	wire.Uint(c, &f.Interval)
	f.Part.Code(c)
	f.Path.Code(c)
}

func (a *Amendments) Code(c *wire.Coder) {
	wire.Each(c, &a.List, limits.MaxAmendments, wire.Ref[pool.Amendment])
}
