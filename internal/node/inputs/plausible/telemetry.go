package plausible

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A meter may be out by this much, and by this share of its unit's pmax.
const meterMW, meterShare = 1, 0.02

// A Start is an output that a unit may have had, some minutes before a reading.
type Start struct {
	MW, Minutes float64
	What        string
}

// WhyUnreachable passes a reading that is within reach of any start, so that one bad reading does not taint the next.
func WhyUnreachable(g, rated *grid.Gen, starts []Start) string {
	mw, r := *g.TelemetryMW, grid.RangeOf(g, rated)
	slackMW := meterMW + meterShare*r.HighMW
	switch {
	case !r.Allows(mw):
		return fmt.Sprintf("but it ranges from %.10g to %.10g MW, so that is not bid", r.LowMW, r.HighMW)
	case r.BeyondMW(mw) > slackMW:
		return fmt.Sprintf("but it ranges from %.10g to %.10g MW", r.LowMW, r.HighMW)
	}
	reaches := func(from Start) bool {
		// A unit jumps to its pmin as it starts, and falls to a new pmax at once.
		tooHigh := g.RampUp > 0 && mw > max(from.MW, g.MinMW)+g.RampUp*from.Minutes+slackMW
		tooLow := g.RampDown > 0 && mw < min(from.MW, g.MaxMW)-g.RampDown*from.Minutes-slackMW
		return !tooHigh && !tooLow
	}
	if len(starts) == 0 || slices.ContainsFunc(starts, reaches) {
		return ""
	}
	from := starts[0]
	if mw > from.MW {
		return fmt.Sprintf("but %s was %.10g MW, and it ramps up by %.10g MW a minute", from.What, from.MW, g.RampUp)
	}
	return fmt.Sprintf("but %s was %.10g MW, and it ramps down by %.10g MW a minute; if it has tripped, take it off",
		from.What, from.MW, g.RampDown)
}
