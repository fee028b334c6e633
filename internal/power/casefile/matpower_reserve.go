package casefile

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// The tables of a case's reserves, as in MATPOWER's manual.
const (
	reserveField      = "reserves"
	reserveZonesField = reserveField + ".zones"
	reserveReqField   = reserveField + ".req"
	reserveCostField  = reserveField + ".cost"
	reserveQtyField   = reserveField + ".qty"

	genRamp10 = 17
)

var reserveFields = []string{reserveField, reserveZonesField, reserveReqField, reserveCostField, reserveQtyField}

// withoutReserves reads a statement that gives the whole field a value, which must be an empty one.
func (p *parser) withoutReserves(name token) error {
	if p.tables[reserveZonesField] != nil || !p.emptyAssignment() {
		return p.computed(name)
	}
	return nil
}

func (p *parser) readReserves(c *grid.Case) error {
	if p.tables[reserveZonesField] != nil {
		if err := p.eachRow(reserveZonesField, len(c.Gens), func(v []float64) error { return addZone(c, v) }); err != nil {
			return err
		}
	}
	c.Reserves.RequiredMW = p.vector(reserveReqField)
	if len(c.Reserves.RequiredMW) == 0 {
		return nil
	}
	if err := cmp.Or(checkRequired(&c.Reserves), p.readReserveOffers(c)); err != nil {
		return p.errorAt(p.tables[reserveReqField].line, "%w", err)
	}
	return nil
}

// vector returns all the numbers of a table, which may be missing.
func (p *parser) vector(field string) (values []float64) {
	for _, r := range cmp.Or(p.tables[field], new(table)).rows {
		values = append(values, r.values...)
	}
	return values
}

func addZone(c *grid.Case, row []float64) error {
	if len(row) != len(c.Gens) {
		return fmt.Errorf("a reserve zone has %d columns, but there are %d generators", len(row), len(c.Gens))
	}
	var gens []int
	for i, member := range row {
		if member != 0 {
			gens = append(gens, c.Gens[i].ID)
		}
	}
	c.Reserves.Zones = append(c.Reserves.Zones, gens)
	return grid.ReserveRules{Zones: c.Reserves.Zones}.Validate()
}

func checkRequired(r *grid.CaseReserves) error {
	if len(r.RequiredMW) != len(r.Zones) {
		return fmt.Errorf("%s has %d values, but there are %d zones", reserveReqField, len(r.RequiredMW), len(r.Zones))
	}
	for i, mw := range r.RequiredMW {
		if err := (grid.Obligation{Requirement: grid.Requirement{Zone: i + 1, Product: 1}, MW: mw}).Validate(); err != nil {
			return grid.About("reserve zone", i+1, err)
		}
	}
	return nil
}

// readReserveOffers reads those of the generators that are in some zone. A table lists either just those, or all.
func (p *parser) readReserveOffers(c *grid.Case) error {
	zoned := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Reserves.Zones...))))
	costs, sizes := p.vector(reserveCostField), p.vector(reserveQtyField)
	if len(sizes) == 0 {
		sizes = slices.Repeat([]float64{grid.MaxMW}, len(zoned))
	}
	for _, values := range [][]float64{costs, sizes} {
		if len(values) != len(zoned) && len(values) != len(c.Gens) {
			return fmt.Errorf("%s, and %s if there is one, need a value for each of the %d generators, or of the %d that are in a zone",
				reserveCostField, reserveQtyField, len(c.Gens), len(zoned))
		}
	}
	for k, gen := range zoned {
		own := func(values []float64) float64 {
			if len(values) == len(c.Gens) {
				return values[gen-1]
			}
			return values[k]
		}
		o := grid.ReserveOffer{Gen: gen, Product: 1, MW: min(own(sizes), grid.MaxMW), Price: own(costs)}
		if row := p.tables["gen"].rows[gen-1].values; len(row) > genRamp10 && row[genRamp10] > 0 {
			o.MW = min(o.MW, row[genRamp10])
		}
		if err := o.Validate(); err != nil {
			return err
		}
		c.Reserves.Offers = append(c.Reserves.Offers, o)
	}
	return nil
}

func appendReserves(c *grid.Case, out []byte) []byte {
	r := &c.Reserves
	if len(r.Zones) > 0 {
		out = appendTable(out, reserveZonesField, "a row for each zone, with a 1 for each generator in it", r.Zones, func(gens []int) (row []float64) {
			for _, g := range c.Gens {
				_, member := slices.BinarySearch(gens, g.ID)
				row = append(row, status(member))
			}
			return row
		})
	}
	if len(r.RequiredMW) == 0 {
		return out
	}
	out = appendTable(out, reserveReqField, "MW in each zone", r.RequiredMW, func(mw float64) []float64 { return []float64{mw} })
	out = appendTable(out, reserveCostField, "$/MWh of each generator in a zone", r.Offers, func(o grid.ReserveOffer) []float64 { return []float64{o.Price} })
	return appendTable(out, reserveQtyField, "MW of each generator in a zone", r.Offers, func(o grid.ReserveOffer) []float64 { return []float64{o.MW} })
}
