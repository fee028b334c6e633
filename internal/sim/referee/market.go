package referee

import (
	"fmt"
	"math"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
	"tieline.dev/tieline/internal/protocol"
)

// inForceMW has the outputs of the dispatch that is in force as an interval opens, by
// generator. It comes from what was settled, and not from what any agent remembers.
func (f *facts) inForceMW(interval uint64) map[int]float64 {
	_, digest := f.history[interval-1].InForce()
	return published(f.partsOf(digest)...).MW
}

// published gathers the outputs and violations of some parts, without their prices.
func published(parts ...protocol.Part) gridtest.Dispatch {
	d := gridtest.NewDispatch()
	for i := range parts {
		p := &parts[i]
		for _, g := range p.Outputs.Gens {
			d.MW[g.Gen] = g.MW
		}
		for _, v := range p.Outputs.Shortages {
			d.Shortage[v.Bus] += v.MW
		}
		for _, v := range p.Outputs.Surpluses {
			d.Surplus[v.Bus] += v.MW
		}
		for _, v := range p.Overloads {
			d.Overload[v.Branch] += v.MW
		}
	}
	return d
}

// sameDollars allows for the rounding of the figures that go into a sum of that size.
func sameDollars(a, b, size float64) bool { return math.Abs(a-b) <= 0.5+1e-6*math.Abs(size) }

// publishable stops a sum where docs/protocol.md says that a region's do.
func publishable(perH float64) float64 { return min(max(perH, -9e10), 9e10) }

// checkAccounts sees that an honest region publishes its true load and cost, and that
// its loads pay for what is served.
func checkAccounts(r *grid.Region, p *protocol.Part, d gridtest.Dispatch) error {
	loadMW, payment, size := 0.0, 0.0, 0.0
	for _, b := range r.Buses {
		paid := (b.LoadMW + b.ShuntMW - d.Shortage[b.ID]) * d.LMP[b.ID]
		loadMW, payment, size = loadMW+b.LoadMW+b.ShuntMW, payment+paid, size+math.Abs(paid)
	}
	switch cost, payment := publishable(gridtest.Cost([]*grid.Region{r}, d.MW)), publishable(payment); {
	case !(math.Abs(loadMW-p.Outputs.LoadMW) <= gridtest.ToleranceMW):
		return fmt.Errorf("region %d publishes a load of %.3f MW, and has %.3f", p.Region, p.Outputs.LoadMW, loadMW)
	case !sameDollars(cost, p.Outputs.CostPerH, cost):
		return fmt.Errorf("region %d publishes a cost of %.2f $/h, and its offers make it %.2f", p.Region, p.Outputs.CostPerH, cost)
	case !sameDollars(payment, p.Outputs.LoadPaymentPerH, size):
		return fmt.Errorf("region %d's loads pay %.2f $/h, and what is served makes it %.2f", p.Region, p.Outputs.LoadPaymentPerH, payment)
	}
	return nil
}

// checkPenalty sees that the penalty that is published with a dispatch is that of its violations.
func checkPenalty(prices grid.Penalties, parts []protocol.Part) error {
	d := published(parts...)
	want := prices.ShortagePrice*total(d.Shortage) + prices.SurplusPrice*total(d.Surplus) + prices.LinePriceCap*total(d.Overload)
	for _, p := range parts {
		for _, v := range p.Curtailed {
			want += max(prices.ShortagePrice*v.MW, -prices.SurplusPrice*v.MW)
		}
	}
	if got := protocol.PenaltyPerH(protocol.Violations(prices, parts...)); !sameDollars(got, want, want) {
		return fmt.Errorf("the penalty is published as %.2f $/h, and the violations make it %.2f", got, want)
	}
	return nil
}

func total(figures map[int]float64) (sum float64) {
	for _, v := range figures {
		sum += v
	}
	return sum
}
