package signed_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/signed"
)

func slicesOf(rd *signed.Round) (excerpts []*signed.Excerpt) {
	for index := range rd.Inputs {
		excerpts = append(excerpts, rd.Updates()(index).Excerpt())
	}
	return excerpts
}

func TestNoChoiceOfAnHonestLeadersSlicesIsAProof(t *testing.T) {
	p := pooltest.NewSecure()
	for run := p.Open(); !run.Closed(); {
		_, m := run.Inputs()
		rd := run.Round()
		for chosen := 1; chosen < 1<<len(rd.Inputs); chosen++ {
			proof := &signed.Proof{Offence: signed.Miscomputation}
			for k, x := range slicesOf(rd) {
				if o := &proof.Objects; chosen&(1<<k) != 0 {
					proof.Excerpts, o.Reports, o.Equivalents = append(proof.Excerpts, x), append(o.Reports, m.Reports[k]), append(o.Equivalents, m.Equivalents[k])
				}
			}
			pooltest.Expect(t, "honest slices", proof.Verify(p.Pool), "follows from its reports")
		}
		run.Answer(rd)
	}
}

func TestSlicesConvictOnlyByWhatTheirHeaderCommitsTo(t *testing.T) {
	p, run := pooltest.Running()
	_, m := run.Inputs()
	honest := run.Round()
	skewed := run.Sign(pooltest.Changed(honest, func(rd *signed.Round) {
		rd.Update.Slices[1].Prices[0] += 0.0625
		rd.Update.Slices[1].FinePrices[0] = 0
	}))
	lie := signed.ProveSlices(slicesOf(skewed), m)
	if lie == nil || signed.ProveSlices(slicesOf(honest), m) != nil {
		t.Fatal("the false slices and no others must be a proof")
	}
	type proof = *signed.Proof
	const uncommitted = "not what its header commits to"
	pooltest.EachSpoiled(t, lie, func(lie proof) error { return lie.Verify(p.Pool) }, []pooltest.Spoiler[proof]{
		{"signature is not", func(lie proof) { lie.Excerpts[0].Header.Signature[0]++ }},
		{"signature is not", func(lie proof) { lie.Objects.Reports[0].Values.BaseMW[0]++ }},
		{uncommitted, func(lie proof) { lie.Excerpts[1].Slice.Slice.Prices[0]++ }},
		{uncommitted, func(lie proof) { lie.Excerpts[1] = slicesOf(honest)[lie.Objects.Reports[1].Region-1] }},
		{uncommitted, func(lie proof) {
			lie.Objects.Reports[0] = run.Alter(lie.Objects.Reports[0].Region-1, func(rep *signed.Report) { rep.Incarnation++ })
		}},
		{"ties or buses", func(lie proof) { lie.Objects.Equivalents[0] = lie.Objects.Equivalents[1] }},
		{"for each slice", func(lie proof) { lie.Objects.Reports = lie.Objects.Reports[1:] }},
		{"for each slice", func(lie proof) { lie.Objects.Equivalents = lie.Objects.Equivalents[1:] }},
		{"for each slice", func(lie proof) {
			lie.Objects.StandIns = append(lie.Objects.StandIns, &p.Open().Finish().Reports[0].Result.StandIn.Frozen)
		}},
		{"for each slice", func(lie proof) { lie.Excerpts = lie.Excerpts[1:] }},
	}...)
}

func TestAPartConvictsOnlyByWhatItsHeaderCommitsTo(t *testing.T) {
	p, run := pooltest.Running()
	prove := func(rd *signed.Round) *signed.Proof {
		d := rd.Draft
		return signed.ProvePart(&signed.Excerpt{Header: rd.Header, Part: &signed.PartExcerpt{
			Head: d.Head, Leaf: d.Parts[1].Leaf(), Outputs: d.Parts[1].Outputs, Boundary: d.Boundaries[1], Path: dispatch.PartsTree(d.Parts).Path(1),
		}})
	}
	honest := run.Finish().Final()
	pooltest.Expect(t, "an honest part", prove(honest).Verify(p.Pool), "are those of its boundary values")
	lie := prove(run.Sign(pooltest.Changed(honest, func(rd *signed.Round) {
		for k := range rd.Draft.Parts[1].Outputs.Prices {
			rd.Draft.Parts[1].Outputs.Prices[k].LMP = 999
		}
		rd.Draft.Head.Parts = dispatch.PartsTree(rd.Draft.Parts).Root()
	})))
	type proof = *signed.Proof
	const uncommitted = "not what its header commits to"
	pooltest.EachSpoiled(t, lie, func(lie proof) error { return lie.Verify(p.Pool) }, []pooltest.Spoiler[proof]{
		{"signature is not", func(lie proof) { lie.Excerpts[0].Header.Signature[0]++ }},
		{uncommitted, func(lie proof) { lie.Excerpts[0].Header = honest.Header }},
		{uncommitted, func(lie proof) { lie.Excerpts[0].Header, lie.Excerpts[0].Part.Head = honest.Header, honest.Draft.Head }},
		{uncommitted, func(lie proof) { lie.Excerpts[0].Part.Outputs.Prices[0].LMP++ }},
		{uncommitted, func(lie proof) { lie.Excerpts[0].Part.Boundary.Prices[0]++ }},
		{uncommitted, func(lie proof) { lie.Excerpts[0].Part.Outputs.LoadMW++ }},
		{"more than it needs", func(lie proof) { lie.Excerpts = append(lie.Excerpts, lie.Excerpts[0]) }},
	}...)
	for what, change := range map[string]func(*signed.Excerpt){
		"a proposal":                func(x *signed.Excerpt) { clear(x.Header.Nonces[:]) },
		"an absent region's part":   func(x *signed.Excerpt) { x.Part.Head.Absent = []int{x.Part.Leaf.Region} },
		"a head that is ill formed": func(x *signed.Excerpt) { x.Part.Head.Absent = []int{99} },
	} {
		other := pooltest.Copy(lie)
		x := other.Excerpts[0]
		change(x)
		x.Header.Update = x.Part.Head.Digest()
		if _, err := other.Flaw(p.Pool.Current()); err == nil {
			t.Errorf("%s convicts", what)
		}
	}
}
