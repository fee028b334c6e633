package referee

import (
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
)

// withoutReserves judges the reserves of a dispatch, and then adds what they cost each generator to its offer of energy.
// The awards of a held region are fixed. A liar's are its own word, and so are its obligations.
func withoutReserves(f *facts, head *dispatch.Head, regions []*grid.Region, parts []dispatch.Part, liars []int, d gridtest.Dispatch) error {
	x := gridtest.NewReserves(f.roster(head.Roster).Settings.Market)
	if len(x.Market.Products) == 0 {
		return nil
	}
	for _, c := range head.Requirements {
		x.Shadow[c.Requirement] = c.Shadow
	}
	for i, p := range parts {
		obligations := p.Outputs.Obligations
		for _, a := range p.Outputs.Awards {
			x.AwardMW[gridtest.Offer{Gen: a.Gen, Product: a.Product}] = a.MW
		}
		if head.Covers(p.Region) && !slices.Contains(liars, p.Region) {
			own := f.region(head.Interval, p.Region)
			if err := x.ChargeRooms(own, regions[i], d); err != nil {
				return err
			}
			obligations = own.Obligations
		}
		for _, o := range obligations {
			x.RequiredMW[o.Requirement] += o.MW
		}
	}
	for q, mw := range x.RequiredMW {
		if stated := head.Requirements.Find(q).RequiredMW; math.Abs(stated-mw) > gridtest.ToleranceMW {
			return fmt.Errorf("the requirement for %v is %g MW, and is published as %g", q, mw, stated)
		}
	}
	return x.CheckRequirements()
}

// awardsCost is what a region's awards cost as offered, in $/h.
func awardsCost(r *grid.Region, p *dispatch.Part) (perH float64) {
	for _, a := range p.Outputs.Awards {
		for _, o := range r.Reserves {
			if o.Gen == a.Gen && o.Product == a.Product {
				perH += o.Price * a.MW
			}
		}
	}
	return perH
}
