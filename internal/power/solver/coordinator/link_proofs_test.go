package coordinator

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// forcedOverATie has hard limits. Region 2's tie to region 3 takes 30 MW, so that is all that the link can bring beyond its load of 60.
func forcedOverATie(adjust func(from, to *grid.Link)) []*grid.Region {
	data := linkedIslands(adjust)
	data[1].Ties[0].LimitMW, data[2].Ties[0].LimitMW = 30, 30
	return data
}

func TestAProofOfInfeasibilityCountsALinkOnce(t *testing.T) {
	eachWay(t, func(t *testing.T, p *testPool) {
		_, proof := p.refuse(t, forcedOverATie(func(from, _ *grid.Link) { from.MinMW = 100 }))
		wantNear(t, "the miss", proof.MissMW, 10, 0.1)
	})
}

func TestNoLeaderCanProveThatALinkWhichFitsIsInfeasible(t *testing.T) {
	p := newTestPool().centrally()
	_, proof := p.refuse(t, forcedOverATie(func(from, _ *grid.Link) { from.MinMW = 100 }))
	iv := p.solve(t, forcedOverATie(func(from, _ *grid.Link) { from.MinMW = 80 }))
	m, err := p.witness.market(iv.inputs[iv.final-1])
	if err != nil {
		t.Fatal(err)
	}
	if lie := find(m, proof.Weights, 1e-12); lie.MissMW > 0 && p.witness.CheckInfeasible(m.In, lie.Proof(proof.Weights)) {
		t.Errorf("a witness accepts that there is %v", lie.Proof(proof.Weights))
	}
}

func TestARefusalNamesTheEndThatChangedItsLink(t *testing.T) {
	for name, c := range map[string]struct {
		adjust func(from, to *grid.Link)
		absent map[int]bool
		want   int
	}{
		"the To end forces it":            {func(_, to *grid.Link) { to.MinMW = 100 }, nil, 2},
		"the From end forces it":          {func(from, _ *grid.Link) { from.MinMW = 100 }, nil, 1},
		"the To end narrows it":           {func(_, to *grid.Link) { to.MaxMW = 10 }, nil, 2},
		"the From end trips it":           {func(from, _ *grid.Link) { from.InService = false }, nil, 1},
		"it trips as the From end leaves": {func(_, to *grid.Link) { to.InService = false }, map[int]bool{1: true}, 1},
	} {
		scarce := func(adjust func(from, to *grid.Link)) []*grid.Region {
			data := linkedIslands(adjust)
			data[0].Gens[0].MaxMW, data[1].Gens[0].MaxMW, data[2].Gens[0].MaxMW = 80, 30, 30
			return data
		}
		eachWay(t, func(t *testing.T, p *testPool) {
			p.solve(t, scarce(nil))
			p.absent = c.absent
			if _, proof := p.refuse(t, scarce(c.adjust)); !slices.Equal(proof.Regions, []int{c.want}) {
				t.Errorf("%s, and there is %v", name, proof)
			}
		})
	}
}

func TestARefusalGivesANamedContingencyItsNumber(t *testing.T) {
	line := sketchedLine(1, 2, 0.1, 0)
	line.EmergencyMW = 50
	data := sketch{regions: []int{1, 2}, loadsMW: []float64{0, 60}, gens: []grid.Gen{{Bus: 1, C1: 10}}, branches: []grid.CaseBranch{line, line, line}}.split()
	for _, r := range data {
		r.Penalties, r.Contingencies.Named = hard, []grid.NamedContingency{{Branches: []int{1, 2}}}
	}
	_, err := newTestPool().play(data)
	wantVerdict(t, 0, err, "branch 3 after named contingency 1")
}
