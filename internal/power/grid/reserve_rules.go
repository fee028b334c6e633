package grid

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode"

	"tieline.dev/tieline/internal/strictjson"
)

// Bounds on a pool's reserves.
const (
	MaxProducts       = 16
	MaxShortfallSteps = 16
	MaxRequirements   = 256 // the zones, with the whole pool as one more, times the products
	MaxZoneGens       = 1 << 17
	MaxProductName    = 64 // bytes
)

// ReserveRules are what is public of a pool's reserves. The zero value has none.
type ReserveRules struct {
	Products []Product `json:"reserves,omitempty"` // numbered from 1
	// Zones are numbered from 1, and each lists its generators in order. Zone 0 is the whole pool.
	Zones [][]int `json:"reserve_zones,omitempty"`
}

// The directions of a product.
const (
	Up   = "up"
	Down = "down"
)

// A Product is a kind of reserve: room that a generator keeps, to move when it is called.
type Product struct {
	Name      string  `json:"name,omitempty"`
	Direction string  `json:"direction"`
	Minutes   float64 `json:"minutes,omitempty"` // in which it must be delivered; 0 means any time
	// HoldMinutes is for how long a store must be able to keep up an award; 0 asks nothing of it.
	HoldMinutes float64 `json:"hold_minutes,omitempty"`
	// CountsToward are the other products whose requirements its awards also meet.
	CountsToward []int `json:"counts_toward,omitempty"`
	// Shortfall is the demand curve. Without one, the product's requirements are hard.
	Shortfall []ShortfallStep `json:"shortfall,omitempty"`
}

// A ShortfallStep prices what is short, from where the last step ends up to a share of the requirement.
// In JSON it is a pair of numbers.
type ShortfallStep struct{ Share, Price float64 }

// MarshalJSON implements json.Marshaler.
func (s ShortfallStep) MarshalJSON() ([]byte, error) {
	return json.Marshal([]float64{s.Share, s.Price})
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *ShortfallStep) UnmarshalJSON(data []byte) error {
	var pair []float64
	if json.Unmarshal(data, &pair) != nil || len(pair) != 2 {
		return fmt.Errorf("a step of a shortfall is %.40s, but must be a share and a price, such as [1, 850]", data)
	}
	*s = ShortfallStep{pair[0], pair[1]}
	return nil
}

// Sign is 1 for a product that raises an output when it is called, and -1 for one that lowers it.
func (p Product) Sign() float64 {
	if p.Direction == Down {
		return -1
	}
	return 1
}

// ShortfallPerH is the penalty for falling short of a requirement by so much.
func (p Product) ShortfallPerH(shortMW, requiredMW float64) (perH float64) {
	var last ShortfallStep
	for _, step := range p.Shortfall {
		perH += float64((step.Price - last.Price) * max(0, shortMW-float64(last.Share*requiredMW)))
		last = step
	}
	return perH
}

// Equal reports whether two products are the same in every figure.
func (p Product) Equal(q Product) bool {
	return p.Name == q.Name && p.Direction == q.Direction && p.Minutes == q.Minutes && p.HoldMinutes == q.HoldMinutes &&
		slices.Equal(p.CountsToward, q.CountsToward) && slices.Equal(p.Shortfall, q.Shortfall)
}

// A Requirement names the need for one product in one zone.
type Requirement struct {
	Zone    int `json:"zone"`
	Product int `json:"product"`
}

// ID numbers requirements from 1, by zone and then by product.
func (q Requirement) ID() int { return q.Zone*MaxProducts + q.Product }

// RequirementOf is the inverse of ID.
func RequirementOf(id int) Requirement {
	return Requirement{Zone: (id - 1) / MaxProducts, Product: (id-1)%MaxProducts + 1}
}

func (q Requirement) String() string { return fmt.Sprintf("product %d in zone %d", q.Product, q.Zone) }

// Validate sees that some pool could have the requirement.
func (q Requirement) Validate() error {
	if q.Zone < 0 || q.Zone >= MaxRequirements {
		return fmt.Errorf("the zone is %d, but must be from 0 to %d", q.Zone, MaxRequirements-1)
	}
	return checkProductNumber(q.Product)
}

func checkProductNumber(product int) error {
	if product < 1 || product > MaxProducts {
		return fmt.Errorf("the product is %d, but must be from 1 to %d", product, MaxProducts)
	}
	return nil
}

// HasProduct reports whether the pool has a product with this number.
func (r ReserveRules) HasProduct(product int) bool { return product >= 1 && product <= len(r.Products) }

// ProductName is empty for a product that the pool lacks.
func (r ReserveRules) ProductName(product int) string {
	if !r.HasProduct(product) {
		return ""
	}
	return r.Products[product-1].Name
}

// ParseReserveRules reads them as pool.json has them, except that a zone may list its generators by name, and in any order.
func ParseReserveRules(text []byte, gens Index) (r ReserveRules, err error) {
	var stated struct {
		Products []Product     `json:"reserves"`
		Zones    [][]Reference `json:"reserve_zones"`
	}
	if err := strictjson.Unmarshal(text, &stated); err != nil {
		return r, fmt.Errorf(`it must be like {"reserves": [{"direction": "up"}], "reserve_zones": [[1, 2]]}: %w`, err)
	}
	if len(stated.Products) == 0 {
		return r, errors.New("it lists no product under reserves")
	}
	r.Products = stated.Products
	for i, references := range stated.Zones {
		zone, err := resolveOnce(gens, references)
		if err != nil {
			return r, About("reserve zone", i+1, err)
		}
		slices.Sort(zone)
		r.Zones = append(r.Zones, zone)
	}
	return r, r.Validate()
}

// HasRequirement reports whether the pool has a requirement's zone and product.
func (r ReserveRules) HasRequirement(q Requirement) bool {
	return r.HasProduct(q.Product) && q.Zone >= 0 && q.Zone <= len(r.Zones)
}

// Served lists the requirements that a generator's award of a product counts toward.
func (r ReserveRules) Served(gen, product int) (served []Requirement) {
	if !r.HasProduct(product) {
		return nil
	}
	zones := []int{0}
	for i, gens := range r.Zones {
		if _, member := slices.BinarySearch(gens, gen); member {
			zones = append(zones, i+1)
		}
	}
	for _, zone := range zones {
		for other := 1; other <= len(r.Products); other++ {
			if other == product || slices.Contains(r.Products[product-1].CountsToward, other) {
				served = append(served, Requirement{zone, other})
			}
		}
	}
	return served
}

// Equal reports whether two pools have the same products and zones.
func (r ReserveRules) Equal(other ReserveRules) bool {
	return slices.EqualFunc(r.Products, other.Products, Product.Equal) && slices.EqualFunc(r.Zones, other.Zones, slices.Equal)
}

// Validate reports the first product or zone that is out of range.
func (r ReserveRules) Validate() error {
	if len(r.Products) > MaxProducts || (len(r.Zones)+1)*max(len(r.Products), 1) > MaxRequirements {
		return fmt.Errorf("there may be at most %d reserve products, and %d pairs of a product and a zone", MaxProducts, MaxRequirements)
	}
	for i, p := range r.Products {
		if err := cmp.Or(r.checkProduct(p), checkShortfall(p.Shortfall)); err != nil {
			return About("reserve product", i+1, err)
		}
	}
	for i, gens := range r.Zones {
		if len(gens) == 0 || len(gens) > MaxZoneGens {
			return fmt.Errorf("reserve zone %d needs from 1 to %d generators", i+1, MaxZoneGens)
		}
		last := 0
		for _, gen := range gens {
			if gen <= last || gen > MaxID {
				return fmt.Errorf("reserve zone %d: its generators' numbers must rise, from 1", i+1)
			}
			last = gen
		}
	}
	return nil
}

func (r ReserveRules) checkProduct(p Product) error {
	unprintable := func(letter rune) bool { return !unicode.IsPrint(letter) || letter == unicode.ReplacementChar }
	switch {
	case len(p.Name) > MaxProductName || strings.ContainsFunc(p.Name, unprintable):
		return fmt.Errorf("its name must be printable, and at most %d bytes", MaxProductName)
	case p.Direction != Up && p.Direction != Down:
		return fmt.Errorf("its direction is %.40q, but must be %q or %q", p.Direction, Up, Down)
	case math.Signbit(p.Minutes) || !(p.Minutes <= 24*60):
		return fmt.Errorf("its minutes are %g, but must be above 0 and at most a day, or be left out", p.Minutes)
	case math.Signbit(p.HoldMinutes) || !(p.HoldMinutes <= 24*60):
		return fmt.Errorf("its hold_minutes are %g, but must be above 0 and at most a day, or be left out", p.HoldMinutes)
	case len(p.CountsToward) > MaxProducts:
		return fmt.Errorf("it may count toward at most %d products", MaxProducts)
	}
	for _, other := range p.CountsToward {
		if !r.HasProduct(other) || r.Products[other-1].Direction != p.Direction {
			return fmt.Errorf("it counts toward %d, which is no product of the same direction", other)
		}
	}
	return nil
}

func checkShortfall(steps []ShortfallStep) error {
	var last ShortfallStep
	for _, step := range steps {
		if !(step.Share > last.Share && step.Price > last.Price && step.Price <= MaxPenalty) {
			return fmt.Errorf("the shares and the prices of its shortfall must both rise from above 0, to a price of at most %g", MaxPenalty)
		}
		last = step
	}
	if len(steps) > MaxShortfallSteps || len(steps) > 0 && last.Share != 1 {
		return fmt.Errorf("its shortfall must end at a share of 1, in at most %d steps", MaxShortfallSteps)
	}
	return nil
}
