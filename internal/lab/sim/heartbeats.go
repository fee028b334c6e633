package sim

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A beat is what a transcript keeps of a Status, a Standing or a View. Parties
// repeat these for ever, so one is shown only if it asks or announces something.
type beat struct {
	position    signed.Position
	announces   string
	probe, echo uint64
}

type beatKey struct{ from, to pool.Party }

func beatOf(m message.Message) (beat, bool) {
	switch m := m.(type) {
	case *message.Status:
		return beat{m.Position, when(m.HeldBack, "catching up"), m.Probe, m.Echo}, true
	case *message.Standing:
		return beat{m.Position, when(m.Challenge != 0, "starting, with a challenge"), 0, m.Echo}, true
	case *message.View:
		return beat{m.Position, list(when(m.Challenge != 0, "answers the challenge"), when(m.LacksReport, "lacks the report"), when(m.LacksVotes, "lacks votes")), m.Probe, 0}, true
	}
	return beat{}, false
}

func (w *wording) beat(p packet, b beat) string {
	if status, ok := p.Message.(*message.Status); ok {
		for _, done := range status.Handover.Done {
			b.announces = list(b.announces, when(done.Replica == p.From.ID && done.Turn >= status.Turn, "done with turn %d", done.Turn))
		}
	}
	key := beatKey{p.From, p.To}
	last := w.beats[key]
	w.beats[key] = b
	probes, echoes := b.probe != 0 && b.probe != last.probe, b.echo != 0 && b.echo != last.echo
	if !probes && !echoes && b.position.Turn == last.position.Turn && (b.announces == "" || b.announces == last.announces) {
		return ""
	}
	at := b.position
	return message.Name(p.Message) + " " + list(fmt.Sprintf("turn %d, settled %d", at.Turn, at.Settled),
		when(at.Locked != signed.Ballot{}, "lock of round %d", at.Locked.Round), b.announces, when(probes, "probe"), when(echoes, "echo"))
}
