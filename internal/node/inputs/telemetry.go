package inputs

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A unit ramps from its telemetry, so a wrong reading moves its whole window, and with that the prices. But a unit can
// trip, and then the reading must get in at once. So one that the unit could not have reached is bid, and flagged.
// Only one that is far outside the unit's whole range is not bid, and the unit then starts from the dispatch in force.

// A meter may be out by this much, and by this share of its unit's pmax.
const meterMW, meterShare = 1, 0.02

// setPoints are the region's outputs in the dispatch in force.
type setPoints struct {
	interval uint64
	mw       map[int]float64
}

// NoteSetPoints tells the store the region's outputs in the last interval that was saved with its bid.
func (s *Store) NoteSetPoints(interval uint64, mw map[int]float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setPoints = setPoints{interval, mw}
}

// Unreachable describes each reading of an interval's telemetry that its unit could not have reached.
func (s *Store) Unreachable(interval uint64) []string { return s.view().unreachable(interval) }

func (s *Store) unreachable(interval uint64) (flagged []string) {
	if s.given[interval].Telemetry == nil && s.filed[interval].Telemetry == nil {
		return nil
	}
	s = s.at(interval)
	units, all := &grid.Region{Gens: s.base.Gens}, s.counting(s.base, interval)
	data, err := units.WithUnchecked(all.Inputs(units, int(interval)))
	if err != nil {
		return nil
	}
	before := all.Inputs(units, int(interval-1)).Telemetry
	if b := s.bids[interval-1]; b != nil { // the files may have dropped those rows since
		before = b.Telemetry
	}
	lastReadMW := map[int]float64{}
	for _, t := range before {
		lastReadMW[t.Gen] = t.MW
	}
	settings := s.outlook.Settings
	minutes := max(settings.Market.RampMinutes, float64(settings.PeriodMs)/60_000)
	for i, g := range data.Gens {
		if g.TelemetryMW == nil || !g.InService {
			continue
		}
		var starts []start
		if mw, read := lastReadMW[g.ID]; read {
			starts = append(starts, start{mw, minutes, "its last reading"})
		}
		if mw, set := s.setPoints.mw[g.ID]; set && s.setPoints.interval < interval {
			starts = append(starts, start{mw, minutes * float64(interval-s.setPoints.interval), "its set point"})
		}
		if why := whyUnreachable(&g, &s.base.Gens[i], starts); why != "" {
			flagged = append(flagged, fmt.Sprintf("in interval %d the telemetry of generator %d is %.10g MW, %s",
				interval, g.ID, *g.TelemetryMW, why))
		}
	}
	return flagged
}

// withPossibleTelemetry returns inputs without the readings that are far outside their units' ranges.
func withPossibleTelemetry(r *grid.Region, in grid.Inputs) grid.Inputs {
	in, _ = in.WithPossibleTelemetry(r)
	return in
}

// A start is an output that a unit may have had, some minutes before a reading.
type start struct {
	mw, minutes float64
	what        string
}

// whyUnreachable passes a reading that is within reach of any start, so that one bad reading does not taint the next.
func whyUnreachable(g, rated *grid.Gen, starts []start) string {
	mw, r := *g.TelemetryMW, grid.RangeOf(g, rated)
	slackMW := meterMW + meterShare*r.HighMW
	switch {
	case !r.Allows(mw):
		return fmt.Sprintf("but it ranges from %.10g to %.10g MW, so that is not bid", r.LowMW, r.HighMW)
	case r.BeyondMW(mw) > slackMW:
		return fmt.Sprintf("but it ranges from %.10g to %.10g MW", r.LowMW, r.HighMW)
	}
	reaches := func(from start) bool {
		// A unit jumps to its pmin as it starts, and falls to a new pmax at once.
		tooHigh := g.RampUp > 0 && mw > max(from.mw, g.MinMW)+g.RampUp*from.minutes+slackMW
		tooLow := g.RampDown > 0 && mw < min(from.mw, g.MaxMW)-g.RampDown*from.minutes-slackMW
		return !tooHigh && !tooLow
	}
	if len(starts) == 0 || slices.ContainsFunc(starts, reaches) {
		return ""
	}
	from := starts[0]
	if mw > from.mw {
		return fmt.Sprintf("but %s was %.10g MW, and it ramps up by %.10g MW a minute", from.what, from.mw, g.RampUp)
	}
	return fmt.Sprintf("but %s was %.10g MW, and it ramps down by %.10g MW a minute; if it has tripped, take it off",
		from.what, from.mw, g.RampDown)
}
