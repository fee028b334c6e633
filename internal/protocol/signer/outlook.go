package signer

import (
	"io"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// An outlook has signers of its own, which hold the same keys under another roster: see pool.Pool.Advisory. They keep
// every rule of this package, but write nothing down. So a party must never have two for one outlook, and it has not:
//
//   - A signer hands out one for each dispatch, and only for a dispatch that cannot have been saved before it rejoined.
//     An earlier run of the party therefore never saw that dispatch saved.
//   - An agent's signer knows that because it has sealed the dispatch. The nonce for that was only ever in the memory of
//     one run of one copy, so this holds for a region with a standby too, and whoever lies.
//
// An outlook's signer signs only what names its roster, and never a report that discloses a region's data.

// ErrAdvisory refuses what has no place in an outlook.
const ErrAdvisory Refusal = "a second run has no central solve, and no detours"

// An Outlook is the terms of one.
type Outlook struct {
	Base pool.Base
	Pool *pool.Pool // see pool.Pool.Advisory
	Last uint64     // its last interval
}

// outlookGate holds what those rules need.
type outlookGate struct {
	// foundUpTo is the newest interval that may have been committed when the party rejoined.
	foundUpTo uint64
	open      bool        // the newest outcome may have second runs
	sealed    []pool.Hash // the dispatches of the open interval that an agent has sealed
	// These are the newest outcomes for which the signer has been asked for an outlook, and for reruns.
	outlookAfter, rerunsAfter uint64
}

// idleOnce reports whether second runs may follow the newest outcome, and it is after the one that was last asked about.
func (s *Signer) idleOnce(asked *uint64) bool {
	again := *asked == s.latest.Last()
	*asked = s.latest.Last()
	return !again && s.gate.open && s.latest.Saved() && s.latest.Head.Roster == s.roster().Hash
}

// outlook returns the terms of the one that follows the newest outcome, and its signer's Config. It reports true at most once.
func (s *Signer) outlook(random io.Reader) (Outlook, Config, bool) {
	if !s.idleOnce(&s.gate.outlookAfter) {
		return Outlook{}, Config{}, false
	}
	o, roster := Outlook{Base: s.latest.Base()}, s.roster()
	o.Last = o.Base.Interval + uint64(roster.Settings.Outlook)
	for s.pool.At(o.Last).Current() != roster { // an amendment is scheduled, for later than the open interval
		o.Last--
	}
	var err error
	o.Pool, err = s.pool.Advisory(o.Base)
	return o, Config{ID: s.self.ID, Pool: o.Pool, Keys: s.keys, Random: random}, err == nil
}

// Outlook returns the agent's signer for the outlook that follows the newest outcome, or nil.
func (a *Agent) Outlook(random io.Reader) (*Agent, Outlook) {
	o, cfg, ok := a.outlook(random)
	if !ok {
		return nil, o
	}
	second, _ := NewAgent(cfg) // it has nothing to load
	return second, o
}

// Outlook returns the replica's signer for the outlook that follows the newest outcome, or nil.
func (r *Replica) Outlook(random io.Reader) (*Replica, Outlook) {
	o, cfg, ok := r.outlook(random)
	if !ok {
		return nil, o
	}
	cfg.RetiredLinks = r.retiredLinks
	second, _ := NewReplica(cfg) // it has nothing to load, and the same roster lists it
	return second, o
}

// bindingSecret is secret, for a signature that names no roster. An outlook's signer gives none of those.
func (s *Signer) bindingSecret() *pool.Secret {
	if s.roster().IsSecondRun() {
		return nil
	}
	return s.secret()
}

// mayShow returns nil unless a report would disclose the region's data in an outlook.
func (a *Agent) mayShow(rep *signed.Report) error {
	if a.roster().IsSecondRun() && rep.Values.Disclosure != nil {
		return ErrAdvisory
	}
	return nil
}
