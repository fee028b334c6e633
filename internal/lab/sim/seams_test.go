package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Each attack in this file takes one party, and uses the seam between two mechanisms
// that are each sound by themselves.

// previous is the digest of the dispatch in force.
func (t traitor) previous() pool.Hash {
	_, digest := t.w.referee.Outcome(t.w.referee.Committed()).InForce()
	return digest
}

// emptyRound is a well-signed round of the open interval, with no update in it. No witness
// can check it or hold it against the traitor, unless it is given all that the inputs name.
func (t traitor) emptyRound(number uint64, inputs signed.Inputs) *signed.Round {
	roster := t.w.pool.Current()
	r := &signed.Round{Inputs: inputs, Update: &model.Update{Slices: make([]model.Slice, len(inputs))}}
	r.Header = signed.Header{
		Roster: roster.Hash, Interval: t.w.referee.Committed() + 1, Turn: t.w.turn, Round: number, Leader: t.party.ID, Previous: t.previous(),
	}
	r.Bind()
	t.signInChain(&r.Header)
	t.forged(r)
	return r
}

// A watchStopper is a leader that has one witness, the helper, countersign right rounds, and
// never issues a final one. The other witness, the dupe, is shown each certificate, and empty
// rounds that leave a region out. For each new certificate the dupe then runs the leader's solve
// for itself, and does not charge the leader for that time. So it is never done with the turn,
// and the helper alone is no majority. Of five replicas, two play each part. The agents are shown few certificates, to save bytes.
type watchStopper struct {
	traitor
	helper, dupe []*node
	every        time.Duration // it issues a round
	snoops       bool          // it asks the regions for their data, once the witnesses would allow that

	interval, round uint64
	reports         []*signed.Report // the newest, by index
	solved          *signed.Round    // for the reports of that time
	pending         []*twin
}

func stopsTheWatch(every time.Duration, snoops bool) Harm {
	return treachery("keeps a witness on trial", pool.ReplicaRole, func(t traitor) plot {
		witnesses := t.w.witnesses()
		s := &watchStopper{traitor: t, dupe: witnesses[:len(witnesses)/2], helper: witnesses[len(witnesses)/2:], every: every, snoops: snoops}
		s.tick()
		return s.intercept
	})
}

// intercept keeps the reports from the core, which therefore does nothing until it must refuse.
func (s *watchStopper) intercept(p packet) []packet {
	if p.From == s.party {
		return []packet{p}
	}
	switch m := p.Message.(type) {
	case *signed.Objects, *signed.NewView:
		return nil
	case *message.GetByDigest:
		return s.lend(p.From, m)
	case *message.ReplicaStatus: // the core must not learn that the helper is done with it
		status := *m
		status.NewView = signed.NewView{}
		return carrying(p, &status)
	case *signed.Report:
		if m.Interval > s.interval {
			s.interval, s.round, s.reports, s.pending = m.Interval, 0, make([]*signed.Report, s.w.Regions), nil
		}
		roster := s.roster(m.Roster)
		if index, _ := roster.Index(m.Region); m.Interval == s.interval {
			s.reports[index] = m
		}
		if limits.LargeReport(roster, m.Region, message.Size(m)) {
			s.later(s.w.Latency, s.to(s.w.replicas, &signed.Objects{Reports: []*signed.Report{m}})...)
		}
		return nil
	}
	if slices.ContainsFunc(s.pending, func(r *twin) bool { return r.add(p) }) {
		return nil
	}
	return []packet{p}
}

func (s *watchStopper) tick() {
	if s.w.calm || !s.leads() || !s.up() {
		return
	}
	s.w.after(s.every, s.tick)
	if s.interval <= s.w.referee.Committed() || slices.Contains(s.reports, nil) {
		return
	}
	s.round++
	if i := slices.IndexFunc(s.pending, func(r *twin) bool { return len(r.witnesses) == len(s.helper) }); i >= 0 {
		c := s.pending[i].certificate()
		s.later(0, s.to(s.w.replicas, c)...)
		if s.pending = s.pending[i+1:]; s.round%s.stride() == 0 {
			s.later(0, s.to(s.w.agents, c)...)
		}
	}
	if s.age() < limits.TimingOf(s.w.pool.Current()).GiveUp-time.Second/4 {
		r := s.next()
		s.pending = append(s.pending, newTwin(s.roster(r.Header.Roster), r))
		s.later(0, s.publish(r, slices.Concat(s.helper, s.w.agents)...)...)
	}
	inputs, index := make(signed.Inputs, s.w.Regions), int(s.round)%s.w.Regions
	inputs[index] = signed.Input{Absent: true, Digest: s.firstDispatch().Parts[index].StandIn}
	s.later(0, s.to(s.dupe, s.emptyRound(limits.RoundsPerTurn/2+s.round, inputs))...)
}

// stride is how many rounds pass between those that the agents answer. Each answer of each
// region can start one trial.
func (s *watchStopper) stride() uint64 { return uint64(s.w.Regions*2/3 + 1) }

// next is a right round. Most repeat the last one under a new number.
func (s *watchStopper) next() *signed.Round {
	if s.round%s.stride() == 1 {
		s.solved = &signed.Round{Header: s.emptyRound(limits.RoundsPerTurn, nil).Header}
		var problem []model.Input
		for _, rep := range s.reports {
			s.solved.Inputs = append(s.solved.Inputs, signed.Input{Digest: rep.Digest()})
			problem = append(problem, model.Input{Region: rep.Region, Equivalent: &s.w.wiretap.equivalents[rep.Equivalent].Network, Report: &rep.Values, Round: rep.Round})
		}
		solver := coordinator.NewSolver(s.w.penalties())
		solver.Overdue = s.snoops && s.age() > limits.TimingOf(s.w.pool.Current()).Hurry
		s.solved.Update = must(solver.Solve(problem))
	}
	return s.restated(s.solved, func(r *signed.Round) {
		r.Header.Round = s.round
		r.Bind()
		s.signInChain(&r.Header)
	})
}

// firstDispatch is that of interval 1.
func (t traitor) firstDispatch() *signed.Outcome {
	for _, n := range t.w.replicas {
		if n.up() && n.ledger.Last() > 0 {
			return &n.recordOf(1).Outcome
		}
	}
	return t.w.referee.Outcome(1)
}

// A slow solve keeps this run short. The next test has a real grid's.
func TestLeaderCannotStopTheWatchWithTrials(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 2,
			Fault{At: Moment{Interval: 2}, Whom: Replicas([]int{2, 3}[:replicas/2]...), What: LongJobs(140 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: stopsTheWatch(160*time.Millisecond, true)}), allSaved, keepsPrivacy)
	})
}

// On Westmark a trial takes about 25 ms. The lines are of 10 and 100 Mbit/s.
func TestLeaderCannotStopTheWatchWithTrialsOnWestmark(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := onWestmark(audited(replicas, 2,
			Fault{At: Moment{Interval: 2}, Whom: Next(1), What: LongJobs(25 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: stopsTheWatch(28*time.Millisecond, false)}))
		s.Bandwidth = Bandwidth{Agent: 1_250_000, Replica: 12_500_000}
		play(t, s, allSaved)
	})
}

// strander is a leader that commits one interval without a witness, which must then be sent it.
// It claims to be ahead too. It has a batch of its own, which follows the witness's ledger and so
// must be checked, arrive just before each of an honest peer's. It sends nothing else but heartbeats.
var strander = treachery("keeps a witness from catching up", pool.ReplicaRole, func(t traitor) plot {
	w, victim, interval := t.w, Next(2)(t.w, nil), t.w.referee.Committed()+1
	w.hatch(func(p packet) []packet { // a peer that passed on the lock in time would spare the witness the mesh
		name := message.PeekName(message.Encode(p.Message))
		if p.To == victim[0].party && victim[0].ledger.Last() < interval && (name == "Lock" || name == "Body") {
			return nil
		}
		return []packet{p}
	})
	w.Tap = func(from, to pool.Party, frame []byte) { // it knows when, and its link has no delay
		next := w.referee.Outcome(victim[0].ledger.Last() + 1)
		if from != t.party && to == victim[0].party && message.PeekName(frame) == "Records" && next != nil && !w.calm {
			w.result.Counts["forestalled"]++
			batch := message.Encode(offer(&machine.Record{Outcome: *next.Summary()}))
			w.input(victim[0], victim[0].process, func() { w.receive(t.party, victim[0], batch) })
		}
	}
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *message.ReplicaStatus:
			if s := *m; p.To == victim[0].party {
				s.Committed = 1000
				return carrying(p, &s)
			}
			return []packet{p}
		}
		if p.From == t.party && (p.To == victim[0].party || w.referee.Committed() > interval || t.committedFor(interval) > time.Second/10) {
			return nil
		}
		return []packet{p}
	}
})

// committedFor is how long ago the operators saw an interval committed, or 0.
func (t traitor) committedFor(interval uint64) time.Duration {
	if at := t.w.interval(interval).Committed; at > 0 {
		return t.w.now - at
	}
	return 0
}

// Each of the witness's jobs takes 50 ms, so the honest batch arrives while the liar's is being checked.
func TestReplicaCannotKeepAnotherFromCatchingUp(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, audited(replicas, 3,
			Fault{At: Moment{Interval: 2}, Whom: Next(2), What: LongJobs(50 * time.Millisecond)},
			Fault{At: Moment{Interval: 2}, Whom: Leader, What: strander}), allSaved)
		if r.Counts["forestalled"] == 0 {
			t.Error("the witness never needed the mesh")
		}
	})
}

// numberThief is a leader that has good reason to refuse an interval, and does so under a round
// number that no turn will ever reach. The witnesses reject that round, then ask for it by its
// digest, and take it. No agent signs it, but all the replicas are enough for a refusal.
var numberThief = treachery("refuses in round 2^62", pool.ReplicaRole, func(t traitor) plot {
	var far *signed.Proposal
	countersigned := map[int]signed.Countersignature{}
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *signed.Proposal:
			if far == nil && p.From == t.party && p.To.IsReplica() {
				far = clone(m)
				far.Header.Round, far.Header.Parent = 1<<62, m.Header.Digest()
				far.Sign(t.secret(far.Header.Roster))
				t.later(0, t.to(t.w.replicas, far)...)
			}
			if p.From == t.party {
				return nil
			}
		case *message.GetByDigest:
			if far != nil && slices.Contains(m.Digests, far.Header.Digest()) {
				t.later(t.w.Latency, packet{From: t.party, To: p.From, Message: far})
			}
		case *signed.Countersignature:
			if far == nil || m.Header != far.Header.Digest() {
				break
			}
			if countersigned[m.Witness] = *m; len(countersigned) == t.w.Replicas-1 {
				c := &signed.Certificate{Header: far.Header}
				for _, s := range countersigned {
					c.Witnesses = append(c.Witnesses, s)
				}
				slices.SortFunc(c.Witnesses, func(a, b signed.Countersignature) int { return cmp.Compare(a.Witness, b.Witness) })
				t.later(t.w.Latency, t.to(t.w.replicas, c)...)
				t.w.after(t.w.Latency, func() { t.w.strike(Fault{Whom: Sender, What: gone}, t.node) })
			}
			return nil
		}
		return []packet{p}
	}
})

func TestRefusalCannotUseUpTheRoundNumbers(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		s := audited(replicas, 3, Fault{At: Moment{Interval: 2}, Whom: Leader, What: numberThief})
		s.Twists = map[uint64]Twist{2: Shortage}
		if r := play(t, s); !r.Intervals[3].Outcome.Saved() {
			t.Error("the interval after the infeasible one is not saved")
		}
	})
}

// planter is a leader that has a large region answer a round whose certificate it shows to
// nobody else, and then at once the next round. It passes on only the first answer. That waits
// at each witness for its certificate, which the agent no longer offers. While a report of
// the region waits, a witness does not ask for a newer one, but still counts the region late.
var planter = treachery("plants a report that cannot be filed", pool.ReplicaRole, func(t traitor) plot {
	w := t.w
	first, second := Next(1)(w, nil), w.witnesses() // only the first would spread a certificate
	second = slices.DeleteFunc(second, func(n *node) bool { return n == first[0] })
	var hidden, open *twin
	released := false
	certified := func(r *twin) bool {
		return r != nil && 1+len(r.witnesses) >= r.roster.Majority() && len(r.shares) >= r.roster.Quorum()
	}
	return func(p packet) []packet {
		if round := t.whole(p.Message); round != nil && hidden == nil {
			hidden = newTwin(t.roster(round.Header.Roster), round)
			t.later(0, t.publish(round, slices.Concat(second, w.agents)...)...)
		}
		if hidden == nil || hidden.round.Header.Interval <= w.referee.Committed() {
			return []packet{p}
		}
		if h := headerOf(p.Message); p.From == t.party && h != nil && *h == hidden.round.Header {
			return nil
		}
		if p.To == t.party && (hidden.add(p) || open != nil && open.add(p)) {
			switch {
			case open == nil && certified(hidden):
				open = newTwin(hidden.roster, t.restated(hidden.round, pooltest.After(hidden.round.Header)))
				t.later(w.Latency, t.publish(open.round, slices.Concat(second, w.agents)...)...)
			case !released && certified(open):
				released = true
				t.later(w.Latency, t.to(w.replicas, open.certificate())...)
				t.later(w.Latency, t.to(first, open.round)...)
				t.later(w.Latency, packet{From: t.party, To: largeRegion, Message: hidden.certificate()})
				t.later(w.Latency+10*time.Millisecond, t.to(w.agents, open.certificate())...)
				t.later(w.Latency, packet{From: second[0].party, To: t.party, Message: open.certificate()}) // for its own core
			}
			return nil
		}
		if rep, ok := p.Message.(*signed.Report); ok && p.From == largeRegion && rep.Answers == hidden.digest {
			t.later(w.Latency+limits.TransferTime(message.Size(rep)), t.to(w.replicas, &signed.Objects{Reports: []*signed.Report{rep}})...)
		}
		if p.From == largeRegion {
			return nil
		}
		return []packet{p}
	}
})

func TestLeaderCannotHaveALargeRegionLeftOutByPlantingItsReport(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, withLargeRegion(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: planter}), allSaved)
	})
}

// litterer is a leader that ends each interval with an empty round, whose inputs are the
// digests of made-up dispatches. The witnesses ask for those as if they were reports, and
// store them. A dispatch stays in the dispatch store until its interval is committed, which is never.
var litterer = treachery("fills the witnesses' dispatch stores", pool.ReplicaRole, func(t traitor) plot {
	w, roster := t.w, t.w.pool.Current()
	litter, interval := map[pool.Hash]*dispatch.Body{}, uint64(0)
	made := func() *dispatch.Body {
		c := &dispatch.Body{Head: dispatch.Head{Roster: roster.Hash, Interval: 1<<40 + uint64(len(litter))}}
		for _, m := range roster.Agents {
			c.Head.Absent, c.Parts = append(c.Head.Absent, m.Party.ID), append(c.Parts, dispatch.Part{Region: m.Party.ID, Covered: 1})
		}
		for bus := range 1 << 15 {
			c.Parts[0].Outputs.Prices = append(c.Parts[0].Outputs.Prices, model.Price{Bus: bus + 1})
		}
		c.Head.Parts = dispatch.PartsTree(c.Parts).Root()
		litter[c.Head.Digest()] = c
		return c
	}
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *signed.Lock:
			if h := &m.Certificate.Header; p.From == t.party && h.Interval > interval {
				interval = h.Interval
				inputs := make(signed.Inputs, w.Regions)
				for i := range inputs {
					inputs[i].Digest = made().Head.Digest()
				}
				t.later(0, t.to(w.replicas, t.emptyRound(h.Round+1, inputs))...)
			}
			if p.From == t.party {
				t.later(5*w.Latency, p)
				return nil
			}
		case *message.GetByDigest:
			for _, digest := range m.Digests {
				if c := litter[digest]; c != nil {
					t.later(w.Latency, packet{From: t.party, To: p.From, Message: c})
				}
			}
		}
		return []packet{p}
	}
})

func TestLeaderCannotFillTheWitnessesMemoryForGood(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		var sizes []int
		s := audited(replicas, 8, Fault{At: Moment{Interval: 2}, Whom: Leader, What: litterer})
		for interval := uint64(2); interval <= s.Intervals; interval++ {
			s.Faults = append(s.Faults, Fault{At: Moment{Interval: interval, Message: "Round"}, Whom: Replicas(3), What: Harm{"is weighed", func(_ *world, n *node) func() {
				sizes = append(sizes, weigh(n.replica))
				return func() {}
			}}})
		}
		play(t, s, allSaved, namesNobody)
		if first, last := sizes[1], sizes[len(sizes)-1]; last > 2*first {
			t.Errorf("as the intervals open, a witness holds %d bytes", sizes)
		}
	})
}

// doubleDealer is an agent that signs one answer to each round for the leader, and another for
// the witnesses. It follows theirs with a third report under that number, of a made-up incarnation and
// round. That contradicts neither, and takes the place of the one that they would compare.
var doubleDealer = treachery("hides its double reports", pool.AgentRole, func(t traitor) plot {
	return func(p packet) []packet {
		genuine, ok := p.Message.(*signed.Report)
		if !ok || genuine.Round == 0 || p.To == t.w.leader().party {
			return []packet{p}
		}
		other := *genuine
		other.Values.Residuals = new(*genuine.Values.Residuals)
		other.Values.Residuals.Weighted++
		other.Sign(t.secret(other.Roster))
		decoy := other
		decoy.Incarnation, decoy.Answers = other.Incarnation-1, pool.Hash{1}
		decoy.Sign(t.secret(other.Roster))
		return carrying(p, &other, &decoy)
	}
})

func TestAgentCannotHideADoubleReportBehindAThird(t *testing.T) {
	longtest.Medium(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		play(t, audited(replicas, 3, from2(1, doubleDealer)), carriesOn, namesTheLiars)
	})
}

// A janus is an agent that draws the rounds out, as the laggard does, and starts over once it is
// sent a dispatch. It gives each replica its own opening, which differ only in After, or in their
// incarnations too. A replica files only the reports with the After that it was first given, so it can use
// none that a peer holds, and each new leader must begin again with this region.
type janus struct {
	traitor
	incarnations bool // its openings are of different incarnations, and so are no double report
	timing       limits.Timing
	im           *attack.Impostor
	opening      *signed.Report          // its core's
	round        uint64                  // the newest that it has been sent
	after        map[pool.Party]uint64   // by replica, once it has started over
	original     map[pool.Hash]pool.Hash // the impostor's digest of each report that was sent
}

var manyFaced = treachery("opens differently at each replica", pool.AgentRole, func(t traitor) plot {
	return (&janus{traitor: t, timing: limits.TimingOf(t.w.pool.Current())}).intercept
})

var manyLived = treachery("is in another incarnation at each replica", pool.AgentRole, func(t traitor) plot {
	return (&janus{traitor: t, incarnations: true, timing: limits.TimingOf(t.w.pool.Current())}).intercept
})

func (j *janus) intercept(p packet) []packet {
	switch m := p.Message.(type) {
	case *signed.Report:
		if m.Interval > j.w.referee.Committed() && (j.opening == nil || m.Interval > j.opening.Interval) {
			j.opening, j.round, j.after, j.original = m, 0, nil, map[pool.Hash]pool.Hash{}
			j.begin(m)
		}
		return nil
	case *message.AgentStatus:
		s := *m
		s.Interval, s.Signed = 0, 0
		return carrying(p, &s)
	case *signed.Update:
		u, known := *m, false
		if u.BasedOn, known = j.original[m.BasedOn]; known {
			j.round = max(j.round, m.Header.Round)
			j.im.Intercept(carrying(p, &u)[0])
		}
	case *message.Final: // it never seals
		if j.after == nil {
			j.w.after(j.allowedDelay(), j.startOver)
		}
	case *signed.Certificate, *message.GetByDigest:
		if p.To == j.party && j.im != nil {
			j.send(j.im.Intercept(p))
		}
	}
	return []packet{p}
}

func (j *janus) allowedDelay() time.Duration { return j.timing.AllowedDelay - j.w.Latency }

func (j *janus) begin(opening *signed.Report) {
	j.im = attack.NewImpostor(j.party, j.w.loot(), func(rep *signed.Report, _ *signed.Equivalent) {
		if v := &rep.Values; v.Residuals != nil && v.Disclosure == nil {
			rep.Result, v.Residuals.MismatchMW = nil, v.Residuals.MismatchMW+1
		}
	})
	j.send(j.im.Intercept(packet{From: j.party, To: pool.Replica(1), Message: opening}))
}

// startOver picks each After so that a replica expects no answer until it leads.
func (j *janus) startOver() {
	if j.after != nil || j.opening.Interval <= j.w.referee.Committed() {
		return
	}
	j.after = map[pool.Party]uint64{}
	for turns := 1; turns < j.w.Replicas; turns++ {
		j.after[Next(turns)(j.w, nil)[0].party] = max(signed.LastRound(j.w.turn-1), j.round) + uint64(35*turns)
	}
	opening := *j.opening
	opening.Incarnation += 100
	clear(j.original)
	j.begin(&opening)
}

func (j *janus) send(packets []packet) {
	for _, p := range packets {
		genuine, ok := p.Message.(*signed.Report)
		if !ok {
			if p.From == j.party {
				j.later(0, p)
			}
			continue
		}
		rep, delay := *genuine, j.allowedDelay()
		rep.After = j.after[p.To]
		if j.incarnations {
			rep.Incarnation += rep.After
		}
		rep.Sign(j.secret(rep.Roster))
		j.original[rep.Digest()] = genuine.Digest()
		switch {
		case j.age() < j.timing.AllowedDelay:
			delay += j.timing.Allowance() / 2 // which puts off the central solve
		case j.after == nil:
		case rep.Round == 0:
			delay = 0
		case p.To != j.w.leader().party:
			continue
		}
		j.later(delay, carrying(p, &rep)...)
	}
}

func TestAgentWithManyFacesCannotHaveASlowRegionLeftOut(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		slow := from2(4, Slow(Outbound, time.Second))
		play(t, inRing(replicas, from2(1, manyFaced), slow), carriesOn, namesTheLiars)
		play(t, inRing(replicas, from2(1, manyLived), slow), carriesOn)
	})
}

// postdater is a leader that dates each dispatch after the year 9999. An agent cannot write that
// time as JSON, so it answers its control system with an empty body, and ends its stream.
var postdater = treachery("postdates its dispatches", pool.ReplicaRole, func(t traitor) plot {
	var lie *twin
	return func(p packet) []packet {
		if round := t.whole(p.Message); round != nil && round.Draft != nil {
			if lie == nil || lie.round.Header.Slot() != round.Header.Slot() {
				lie = newTwin(t.roster(round.Header.Roster), t.restated(round, func(r *signed.Round) { r.Draft.Head.OpenedMs = 1 << 50 }))
			}
			return t.instead(p, lie.round)
		}
		if _, lock := p.Message.(*signed.Lock); lie == nil || p.To != t.party || !lie.add(p) && !lock {
			return []packet{p}
		}
		if lie.complete() { // its core must not see that header, or it would convict itself
			t.later(t.w.Latency, t.to(t.w.nodes, lie.lock())...)
		}
		return nil
	}
})

func TestLeaderCannotDateADispatchSoThatNoAgentCanShowIt(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, audited(replicas, 2, Fault{At: Moment{Interval: 2}, Whom: Leader, What: postdater}), allSaved)
		if _, err := time.UnixMilli(r.Intervals[2].Outcome.Head.OpenedMs).MarshalJSON(); err != nil {
			t.Errorf("the dispatch is saved, and its opening cannot be written: %v", err)
		}
	})
}
