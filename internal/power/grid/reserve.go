package grid

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
)

// MaxObligationMW bounds one region's part of a requirement. The largest grids keep a tenth of that in all.
const MaxObligationMW = 1e5

// A ReserveOffer is of up to so much of a product, at a price in $/MWh of room.
type ReserveOffer struct {
	Gen     int     `json:"gen"`
	Product int     `json:"product"`
	MW      float64 `json:"mw"`
	Price   float64 `json:"price"`
}

// A ReserveSetting replaces whichever it has of an offer's MW and price. Both are 0 at first.
type ReserveSetting struct {
	Gen     int      `json:"gen"`
	Product int      `json:"product"`
	MW      *float64 `json:"mw,omitempty"`
	Price   *float64 `json:"price,omitempty"`
}

// An Obligation is one region's part of a requirement, for which that region pays.
type Obligation struct {
	Requirement
	MW float64 `json:"mw"`
}

// An ObligationSetting replaces one of a region's obligations, which are all 0 at first.
type ObligationSetting struct {
	Region int `json:"region"`
	Obligation
}

// A Capability is what a generator's awards need of its figures, once Under has narrowed its limits.
type Capability struct {
	Gen              int
	MinMW, MaxMW     float64
	RampUp, RampDown float64 // MW a minute; 0 means no limit
	RampMinutes      float64 // that the narrowed limits are for
}

func (c Capability) number() int { return c.Gen }

// Compare orders offers by generator and then by product.
func (o ReserveOffer) Compare(other ReserveOffer) int {
	return cmp.Or(o.Gen-other.Gen, o.Product-other.Product)
}

// Validate checks the offer's values, though not that its generator or its product exists.
func (o ReserveOffer) Validate() error {
	err := cmp.Or(checkProductNumber(o.Product), checkAmount("the reserve", o.MW, MaxMW), checkAmount("the price of reserve", o.Price, maxC1))
	return About("generator", o.Gen, err)
}

func checkAmount(name string, v, most float64) error {
	if v >= 0 && v <= most {
		return nil
	}
	return fmt.Errorf("%s is %g, but must be from 0 to %g", name, v, most)
}

// Validate checks the setting's values, though not that its generator or its product exists.
func (s ReserveSetting) Validate() error {
	return s.over(ReserveOffer{Gen: s.Gen, Product: s.Product}).Validate()
}

func (s ReserveSetting) over(o ReserveOffer) ReserveOffer {
	o.MW, o.Price = *cmp.Or(s.MW, &o.MW)+0, *cmp.Or(s.Price, &o.Price)+0 // which are never negative zeros
	return o
}

// Validate checks the obligation's values, though not that the pool has its zone or its product.
func (o Obligation) Validate() error {
	return cmp.Or(o.Requirement.Validate(), checkAmount("the obligation", o.MW, MaxObligationMW))
}

// CheckObligations sees that some obligations are valid, and ascending by zone and then by product.
func CheckObligations(list []Obligation) error {
	for i, o := range list {
		if err := o.Validate(); err != nil {
			return err
		}
		if i > 0 && o.ID() <= list[i-1].ID() {
			return errors.New("obligations must be in order of zone and then product, each once")
		}
	}
	return nil
}

// setReserves applies some inputs.
func (r *Region) setReserves(settings []ReserveSetting, obligations []ObligationSetting) error {
	for _, s := range settings {
		if find(r.Gens, s.Gen) == nil {
			return fmt.Errorf("region %d has no generator %d", r.ID, s.Gen)
		}
		if err := s.Validate(); err != nil {
			return About("region", r.ID, err)
		}
		first := ReserveOffer{Gen: s.Gen, Product: s.Product}
		at, known := slices.BinarySearchFunc(r.Reserves, first, ReserveOffer.Compare)
		if !known {
			r.Reserves = slices.Insert(r.Reserves, at, first)
		}
		r.Reserves[at] = s.over(r.Reserves[at])
	}
	for _, s := range obligations {
		if s.Region != r.ID {
			return fmt.Errorf("region %d cannot state an obligation of region %d", r.ID, s.Region)
		}
		o := s.Obligation
		if err := o.Validate(); err != nil {
			return About("region", r.ID, err)
		}
		at, known := slices.BinarySearchFunc(r.Obligations, o, func(a, b Obligation) int { return a.ID() - b.ID() })
		if !known {
			r.Obligations = slices.Insert(r.Obligations, at, o)
		}
		r.Obligations[at] = o
	}
	return nil
}

// checkReserves takes a region whose generators are in order.
func (r *Region) checkReserves() error {
	for i, o := range r.Reserves {
		if find(r.Gens, o.Gen) == nil || i > 0 && o.Compare(r.Reserves[i-1]) <= 0 {
			return errors.New("reserve offers must be those of its own generators, in order of generator and then product, each once")
		}
		if err := o.Validate(); err != nil {
			return err
		}
	}
	return cmp.Or(CheckObligations(r.Obligations), checkList("generator", r.Capabilities, r.checkCapability))
}

func (r *Region) checkCapability(c Capability) error {
	g := find(r.Gens, c.Gen)
	if g == nil || c.MinMW > g.MinMW || c.MaxMW < g.MaxMW {
		return fmt.Errorf("generator %d is dispatched beyond its own limits", c.Gen)
	}
	own := Gen{ID: c.Gen, MinMW: c.MinMW, MaxMW: c.MaxMW, RampUp: c.RampUp, RampDown: c.RampDown}
	return cmp.Or(own.Validate(), Market{RampMinutes: c.RampMinutes}.Validate())
}

// reserveUnder is a part of Under, and comes before the generators' limits are narrowed. It keeps only the offers
// and the obligations that count in a market. An obligation has six decimals, so that a sum of them is exact.
func (r *Region) reserveUnder(m Market) {
	offers, obligations := r.Reserves, r.Obligations
	r.ReserveRules, r.Reserves, r.Obligations, r.Capabilities = m.ReserveRules, nil, nil, nil
	for _, o := range obligations {
		o.MW = math.Round(o.MW*1e6) / 1e6
		if o.MW > 0 && m.HasRequirement(o.Requirement) {
			r.Obligations = append(r.Obligations, o)
		}
	}
	for _, o := range offers {
		g := find(r.Gens, o.Gen)
		if o.MW == 0 || !g.InService || !m.HasProduct(o.Product) {
			continue
		}
		r.Reserves = append(r.Reserves, o)
		c := Capability{Gen: g.ID, MinMW: g.MinMW, MaxMW: g.MaxMW}
		if m.RampMinutes > 0 {
			c.RampUp, c.RampDown, c.RampMinutes = g.RampUp, g.RampDown, m.RampMinutes
		}
		r.Capabilities = append(r.Capabilities, c)
	}
	r.Capabilities = slices.Compact(r.Capabilities)
}

// Gen returns one of the region's generators, or nil.
func (r *Region) Gen(id int) *Gen { return find(r.Gens, id) }

// CapabilityOf returns that of a generator. If Under has left none, it has only its limits.
func (r *Region) CapabilityOf(g *Gen) Capability {
	return *cmp.Or(find(r.Capabilities, g.ID), &Capability{Gen: g.ID, MinMW: g.MinMW, MaxMW: g.MaxMW})
}

// CaseReserves are what a case has of reserves: its zones, and the first inputs for product 1.
type CaseReserves struct {
	Zones      [][]int
	RequiredMW []float64 // by zone, or empty
	Offers     []ReserveOffer
}

// Market returns the rules that a case gives by itself. Its own requirements are for a product that is up, and hard.
func (c *Case) Market() Market {
	m := Market{Interfaces: c.InterfaceMap(), ReserveRules: ReserveRules{Zones: c.Reserves.Zones}}
	if len(c.Reserves.RequiredMW) > 0 {
		m.Products = []Product{{Direction: Up}}
	}
	return m
}

// dealReserves gives each region its offers. A zone's requirement is split equally among the regions that have a generator in it.
func (c *Case) dealReserves(regions []*Region) {
	for _, r := range regions {
		for _, o := range c.Reserves.Offers {
			if r.Gen(o.Gen) != nil {
				r.Reserves = append(r.Reserves, o)
			}
		}
	}
	for i, mw := range c.Reserves.RequiredMW {
		members := slices.DeleteFunc(slices.Clone(regions), func(r *Region) bool {
			return !slices.ContainsFunc(c.Reserves.Zones[i], func(gen int) bool { return r.Gen(gen) != nil })
		})
		for _, r := range members {
			r.Obligations = append(r.Obligations, Obligation{Requirement{i + 1, 1}, mw / float64(len(members))})
		}
	}
}
