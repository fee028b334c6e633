package client

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/publish/document"
)

// Reserves are those of a dispatch, or of one region in it. They are empty in a pool that has no product.
type Reserves struct {
	Awards       []Award       // by generator
	Obligations  []Obligation  // by region
	Requirements []Requirement // always the whole pool's
	// SettlementsPerH has what each region owes for reserve, or is owed if that is negative.
	SettlementsPerH map[int]float64
}

// An Award is reserve that a generator keeps, and what that earns in $/MWh. Products are numbered from 1, as in pool.json.
type Award struct {
	Gen, Product int
	MW, Price    float64
	Region       int
}

// An Obligation is one region's part of a requirement. Zone 0 is the whole pool.
type Obligation struct {
	Region, Zone, Product int
	MW                    float64
}

// A Requirement is the sum of the obligations for one product in one zone.
type Requirement struct {
	Zone, Product int
	RequiredMW    float64
	MW            float64 // of the awards that count toward it
	HeldMW        float64 // the part of those that absent regions hold
	ShortMW       float64
	ShadowPrice   float64
}

func reservesOf(rules grid.ReserveRules, head *dispatch.Head, parts ...dispatch.Part) (r Reserves) {
	if len(rules.Products) == 0 {
		return r
	}
	lists := document.NewReserves(rules, head.Requirements, parts)
	r.Awards = convert(lists.Awards, func(a document.Award) Award { return Award(a) })
	r.Obligations = convert(lists.Obligations, func(o document.Obligation) Obligation { return Obligation{o.Region, o.Zone, o.Product, o.MW} })
	r.Requirements = convert(lists.Requirements, func(q document.Requirement) Requirement {
		return Requirement{q.Zone, q.Product, q.RequiredMW, q.MW, q.HeldMW, q.ShortMW, q.Shadow}
	})
	r.SettlementsPerH = map[int]float64{}
	for i := range parts {
		r.SettlementsPerH[parts[i].Region] = head.Requirements.SettlementPerH(rules, &parts[i].Outputs)
	}
	return r
}
