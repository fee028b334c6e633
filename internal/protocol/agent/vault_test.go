package agent

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A counted is a book of so many requests, which change nothing.
type counted struct{ made uint64 }

func (*counted) Restore(map[string][]byte)             {}
func (*counted) Confirm(uint64)                        {}
func (c *counted) Unwritten() ([]vault.Change, uint64) { return nil, c.made }

// offers steps the agent once, and reports whether it has written to its vault.
func (b *bench) offers() bool {
	return slices.ContainsFunc(b.Step(b.now).Send, func(e message.Envelope) bool {
		offer, is := e.Message.(*vault.Offer)
		return is && len(offer.Entries) > 0
	})
}

func TestAWriteNeitherDelaysAnAnswerNorWaitsLongForOne(t *testing.T) {
	b, book := ready(t), &counted{made: 1}
	b.cfg.Book = book
	b.now = b.p.Pool.Current().Settings.Opening(2)
	b.Receive(b.now, 1, decision(b.run.Save(), 0))
	if b.offers() || b.Status().Open != 2 {
		t.Fatal("the opening report waits for the vault's sync")
	}
	if !b.offers() {
		t.Fatal("the round trip after an answer is not used")
	}
	book.made++
	if b.offers() {
		t.Error("the agent syncs while a round may be arriving")
	}
	b.now = b.now.Add(limits.InFlight)
	if !b.offers() {
		t.Error("a silent leader holds up a write")
	}
}

func TestASlowDiskTakesTheInputsOfTheOpenBidButNoLaterOnes(t *testing.T) {
	b, book := ready(t), &counted{made: 1}
	b.cfg.Book = book
	b.now = b.p.Pool.Current().Settings.Opening(2)
	b.vault.syncs.longest = 2 * time.Second
	b.Receive(b.now, 1, decision(b.run.Save(), 0))
	if b.offers() || b.Status().Open != 2 {
		t.Fatal("the opening report waits for the vault's sync")
	}
	if !b.offers() {
		t.Fatal("a kill after the seal would lose what was bid")
	}
	book.made++
	b.line.pause() // as after each answer
	for range 2 {
		if b.offers() {
			t.Error("a later round waits for the vault's sync")
		}
	}
}

// Without its note a write is on this disk alone, and a standby would lose the bid.
func TestTheInputsOfTheOpenBidGetTheirNoteOnASlowDiskToo(t *testing.T) {
	for _, sync := range []time.Duration{0, 2 * time.Second} {
		b, book := ready(t), &counted{made: 1}
		b.cfg.Book = book
		b.now = b.now.Add(limits.InFlight)
		for _, e := range b.Step(b.now).Send { // so that a write lacks only its note when the interval opens
			if offer, is := e.Message.(*vault.Offer); is {
				b.vault.writer.Receive(e.To.ID, &vault.Receipt{Holds: offer.Tip})
			}
		}
		book.made++
		b.now = b.p.Pool.Current().Settings.Opening(2)
		b.vault.syncs.longest, b.vault.syncs.began = sync, time.Time{}
		b.Receive(b.now, 1, decision(b.run.Save(), 0))
		b.Step(b.now)
		if noted := len(b.Step(b.now).Store) > 0; !noted || b.vault.written != book.made {
			t.Errorf("with syncs of %v, %d of %d requests are written, and a note is stored too: %t", sync, b.vault.written, book.made, noted)
		}
	}
}
