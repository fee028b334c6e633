package message

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vault"
	"tieline.dev/tieline/internal/wire"
)

// The messages in this file are only for a region with a standby. The copy with the newest claim on the vault is
// its speaker, and the other its follower.

// An Outline is as much of a round as a follower needs to vote on it. A Proposal is sent whole instead.
type Outline struct {
	Header signed.Header
	Head   *dispatch.Head // nil unless the round is a new dispatch
}

// Check sees that the outline is what its header commits to.
func (o *Outline) Check() error {
	h := &o.Header
	if h.Final != (o.Head != nil) {
		return errors.New("an outline has a head just if its round is final")
	}
	if h.Final && !(h.AsksForSeal() && h.Proposes(&signed.Outcome{Head: o.Head})) {
		return errors.New("the outline's header is not for that new dispatch")
	}
	return nil
}

// A Watch tells a copy who has the newest claim, and whether it may have to speak.
type Watch struct {
	Claim  vault.Note // the newest that the replica holds, or zero
	Silent bool       // the run of that claim has not been heard for a while, or has ended
	Plea   *Plea      // of that run, or nil
}

// A Plea is a speaker's word that it cannot bid an interval. It is signed, so one replica is enough to carry it.
type Plea struct {
	Run, Interval uint64
	Signature     pool.Signature
}

// Busy is a speaker's word that it runs, though a long step, a sync or a large message keeps it from saying more.
// Its node sends that from beside the loop. A replica says it to its peers too, with no run.
type Busy struct{ Run uint64 }

// Covers reports whether the plea still counts while an interval is open. A speaker that hears nothing misses an outcome too.
func (p *Plea) Covers(interval uint64) bool {
	return p.Interval == interval || p.Interval == interval-1
}

// Digest is what the speaker signs, in the pool with this fingerprint.
func (p *Plea) Digest(fingerprint pool.Hash) pool.Hash {
	return pool.Digest("plea", pool.Fields(func(c *wire.Coder) { fingerprint.Code(c); p.codeSigned(c) }))
}

func (o *Outline) Code(c *wire.Coder) {
	o.Header.Code(c)
	wire.Optional(c, &o.Head)
}

func (w *Watch) Code(c *wire.Coder) {
	w.Claim.Code(c)
	c.Bool(&w.Silent)
	wire.Optional(c, &w.Plea)
}

func (b *Busy) Code(c *wire.Coder) { wire.Uint(c, &b.Run) }

func (p *Plea) codeSigned(c *wire.Coder) {
	wire.Uint(c, &p.Run)
	wire.Uint(c, &p.Interval)
}

func (p *Plea) Code(c *wire.Coder) {
	p.codeSigned(c)
	p.Signature.Code(c)
}
