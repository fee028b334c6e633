package coordinator

import (
	"errors"
	"fmt"
	"time"

	"tieline.dev/tieline/internal/node/ledger"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/evidence"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/probe"
	"tieline.dev/tieline/internal/protocol/signer"
)

// Config is what a replica starts from.
type Config struct {
	Signer  *signer.Replica   // newly made, from the same Stored
	Stored  map[string][]byte // all that earlier outputs stored, as far as the disk knows
	History history.Ledger
	// Solve computes the updates that the replica issues while it leads. A node gives it (*admm.Solver).Solve.
	Solve func(*admm.Solver, []admm.Input) (*admm.Update, error)
}

// Output is what one step asks of the node. Append and Repair, like Store, must
// be durable before anything is sent or served.
type Output struct {
	protocol.Output
	Append []ledger.Record
	Repair []ledger.Record
	Jobs   []protocol.Job
	Read   uint64 // reads with tickets up to this may be served
}

// A Replica connects the roles. It is not safe for concurrent use.
type Replica struct {
	s *state

	intake    *intake
	settler   *settler
	rebuilder *rebuilder
	courier   *courier
	exhibitor *exhibitor
	gossip    *gossip
	rotation  *rotation
	barrier   *barrier
	// A leader and a witness last for one turn of one interval.
	turn    uint64
	leader  *leader
	witness *witness

	openNext time.Time // when the next on-demand interval opened, if it has
	// These are of the interval just settled, for snapshots.
	lastTrace   []Progress
	lastLeftOut []LeftOut
}

// New starts a replica. It is held back until a probe has shown it what its disk
// may have forgotten.
func New(cfg Config) (*Replica, error) {
	p, self := cfg.Signer.Pool(), cfg.Signer.Party()
	roster := p.Current()
	s := &state{
		self: self, pool: p, signer: cfg.Signer, turns: cfg.Signer.Turns(), ledger: cfg.History,
		chain: new(history.Chain), prober: probe.New(cfg.Signer.FirstProbe()),
		agentClocks: agentClocks{}, peers: newPeers(roster, self), solver: admm.NewSolver(roster.Settings.Market.Penalties), clear: cfg.Solve,
	}
	var errs [2]error
	s.shelf, errs[0] = history.LoadShelf(cfg.Stored)
	errs[1] = protocol.Load(cfg.Stored, findingKey, &s.finding)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	var unreadable []error
	s.docket, unreadable = evidence.Load(cfg.Stored, p)
	spoiled := s.shelf.Vet(p)
	s.loadChain()
	r := &Replica{s: s, intake: newIntake(s), rotation: &rotation{state: s}, rebuilder: &rebuilder{state: s}, barrier: newBarrier(s, cfg.Stored)}
	r.settler, r.courier, r.exhibitor, r.gossip = newSettler(s), newCourier(s, r.intake.topologies), newExhibitor(s), &gossip{state: s}
	r.enterInterval()
	r.enterTurn()
	for _, err := range unreadable {
		s.reject(self, fmt.Errorf("a proof on its own disk is passed over: %w", err))
	}
	for _, err := range spoiled {
		s.reject(self, fmt.Errorf("a dispatch or a stand-in on its own disk is passed over: %w", err))
	}
	return r, nil
}

// Receive hands the replica a message. Call Step after a batch of them.
func (r *Replica) Receive(now time.Time, from pool.Party, m protocol.Message) {
	s := r.setTime(now)
	if err := r.receive(now, from, m); !errors.Is(err, pool.ErrUnknownRoster) { // the amendment may be on its way
		s.reject(from, err)
	}
	r.advance()
}

// receive is the one way in. No role sees a message that is out of bounds.
func (r *Replica) receive(now time.Time, from pool.Party, m protocol.Message) error {
	s := r.s
	if err := protocol.CheckBounds(s.pool, m); err != nil {
		return err
	}
	switch m := m.(type) {
	case *protocol.Amendments: // these two are as good from anyone
		return r.Amend(now, m.List...)
	case *protocol.Proof:
		return r.intake.onProof(from, m)
	}
	if from == s.self || s.roster().Member(from) == nil || s.docket.Bars(from) {
		return nil
	}
	return r.route(from, m)
}

func (r *Replica) route(from pool.Party, m protocol.Message) error {
	s := r.s
	position, isAgent := s.it.roster.Position(from.ID)
	if isAgent = isAgent && !from.IsReplica(); isAgent {
		s.it.register.Heard(position, s.now())
	}
	switch m := m.(type) { // these speak for themselves
	case *protocol.Certificate:
		return r.intake.onCertificate(m)
	case *protocol.Lock:
		return r.intake.onLock(m)
	case *protocol.Handover:
		return s.turns.Add(s.pool, s.chain.Latest().Version(s.pool), m.Done, &s.out.Output)
	case *protocol.Outcome:
		return r.settler.onOutcome(from, m)
	case *protocol.Equivalent:
		return r.intake.onEquivalent(from, m)
	case *protocol.Lines:
		return r.intake.onLines(from, m)
	}
	if isAgent {
		return r.fromAgent(from.ID, position, m)
	}
	return r.fromPeer(s.peers.find(from), m)
}

func (r *Replica) fromAgent(region, position int, m protocol.Message) error {
	switch m := m.(type) {
	case *protocol.Standing:
		r.courier.onStanding(region, position, m)
	case *protocol.Report:
		return r.intake.onReport(region, m)
	case *protocol.Share:
		return r.intake.onShare(position, m)
	case *protocol.Inquiry:
		r.exhibitor.onInquiry(region, m)
	case *protocol.Confirmation:
		r.settler.onConfirmation(region, m)
	case *protocol.Piece:
		return r.rebuilder.onPiece(region, m)
	}
	return nil
}

func (r *Replica) fromPeer(p *peer, m protocol.Message) error {
	switch m := m.(type) {
	case *protocol.Status:
		return r.gossip.onStatus(p, m)
	case *protocol.Round:
		return r.intake.onRound(p, &m.Header, m)
	case *protocol.Proposal:
		return r.intake.onRound(p, &m.Header, m)
	case *protocol.Countersignature:
		return r.intake.onCountersignature(m)
	case *protocol.Materials:
		return r.intake.onMaterials(p, m)
	case *protocol.Content:
		return r.intake.onContent(p, m)
	case *protocol.Relay:
		r.intake.onRelay(p, m)
	case *protocol.Need:
		r.gossip.onNeed(p, m)
	case *protocol.Lack:
		r.gossip.onLack(p, m)
	case *protocol.Records, *protocol.Learned, *protocol.Fetch, *protocol.Repair:
		r.settler.mesh.Receive(p.party.ID, m)
	}
	return nil
}

// Step does whatever has become possible. Call it at least every 10 ms.
func (r *Replica) Step(now time.Time) Output {
	s := r.setTime(now)
	r.settler.catchUp()
	r.advance()
	r.barrier.step(r.courier.probeAgents)
	r.intake.step()
	if s.active() {
		r.rotation.step(r.witness.working())
		r.advance()
		if s.leads() {
			r.rotation.done(r.leader.step(r.intake.filed, r.courier.standing))
		} else {
			r.rotation.done(r.witness.step())
		}
	}
	r.intake.filed = nil
	r.rebuilder.step()
	r.settler.step()
	r.advance()
	r.courier.step(r.intake.pending, r.intake.awaitsCertificate, r.settler.hasVote)
	r.exhibitor.step()
	r.gossip.step(r.barrier.founded)
	out := s.out
	s.out = Output{}
	return out
}

// advance moves on to a new interval or turn, if one has begun.
func (r *Replica) advance() {
	s := r.s
	if latest := s.chain.Latest(); s.it.number != latest.Last()+1 {
		if r.lastTrace, r.lastLeftOut = nil, nil; s.it.number == latest.Last() {
			r.lastTrace, r.lastLeftOut = s.it.trace, s.it.leftOut()
		}
		r.enterInterval()
	}
	if s.turns.Turn() != r.turn {
		r.enterTurn()
		r.intake.takeUpRounds()
		s.event(protocol.Event{Kind: protocol.Following, Party: s.leader(), Detail: fmt.Sprint("turn ", r.turn)})
	}
}

func (r *Replica) enterInterval() {
	s := r.s
	s.signer.Advance(s.chain.Latest())
	l := &lasting{number: s.chain.Latest().Last() + 1, lock: s.signer.Lock()}
	if s.it != nil && l.number == s.it.number+1 {
		l.opening.at = r.openNext
	}
	r.openNext, s.jobs = time.Time{}, 0
	r.startRounds(l)
}

// startRounds starts the rounds of an interval, or starts them over.
func (r *Replica) startRounds(l *lasting) {
	s := r.s
	s.it = newInterval(l, s.roster(), s.it, s.now())
	r.leader, r.witness = &leader{state: s}, &witness{state: s}
	r.intake.restart()
}

func (r *Replica) enterTurn() {
	s := r.s
	r.turn, r.leader, r.witness = s.turns.Turn(), &leader{state: s}, &witness{state: s}
	r.intake.endTurn()
	s.it.watch.Begin()
	s.jobs = 0
}

// Amend adopts newer rosters. No dispatch mixes versions, so the rounds of an open
// interval start over. An outcome that voters may be locked on is put forward again
// as it stands. The others learn of the amendment when they next show their version.
func (r *Replica) Amend(now time.Time, amendments ...*pool.Amendment) error {
	s := r.setTime(now)
	err := s.signer.Amend(amendments, &s.out.Output)
	p := s.signer.Pool()
	if err != nil || p == s.pool {
		return err
	}
	// Send it first: once a party's own key has changed, the links that it
	// holds are the only ones that the others would accept.
	news := &protocol.Amendments{List: p.Since(s.roster().Version)}
	for _, m := range s.roster().Members() {
		if m.Party != s.self {
			s.out.Post(m.Party, news)
		}
	}
	s.pool = p
	s.docket.Review(p.Current())
	r.startRounds(s.it.lasting)
	s.event(protocol.Event{Kind: protocol.Amended, Digest: s.roster().Hash, Detail: fmt.Sprint("version ", s.roster().Version)})
	return nil
}

// Open starts the clock of an on-demand interval. Such an interval also opens
// by itself, once a third of the agents have opened it.
func (r *Replica) Open(now time.Time, number uint64) {
	switch it := r.setTime(now).it; {
	case number == it.number && it.opening.at.IsZero():
		it.opening.at = now
	case number == it.number+1 && r.openNext.IsZero():
		r.openNext = now
	}
}

// Connected tells the replica that a link has come up.
func (r *Replica) Connected(now time.Time, party pool.Party) {
	if p := r.setTime(now).peers.find(party); p != nil {
		p.down, r.gossip.heartbeat = false, 0
	}
}

// Disconnected tells it that a link has closed, which is quicker than a timeout.
func (r *Replica) Disconnected(now time.Time, party pool.Party) {
	if p := r.setTime(now).peers.find(party); p != nil {
		p.down = true
	} else if !party.IsReplica() {
		r.courier.link(party.ID).connected = false
	}
}

// Read starts a read barrier. Once an Output's Read reaches the ticket, the
// ledger holds every outcome that was settled, anywhere, before this call.
func (r *Replica) Read() (ticket uint64) { return r.barrier.read() }

// Repair asks the peers for a record that the ledger has found damaged.
func (r *Replica) Repair(interval uint64) { r.settler.mesh.Damaged(interval) }

// Pool is the pool as the replica knows it, with amendments learned since New.
func (r *Replica) Pool() *pool.Pool { return r.s.pool }

// Incidents lists every proof that the replica holds, oldest first.
func (r *Replica) Incidents() []protocol.Incident { return r.s.docket.Incidents() }

func (r *Replica) setTime(now time.Time) *state {
	r.s.clock.Set(now, protocol.LongestStep)
	return r.s
}
