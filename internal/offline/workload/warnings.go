package workload

import (
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Warnings says where a workload probably does not mean what its author thinks.
func (w *Workload) Warnings() (warnings []string) {
	warnings = slices.Clone(w.Case.Remarks)
	if first, second, found := w.Case.RivalReferences(); found {
		warnings = append(warnings, fmt.Sprintf("buses %d and %d are both reference buses of one island. "+
			"Tieline fixes no bus's angle, so its answer may differ from MATPOWER's, which fixes both", first, second))
	}
	consumes := func(g grid.Gen) bool { return g.InService && g.MinMW <= -grid.PlaceholderMW }
	for _, r := range w.Regions(1) {
		if i := slices.IndexFunc(r.Gens, consumes); i >= 0 {
			warnings = append(warnings, fmt.Sprintf("generator %d may consume %g MW, which looks like a placeholder. "+
				"A case with costs is dispatched as it stands, so give that unit its true pmin", r.Gens[i].ID, -r.Gens[i].MinMW))
			break
		}
	}
	warnings = slices.Concat(warnings, w.opposedLinks(), w.impossibleTelemetry())
	var idle []int
	for _, g := range w.Case.Gens {
		if w.Schedule.OffersInVain(g) {
			idle = append(idle, g.ID)
		}
	}
	if len(idle) > 0 {
		warnings = append(warnings, fmt.Sprintf("generator %d has an offer, but is off in every interval (%d in all). "+
			"A status of 1 in offers.csv puts a unit on", idle[0], len(idle)))
	}
	return warnings
}

func (w *Workload) opposedLinks() []string {
	var outlines []grid.LinkOutline
	for _, l := range w.Case.Links {
		outlines = append(outlines, l.Between(0, 0).LinkOutline)
	}
	return grid.WarnOfOpposedLinks(outlines)
}

// impossibleTelemetry names the first reading that is not bid.
func (w *Workload) impossibleTelemetry() []string {
	for _, interval := range w.Schedule.MeteredIntervals() {
		for _, base := range w.base {
			if _, impossible := w.Schedule.Inputs(&grid.Region{Gens: base.Gens}, interval).WithPossibleTelemetry(base); impossible != nil {
				return []string{fmt.Sprintf("in interval %d the telemetry of generator %d is %.10g MW, which is far outside its range. "+
					"No such reading is bid, and its unit starts from the dispatch in force", interval, impossible[0].Gen, impossible[0].MW)}
			}
		}
	}
	return nil
}

// checkCoupledLoads refuses a load for a bus of which a rated switch has parted off some, unless that part is given one too.
// The figure is probably for the whole bus, and the part's load would count twice.
func (w *Workload) checkCoupledLoads() error {
	for _, part := range w.Case.Buses {
		if !part.Coupled || part.LoadMW == 0 {
			continue
		}
		both := &grid.Region{Buses: []grid.Bus{{ID: part.Beside}, {ID: part.ID}}}
		if given := w.Schedule.Inputs(both, w.Schedule.Last()).Loads; len(given) == 1 && given[0].Bus == part.Beside {
			return fmt.Errorf("loads.csv gives bus %d a load, but a coupler or other switch with a rating parts some of that off as bus %d: "+
				"give that one its own load too, or say --ignore-table switch-rating", part.Beside, part.ID)
		}
	}
	return nil
}
