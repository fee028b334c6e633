package coordinator

import (
	"time"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/probe"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/turn"
	"tieline.dev/tieline/internal/timer"
)

// state is what the roles of a replica share.
type state struct {
	self   pool.Party
	pool   *pool.Pool
	signer *signer.Replica
	ledger history.Ledger
	clock  timer.Clock
	out    Output

	// These last from one start to the next.
	chain   *history.Chain
	shelf   *history.Shelf
	docket  *evidence.Docket
	turns   *turn.Tracker
	finding finding

	headers    protocol.Archive
	prober     *probe.Prober
	rejoinedAt time.Duration
	peers      peers
	it         *interval // the oldest that is not settled

	agentClocks agentClocks

	skeletons rounds.Skeletons
	solver    *admm.Solver
	clear     func(*admm.Solver, []admm.Input) (*admm.Update, error)
	busy      bool // a job has the solver
	busySince time.Duration
	jobTook   time.Duration // the last that has ended
	jobs      int           // how many have had it since the last certified round, or the turn's start
}

func (s *state) roster() *pool.Roster { return s.pool.Current() }

func (s *state) now() time.Duration { return s.clock.Running }

// active reports whether the replica may vote, sign and answer agents.
func (s *state) active() bool { return s.signer.Ready() == nil && !s.docket.Bars(s.self) }

// leader is the replica whose turn it is.
func (s *state) leader() pool.Party {
	return pool.Replica(protocol.LeaderOf(s.roster(), s.turns.Turn()))
}

// leads reports whether the turn is this replica's, and began after it started. In
// an earlier life it may have signed anything in any other.
func (s *state) leads() bool { return s.active() && s.signer.Leads() }

func (s *state) position() protocol.Position {
	return protocol.Position{Version: s.roster().Version, Turn: s.turns.Turn(), Settled: s.chain.Latest().Last(), Locked: s.it.lock.Ballot()}
}

func (s *state) agent(position int) pool.Party { return pool.Agent(s.it.roster.Region(position)) }

func (s *state) barred(position int) bool { return s.docket.Bars(s.agent(position)) }

// savedStandIn is the stand-in that a region left in the dispatch in force, or nil.
func (s *state) savedStandIn(region int) *admm.StandIn {
	if part := s.chain.Part(region); part != nil {
		return s.shelf.StandIn(part.StandIn)
	}
	return nil
}

// roundsOverdue reports whether the rounds have gone on for so long that the pool must
// end them with a central solve. That costs the regions their privacy, so it waits for
// longer than one bad leader can waste. A witness agrees somewhat sooner than a leader asks.
//
// Waiting for a silent region says nothing against the rounds, so the leader adds that time
// on. It is no loss: the reserve holds two allowances, which cannot now be spent again.
func (s *state) roundsOverdue() bool {
	it, t := s.it, s.it.timing
	least, due := t.Patience, t.Hurry+min(it.register.TimeHeldUp(), 2*t.Allowance())
	if !s.leads() {
		least, due = least-t.ClockError(), t.Hurry-t.ClockError()
	}
	return it.optimisingSince != 0 && s.clock.Since(it.optimisingSince) > least && it.opening.age(s.clock.Wall) > due
}

// timeLeft is how long a solve may take. One that ran on after the interval was refused would
// keep the solver from the next.
func (s *state) timeLeft() time.Duration {
	return max(s.it.timing.GiveUp-s.it.opening.age(s.clock.Wall), s.it.timing.Silence)
}

// hears reports whether a peer is up, and not proven to lie.
func (s *state) hears(p *peer) bool {
	return !p.down && s.clock.Since(p.heardAt) < s.it.timing.Silence && !s.docket.Bars(p.party)
}

// toPeers sends a message to the other replicas, less those proven to lie.
func (s *state) toPeers(m protocol.Message) {
	for _, p := range s.peers {
		if !s.docket.Bars(p.party) {
			s.out.Post(p.party, m)
		}
	}
}

// toAgents sends a message to every agent.
func (s *state) toAgents(m protocol.Message) {
	for _, agent := range s.roster().Agents {
		s.out.Post(agent.Party, m)
	}
}

// work hands out a job that needs the solver, which must not be busy. The job's
// result is dropped if the interval has moved on by then.
func (s *state) work(job func(solver *admm.Solver) (done func())) {
	it, solver := s.it, s.solver
	s.busy, s.busySince, s.jobs, solver.Overdue = true, s.now(), s.jobs+1, s.roundsOverdue()
	solver.Penalties, solver.TimeLeft = it.roster.Settings.Market.Penalties, s.timeLeft()
	solver.Contingencies = it.roster.Settings.Market.Contingencies
	s.out.Jobs = append(s.out.Jobs, func() (func(), time.Duration) {
		before := solver.Worked()
		done := job(solver)
		work := solver.Worked() - before
		if work == 0 { // a job that solves nothing checks a dispatch
			work = protocol.SignatureWork(len(it.roster.Agents))
		}
		return func() {
			if s.busy, s.jobTook = false, s.clock.Since(s.busySince); s.it == it {
				done()
			}
		}, work
	})
}

// longBusy reports whether a job has had the solver for long enough to tell the peers.
func (s *state) longBusy() bool { return s.busy && s.clock.Since(s.busySince) > protocol.LongJob }

// convict bars the party that a proof names, if the proof holds, and tells the
// other replicas. If that party leads, the next step ends its turn.
func (s *state) convict(proof *protocol.Proof) error {
	if err := proof.Verify(s.pool); err != nil {
		return err
	}
	_, interval, round := proof.When()
	incident := protocol.NewIncident(proof)
	incident.DetectedRound, incident.DetectedMs = round, max(s.clock.Wall.UnixMilli(), 0)
	if interval == s.it.number {
		incident.DetectedRound = max(round, s.it.book.Highest(s.turns.Turn()))
	}
	if !s.docket.File(s.pool, incident, &s.out.Output) {
		return nil
	}
	// The peers have often found the same lie themselves, so a large proof waits for their statuses.
	if protocol.Size(proof) <= protocol.SmallProofBytes {
		s.toPeers(proof)
	}
	for _, p := range s.peers {
		p.proofs[proof.Key(s.pool)] = timer.Timer(s.now() + protocol.Retry)
	}
	if s.peers.find(proof.Accused()) != nil {
		s.out.Post(proof.Accused(), proof) // so that its operator learns that its key is abused
	}
	s.event(protocol.Event{
		Kind: protocol.Proved, Interval: interval, Round: round, Party: proof.Accused(), Digest: incident.Digest(), Detail: proof.Offence.String(),
	})
	return nil
}

func (s *state) event(e protocol.Event) {
	if e.Interval == 0 {
		e.Interval = s.it.number
	}
	s.out.Events = append(s.out.Events, e)
}

// reject notes something bad that proves nothing: it is counted and shown.
func (s *state) reject(from pool.Party, err error) {
	if err != nil {
		s.event(protocol.Event{Kind: protocol.Rejected, Party: from, Detail: err.Error()})
	}
}
