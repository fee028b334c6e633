package protocol_test

import (
	"testing"

	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAnHonestAgentsTwoReportsAreNoProof(t *testing.T) {
	p := newPool()
	type report = *protocol.Report
	const innocent = "not two different reports"
	lie := p.DoubleReport()
	verify := func(a, b report) error {
		for _, rep := range []report{a, b} {
			rep.Sign(p.Secret(pool.Agent(rep.Region)))
		}
		return protocol.ProveDoubleReport(a, b).Verify(p.Pool)
	}
	first := lie.Reports[0]
	eachSpoiled(t, lie.Reports[1], func(b report) error { return verify(first, b) }, []spoiler[report]{
		{innocent, func(b report) { b.Region++ }},
		{innocent, func(b report) { b.Interval++ }},
		{innocent, func(b report) { b.Round++ }},
		{innocent, func(b report) { b.Life++; b.Answers[0]++ }},
		{"", func(b report) { b.Life++ }},
		{"", func(b report) { b.Answers[0]++ }},
	}...)
	opening := func(rep report) { rep.Round = 0 }
	reopening := func(rep report) { rep.Round, rep.Life = 0, rep.Life+1 }
	expect(t, "two openings of one life", verify(changed(first, opening), changed(lie.Reports[1], opening)), "")
	expect(t, "openings of two lives", verify(changed(first, opening), changed(lie.Reports[1], reopening)), innocent)
	if first.Contradicts(first) {
		t.Error("a report that is sent twice contradicts itself")
	}

	type proof = *protocol.Proof
	eachSpoiled(t, lie, func(lie proof) error { return lie.Verify(p.Pool) }, []spoiler[proof]{
		{innocent, func(lie proof) { lie.Reports[0], lie.Reports[1] = lie.Reports[1], lie.Reports[0] }},
		{"signature is not", func(lie proof) { lie.Reports[0].Signature[0]++ }},
		{"signature is not", func(lie proof) { lie.Reports[1].Signature[0]++ }},
	}...)
}

func TestAnHonestLeadersRoundIsNoProofWhateverTheAccuserAdds(t *testing.T) {
	p, run := running()
	type proof = *protocol.Proof
	verify := func(lie proof) error { return lie.Verify(p.Pool) }
	_, m := run.Inputs()
	expect(t, "an honest update", verify(protocol.ProveMiscomputation(*run.Round(), m)), "follows from its reports")
	expect(t, "an honest dispatch", verify(protocol.ProveMiscomputation(*run.Finish().Final(), m)), "every region signed")

	eachSpoiled(t, p.Miscomputation(), verify, []spoiler[proof]{
		{"more than it needs", func(lie proof) { lie.Round.Parent = run.Certificate }},
		{"not what its header", func(lie proof) { lie.Round.Update.Slices[0].Prices[0]++ }},
		{"not the one that the header names", func(lie proof) { lie.Materials.Reports[0].Values.BaseMW[0]++ }},
	}...)
	eachSpoiled(t, p.Forgery(), verify, spoiler[proof]{"more than it needs", func(lie proof) { lie.Materials = m }})
}

// An agent keeps the first good copy of a round, so a witness that passes one on must
// not be able to turn it into another kind, or to strip it of its certificate.
func TestAHeaderFixesWhatKindOfFinalRoundItIs(t *testing.T) {
	p, run := running()
	final := run.Finish().Final()
	again := p.Propose(run.Outcome(final), late, run.Lock(final))
	f := final.Finals(p.Pool.Current())(0)
	f.Header = again.Header
	if _, err := f.Open(p.Pool.Current(), 1); err == nil {
		t.Error("a proposal passes for a new dispatch")
	}
	refusal := p.NextRefusal(1, "late")
	type proposal = *protocol.Proposal
	verify := func(m proposal) error { return m.Verify(p.Pool) }
	eachSpoiled(t, again, verify, spoiler[proposal]{"header", func(m proposal) { m.Header.Parent, m.Header.Nonces = final.Header.Parent, final.Header.Nonces }})
	eachSpoiled(t, p.Propose(refusal, late, p.Lock(refusal, early)), verify, spoiler[proposal]{"header", func(m proposal) { m.Earlier, m.Refusal = nil, refusal.Refusal }})
}
