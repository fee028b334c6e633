package agent

import (
	"bytes"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// thinksAbout sends an update, gives the agent an idle step, and reports whether it has thought ahead about that one.
func (b *bench) thinksAbout(u *signed.Update) bool {
	if !b.signs(u) {
		b.Fatal("the agent did not sign the update")
	}
	out := b.Step(b.now)
	if len(out.Send)+len(out.Store)+len(out.Prepare)+len(out.Events) > 0 || b.Status().Thinking {
		b.Errorf("something came of an update that has no certificate: %+v", out)
	}
	f := b.interval.forethought
	return f != nil && f.header == u.Header.Digest() && f.values != nil
}

// answerTo certifies an update, and returns the values of the agent's answer.
func (b *bench) answerTo(u *signed.Update) []byte {
	if !b.acts(u, b.run.Certify(u.Header)) {
		b.Fatal("the agent did not act on a certified update")
	}
	return wire.Encode(&sent[signed.Report](b).Values)
}

func dearer(rd *signed.Round) {
	for i := range rd.Update.Slices[0].Prices {
		rd.Update.Slices[0].Prices[i] += 500
	}
}

func TestThinkingAheadChangesNoAnswer(t *testing.T) {
	plain := ready(t)
	want := plain.answerTo(plain.update(numbered(2)))

	b := ready(t)
	u := b.update(numbered(2))
	if !b.thinksAbout(u) {
		t.Fatal("the agent did not use its wait")
	}
	fork := b.interval.forethought.optimiser
	if got := b.answerTo(u); !bytes.Equal(got, want) || b.region.optimiser != fork {
		t.Error("the answer differs, or was worked out again")
	}
}

func TestAnUpdateThatIsNeverCertifiedLeavesNoTraceAndCostsOneStep(t *testing.T) {
	plain := ready(t)
	want := plain.answerTo(plain.update(numbered(3)))

	b := ready(t)
	honest := pooltest.Copy(b.update(numbered(3))) // first, since the solver remembers its last answer
	if !b.thinksAbout(b.update(numbered(1), dearer)) || b.thinksAbout(b.update(numbered(2), dearer)) {
		t.Error("the agent should think about the first lie, and no other")
	}
	if got := b.answerTo(honest); !bytes.Equal(got, want) || b.region.optimiser.Holds(1) {
		t.Error("the lie has reached the optimiser")
	}
}

func TestAnAgentThinksAheadOnlyOnACertifiedSkeleton(t *testing.T) {
	b := readySecure(t, pooltest.NewSecure())
	if b.thinksAbout(b.update()) || b.interval.forethought != nil {
		t.Error("the agent has factored a network on the leader's word alone")
	}
	b = readySecure(t, pooltest.NewSecure())
	if b.play(); !b.thinksAbout(b.update()) {
		t.Error("the agent did not use its wait")
	}
}

func TestAnAgentDoesNotThinkAheadInVainOrAtLength(t *testing.T) {
	for name, play := range map[string]func(b *bench){
		"a large region": func(b *bench) {
			b.interval.inputs = &grid.Region{Buses: make([]grid.Bus, mostBusesAhead+1)}
			b.send(1, b.update())
		},
		"a central solve": func(b *bench) { b.send(1, b.update(func(rd *signed.Round) { rd.Update.Slices[0].Disclose = true })) },
		"another leader":  func(b *bench) { b.send(2, b.update(inTurn(2, 2))) },
		"an old round": func(b *bench) {
			u := b.update()
			b.thinksAbout(u)
			b.answerTo(u)
		},
		"a round that is yet to be signed": func(b *bench) {
			good := b.update()
			spoilt := pooltest.Copy(good)
			spoilt.Slice.Prices[0]++
			b.send(2, spoilt)
			b.Receive(b.now, 1, good)
		},
	} {
		b := ready(t)
		if play(b); b.Status().Thinking || b.interval.forethought != nil {
			t.Errorf("the agent thinks ahead for %s", name)
		}
	}
}
