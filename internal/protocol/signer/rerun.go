package signer

import (
	"io"
	"sync"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A rerun has signers of its own, as an outlook has, and they too write nothing down. Its roster names the correction
// and the dispatch that it follows. So the argument of outlook.go holds, if the party hands out only one signer for each correction.

// ErrRerunTwice refuses a second signer for one rerun.
const ErrRerunTwice Refusal = "the party has already joined that rerun"

// Reruns hands out the signers for the reruns that follow one dispatch. It is safe for concurrent use.
type Reruns struct {
	After pool.Base
	Pool  *pool.Pool // the binding one

	cfg Config

	mu     sync.Mutex
	joined map[pool.Hash]bool // by correction
}

// reruns returns those after the newest outcome, or nil. It returns them only once.
func (s *Signer) reruns(random io.Reader) *Reruns {
	if !s.idleOnce(&s.gate.rerunsAfter) || s.roster().Settings.OnDemand() {
		return nil
	}
	return &Reruns{After: s.latest.Base(), Pool: s.pool, cfg: Config{ID: s.self.ID, Keys: s.keys, Random: random}, joined: map[pool.Hash]bool{}}
}

// Reruns returns the agent's, or nil.
func (a *Agent) Reruns(random io.Reader) *Reruns { return a.reruns(random) }

// Reruns returns the replica's, or nil.
func (r *Replica) Reruns(random io.Reader) *Reruns {
	g := r.reruns(random)
	if g != nil {
		g.cfg.RetiredLinks = r.retiredLinks
	}
	return g
}

// join takes a correction, and the verified dispatch that it names.
func (g *Reruns) join(c *signed.Correction, first *signed.Outcome) (Config, error) {
	cfg := g.cfg
	if err := c.Verify(g.Pool); err != nil {
		return cfg, err
	}
	if err := c.Fits(g.Pool, first); err != nil {
		return cfg, err
	}
	terms, err := c.Terms(g.After, first.Head.Absent)
	if err != nil {
		return cfg, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.joined[terms.Correction] {
		return cfg, ErrRerunTwice
	}
	g.joined[terms.Correction] = true
	cfg.Pool, err = g.Pool.Rerun(terms)
	return cfg, err
}

// Agent returns an agent's signer for the rerun of a correction. first must have been verified.
func (g *Reruns) Agent(c *signed.Correction, first *signed.Outcome) (*Agent, error) {
	cfg, err := g.join(c, first)
	if err != nil {
		return nil, err
	}
	return NewAgent(cfg)
}

// Replica is the same for a replica.
func (g *Reruns) Replica(c *signed.Correction, first *signed.Outcome) (*Replica, error) {
	cfg, err := g.join(c, first)
	if err != nil {
		return nil, err
	}
	return NewReplica(cfg)
}
