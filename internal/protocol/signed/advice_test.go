package signed_test

import (
	"testing"

	. "tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAdviceVerifiesOnlyAsWhatItIs(t *testing.T) {
	p := New(4, 2)
	p.AskForOutlook(2)
	p.Save()
	advice, first := p.Advise(Calm, Short, Calm), p.Latest().Head.Digest()
	fork := *p
	binding, refusal := p.Save(), fork.Advise(func(p *Pool) *signed.Outcome { return p.Refuse(1, "infeasible") })[0]

	Expect(t, "genuine", advice[1].Verify(p.Pool), "")
	Expect(t, "as a dispatch", advice[0].Outcome.Verify(p.Pool), "another pool")
	Expect(t, "beyond the outlook", advice[2].Verify(p.Pool), "does not reach")
	Expect(t, "a refusal", refusal.Verify(p.Pool), "no dispatch of the outlook")
	for name, c := range map[string]struct {
		change func(*signed.Advice)
		want   string
	}{
		"a binding dispatch": {func(a *signed.Advice) { a.Outcome = *binding }, "no dispatch of the outlook"},
		"a later outlook":    {func(a *signed.Advice) { a.Base.Interval = 2 }, "no dispatch of the outlook"},
		"another base":       {func(a *signed.Advice) { a.Base.Dispatch[0] = first[0] + 1 }, "no dispatch of the outlook"},
		"a roster with none": {func(a *signed.Advice) { a.Base.Roster = p.Pool.Fingerprint() }, "has no outlook"},
		"its own base":       {func(a *signed.Advice) { a.Outcome.Head.Interval = 1 }, "does not reach"},
		"another load":       {func(a *signed.Advice) { a.Outcome.Parts[0].Outputs.LoadMW++ }, "not those that the digest covers"},
	} {
		Expect(t, name, Changed(advice[1], c.change).Verify(p.Pool), c.want)
	}
}
