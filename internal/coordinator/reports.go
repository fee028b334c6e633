package coordinator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A report is a protocol.Report that has passed every check.
type report struct {
	*protocol.Report
	equivalent *protocol.Equivalent
	arrived    time.Duration
}

// compare orders an agent's reports by life, and then by round.
func (a *report) compare(b *report) int {
	return cmp.Or(cmp.Compare(a.Life, b.Life), cmp.Compare(a.Round, b.Round))
}

// newest is the agent's newest report, or nil.
func (s *seat) newest() *report {
	if len(s.reports) == 0 {
		return nil
	}
	return s.reports[len(s.reports)-1]
}

// answer is the agent's report on a round, in its present life, or nil.
func (s *seat) answer(rd *round) *report {
	for _, rep := range slices.Backward(s.reports) {
		if rep.Round == rd.header.Round && rep.Answers == rd.digest {
			return rep
		}
	}
	return nil
}

func (r *Replica) onEquivalent(region int, e *protocol.Equivalent) error {
	if err := e.Verify(); err != nil {
		return err
	}
	// Keeping the old pointer lets the solver see that nothing has changed.
	if link := r.link(region); link.equivalent == nil || link.equivalent.Digest() != e.Digest() {
		link.equivalent = e
	}
	return nil
}

// onReport takes a report from its own agent.
func (r *Replica) onReport(region int, m *protocol.Report) error {
	link := r.link(region)
	if m.Region != region {
		return errors.New("it sent another region's report")
	}
	if m.Interval > r.interval.number {
		link.early = m
		return nil
	}
	link.early = nil // the agent has gone back on it, so its clock was ahead
	if link.equivalent == nil || link.equivalent.Digest() != m.Equivalent {
		return nil // its next standing will bring both
	}
	rep, err := r.admit(m, link.equivalent)
	if rep != nil {
		r.file(rep, true)
	}
	return err
}

// seatEarlyComers files the reports that arrived before their interval's turn.
func (r *Replica) seatEarlyComers() {
	for _, s := range r.interval.seats {
		link, party := r.link(s.region), pool.Agent(s.region)
		if m := link.early; m != nil && m.Interval <= r.interval.number && !r.barred[party] {
			link.early = nil
			r.reject(party, r.onReport(s.region, m))
		}
	}
}

// admit checks a report, and convicts an agent that has signed two for one
// round. A nil report with no error is one that is of no use now.
func (r *Replica) admit(m *protocol.Report, e *protocol.Equivalent) (*report, error) {
	it := r.interval
	if m.Interval != it.number || m.Roster != it.roster.Hash {
		return nil, nil
	}
	if err := m.Verify(it.roster); err != nil {
		return nil, err
	}
	if known := it.reports[m.Digest()]; known != nil {
		return known, nil
	}
	s := it.seat(m.Region)
	if other := s.byRound[m.Round]; other != nil && m.Contradicts(other.Report) {
		if proof := protocol.ProveDoubleReport(other.Report, m); proof.Verify(r.pool) == nil { // unless too large
			r.convict(proof)
		}
	}
	if err := m.Fits(it.roster, e); err != nil {
		return nil, err
	}
	if err := m.Consistent(it.roster, e); err != nil {
		if proof := protocol.ProveContradiction(m, e); proof.Verify(r.pool) == nil { // unless too large
			r.convict(proof)
		}
		return nil, err
	}
	rep := &report{m, e, r.clock}
	if m.Round > it.floor+protocol.MaxRoundJump {
		return nil, nil
	}
	s.byRound[m.Round] = rep
	if len(s.byRound) > protocol.RoundWindow {
		oldest := m.Round
		for round := range s.byRound {
			oldest = min(oldest, round)
		}
		delete(s.byRound, oldest)
	}
	return rep, nil
}

// file makes a report its agent's newest, if it is. A link keeps its order, so
// a new life that the agent itself shows replaces the old even if its clock has
// gone back. Of a report that a peer passes on, only the numbers can tell.
func (r *Replica) file(rep *report, direct bool) {
	it := r.interval
	s, rd := it.seat(rep.Region), it.round(rep.Answers)
	if rep.Round > it.floor && (rd == nil || rd.header.Round != rep.Round) {
		return // it answers no round that has begun
	}
	if rd != nil && rd.body != nil {
		r.judgeAnswer(rep, rd)
	}
	if s.expelled {
		return
	}
	old := s.newest()
	reborn := old == nil || old.Life != rep.Life
	if old != nil && rep.compare(old) <= 0 && !(direct && reborn) || reborn && s.lives >= protocol.MaxLives {
		return
	}
	if reborn {
		// The old life's reports stay known by digest, since a round under way
		// may name one, and no witness could check it otherwise.
		s.reports, s.lives = nil, s.lives+1
	}
	for len(s.reports) >= protocol.RoundWindow {
		delete(it.reports, s.reports[0].Digest())
		s.reports = slices.Delete(s.reports, 0, 1)
	}
	s.reports, it.reports[rep.Digest()] = append(s.reports, rep), rep
	r.noteReport(s, rep)
	if it.leading != nil {
		it.leading.heard(rep, reborn)
	}
}

// judgeAnswer reports whether an answer is known to follow from its round. One that
// does not has its region expelled from the interval.
func (r *Replica) judgeAnswer(rep *report, rd *round) bool {
	it := r.interval
	s := it.seat(rep.Region)
	if rd.header.Final || rd.body.Absent(s.position) {
		return false
	}
	basedOn := it.reports[rd.body.Inputs[s.position].Digest]
	if basedOn == nil {
		return false
	}
	err := rep.Follows(it.roster, basedOn.Report, rep.equivalent, &rd.body.Update.Slices[s.position])
	if err != nil && !s.expelled {
		s.expelled = true
		r.reject(pool.Agent(s.region), err)
	}
	return err == nil
}

// A problem is a round's inputs, laid out for the optimiser and for a proof.
type problem struct {
	inputs    []admm.Input
	materials protocol.Materials
}

// lookUp finds what the inputs name, or else lists the digests that it lacks.
func (r *Replica) lookUp(inputs protocol.Inputs) (p problem, missing []protocol.Hash) {
	it := r.interval
	for i, in := range inputs {
		region := it.roster.Region(i)
		standIn, rep := r.standIns[in.Digest], it.reports[in.Digest]
		switch {
		case in.Absent && standIn != nil:
			p.inputs = append(p.inputs, admm.Input{Region: region, StandIn: standIn})
			p.materials.StandIns = append(p.materials.StandIns, standIn)
		case !in.Absent && rep != nil && rep.Region == region:
			p.inputs = append(p.inputs, admm.Input{Region: region, Equivalent: &rep.equivalent.Network, Report: &rep.Values})
			p.materials.Reports = append(p.materials.Reports, rep.Report)
			p.materials.Equivalents = append(p.materials.Equivalents, rep.equivalent)
		default:
			missing = append(missing, in.Digest)
		}
	}
	return p, missing
}

// lend sends a peer the reports and stand-ins that it lacks.
func (r *Replica) lend(p *peer, need *protocol.Need) {
	var m protocol.Materials
	asked := map[protocol.Hash]bool{}
	for _, digest := range need.Digests[:min(len(need.Digests), len(r.interval.seats))] {
		if asked[digest] {
			continue
		}
		asked[digest] = true
		if rep := r.interval.reports[digest]; rep != nil {
			m.Reports, m.Equivalents = append(m.Reports, rep.Report), append(m.Equivalents, rep.equivalent)
		} else if standIn := r.standIns[digest]; standIn != nil {
			m.StandIns = append(m.StandIns, standIn)
		}
	}
	if len(m.Reports)+len(m.StandIns) > 0 {
		r.out.Post(p.party, &m)
	}
}

// onMaterials takes what a peer lends or forwards. A report that is not its
// agent's newest is kept only if this replica asked for it.
func (r *Replica) onMaterials(p *peer, m *protocol.Materials) error {
	it := r.interval
	if len(m.Reports) != len(m.Equivalents) {
		return errors.New("a report came without its equivalent")
	}
	for i, sent := range m.Reports {
		e := m.Equivalents[i]
		if link := r.agents[sent.Region]; link != nil && link.equivalent != nil && link.equivalent.Digest() == sent.Equivalent {
			e = link.equivalent
		}
		rep, err := r.admit(sent, e)
		if err != nil {
			return err
		}
		if rep == nil {
			continue
		}
		if !r.barred[pool.Agent(rep.Region)] {
			r.file(rep, false)
		}
		if it.reports[rep.Digest()] == nil && p.asked[rep.Digest()] {
			it.borrow(rep)
		}
	}
	for _, standIn := range m.StandIns {
		if digest := protocol.StandInDigest(standIn); p.asked[digest] && standIn.Validate() == nil {
			r.standIns[digest] = standIn
		}
	}
	return nil
}

// borrow keeps a report that belongs to no seat. A round needs at most one for
// each region, so when there are many more the old ones can go.
func (it *interval) borrow(rep *report) {
	if it.lent++; it.lent > 2*len(it.seats) {
		it.lent = 1
		clear(it.reports)
		for _, s := range it.seats {
			for _, own := range s.reports {
				it.reports[own.Digest()] = own
			}
		}
	}
	it.reports[rep.Digest()] = rep
}

// ask requests materials from a peer, in place of any earlier request.
func (r *Replica) ask(p *peer, digests []protocol.Hash) {
	p.asked = map[protocol.Hash]bool{}
	for _, digest := range digests {
		p.asked[digest] = true
	}
	r.out.Post(p.party, &protocol.Need{Digests: digests})
}
