package grid

import "slices"

// A true reading may be outside its unit's range by this share of that or, for even the smallest unit, by this much.
const overloadShare, smallUnitMW = 0.2, 2

// An OutputRange is all that a unit is known to be able to make.
type OutputRange struct{ LowMW, HighMW float64 }

// RangeOf also takes the unit as the region's file has it, since one that has just been derated may be above its pmax.
func RangeOf(g, rated *Gen) OutputRange {
	return OutputRange{min(0, g.MinMW, rated.MinMW), max(0, g.MaxMW, rated.MaxMW)}
}

// BeyondMW is how far a reading lies outside the range.
func (r OutputRange) BeyondMW(mw float64) float64 { return max(r.LowMW-mw, mw-r.HighMW, 0) }

// Allows reports whether a reading can be true. Units do run over their ratings, but not by much.
func (r OutputRange) Allows(mw float64) bool {
	return r.BeyondMW(mw) <= max(overloadShare*(r.HighMW-r.LowMW), smallUnitMW)
}

// WithPossibleTelemetry returns the inputs without the readings that are far outside their units' ranges, and lists those.
// r is the region as its file has it.
func (in Inputs) WithPossibleTelemetry(r *Region) (_ Inputs, impossible []Telemetry) {
	if len(in.Telemetry) == 0 {
		return in, nil
	}
	offered, err := (&Region{Gens: r.Gens}).WithUnchecked(Inputs{Offers: in.Offers, Curves: in.Curves})
	if err != nil {
		return in, nil // With will say what is wrong
	}
	in.Telemetry = slices.DeleteFunc(slices.Clone(in.Telemetry), func(t Telemetry) bool {
		g := find(offered.Gens, t.Gen)
		if g == nil || RangeOf(g, find(r.Gens, t.Gen)).Allows(t.MW) {
			return false
		}
		impossible = append(impossible, t)
		return true
	})
	return in, impossible
}
