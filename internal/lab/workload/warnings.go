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
