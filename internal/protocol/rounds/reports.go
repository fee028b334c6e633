package rounds

import (
	"cmp"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// A Report is a signed.Report whose signatures and own figures are in order.
type Report struct {
	*signed.Report
	Network *signed.Equivalent
	Index   int
	Arrived time.Duration

	judged bool
	fault  error
}

// Later reports whether a is a later report of its agent than b: by incarnation, and
// then by round.
func (a *Report) Later(b *Report) bool {
	if a.Incarnation == b.Incarnation {
		return a.Round > b.Round
	}
	return cmp.Or(cmp.Compare(a.BornMs, b.BornMs), cmp.Compare(a.Incarnation, b.Incarnation)) > 0
}

// Reports holds the agents' newest reports, for one interval and roster.
type Reports struct {
	roster   *pool.Roster
	agents   []series // by index
	byDigest map[pool.Hash]*Report
}

// A series is what one agent has reported. It is that agent's own share of the store, so no
// flood of its reports displaces another region's.
type series struct {
	incarnation  []*Report // those of its present incarnation, oldest first
	incarnations int       // how often it has opened the interval
	// restarts is the memory taken by the reports that began its later incarnations, with their
	// equivalents. Those cannot be let go, since a round may name any of them.
	restarts int
	// named are those that a round may name though they are not of that incarnation: the reports of
	// its earlier incarnations, and those that were borrowed.
	named []*Report
	// loose are the newest few that were neither filed nor borrowed, to compare with later ones.
	loose []*signed.Report
	// used are the last few that a round was made of or checked with, or that were borrowed for that.
	used []*Report
}

// looseKept and usedKept are how many of those are kept for each agent. A dispatch needs two in
// use: the result, and the report behind the round that it answers.
const looseKept, usedKept = 4, 3

// NewReports returns an empty store.
func NewReports(roster *pool.Roster) *Reports {
	return &Reports{roster: roster, agents: make([]series, len(roster.Agents)), byDigest: map[pool.Hash]*Report{}}
}

// Admit checks a report of this interval and roster by itself, and against the
// agent's others. A report that convicts its agent yields the proof.
func (rs *Reports) Admit(m *signed.Report, t signed.Topology, now time.Duration) (*Report, *signed.Proof, error) {
	if err := m.Verify(rs.roster); err != nil {
		return nil, nil, err
	}
	if known := rs.byDigest[m.Digest()]; known != nil {
		return known, nil, nil
	}
	index, _ := rs.roster.Index(m.Region)
	proof := rs.Compare(m)
	e := t.Equivalent
	whole := m.Prepared(t)
	if whole == nil {
		err := m.Fits(rs.roster, e)
		if err == nil {
			whole, err = m.Whole(rs.roster, t)
		}
		if err != nil {
			return nil, proof, err
		}
		if err := whole.Consistent(rs.roster, e); err != nil {
			return nil, signed.ProveContradiction(whole, e), err
		}
	}
	return &Report{Report: whole, Network: e, Index: index, Arrived: now}, proof, nil
}

// Compare sets a verified report of this interval and roster beside all that are held of its
// agent, and returns a proof if one contradicts it. A report that has been filed or borrowed is
// compared for as long as a round could use it, whatever else its agent sends.
func (rs *Reports) Compare(m *signed.Report) (proof *signed.Proof) {
	index, _ := rs.roster.Index(m.Region)
	s, known := &rs.agents[index], false
	for _, other := range rs.Held(index) {
		known = known || other.Digest() == m.Digest()
		if m.Contradicts(other) {
			proof = signed.ProveDoubleReport(other, m)
		}
	}
	if !known {
		s.loose = append(s.loose, m)
		s.loose = slices.Delete(s.loose, 0, message.Excess(rs.roster, s.loose, looseKept, func(m *signed.Report) message.Message { return m }))
	}
	return proof
}

// Held lists all of an agent's reports. Those of its present incarnation come last.
func (rs *Reports) Held(index int) []*signed.Report {
	s := &rs.agents[index]
	held := slices.Clone(s.loose)
	for _, rep := range slices.Concat(s.named, s.incarnation) {
		held = append(held, rep.Report)
	}
	return held
}

// Judge checks a report against the round that it answers, which needs that
// round's update and the report that the update was based on. It says whether it
// could tell, and if so what is wrong with the report, if anything.
func (rs *Reports) Judge(rep *Report, rd *Round) (judged bool, fault error) {
	if rep.judged || rd == nil || rd.Body == nil {
		return rep.judged, rep.fault
	}
	if rd.Header.Final || rd.LeavesOut(rep.Index) {
		rep.judged, rep.fault = true, errNotAsked
	} else if basedOn := rs.byDigest[rd.Body.Inputs[rep.Index].Digest]; basedOn != nil {
		rep.judged, rep.fault = true, figures.CheckAnswer(rep.Report, rs.roster, basedOn.Report, rep.Network, &rd.Body.Update.Slices[rep.Index])
	}
	return rep.judged, rep.fault
}

// File makes a report its agent's newest, if it is, and says whether it begins a
// new incarnation. Only what the agent has signed decides that, and not who brought the report
// or when. So replicas that have seen the same reports hold the same incarnation.
func (rs *Reports) File(rep *Report) (filed, newIncarnation bool) {
	s, old := &rs.agents[rep.Index], rs.Newest(rep.Index)
	newIncarnation = old == nil || old.Incarnation != rep.Incarnation
	if old != nil && !rep.Later(old) || newIncarnation && s.incarnations >= limits.MaxIncarnations {
		return false, false
	}
	if !newIncarnation && (rep.After != old.After || rep.BornMs != old.BornMs) {
		return false, false // or the agent could keep excusing itself from the rounds to come, or reorder its incarnations
	}
	if newIncarnation && old != nil {
		cost := rep.Cost().Memory + wire.Measure(rep.Network).Memory
		if s.restarts > 0 && s.restarts+cost > 2*limits.PeerShare(rs.roster) {
			return false, false
		}
		s.restarts += cost
	}
	if newIncarnation {
		// The old incarnation's reports stay known by digest, since a round under way
		// may name one, and no witness could check it otherwise.
		rs.keepNamed(s, s.incarnation...)
		s.incarnation, s.incarnations = nil, s.incarnations+1
	}
	if len(s.incarnation) == limits.RoundWindow {
		delete(rs.byDigest, s.incarnation[0].Digest())
		s.incarnation = slices.Delete(s.incarnation, 0, 1)
	}
	s.forget(rep.Digest())
	s.incarnation, rs.byDigest[rep.Digest()] = append(s.incarnation, rep), rep
	rs.trim(s)
	return true, newIncarnation
}

// Borrow keeps a report that a round names, though it is not its agent's newest.
func (rs *Reports) Borrow(rep *Report) {
	if rs.byDigest[rep.Digest()] != nil {
		return
	}
	s := &rs.agents[rep.Index]
	s.forget(rep.Digest())
	rs.byDigest[rep.Digest()] = rep
	rs.keepNamed(s, rep)
	s.use(rep)
	rs.trim(s)
}

// use keeps a report from being let go for its weight, until others have been used.
func (s *series) use(rep *Report) {
	s.used = append(slices.DeleteFunc(s.used, func(other *Report) bool { return other == rep }), rep)
	s.used = slices.Delete(s.used, 0, max(len(s.used)-usedKept, 0))
}

// trim lets an agent's older reports go once they outweigh its share, as they would when they
// were many. Its newest stays. So do those in use, or the agent could push out a report while a
// leader solved with it, and no witness could then check that round.
func (rs *Reports) trim(s *series) {
	held, weight := slices.Concat(s.named, s.incarnation), 0
	newest := held[len(held)-1]
	for _, rep := range slices.Backward(held) {
		if rep == newest || slices.Contains(s.used, rep) {
			continue
		}
		weight += rep.weightBeside(newest)
		if weight > limits.PeerShare(rs.roster) {
			delete(rs.byDigest, rep.Digest())
			s.named = slices.DeleteFunc(s.named, func(other *Report) bool { return other == rep })
			s.incarnation = slices.DeleteFunc(slices.Clone(s.incarnation), func(other *Report) bool { return other == rep })
		}
	}
}

// weightBeside is the memory that a report takes, with its topology unless another report shares that.
func (a *Report) weightBeside(other *Report) int {
	weight := a.Cost().Memory
	if a.Equivalent != other.Equivalent {
		weight += wire.Measure(a.Network).Memory
		if lines := a.Topology().Lines; lines != nil {
			weight += wire.Measure(lines).Memory
		}
	}
	return weight
}

// keepNamed adds to an agent's named reports, and lets the oldest go if there are many.
func (rs *Reports) keepNamed(s *series, reports ...*Report) {
	s.named = append(s.named, reports...)
	for len(s.named) > limits.RoundWindow {
		delete(rs.byDigest, s.named[0].Digest())
		s.named = slices.Delete(s.named, 0, 1)
	}
}

// forget takes a report out of the named and the loose, before it is given another place.
func (s *series) forget(digest pool.Hash) {
	s.named = slices.DeleteFunc(s.named, func(rep *Report) bool { return rep.Digest() == digest })
	s.loose = slices.DeleteFunc(s.loose, func(m *signed.Report) bool { return m.Digest() == digest })
}

// Find returns the report with this digest, or nil.
func (rs *Reports) Find(digest pool.Hash) *Report { return rs.byDigest[digest] }

// Of lists an agent's reports of its present incarnation, oldest first.
func (rs *Reports) Of(index int) []*Report { return rs.agents[index].incarnation }

// Earlier is an agent's report on a round in some incarnation, whether filed or borrowed, or nil.
func (rs *Reports) Earlier(index int, incarnation, round uint64) *Report {
	s := &rs.agents[index]
	for _, rep := range slices.Concat(s.incarnation, s.named) {
		if rep.Incarnation == incarnation && rep.Round == round {
			return rep
		}
	}
	return nil
}

// Newest is the last report of an agent's present incarnation, or nil.
func (rs *Reports) Newest(index int) *Report {
	if incarnation := rs.Of(index); len(incarnation) > 0 {
		return incarnation[len(incarnation)-1]
	}
	return nil
}

// Answer is an agent's report on a round, in its present incarnation, or nil.
func (rs *Reports) Answer(index int, rd *Round) *Report {
	for _, rep := range slices.Backward(rs.Of(index)) {
		if rep.Round == rd.Header.Round && rep.Answers == rd.Digest {
			return rep
		}
	}
	return nil
}

// Expects reports whether an agent could answer a round, and has answered neither
// that one nor a later. It cannot if it has restarted since the report that the
// round is based on, if that report is very old, or if it may have acted on that
// number in an earlier incarnation.
func (rs *Reports) Expects(index int, rd *Round) bool {
	newest := rs.Newest(index)
	if newest == nil || rd.Body == nil || rd.LeavesOut(index) || max(newest.Round, newest.After) >= rd.Header.Round {
		return false
	}
	basedOn := rs.byDigest[rd.Body.Inputs[index].Digest]
	// Age goes by round numbers, since this replica may have missed any number of the agent's answers.
	return basedOn != nil && basedOn.Incarnation == newest.Incarnation && (basedOn.Round == 0 || basedOn.Round+limits.RoundWindow > newest.Round)
}

// Withheld reports whether a certified round may have used a report of the agent that this replica has not
// been shown. Its own account is then no guide: a large report goes to the leader alone, and the agent sends
// no copies of one that a round has used. rd may be nil.
func (rs *Reports) Withheld(index int, rd *Round) bool {
	if rd == nil || rd.Header.Final || rd.LeavesOut(index) {
		return false
	}
	return rd.Body == nil || rs.byDigest[rd.Body.Inputs[index].Digest] == nil
}

// Deliverable is the newest certified round of a book that the agent is expected to
// answer, or nil. This replica could send the agent all that it needs for that.
func (rs *Reports) Deliverable(index int, roundStore *Store) (newest *Round) {
	for _, rd := range slices.Backward(roundStore.All()) {
		if rd.Certificate != nil && !rd.Header.Final && (newest == nil || rd.Header.Round > newest.Header.Round) && rs.Expects(index, rd) {
			newest = rd
		}
	}
	return newest
}
