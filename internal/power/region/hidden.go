package region

import (
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
)

// studyNamed follows study. It finds what the replicas need in order to screen the region against named contingencies.
// A stand-in always has the idle buses, since an amendment may bring the first of those while the region is absent.
func (sc *screening) studyNamed(data *grid.Region) {
	sc.idle, sc.hiddenLines, sc.hidden = nil, nil, contingency.Hidden{}
	if sc.inside == nil {
		return
	}
	sc.idle = interior.Idle(data, sc.network)
	if len(data.Contingencies.Named) == 0 {
		return
	}
	moved := make([]bool, len(sc.ratesMW))
	for i, l := range sc.inside.Exposed {
		moved[l] = len(sc.inside.Sheet[i].Terms) > 0
	}
	sc.hidden.Idle, sc.hidden.Capacities = sc.idle, interior.Capacities(data, sc.network)
	for l, rateMW := range sc.ratesMW {
		if !moved[l] {
			sc.hiddenLines, sc.hidden.HiddenRatesMW = append(sc.hiddenLines, l), append(sc.hidden.HiddenRatesMW, rateMW)
		}
	}
}

// ofHidden lists a figure for each of the lines that a note gives apart from the sheet's.
func (sc *screening) ofHidden(figure func(line int) float64) (list []float64) {
	for _, l := range sc.hiddenLines {
		list = append(list, figure(l))
	}
	return list
}

// showsNamedAlike reports whether a stand-in gives the named contingencies just what the copy's data does.
func (c Copy) showsNamedAlike(signed *model.StandIn) bool {
	r := c.Region
	own := r.Wiring()
	sameRating := func(l grid.Branch, rating model.Rating) bool {
		return r.Data.Branch(l.ID).EmergencyMW == rating.EmergencyMW
	}
	return slices.Equal(signed.Wiring.Buses, own.Buses) &&
		slices.Equal(signed.Wiring.Lines, own.Lines) &&
		slices.EqualFunc(own.Lines, signed.LineRatings, sameRating) &&
		slices.Equal(signed.Idle, r.screening.idle) &&
		slices.Equal(signed.Capacities, r.screening.hidden.Capacities)
}
