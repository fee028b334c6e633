package statement

import (
	"cmp"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/tables"
)

// lacksPrices is so of a region with no stand-in, of a held one before format 3, and of a held one that has gained a bus.
func lacksPrices(r *pool.Roster, part *dispatch.Part) bool {
	return len(part.Outputs.Prices) < len(r.Member(pool.Agent(part.Region)).Territory.Buses)
}

// Substitute is the price of a region's buses that have none in a dispatch. It is the mean of the prices at the far
// ends of the region's ties, where those ties are settled too, or else the pool's mean price. As for those ties, it is
// kept within the penalty prices. The region's own last prices would let it keep one that it likes by falling silent.
func Substitute(r *pool.Roster, parts []dispatch.Part, region int) float64 {
	price, ends := 0.0, 0.0
	for _, tie := range r.Member(pool.Agent(region)).Territory.Ties {
		i, member := r.Index(tie.Neighbour)
		if !member {
			continue
		}
		for _, bus := range []int{tie.From, tie.To} {
			if lmp, far := parts[i].Outputs.Price(bus); far {
				price, ends = price+lmp, ends+1
			}
		}
	}
	if ends > 0 {
		price /= ends
	} else if all := tables.Sum(parts...).Prices; all != nil {
		price = all.MeanLMP
	}
	p := r.Settings.Market.Penalties
	return min(max(price, -cmp.Or(p.SurplusPrice, model.MaxPrice)), cmp.Or(p.ShortagePrice, model.MaxPrice))
}
