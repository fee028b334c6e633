package replica

import (
	"slices"

	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/rounds"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// A surveyor gets the pool ready for a new network, as soon as the regions' reports show what that is. It sends its share of
// the agents the skeleton (see rounds.Surveys), and has the solver study it. Between intervals it sends the one that is
// forecast, or else that of the dispatch in force, to the agents that lack it. It acts only on what is large: the rest goes with the updates.
type surveyor struct {
	self    *member
	clock   *timer.Clock
	it      *interval
	out     *Output
	peers   *peers
	worker  *worker
	absence *absence
	library *library

	forecaster *forecaster
	previews   previews
	// isNew says that no dispatch has been solved on the skeleton, so that all the agents may lack it.
	isNew bool

	of       *interval            // that the next four are of
	skeleton *message.Skeleton    // that the agents should hold, or nil
	networks []*signed.Equivalent // by index: those that it is made of, with nil for the absent
	awaited  int                  // the index of an agent whose report was missing at the last look
	studied  uint64               // one more than the last round whose answers the solver has studied
	ready    pool.Hash            // the skeleton that it needs to study no more
	tick     timer.Timer
}

// step comes before the leader's, which issues nothing while interval.surveying is set.
func (s *surveyor) step() {
	it := s.it
	if !it.roster.Settings.Market.Contingencies.On() {
		return
	}
	if s.of != it {
		if s.networks == nil || s.of.number+1 != it.number || s.of.roster != it.roster {
			s.skeleton, s.previews = s.library.recallSkeleton(), previews{}
		} else {
			s.previews = previewsAfter(s.of, s.networks)
		}
		s.of, s.networks, s.awaited, s.isNew = it, nil, 0, false
	}
	s.withdrawPreviews()
	s.forecaster.step(it)
	if expected := s.forecaster.take(it); expected != nil {
		s.skeleton, s.isNew = expected, expected.Digest() != s.skeleton.Digest()
		s.forecaster.readers = s.firstReaders()
	}
	s.sendFirstPreviews()
	due := s.tick.Due(s.clock.Running, limits.Tick)
	changed := it.register.Opened() && (due || s.networks == nil) && s.follow()
	if s.skeleton == nil || !changed && !due {
		return
	}
	surveys := &s.library.surveys
	surveys.Begin(s.skeleton.Digest(), s.stage())
	lacks := s.lacks()
	if len(lacks) == 0 {
		s.tick.Set(s.clock.Running + limits.Paced(limits.Tick, len(it.roster.Agents)))
	}
	if s.networks != nil { // until then no round needs it
		s.excuse(lacks)
	}
	for _, region := range surveys.Step(lacks, s.clock.Running, it.timing) {
		index, _ := it.roster.Index(region)
		s.library.postSurvey(index, s.change(index), s.out)
	}
	s.announce(lacks)
	if changed {
		s.sendPreviews()
	}
	it.surveying = s.networks != nil && surveys.Awaited() && !it.register.Hurried() && slices.ContainsFunc(lacks, s.isLong)
}

func (s *surveyor) isLong(lack rounds.Lack) bool {
	index, _ := s.it.roster.Index(lack.Region)
	return !s.library.isShort(s.change(index))
}

// announce forecasts the skeleton to each agent that needs a survey of it, or has had one and has yet to study it.
func (s *surveyor) announce(lacks []rounds.Lack) {
	digest := s.skeleton.Digest()
	tell := func(region int) {
		if s.library.surveys.Forecast(region) {
			s.out.Post(pool.Agent(region), &message.Forecast{Skeleton: digest})
		}
	}
	for _, lack := range lacks {
		tell(lack.Region)
	}
	if s.networks == nil && !s.isNew {
		return
	}
	for _, agent := range s.it.roster.Agents {
		if l := s.library.link(agent.Party.ID); l.connected && l.agentStatus.Preparing && slices.Contains(l.agentStatus.Skeletons, digest) {
			tell(agent.Party.ID)
		}
	}
}

// preparing reports whether the replica, or an agent that it hears, is still getting ready for the next opening.
func (s *surveyor) preparing() bool {
	if s.of != s.it || s.it.opening.open {
		return false
	}
	studying := func(m *pool.Member) bool {
		l := s.library.link(m.Party.ID)
		return l.connected && (l.agentStatus.Preparing || s.isNew && !slices.Contains(l.agentStatus.Skeletons, s.skeleton.Digest()))
	}
	return s.forecaster.busy() || slices.ContainsFunc(s.it.roster.Agents, studying)
}

// excuse stops the clocks of the agents that are still to get the skeleton.
func (s *surveyor) excuse(lacks []rounds.Lack) {
	for _, lack := range lacks {
		index, _ := s.it.roster.Index(lack.Region)
		s.it.register.ExcuseSurvey(index, s.change(index).Bytes)
	}
}

// stage tells apart the intervals, and each from the time before its reports are in.
func (s *surveyor) stage() uint64 {
	if s.networks == nil {
		return 0
	}
	return s.it.number
}

// follow takes up the network of the newest reports, and reports whether that has changed.
func (s *surveyor) follow() bool {
	it, same := s.it, s.networks != nil
	network := func(index int) (e *signed.Equivalent, known bool) {
		if s.goesWithout(index) {
			return nil, true
		}
		if rep := it.reports.Newest(index); rep != nil {
			return rep.Network, true
		}
		return nil, false
	}
	if _, known := network(s.awaited); !known {
		return false
	}
	for index := range it.roster.Agents {
		e, known := network(index)
		if !known {
			s.awaited = index
			return false
		}
		same = same && s.networks[index] == e
	}
	if same {
		return false
	}
	p, ok := s.problem()
	if !ok {
		return false
	}
	s.networks = make([]*signed.Equivalent, len(it.roster.Agents))
	for index := range s.networks {
		s.networks[index], _ = network(index)
	}
	s.skeleton, s.studied = s.library.skeletons.Find(s.library.skeletonOf(p)), 0
	return true
}

// goesWithout reports whether the next round would leave out the agent at an index: see overlap.go.
func (s *surveyor) goesWithout(index int) bool {
	out, _ := s.it.register.Out(index)
	return out || s.it.register.Missing(index, s.clock.Running)
}

// problem is the one that this replica would solve now.
func (s *surveyor) problem() (p rounds.Problem, ok bool) {
	var absent []int
	for index, agent := range s.it.roster.Agents {
		if s.goesWithout(index) {
			absent = append(absent, agent.Party.ID)
		}
	}
	if s.absence.check(absent) != nil {
		return p, false
	}
	inputs := s.absence.newestInputs(absent)
	if inputs == nil {
		return p, false
	}
	p, missing := s.library.problem(inputs)
	return p, len(missing) == 0
}

// isAhead reports whether the skeleton is a new one that has been forecast, and no report has come to contradict.
func (s *surveyor) isAhead() bool { return s.isNew && s.networks == nil }

// lacks lists the agents that need a survey which is large or is sent ahead, and can be sent it.
func (s *surveyor) lacks() (lacks []rounds.Lack) {
	place, up := 0, make([]bool, len(s.it.roster.Replicas))
	for i, m := range s.it.roster.Replicas {
		if p := s.peers.find(m.Party); p != nil {
			up[i] = s.isAhead() || s.peers.hears(p) && !p.status.Recovering // they may have only just started
		} else {
			place = i
		}
	}
	for index, agent := range s.it.roster.Agents {
		if c := s.change(index); c != nil && (s.isAhead() || limits.LargeSurvey(s.it.roster, c.Bytes)) {
			lacks = append(lacks, rounds.Lack{Region: agent.Party.ID, Bytes: len(c.Survey().Packed), Rank: rounds.RankOf(place, up, index)})
		}
	}
	if s.networks == nil && !s.isNew && 2*len(lacks) > len(s.it.roster.Agents) {
		return nil // it is this replica that is out of date
	}
	return lacks
}

// change is what the agent at an index needs and will take, or nil. Until the reports are in, it goes only by a status that is up to date.
func (s *surveyor) change(index int) *rounds.Change {
	l, own := s.library.link(s.it.roster.Region(index)), s.self.progress()
	switch {
	case !l.connected || !s.library.maySurvey(index, s.skeleton.Digest()):
		return nil
	case s.networks == nil && (l.agentStatus.Committed != own.Committed || l.agentStatus.Version != own.Version):
		return nil
	case s.networks != nil && s.networks[index] == nil:
		return nil
	}
	return s.library.change(s.skeleton, s.it.reports.Newest(index), &l.agentStatus)
}

// study lends an idle solver to a large network that is new: once for its factors, and then after each round until it has screened
// one. A witness would otherwise do all that when the pool is waiting for it. A replica that solves the rounds does it in those, unless it has to wait.
func (s *surveyor) study() {
	it := s.it
	if s.of != it || s.networks == nil || s.ready == s.skeleton.Digest() || s.worker.busy {
		return
	}
	if (s.self.leads() || s.self.solvesBeside()) && !it.surveying {
		return
	}
	last := it.roundStore.Certified()
	if s.studied > it.certified() || s.studied > 0 && (last == nil || !last.Answered.Quorate()) {
		return
	}
	s.studied = it.certified() + 1
	digest := s.skeleton.Digest()
	if !limits.LargeSurvey(it.roster, s.skeleton.BytesBeyond(nil)) {
		s.ready = digest
		return
	}
	p, ok := s.problem()
	if !ok {
		return
	}
	s.worker.runAside(Surveying, func(solver *coordinator.Solver) func() {
		ready := solver.Study(p.Inputs)
		return func() {
			if ready {
				s.ready = digest
			}
		}
	}, func() { s.ready = digest })
}

// change is what brings a skeleton to an agent with a report, which may be nil, and a status. It is nil if the agent holds that.
func (lib *library) change(s *message.Skeleton, rep *rounds.Report, status *message.AgentStatus) *rounds.Change {
	switch {
	case rep == nil:
		return lib.skeletons.Change(s, status.Skeletons...)
	case rep.Skeleton == s.Digest():
		return nil
	case status.Committed+1 != lib.it.number: // the agent has since let go of all that it held then, but the one in its report
		return lib.skeletons.Change(s, rep.Skeleton)
	}
	return lib.skeletons.Change(s, slices.Concat([]pool.Hash{rep.Skeleton}, status.Skeletons)...)
}
