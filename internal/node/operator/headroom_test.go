package operator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestHeadroomCountsOnlyUnitsInServiceAndDispatchesThatCoverTheRegion(t *testing.T) {
	decision := func(interval uint64, absent ...int) *message.Decision {
		return &message.Decision{
			Latest: &signed.Outcome{Head: &dispatch.Head{Interval: interval, Absent: absent}},
			Part:   &dispatch.Part{Region: 7, Covered: interval, Outputs: model.Outputs{Gens: []model.Output{{Gen: 1, MW: 60}, {Gen: 2}}}},
		}
	}
	upTo := func(mw float64) *grid.Region {
		return &grid.Region{Gens: []grid.Gen{{ID: 1, InService: true, MaxMW: mw}, {ID: 2, MaxMW: 500}}}
	}
	var list Headrooms
	for n := range uint64(keptHeadrooms + 2) {
		list = list.With(decision(n+1), upTo(100), upTo(75))
	}
	list = list.With(decision(99, 7), upTo(100), nil).With(decision(100), nil, nil)
	if last := list[len(list)-1]; len(list) != keptHeadrooms || last.Interval != keptHeadrooms+2 || last.MW != 40 || *last.InReachMW != 15 {
		t.Errorf("there are %d, and the last is %+v", len(list), last)
	}
}
