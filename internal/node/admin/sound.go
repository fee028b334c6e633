package admin

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

// marketChecks find what would let one region stop a pool, or leave a contingency unguarded.
// They are no rules of a roster, because older pools must still be read and amended.
var marketChecks = []func(*pool.Roster) error{
	func(r *pool.Roster) error { return CheckShortfalls(r.Settings.Market) },
	checkTransformers,
	checkEquivalentUnits,
}

// checkMarket runs the marketChecks on a roster that follows another, which is nil for a new pool.
// An older pool that fails one may need other changes first, but must mend it by the switch.
func checkMarket(now, next *pool.Roster) error {
	var faults []error
	for _, check := range marketChecks {
		inherited := now != nil && check(now) != nil
		switches := now != nil && now.IsPast()
		if err := check(next); err != nil && switches {
			faults = append(faults, fmt.Errorf("mend this in the switch to format %d, or before it: %w", next.Format, err))
		} else if !inherited {
			faults = append(faults, err)
		}
	}
	return errors.Join(faults...)
}

// CheckShortfalls sees that reserves cannot stop a pool that has penalty prices.
func CheckShortfalls(m grid.Market) error {
	i := slices.IndexFunc(m.Products, func(p grid.Product) bool { return len(p.Shortfall) == 0 })
	if i < 0 || max(m.ShortagePrice, m.SurplusPrice, m.LinePriceCap, m.ContingencyPriceCap) == 0 {
		return nil
	}
	return fmt.Errorf(`reserve product %d has no shortfall, so one region's obligation could have every interval refused: `+
		`add "shortfall": [[1, PRICE]] to it in the file for --reserves, with the $/MWh at which it may fall short`, i+1)
}

func checkTransformers(r *pool.Roster) error {
	c := r.Settings.Market.Contingencies
	if missing := withTransformers(c, r.Agents).Named[len(c.Named):]; len(missing) > 0 {
		return fmt.Errorf("three-winding transformers, such as %q, are lost only a winding at a time: "+
			"propose --contingencies all again, which adds them", missing[0].Name)
	}
	return nil
}

func checkEquivalentUnits(r *pool.Roster) error {
	for _, m := range r.Agents {
		hasGateways := m.OutsideModel != "" || len(r.GatewayPartners(m.Party.ID)) > 0
		if hasGateways && r.Settings.Market.Contingencies.LosesGens() && !slices.ContainsFunc(m.Territory.Gens, grid.IsEquivalentUnit) {
			return fmt.Errorf("a contingency loses a generator, but %s's gateways lack the units outside the pool that would pick it up: "+
				"all who hold a gateway must cut their regions again with this program, and enrol together. "+
				"Until they have, give --named-contingencies without it", m.Party)
		}
	}
	return nil
}

func checkReserveNumbers(p *pool.Pool, next *pool.Roster) error {
	var earlier []grid.ReserveRules
	for version := 1; version < next.Version; version++ {
		r, _ := p.Version(version)
		earlier = append(earlier, r.Settings.Market.ReserveRules)
	}
	return inputs.CheckReserveNumbers(earlier, next.Settings.Market.ReserveRules)
}
