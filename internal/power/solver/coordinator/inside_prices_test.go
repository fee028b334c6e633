package coordinator

import (
	"cmp"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// verdict is what the replicas make of a claim.
func (c *closed) verdict() error {
	return cmp.Or(c.Consistent(&c.outline), region.CheckFollows(c.Claim, c.basedOn, c.slice))
}

// Bus 2 is empty, and midway between buses 1 and 3, as region 1's stand-in shows. So its price must be midway too.
func TestARegionCannotPublishAnInsidePriceThatItsNetworkContradicts(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `a false inside price passes`) {
		return
	}
	data := sketch{regions: []int{1, 1, 1, 2}, loadsMW: []float64{0, 0, 0, 200}, gens: []grid.Gen{{Bus: 1, C1: 10}, {Bus: 4, C1: 50}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(3, 4, 0.1, 0), sketchedLine(1, 4, 0.1, 90)}}.split()
	_, fresh := newTestPool().close(t, data, 0)
	c := fresh()
	if err := c.verdict(); err != nil {
		t.Fatal(err)
	}
	if c.Result.Outputs.Prices[1].LMP += 10; c.verdict() == nil {
		t.Error("a false inside price passes")
	}
}

// Region 1 has two like units on like spurs. It adds ten times the price of energy to one's loss part, and takes as much from the other's.
func TestTwoFalseLossPartsCannotOffsetEachOther(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `two false loss parts pass`) {
		return
	}
	data := sketch{regions: []int{1, 1, 1, 2}, loadsMW: []float64{0, 0, 0, 200},
		gens:     []grid.Gen{{Bus: 1, C1: 10, C2: 0.01}, {Bus: 2, C1: 10, C2: 0.01}},
		branches: []grid.CaseBranch{sketchedLine(1, 3, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(3, 4, 0.1, 0)}}.split()
	_, fresh := reservingPool().close(t, withLosses(data, nil), 0)
	c := fresh()
	if err := c.verdict(); err != nil {
		t.Fatal(err)
	}
	for _, r := range []*model.Ratings{&c.basedOn.Ratings, &c.Report.Ratings, &c.StandIn.Ratings, &c.Result.Boundary.Ratings} {
		r.Tangents.Pieces[0].LowFactor, r.Tangents.Pieces[0].HighFactor = -20, 20
	}
	out := &c.Result.Outputs
	for bus, share := range []float64{10, -10} {
		by := share * out.Parts[bus].Energy
		out.Prices[bus].LMP += by
		out.Parts[bus].Loss += by
	}
	if c.verdict() == nil {
		t.Error("two false loss parts pass")
	}
}
