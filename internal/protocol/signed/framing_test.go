package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestAnHonestAgentsTwoReportsAreNoProof(t *testing.T) {
	p := pooltest.NewSaved()
	type report = *signed.Report
	const innocent = "not two different reports"
	lie := p.DoubleReport()
	verify := func(a, b report) error {
		for _, rep := range []report{a, b} {
			rep.Sign(p.Secret(pool.Agent(rep.Region)))
		}
		return signed.ProveDoubleReport(a, b).Verify(p.Pool)
	}
	first := lie.Reports[0]
	pooltest.EachSpoiled(t, lie.Reports[1], func(b report) error { return verify(first, b) }, []pooltest.Spoiler[report]{
		{innocent, func(b report) { b.Region++ }},
		{innocent, func(b report) { b.Interval++ }},
		{innocent, func(b report) { b.Round++ }},
		{innocent, func(b report) { b.Incarnation++; b.Answers[0]++ }},
		{"", func(b report) { b.Incarnation++ }},
		{"", func(b report) { b.Answers[0]++ }},
	}...)
	opening := func(rep report) { rep.Round = 0 }
	reopening := func(rep report) { rep.Round, rep.Incarnation = 0, rep.Incarnation+1 }
	pooltest.Expect(t, "two openings of one incarnation", verify(pooltest.Changed(first, opening), pooltest.Changed(lie.Reports[1], opening)), "")
	pooltest.Expect(t, "openings of two incarnations", verify(pooltest.Changed(first, opening), pooltest.Changed(lie.Reports[1], reopening)), innocent)
	if first.Contradicts(first) {
		t.Error("a report that is sent twice contradicts itself")
	}

	type proof = *signed.Proof
	pooltest.EachSpoiled(t, lie, func(lie proof) error { return lie.Verify(p.Pool) }, []pooltest.Spoiler[proof]{
		{innocent, func(lie proof) { lie.Reports[0], lie.Reports[1] = lie.Reports[1], lie.Reports[0] }},
		{"signature is not", func(lie proof) { lie.Reports[0].Signature[0]++ }},
		{"signature is not", func(lie proof) { lie.Reports[1].Signature[0]++ }},
	}...)
}

func TestAnHonestLeadersRoundIsNoProofWhateverTheAccuserAdds(t *testing.T) {
	p, run := pooltest.Running()
	type proof = *signed.Proof
	verify := func(lie proof) error { return lie.Verify(p.Pool) }
	_, m := run.Inputs()
	pooltest.Expect(t, "an honest update", verify(signed.ProveMiscomputation(*run.Round(), m)), "follows from its reports")
	pooltest.Expect(t, "an honest dispatch", verify(signed.ProveMiscomputation(*run.Finish().Final(), m)), "every region signed")

	pooltest.EachSpoiled(t, p.Miscomputation(), verify, []pooltest.Spoiler[proof]{
		{"more than it needs", func(lie proof) { lie.Round.Parent = run.Certificate }},
		{"not what its header", func(lie proof) { lie.Round.Update.Slices[0].Prices[0]++ }},
		{"not the one that the header names", func(lie proof) { lie.Objects.Reports[0].Values.BaseMW[0]++ }},
	}...)
	pooltest.EachSpoiled(t, p.Forgery(), verify, pooltest.Spoiler[proof]{"more than it needs", func(lie proof) { lie.Objects = m }})
}

// An agent keeps the first good copy of a round, so a witness that passes one on must
// not be able to turn it into another kind, or to strip it of its certificate.
func TestAHeaderFixesWhatKindOfFinalRoundItIs(t *testing.T) {
	p, run := pooltest.Running()
	final := run.Finish().Final()
	again := p.Propose(run.Outcome(final), late, run.Lock(final))
	f := message.FinalsOf(final, p.Pool.Current())(0)
	f.Header = again.Header
	if _, err := f.Open(p.Pool.Current(), 1); err == nil {
		t.Error("a proposal passes for a new dispatch")
	}
	refusal := p.NextRefusal(1, "late")
	type proposal = *signed.Proposal
	verify := func(m proposal) error { return m.Verify(p.Pool) }
	pooltest.EachSpoiled(t, again, verify, pooltest.Spoiler[proposal]{"header", func(m proposal) { m.Header.Parent, m.Header.Nonces = final.Header.Parent, final.Header.Nonces }})
	pooltest.EachSpoiled(t, p.Propose(refusal, late, p.Lock(refusal, early)), verify, pooltest.Spoiler[proposal]{"header", func(m proposal) { m.Earlier, m.Refusal = nil, refusal.Refusal }})
}
