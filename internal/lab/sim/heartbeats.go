package sim

import (
	"fmt"

	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A beat is what a transcript keeps of an AgentStatus, a StatusToAgent or a ReplicaStatus. Parties
// repeat these for ever, so one is shown only if it asks or announces something.
type beat struct {
	progress    signed.Progress
	announces   string
	probe, echo uint64
}

type beatKey struct{ from, to pool.Party }

func beatOf(m message.Message) (beat, bool) {
	switch m := m.(type) {
	case *message.ReplicaStatus:
		lapse := list(when(m.Lapse != nil, "pledges"), when(m.Lapse != nil && m.Lapse.Notice != nil, "gives notice"))
		return beat{m.Progress, list(when(m.Recovering, "catching up"), lapse), m.Probe, m.Echo}, true
	case *message.AgentStatus:
		return beat{m.Progress, when(m.Challenge != 0, "starting, with a challenge"), 0, m.Echo}, true
	case *message.StatusToAgent:
		return beat{m.Progress, list(when(m.Challenge != 0, "answers the challenge"), when(m.LacksReport, "lacks the report"), when(m.LacksVotes, "lacks votes")), m.Probe, 0}, true
	}
	return beat{}, false
}

func (w *wording) beat(p packet, b beat) string {
	if status, ok := p.Message.(*message.ReplicaStatus); ok {
		for _, done := range status.NewView.Changes {
			b.announces = list(b.announces, when(done.Replica == p.From.ID && done.Turn >= status.Turn, "done with turn %d", done.Turn))
		}
	}
	key := beatKey{p.From, p.To}
	last := w.beats[key]
	w.beats[key] = b
	probes, echoes := b.probe != 0 && b.probe != last.probe, b.echo != 0 && b.echo != last.echo
	if !probes && !echoes && b.progress.Turn == last.progress.Turn && (b.announces == "" || b.announces == last.announces) {
		return ""
	}
	at := b.progress
	return message.Name(p.Message) + " " + list(fmt.Sprintf("turn %d, committed %d", at.Turn, at.Committed),
		when(at.Locked != signed.Ballot{}, "lock of round %d", at.Locked.Round), b.announces, when(probes, "probe"), when(echoes, "echo"))
}
