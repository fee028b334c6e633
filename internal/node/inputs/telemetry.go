package inputs

import (
	"fmt"

	"tieline.dev/tieline/internal/node/inputs/plausible"
	"tieline.dev/tieline/internal/power/grid"
)

// A unit ramps from its telemetry, so a wrong reading moves its whole window, and with that the prices. But a unit can
// trip, and then the reading must get in at once. So one that the unit could not have reached is bid, and flagged.
// Only one that is far outside the unit's whole range is not bid, and the unit then starts from the dispatch in force.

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
		var starts []plausible.Start
		if mw, read := lastReadMW[g.ID]; read {
			starts = append(starts, plausible.Start{MW: mw, Minutes: minutes, What: "its last reading"})
		}
		if mw, set := s.setPoints.mw[g.ID]; set && s.setPoints.interval < interval {
			starts = append(starts, plausible.Start{MW: mw, Minutes: minutes * float64(interval-s.setPoints.interval), What: "its set point"})
		}
		if why := plausible.WhyUnreachable(&g, &s.base.Gens[i], starts); why != "" {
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
