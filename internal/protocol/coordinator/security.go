package coordinator

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/rounds"
)

// This file has what a pool with contingencies adds to the rounds: see protocol/security.go.

// problem looks up some inputs that this replica holds, with the updates that their reports answer.
func (s *state) problem(inputs protocol.Inputs) (p rounds.Problem, missing []protocol.Hash) {
	if p, missing = s.it.reports.LookUp(inputs, s.savedStandIn); len(missing) == 0 {
		s.it.book.LinkAnswers(p)
	}
	return p, missing
}

// skeletonOf returns the digest of a problem's skeleton, and keeps that for the agents.
func (s *state) skeletonOf(p rounds.Problem) protocol.Hash {
	skeleton := protocol.SkeletonOf(s.it.roster, p.Inputs)
	if skeleton != nil && s.skeletons.Find(skeleton.Digest()) == nil {
		s.recallSkeleton()
	}
	s.skeletons.Add(skeleton)
	return skeleton.Digest()
}

// recallSkeleton keeps the one that the dispatch in force was solved on. The agents hold that, and
// this replica may have started since.
func (s *state) recallSkeleton() {
	var equivalents []admm.Equivalent
	for _, agent := range s.it.roster.Agents {
		if standIn := s.savedStandIn(agent.Party.ID); standIn != nil {
			equivalents = append(equivalents, standIn.Equivalent)
		}
	}
	if len(equivalents) > 0 {
		s.skeletons.Add(protocol.NewSkeleton(equivalents))
	}
}

// forAgent is a round as the agent at a position gets it, or nil if there is nothing to send. An update brings
// whatever of its skeleton the agent did not hold when it sent the report that the update is based on.
func (s *state) forAgent(rd *rounds.Round, position int) protocol.Message {
	m := rd.For(s.it.roster, position)
	u, isUpdate := m.(*protocol.Update)
	if !isUpdate || u.Skeleton.IsZero() {
		return m
	}
	if s.skeletons.Find(u.Skeleton) == nil { // the round was certified before this replica could check it
		if p, missing := s.problem(rd.Body.Inputs); len(missing) == 0 {
			s.skeletonOf(p)
		}
	}
	if skeleton, basedOn := s.skeletons.Find(u.Skeleton), s.it.reports.Find(u.BasedOn); skeleton != nil && basedOn != nil {
		u.Survey = skeleton.Since(s.skeletons.Find(basedOn.Skeleton))
	}
	return u
}

// checkSkeleton sees that an update names the skeleton of its inputs. It also reports whether the witness must wait for
// the round that those answer. It needs that only if the leader says that settled answers break a pair.
func (w *witness) checkSkeleton(leader *peer, body *protocol.Round, p rounds.Problem) (wait bool, err error) {
	if body.Skeleton != w.skeletonOf(p) {
		return false, errors.New("its update names another network than that of its reports")
	}
	lacking := w.it.book.LinkAnswers(p)
	if body.Skeleton.IsZero() || lacking.IsZero() || slices.ContainsFunc(p.Materials.Reports, func(rep *protocol.Report) bool {
		return !rep.Values.Settled() || !rep.Values.Closing || rep.Values.Steps >= body.Update.Slices[0].Step
	}) {
		return false, nil
	}
	if w.askClosing.Due(w.now(), protocol.Retry) {
		leader.requests.remind(lacking)
	}
	return true, nil
}
