package agent

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/vault"
)

// Outlook returns a second agent for the advisory intervals that are due after a step, or nil. It returns each only once.
// inputs is as in Config. What the second asks to have stored is of no use afterwards.
//
// The second starts from this agent's dispatch, and as warm. They share only what nobody modifies. So it may have
// its own goroutine, and nothing that it does or learns reaches this one.
func (a *Agent) Outlook(inputs func(o signer.Outlook, interval uint64) (data *grid.Region, dated uint64)) (*Agent, signer.Outlook) {
	s, terms := a.signer.Outlook(a.cfg.Random)
	if s == nil {
		return nil, terms
	}
	cfg := a.secondConfig()
	cfg.Signer = s
	cfg.Inputs = func(interval uint64) (*grid.Region, uint64) {
		if interval > terms.Last {
			return nil, 0
		}
		return inputs(terms, interval)
	}
	second, err := NewSecond(cfg, a.decision)
	if err != nil {
		return nil, terms
	}
	second.dossier.proofs = a.dossier.proofs
	second.line.described, second.line.linesBytes = a.line.described, a.line.linesBytes
	a.region.sow(second.region)
	return second, terms
}

// secondConfig is that of a second agent, but for its signer and its inputs.
func (a *Agent) secondConfig() Config {
	return Config{Random: a.cfg.Random, Shelf: a.cfg.Shelf, UplinkMbitS: a.cfg.UplinkMbitS, PrivateHeadroom: a.cfg.PrivateHeadroom, VaultFiles: vault.NoFiles{}}
}

// NewSecond makes the agent of a second run. It goes on from a verified decision, which may be nil, and has no vault.
func NewSecond(cfg Config, from *message.Decision) (*Agent, error) {
	cfg.Stored = notBlank()
	second, err := New(cfg)
	if err != nil {
		return nil, err
	}
	second.decision, second.vault.writing = from, true
	if from != nil {
		second.turns.Follow(from.Latest, &second.out)
	}
	second.nextInterval()
	return second, nil
}

// notBlank is the store of an agent that cannot have forgotten a vote.
func notBlank() map[string][]byte { return map[string][]byte{blankKey: encodeBlank(false)} }

// sow gives a new region what the replicas know this one to hold, and the point that its next interval would start from.
func (r *ownRegion) sow(second *ownRegion) {
	second.optimiser, second.topology, second.reader = r.optimiser.Offshoot(), r.topology, r.reader
	second.survey.skeleton, second.survey.stored, second.survey.whole = r.survey.skeleton, r.survey.stored, r.survey.whole
}
