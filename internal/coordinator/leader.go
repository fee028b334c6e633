package coordinator

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// leading is what a leader holds, for one interval and term, beyond what the
// witnesses hold too.
type leading struct {
	term      protocol.Term
	started   bool   // it has had every region's report, and set to work
	round     *round // the last that it issued
	issued    int    // how many; their numbers may have been run up by a liar
	repeatAt  time.Duration
	announces bool // an agent has gone without a witness's certificate

	absent   []int
	progress *admm.Progress // of the regions that are not absent
	news     bool           // a report has come since it last weighed them
	unused   bool           // a report has come since it last solved
	obstacle string         // why it cannot go on, should it have to refuse

	finalTries int
	finalAfter uint64 // only a later round may become the dispatch
	proposed   protocol.Hash
	attempt    *attempt
	asking     asking
}

func (l *leading) heard(rep *report, reborn bool) {
	if _, out := slices.BinarySearch(l.absent, rep.Region); l.progress == nil || out {
		return
	}
	if reborn && rep.Round > 0 {
		l.progress = nil // its opening was missed, so nothing else says that it restarted
	} else {
		l.progress.Heard(rep.Region, rep.Round, &rep.Values)
	}
	l.news, l.unused = true, true
}

// lead takes the interval one step further, if it can.
func (r *Replica) lead() {
	it := r.interval
	if term := protocol.NewTerm(r.log.State().Term, r.salt); it.leading == nil || it.leading.term != term {
		it.leading, it.witnessing = &leading{term: term}, nil
	}
	l := it.leading
	if it.open && r.age() >= r.giveUp() || it.refusal != nil {
		r.proposeRefusal()
	}
	r.askAround()
	if it.proposal != nil {
		r.driveSeal()
		return
	}
	if it.refusal != nil || r.solving {
		return
	}
	if rd := l.round; rd != nil && !r.awaitCertificate(rd) && !r.hopeless(rd) {
		if r.every(&l.repeatAt, protocol.Retry) {
			r.toPeers(rd.body)
		}
		return
	}
	absent, err := r.absentees(func(s *seat) bool { return s.absent || s.missing })
	if err != nil {
		l.obstacle = err.Error()
		return
	}
	if l.progress == nil || !slices.Equal(absent, l.absent) {
		r.weighAfresh(absent)
	}
	if rd := l.round; rd != nil && rd.header.Final && r.awaitApprovals(rd) {
		return
	}
	r.nextRound()
}

// awaitCertificate reports whether the leader's round is certified. Of three
// replicas a witness usually sees to that: see certifiesFirst. The leader steps
// in if only the other witness answers, or if agents have been left without.
func (r *Replica) awaitCertificate(rd *round) bool {
	l := r.interval.leading
	if rd.certificate == nil && r.roster().Majority() == 2 &&
		(len(rd.witnesses) == 0 || !l.announces && r.since(rd.countersignedAt) < protocol.ShortGrace) {
		r.closeRoll(&rd.showing, rd)
		return false
	}
	if !r.certify(rd) {
		return false
	}
	if l.announces && !rd.announced {
		r.announce(rd)
	}
	return true
}

// hopeless reports whether a round can no longer be certified: a later one has
// been, or the agents have its header and will not sign, or it is a dispatch
// that covers a region barred since.
func (r *Replica) hopeless(rd *round) bool {
	it := r.interval
	unsigned := rd.showing.closed && r.since(rd.showing.closedAt) > protocol.LeaderTimeout && r.aggregate(rd) == nil
	if rd.header.Round <= it.floor || unsigned {
		return true
	}
	return rd.header.Final && (rd.declined && it.leading.finalTries < protocol.MaxFinalTries ||
		slices.ContainsFunc(it.seats, func(s *seat) bool { return r.isBarred(s) && !rd.body.Absent(s.position) }))
}

// weighAfresh starts the stopping rule over from the reports that are held.
func (r *Replica) weighAfresh(absent []int) {
	it, l := r.interval, r.interval.leading
	var present []int
	for _, s := range it.seats {
		if _, out := slices.BinarySearch(absent, s.region); !out {
			present = append(present, s.region)
		}
	}
	l.absent, l.progress, l.news, l.unused = absent, admm.NewProgress(present), true, true
	for _, region := range present {
		for _, rep := range it.seat(region).reports {
			l.progress.Heard(region, rep.Round, &rep.Values)
		}
	}
}

// sameAbsent reports whether a round leaves out just whom the leader would now.
func (r *Replica) sameAbsent(rd *round) bool {
	for _, s := range r.interval.seats {
		if _, out := slices.BinarySearch(r.interval.leading.absent, s.region); out != rd.body.Absent(s.position) {
			return false
		}
	}
	return true
}

// awaitApprovals proposes a certified final round once every agent in it has
// approved, since each of them will have to seal it. It returns false if the
// leader should go back to the rounds instead.
func (r *Replica) awaitApprovals(rd *round) bool {
	l := r.interval.leading
	if l.finalAfter >= rd.header.Round {
		return false
	}
	// A region that has returned too late does not undo a dispatch.
	lost := slices.ContainsFunc(l.absent, rd.body.Draft.Head.Covers)
	if lost || rd.certificate == nil || rd.declined && l.finalTries < protocol.MaxFinalTries {
		l.finalTries, l.finalAfter, l.news, l.unused = l.finalTries+1, rd.header.Round, true, true
		return false
	}
	if !slices.ContainsFunc(r.interval.seats, func(s *seat) bool { return !rd.body.Absent(s.position) && !rd.approved[s.position] }) {
		r.propose(rd.header.Update, &protocol.Entry{Round: rd.body, Certificate: rd.certificate})
	}
	return true
}

// solve computes an update. The solver returns none that a witness would not
// accept, so the leader never signs a header that could be held against it.
func (r *Replica) solve(inputs protocol.Inputs) {
	it, l, solver := r.interval, r.interval.leading, r.solver
	p, _ := r.lookUp(inputs)
	r.solving, l.unused = true, false
	r.out.Jobs = append(r.out.Jobs, func() func() {
		update, err := solver.Solve(p.inputs)
		return func() {
			r.solving = false
			if r.interval != it || it.leading != l || !r.leads() || it.proposal != nil {
				return
			}
			var cause *admm.Infeasible
			switch {
			case err == nil:
				l.obstacle = ""
				r.issue(&protocol.Round{Inputs: inputs, Update: update}, p)
			case errors.As(err, &cause):
				r.onInfeasible(inputs, cause)
			default:
				l.obstacle = "the optimisation failed: " + err.Error()
				r.trouble(errors.New(l.obstacle))
			}
		}
	})
}

// issue signs a round under the next unused number, and sends it.
func (r *Replica) issue(body *protocol.Round, p problem) {
	it, l := r.interval, r.interval.leading
	_, previous := r.latest.InForce()
	body.Header = protocol.Header{
		Roster: it.roster.Hash, Interval: it.number, Term: l.term, Round: it.highestRound() + 1, Leader: r.self.ID, Previous: previous,
	}
	if l.round != nil && l.round == it.certified {
		body.Header.Round = it.floor + 1 // the agents follow it, whatever numbers others sign
	}
	if l.round != nil {
		body.Header.Round = max(body.Header.Round, l.round.header.Round+1) // never two headers for one slot
	}
	if parent := it.certified; parent != nil {
		body.Header.Parent, body.Parent = parent.digest, parent.certificate
	}
	body.Sign(r.secret)
	rd := r.addRound(&body.Header)
	rd.body, rd.checked, rd.cut = body, true, cutter(it.roster, body)
	l.round, l.repeatAt, l.issued = rd, r.clock+protocol.Retry, l.issued+1
	if !body.Header.Final {
		basedOn := map[int]uint64{}
		for _, rep := range p.materials.Reports {
			basedOn[rep.Region] = rep.Round
		}
		if l.progress != nil {
			l.progress.Issued(body.Header.Round, basedOn)
		}
		it.noteProgress(body.Header.Round, p)
	}
	r.toPeers(body)
	for _, s := range it.seats {
		if !body.Absent(s.position) {
			r.out.Post(pool.Agent(s.region), rd.cut(s.position))
		}
	}
}
