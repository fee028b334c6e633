package grid

import (
	"cmp"
	"errors"
	"fmt"
)

// PlaceholderMW is what a power flow case has, or exceeds, for a limit that nobody gave.
const PlaceholderMW = 9999

// DropPlaceholders takes as missing those limits of a power flow case that only say "no limit".
// A case with costs was written to be dispatched, so its limits are meant, however large.
func DropPlaceholders(gens []Gen) {
	for i := range gens {
		g := &gens[i]
		if !g.Unpriced {
			continue
		}
		if g.MinMW <= -PlaceholderMW {
			g.MinMW = min(0, g.MaxMW) // a generator consumes only if its operator says so
		}
		if g.MaxMW >= PlaceholderMW {
			g.Unrated = true
			g.rateByCurve()
		}
	}
}

// rateByCurve lets an Unrated generator run up to the last point of its curve, if it has one.
func (g *Gen) rateByCurve() {
	if !g.Unrated {
		return
	}
	g.MaxMW = g.MinMW
	if len(g.Curve) > 0 {
		g.MaxMW = max(g.MinMW, g.Curve[len(g.Curve)-1].MW)
	}
}

// ErrUnpriced says that a generator's cost, or its pmax, has come from neither its case nor its inputs.
var ErrUnpriced = errors.New("an offer is missing")

// CheckPriced names a generator in service that still lacks a cost or a pmax, if there is one.
func (r *Region) CheckPriced() error {
	return cmp.Or(
		r.checkGiven("cost", "", func(g Gen) bool { return g.Unpriced }),
		r.checkGiven("pmax", fmt.Sprintf(" (the case's %d MW or more is a placeholder)", PlaceholderMW),
			func(g Gen) bool { return g.Unrated && g.MaxMW == g.MinMW }))
}

func (r *Region) checkGiven(figure, hint string, lacks func(Gen) bool) error {
	var lacking []int
	for _, g := range r.Gens {
		if g.InService && lacks(g) {
			lacking = append(lacking, g.ID)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	which := fmt.Sprint("generator ", lacking[0])
	if name := r.Names.Gens.Of(lacking[0]); name != "" {
		which += " “" + name + "”"
	}
	if len(lacking) > 1 {
		which += fmt.Sprintf(" and %d more", len(lacking)-1)
	}
	return fmt.Errorf("region %d: no %s has been given for %s%s: %w", r.ID, figure, which, hint, ErrUnpriced)
}
