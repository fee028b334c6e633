package coordinator

import (
	"cmp"
	"testing"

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
	data := sketch{regions: []int{1, 1, 1, 2}, loadsMW: []float64{0, 0, 0, 200},
		gens:     []grid.Gen{{Bus: 1, C1: 10, C2: 0.01}, {Bus: 2, C1: 10, C2: 0.01}},
		branches: []grid.CaseBranch{sketchedLine(1, 3, 0.1, 0), sketchedLine(2, 3, 0.1, 0), sketchedLine(3, 4, 0.1, 0)}}.split()
	_, fresh := reservingPool().close(t, withLosses(data, nil), 0)
	c := fresh()
	if err := c.verdict(); err != nil {
		t.Fatal(err)
	}
	out := &c.Result.Outputs
	for bus, share := range []float64{10, -10} {
		by := share * out.Parts[bus].Energy
		out.Prices[bus].LMP += by
		out.Parts[bus].Loss += by
	}
	wantAbout(t, "its network gives", c.verdict())
}

// Region 1 has a capacitor and a phase shifter, beside which no range holds.
func TestAClaimWithLossesIsWorkedOutAgainFromItsStandIn(t *testing.T) {
	s := sketch{regions: []int{1, 1, 1, 2}, loadsMW: []float64{0, 30, 0, 200}, gens: []grid.Gen{{Bus: 1, C1: 10}},
		branches: []grid.CaseBranch{sketchedLine(1, 2, 0.1, 0), sketchedLine(2, 3, -0.02, 0), sketchedLine(1, 3, 0.1, 0), sketchedLine(3, 4, 0.1, 0)}}
	s.branches[2].ShiftDeg = 2
	_, fresh := reservingPool().close(t, withLosses(s.split(), nil), 0)
	own := func(c *closed) *model.LossTally { return &c.Result.Boundary.Losses.Pieces[0].Own }
	for i, lie := range []struct {
		want string
		tell func(*closed)
	}{
		{"", func(*closed) {}},
		{"price at bus 2", func(c *closed) { c.Result.Outputs.Prices[1].LMP += 3e-6 }},
		{"just the buses", func(c *closed) { c.Result.Outputs.Prices = append(c.Result.Outputs.Prices, model.Price{Bus: 9}) }},
		{"loss part of its price at bus 2", func(c *closed) { c.Result.Outputs.Parts[1].Loss += 3e-6 }},
		{"energy parts", func(c *closed) { c.Result.Outputs.Parts[1].Energy += 1e-6 }},
		{"energy parts", func(c *closed) { c.Result.Outputs.Parts[2].Bus++ }},
		{"loads pay", func(c *closed) { c.Result.Outputs.LoadPaymentPerH += 2 }},
		{"tangents that it bid", func(c *closed) { c.Result.Points = model.LossPoints{} }},
		{"tangents that it bid", func(c *closed) { c.Result.Points.MW[0]++ }},
		{"tangents that it bid", func(c *closed) { c.Result.Points.Resistances[3] *= 2 }},
		{"for each of its lines", func(c *closed) { c.Result.Points.MW = nil }},
		{"for each of its lines", func(c *closed) { c.Result.Points.Resistances = []float64{1} }},
		{"must not be negative", func(c *closed) { c.Result.Points.Resistances[0] = -1 }},
		{"other losses than their shares", func(c *closed) { c.StandIn.LossesMW[0] += 1e-3; c.StandIn.LossesMW[1] -= 1e-3 }},
		{"its lines lose", func(c *closed) { own(c).MW += 0.1 }},
		{"do not have the mean", func(c *closed) { own(c).Price += 1e-3 }},
		{"do not have the mean", func(c *closed) { own(c).Part += 1e-3 }},
	} {
		c := fresh()
		lie.tell(c)
		wantVerdict(t, i, c.Consistent(&c.outline), lie.want)
	}
	_, fresh = newTestPool().close(t, congested(), 1)
	c := fresh()
	c.StandIn.LossesMW = make([]float64, len(c.StandIn.BusMW))
	wantAbout(t, "has no points", c.Consistent(&c.outline))
}
