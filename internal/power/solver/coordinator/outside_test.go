package coordinator

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
)

// Either end may open or derate a real tie. An equivalent one also carries the trade of others
// through a network that neither end operates.
func TestNoRegionCanOpenOrRateAnEquivalentTie(t *testing.T) {
	for what, tell := range map[string]func(*grid.Tie, *model.Rating){
		"nothing":             func(*grid.Tie, *model.Rating) {},
		"an outage":           func(tie *grid.Tie, _ *model.Rating) { tie.InService = false },
		"a limit":             func(_ *grid.Tie, r *model.Rating) { r.LimitMW = 1 },
		"an emergency rating": func(_ *grid.Tie, r *model.Rating) { r.EmergencyMW = 1 },
	} {
		tie := grid.Tie{Branch: grid.Branch{ID: grid.FirstEquivalent, From: 1, To: 2, InService: true, MWPerRad: 100}, Neighbour: 2}
		ratings := model.Ratings{Ties: make([]model.Rating, 1)}
		tell(&tie, &ratings.Ties[0])
		e := model.Equivalent{Region: 1, Buses: []int{1}, Ties: []grid.Tie{tie}}
		report := model.Report{BaseMW: []float64{0}, SlopeScale: 1, Ratings: ratings}
		standIn := model.StandIn{Frozen: model.Frozen{Equivalent: e, InjectionsMW: []float64{0}, Angles: []float64{0}, Ratings: ratings}}
		for _, err := range []error{region.ValidateReport(&report, &e), standIn.Validate()} {
			if honest := what == "nothing"; honest != (err == nil) || !honest && !errors.Is(err, grid.ErrEquivalent) {
				t.Errorf("with %s: %v", what, err)
			}
		}
	}
}
