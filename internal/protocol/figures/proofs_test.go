package figures_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/signed"
)

// withAPair has a pair that binds.
func withAPair() *pooltest.Pool {
	p := pooltest.New(4, 3)
	m := grid.Market{Penalties: grid.DefaultMarket().Penalties}
	m.Contingencies.All = true
	p.SetMarket(m)
	p.Regions[0].Ties[0].EmergencyMW = 1
	return p
}

func TestAProofWithAllTheLinesConvictsOnlyALiar(t *testing.T) {
	const innocent = "follows from its reports"
	p := withAPair()
	verify := func(m *signed.Proof) error { return pooltest.Copy(m).Verify(p.Pool) }
	run, blind := p.Open().Finish(), p.Open()
	pooltest.Expect(t, "a true update", verify(run.ProveOutages(run.Round())), innocent)
	pooltest.Expect(t, "a true dispatch", verify(run.ProveOutages(run.Final())), innocent)
	blind.Blind = true
	pooltest.Expect(t, "an insecure dispatch", verify(blind.ProveOutages(blind.Finish().Final())), "")

	lie := run.Round()
	lie.Update.Slices[0].Named.Checked++
	proof := run.ProveOutages(run.Sign(lie))
	pooltest.Expect(t, "a false count", verify(proof), "")
	pooltest.EachSpoiled(t, proof, verify, []pooltest.Spoiler[*signed.Proof]{
		{"without region 4's lines", func(m *signed.Proof) { m.Sheets = m.Sheets[:3] }},
		{"input is not the one", func(m *signed.Proof) { slices.Reverse(m.Objects.Reports) }},
		{"lines", func(m *signed.Proof) { slices.Reverse(m.Sheets) }},
	}...)
}

func TestADispatchWithFalseExchangesOrReservesIsAProof(t *testing.T) {
	const innocent = "every region signed its part"
	p := reserving()
	run := p.Open().Finish()
	for name, change := range map[string]func(*signed.Round){
		"exchanges": func(rd *signed.Round) { rd.Draft.Parts[0].Exchanges[0].PaymentPerH = 1 },
		"reserves":  func(rd *signed.Round) { rd.Draft.Head.Requirements[0].Shadow = 7 },
	} {
		lie := run.Final()
		pooltest.Expect(t, "true "+name, signed.ProveMiscomputation(*lie, signed.Objects{}).Verify(p.Pool), innocent)
		change(lie)
		pooltest.Expect(t, "false "+name, signed.ProveMiscomputation(*run.Sign(lie), signed.Objects{}).Verify(p.Pool), "")
	}
}

func TestAProofOfFalseExchangesHasOneFormAndSoundBoundaries(t *testing.T) {
	p := reserving()
	run := p.Open(2).Finish()
	lie := run.Final()
	lie.Draft.Parts[0].Exchanges[0].PaymentPerH = 1
	proof := signed.ProveMiscomputation(*run.Sign(lie), signed.Objects{})
	proof.Pair = &contingency.Evidence{Regions: [2]int{1, 2}}
	pooltest.WantError(t, proof.Verify(p.Pool), "a report or a stand-in for each region")
	lie.Draft.Boundaries[1].Angles = nil
	pooltest.WantError(t, signed.ProveMiscomputation(*run.Sign(lie), signed.Objects{}).Verify(p.Pool), lie.Draft.Boundaries[1].Validate().Error())
}
