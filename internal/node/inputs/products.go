package inputs

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A mistyped zone or product would drop an obligation or an offer in silence, so it is turned away.
// One that is there already, from before an amendment, counts for nothing and keeps out no other input.

// checkProducts takes what was stated for an interval, and what is now. A pool without reserves ignores them all.
func (s *Store) checkProducts(interval uint64, was, is grid.Inputs) error {
	rules := s.outlook.At(interval).Reserves
	if len(rules.Products) == 0 {
		return nil
	}
	before := strays(rules, was)
	for _, name := range slices.Sorted(maps.Keys(strays(rules, is))) {
		if !before[name] {
			return fmt.Errorf("%w: in interval %d the pool has no reserve %s", ErrInvalid, interval, name)
		}
	}
	return nil
}

// strays names whatever some inputs give MW to, though a pool does not have it.
func strays(rules grid.ReserveRules, in grid.Inputs) map[string]bool {
	names := map[string]bool{}
	for _, o := range in.Obligations {
		if o.MW > 0 && !rules.HasRequirement(o.Requirement) {
			names[o.Requirement.String()] = true
		}
	}
	for _, o := range in.Reserves {
		if o.MW != nil && *o.MW > 0 && !rules.HasProduct(o.Product) {
			names[fmt.Sprint("product ", o.Product)] = true
		}
	}
	return names
}

func (s *Store) checkFiledProducts(next *contents) error {
	for _, n := range slices.Sorted(maps.Keys(next.filed)) {
		if len(s.outlook.At(n).Reserves.Products) == 0 || n <= s.past() && s.hadAllProducts(next.filed[n].Inputs) {
			continue
		}
		if err := s.checkProducts(n, s.filed[n].Inputs, next.filed[n].Inputs); err != nil {
			return err
		}
	}
	return nil
}

// hadAllProducts reports whether another roster has had all that some past rows name. They may have been written then.
func (s *Store) hadAllProducts(in grid.Inputs) bool {
	return slices.ContainsFunc(s.outlook.ReserveHistory, func(r grid.ReserveRules) bool { return len(strays(r, in)) == 0 })
}
