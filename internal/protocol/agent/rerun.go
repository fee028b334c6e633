package agent

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// Reruns starts the second agents that solve saved intervals again, in the idle time after one dispatch.
// They start cold, and share with the binding agent only what nobody modifies. It is safe for concurrent use.
type Reruns struct {
	*signer.Reruns
	region int
	cfg    Config
	proofs [pool.MaxReplicas + 1]*signed.Proof // as in the dossier
}

// Reruns returns those that may follow a step, or nil. It returns them once for each dispatch that the agent has sealed.
func (a *Agent) Reruns() *Reruns {
	signers := a.signer.Reruns(a.cfg.Random)
	if signers == nil {
		return nil
	}
	return &Reruns{signers, a.self.ID, a.secondConfig(), a.dossier.proofs}
}

// called checks a summons, and returns the region's part of the dispatch that is to be corrected. That is nil if the region has no place in the rerun.
func (g *Reruns) called(s *message.Summons) (*dispatch.Part, error) {
	if err := s.Correction.Verify(g.Pool); err != nil {
		return nil, err
	}
	if s.First == nil {
		return nil, errors.New("the summons lacks the dispatch that is to be corrected")
	}
	for _, d := range []*message.Decision{s.First, s.Before} {
		if d == nil {
			continue
		}
		if err := checkDecision(g.Pool, g.region, d); err != nil {
			return nil, err
		}
	}
	first := s.First.Latest
	if err := s.Correction.Fits(g.Pool, first); err != nil {
		return nil, err
	}
	var before *signed.Outcome
	if s.Before != nil {
		before = s.Before.Latest
	}
	if !first.Follows(g.Pool, before) {
		return nil, errors.New("the summons lacks the outcome that the corrected dispatch followed")
	}
	if slices.Contains(s.Correction.LeftOut(first.Head.Absent), g.region) {
		return nil, nil
	}
	return s.First.Part, nil
}

// Start makes the second agent for a summons. open returns the region's data in the bid that has a commitment.
// The agent is nil if the region has no place in the rerun. What it asks to have stored is of no use afterwards.
func (g *Reruns) Start(s *message.Summons, open func(first *dispatch.Part, commitment pool.Hash) (*grid.Region, error)) (*Agent, error) {
	part, err := g.called(s)
	if part == nil {
		return nil, err
	}
	cfg, commitment := g.cfg, s.Correction.CommitmentOf(g.region, part.Commitment)
	data, err := open(part, commitment)
	if err != nil {
		return nil, err
	}
	cfg.Signer, err = g.Agent(&s.Correction, s.First.Latest)
	if err != nil {
		return nil, err
	}
	cfg.Commitment = func(uint64) pool.Hash { return commitment }
	cfg.Inputs = func(interval uint64) (*grid.Region, uint64) {
		if interval != part.Covered {
			return nil, 0
		}
		return data, part.Inputs
	}
	second, err := NewSecond(cfg, s.Before)
	if err == nil {
		second.dossier.proofs = g.proofs
	}
	return second, err
}
