package schedule

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// The rows of reserves.csv and obligations.csv are each about several numbers, which their timelines join in one key.

func offerKey(gen, product int) int { return gen*grid.MaxProducts + product - 1 }

func offerOf(key int) (gen, product int) { return key / grid.MaxProducts, key%grid.MaxProducts + 1 }

func obligationKey(s grid.ObligationSetting) int {
	return s.Region*grid.MaxRequirements*grid.MaxProducts + s.ID()
}

// reserves has both files.
type reserves struct {
	offers      twoSided[float64] // mw and price
	obligations timeline[grid.ObligationSetting]
}

func (t *reserves) add(interval int, in grid.Inputs) {
	for _, s := range in.Reserves {
		t.offers.add(offerKey(s.Gen, s.Product), interval, s.MW, s.Price)
	}
	for _, s := range in.Obligations {
		t.obligations.add(obligationKey(s), interval, s)
	}
}

// keysOf lists those of a region's offers and obligations that ever change, in order.
func (t *reserves) keysOf(r *grid.Region) (offers, obligations []int) {
	for i := 0; i < len(r.Gens) && len(t.offers[0])+len(t.offers[1]) > 0; i++ {
		for product := 1; product <= grid.MaxProducts; product++ {
			if key := offerKey(r.Gens[i].ID, product); len(t.offers[0][key])+len(t.offers[1][key]) > 0 {
				offers = append(offers, key)
			}
		}
	}
	for key, changes := range t.obligations {
		if changes[0].value.Region == r.ID {
			obligations = append(obligations, key)
		}
	}
	slices.Sort(obligations)
	return offers, obligations
}

// appendInForce gives some inputs all the changes to a region up to an interval.
func (t *reserves) appendInForce(in *grid.Inputs, r *grid.Region, interval int) {
	offers, obligations := t.keysOf(r)
	for _, key := range offers {
		if mw, price := t.offers.inForce(key, interval); mw != nil || price != nil {
			appendOffer(key)(in, mw, price)
		}
	}
	for _, key := range obligations {
		in.Obligations = t.obligations.appendInForce(in.Obligations, key, interval)
	}
}

func appendOffer(key int) func(in *grid.Inputs, mw, price *float64) {
	gen, product := offerOf(key)
	return func(in *grid.Inputs, mw, price *float64) {
		in.Reserves = append(in.Reserves, grid.ReserveSetting{Gen: gen, Product: product, MW: mw, Price: price})
	}
}

// gather puts each change to a region among the inputs of its interval.
func (t *reserves) gather(into map[int]*grid.Inputs, r *grid.Region) {
	offers, obligations := t.keysOf(r)
	for _, key := range offers {
		t.offers.gather(into, key, appendOffer(key))
	}
	for _, key := range obligations {
		gather(into, t.obligations[key], func(in *grid.Inputs, s grid.ObligationSetting) { in.Obligations = append(in.Obligations, s) })
	}
}

// only returns a region's own changes, and tells note the interval of each.
func (t *reserves) only(r *grid.Region, note func(interval int)) (own reserves) {
	setOf := func(keys []int) map[int]bool {
		set := map[int]bool{}
		for _, key := range keys {
			set[key] = true
		}
		return set
	}
	offers, obligations := t.keysOf(r)
	for side := range own.offers {
		own.offers[side] = only(t.offers[side], setOf(offers), note)
	}
	own.obligations = only(t.obligations, setOf(obligations), note)
	return own
}

func (t *reserves) clone() reserves { return reserves{t.offers.clone(), t.obligations.clone()} }

func (t *reserves) write(dir string) error {
	offers := t.offers.rows()
	for i, row := range offers {
		gen, product := offerOf(int(row[1]))
		offers[i] = slices.Replace(row, 1, 2, float64(gen), float64(product))
	}
	obligations := t.obligations.rows(func(_ int, s grid.ObligationSetting) [][]float64 {
		return [][]float64{{float64(s.Region), float64(s.Zone), float64(s.Product), s.MW}}
	})
	for i, row := range obligations {
		obligations[i] = slices.Delete(row, 1, 2)
	}
	return cmp.Or(reservesCSV.Write(dir, offers), obligationsCSV.Write(dir, obligations))
}

func (r *reader) addReserve(row []float64) error {
	s := grid.ReserveSetting{Gen: int(row[1]), Product: int(row[2]), MW: stated[float64](row[3]), Price: stated[float64](row[4])}
	if !r.gens[s.Gen] {
		return fmt.Errorf("%s has no generator %d", r.owner, s.Gen)
	}
	r.Add(int(row[0]), grid.Inputs{Reserves: []grid.ReserveSetting{s}})
	return s.Validate()
}

func (r *reader) addObligation(row []float64) error {
	s := grid.ObligationSetting{Region: int(row[1])}
	s.Zone, s.Product, s.MW = int(row[2]), int(row[3]), row[4]
	if r.region != 0 && s.Region != r.region {
		return fmt.Errorf("%s cannot state an obligation of region %d", r.owner, s.Region)
	}
	r.Add(int(row[0]), grid.Inputs{Obligations: []grid.ObligationSetting{s}})
	return s.Validate()
}

// CheckReserves sees that every offer and obligation is for a product, a zone and a region that a pool has.
func (s *Schedule) CheckReserves(rules grid.ReserveRules, isRegion func(int) bool) error {
	for _, side := range s.reserves.offers {
		for _, key := range slices.Sorted(maps.Keys(side)) {
			if gen, product := offerOf(key); !rules.HasProduct(product) {
				return fmt.Errorf("%s: generator %d offers product %d, but the market has %d", reservesCSV.Name, gen, product, len(rules.Products))
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(s.reserves.obligations)) {
		switch o := s.reserves.obligations[key][0].value; {
		case !isRegion(o.Region):
			return fmt.Errorf("%s: there is no region %d", obligationsCSV.Name, o.Region)
		case !rules.HasRequirement(o.Requirement):
			return fmt.Errorf("%s: the market has no %v", obligationsCSV.Name, o.Requirement)
		}
	}
	return nil
}
