package clearing

import (
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/sparse"
)

// A part is what one region, with the ties that it is the first to list, adds to its front.
type part struct {
	offers        []offer
	first         int // among all offers
	ties          []int
	limits        []int32
	uses          []use
	requirements  []use // those of its limits, which use no branch
	blocks        []*block
	entries       market.Uses // what the last sumEntries adds to each row that its offers use, but for the rooms
	entryUses     []entryUse
	buses, stride int
	work          int64
	tour          *sparse.Tour // of its mesh, once that is needed
	laplacian     []float64    // see laplacianOf
	supplies      []supply     // scratch
	covers        []float64    // likewise, for those of its blocks
	response      []float64    // of its buses' supplies and then its limits' flows, to their prices
}

// A use is of one of a part's branches by one of its limits.
type use struct {
	limit, row int // among the part's, and the market's
	weight     float64
}

// An entryUse is what each MW of one of a part's offers adds to one of its entries.
type entryUse struct {
	offer, entry int32
	perMW        float64
}

// listEntries leaves out the rooms, which only their blocks need.
func (p *part) listEntries(m *market.Problem) {
	places := map[int]int32{}
	for k := range p.offers {
		for _, u := range p.offers[k].uses {
			if m.IsRoom(u.Row) {
				continue
			}
			if _, known := places[u.Row]; !known {
				places[u.Row], p.entries = int32(len(p.entries)), append(p.entries, market.Use{Row: u.Row})
			}
			p.entryUses = append(p.entryUses, entryUse{int32(k), places[u.Row], u.PerMW})
		}
	}
}

func (p *part) sumEntries(takenMW func(k int) float64) {
	for n := range p.entries {
		p.entries[n].PerMW = 0
	}
	for _, u := range p.entryUses {
		p.entries[u.entry].PerMW += u.perMW * takenMW(p.first+int(u.offer))
	}
}
