package admm

import (
	"errors"
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// Either end may open or derate a real tie. An equivalent one also carries the trade of others
// through a network that neither end operates.
func TestNoRegionCanOpenOrRateAnEquivalentTie(t *testing.T) {
	for what, tell := range map[string]func(*grid.Tie, *Rating){
		"nothing":             func(*grid.Tie, *Rating) {},
		"an outage":           func(tie *grid.Tie, _ *Rating) { tie.InService = false },
		"a limit":             func(_ *grid.Tie, r *Rating) { r.LimitMW = 1 },
		"an emergency rating": func(_ *grid.Tie, r *Rating) { r.EmergencyMW = 1 },
	} {
		tie := grid.Tie{Branch: grid.Branch{ID: grid.FirstEquivalent, From: 1, To: 2, InService: true, MWPerRad: 100}, Neighbour: 2}
		ratings := Ratings{Ties: make([]Rating, 1)}
		tell(&tie, &ratings.Ties[0])
		e := Equivalent{Region: 1, Buses: []int{1}, Ties: []grid.Tie{tie}}
		report := Report{BaseMW: []float64{0}, Eps: 1, Ratings: ratings}
		standIn := StandIn{Equivalent: e, InjectionsMW: []float64{0}, Ratings: ratings}
		for _, err := range []error{report.Validate(&e), standIn.Validate()} {
			if honest := what == "nothing"; honest != (err == nil) || !honest && !errors.Is(err, grid.ErrEquivalent) {
				t.Errorf("with %s: %v", what, err)
			}
		}
	}
}
