package takeback

import (
	"maps"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model/market"
)

// A plant's marginal bids may leave its rooms' prices open, as when three rooms are full and two bids are marginal. A solver may
// then leave those prices where some other bid is just content. The least move of that bid's price would pass for a jump, and so leave
// watts in. So a take-back may move the rooms' prices in any way that no marginal bid feels.

// Rooms are those of some Equations that have a price.
type Rooms struct {
	Rows     []int
	PlantOf  func(row int) int
	UsesOf   func(bid int) market.Uses
	Reprice  func(byRow map[int]float64) // adds to their prices in the last Solve
	Breaches func() []market.Breach      // of the last Solve
}

// Settle reprices each plant whose breaches that can end. It returns those that are left.
func (r Rooms) Settle(movers []Mover) []market.Breach {
	const passes = 4 // to content one bid can unsettle another
	breaches := r.Breaches()
	if len(breaches) == 0 || len(r.Rows) == 0 {
		return breaches
	}
	plants := r.plants(movers)
	for range passes {
		moves := map[int]float64{}
		for _, p := range r.noteNeeds(plants, breaches) {
			maps.Copy(moves, p.reprice())
		}
		if len(moves) == 0 {
			break
		}
		r.Reprice(moves)
		breaches = r.Breaches()
	}
	return breaches
}

// A plant is the priced rooms of one generator. Its lists go by those.
type plant struct {
	rows  []int
	felt  [][]float64 // an orthonormal basis of the changes of price that its movers would feel
	needs []need
	moved []float64
	stuck bool // no prices meet all its needs
}

// A need is met once the rooms' prices have moved at least so far along a unit vector.
type need struct {
	along []float64
	least float64
}

// plants returns each room's, by its row.
func (r Rooms) plants(movers []Mover) map[int]*plant {
	byGen, byRow := map[int]*plant{}, map[int]*plant{}
	for _, j := range slices.Sorted(slices.Values(r.Rows)) {
		p := byGen[r.PlantOf(j)]
		if p == nil {
			p = new(plant)
		}
		p.rows, p.moved = append(p.rows, j), append(p.moved, 0)
		byGen[r.PlantOf(j)], byRow[j] = p, p
	}
	for _, v := range movers {
		uses := r.UsesOf(v.Index)
		if p := plantUsed(byRow, uses); p != nil {
			if along, length := p.unfelt(uses); length > 0 {
				p.felt = append(p.felt, along)
			}
		}
	}
	return byRow
}

func plantUsed(byRow map[int]*plant, uses market.Uses) *plant {
	for _, u := range uses {
		if p := byRow[u.Row]; p != nil {
			return p
		}
	}
	return nil
}

// noteNeeds adds one for each breach that its plant's rooms could take up, and lists those plants.
func (r Rooms) noteNeeds(byRow map[int]*plant, breaches []market.Breach) (needy []*plant) {
	listed := map[*plant]bool{}
	for _, b := range breaches {
		var uses market.Uses // what each room's price takes off the figure
		switch b.Kind {
		case market.BidMargin:
			uses = r.UsesOf(b.Index)
		case market.RowMultiplier:
			uses = market.Uses{{Row: b.Index, PerMW: -1}}
		}
		p := plantUsed(byRow, uses)
		if p == nil || p.stuck {
			continue
		}
		along, length := p.unfelt(uses)
		if length == 0 {
			continue
		}
		for k := range along {
			along[k] *= math.Copysign(1, b.By)
		}
		p.needs = append(p.needs, need{along, dense.Dot(along, p.moved) + math.Abs(b.By)/length})
		if !listed[p] {
			listed[p], needy = true, append(needy, p)
		}
	}
	return needy
}

// unfelt returns the direction and the length of the part of some uses that no mover feels. The length is 0 if there is none.
func (p *plant) unfelt(uses market.Uses) (along []float64, length float64) {
	const rounding = 1e-9 // an honest bid's uses of rooms are 1 or -1
	for _, j := range p.rows {
		along = append(along, uses.On(j))
	}
	for _, felt := range p.felt {
		dense.AddScaled(along, -dense.Dot(along, felt), felt)
	}
	length = math.Sqrt(dense.Dot(along, along))
	if !(length > rounding) {
		return nil, 0
	}
	for k := range along {
		along[k] /= length
	}
	return along, length
}

// reprice returns what to add to each room's price to meet all the needs. If nothing would, it undoes the earlier changes.
func (p *plant) reprice() map[int]float64 {
	moved, met := p.meetNeeds()
	if !met {
		clear(moved)
	}
	byRow := map[int]float64{}
	for k, j := range p.rows {
		byRow[j] = moved[k] - p.moved[k]
	}
	p.moved, p.stuck = moved, !met
	return byRow
}

// meetNeeds is the relaxation method of Agmon and Motzkin.
func (p *plant) meetNeeds() (moved []float64, met bool) {
	const sweeps, nearPrice = 200, 1e-9
	moved = slices.Clone(p.moved)
	for sweep := 0; sweep < sweeps && !met; sweep++ {
		met = true
		for _, n := range p.needs {
			if short := n.least - dense.Dot(n.along, moved); !(short <= nearPrice) {
				dense.AddScaled(moved, short, n.along)
				met = false
			}
		}
	}
	return moved, met
}
