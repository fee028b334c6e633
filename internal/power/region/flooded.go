package region

import (
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// A flooded region lists what is over at its published flows: see contingency/flooded.go.

// checkFloods sees that a state's slice lists just what is over, among the pairs of two of the region's lines.
func (r *Region) checkFloods(s *state, k check.ToleranceFactor) error {
	if !s.slice.Flooded {
		return nil
	}
	if err := contingency.ValidateBreaches(s.slice.Breaches, true); err != nil { // which bounds the work
		return err
	}
	return r.screening.survey.CheckFloods(r.publishedFlows(s), s.slice.Breaches, k)
}

// publishedFlows are those of a state's unrounded outputs, after its take-back.
func (r *Region) publishedFlows(s *state) contingency.Flows {
	angles, _ := r.powerFlow(s)
	f := r.screening.flows(angles, s.slice)
	f.MW, f.Give = r.takenBackMW(s, f.MW), f.Give.Published()
	return f
}

// takenBackMW returns the lines' flows with what a state's take-back adds.
func (r *Region) takenBackMW(s *state, flowsMW []float64) []float64 {
	if s.slice.Back == nil {
		return flowsMW
	}
	angles, _ := r.backFlow(s)
	flowsMW = dense.Copy(flowsMW)
	for l := range flowsMW {
		flowsMW[l] += r.Network.DrivenMW(l, angles)
	}
	return flowsMW
}

// Published returns the lines' flows under a slice that has the copy's schedule, as its stand-in will give them. If the
// region is flooded, it also returns the breaches of two of its lines.
func (c Copy) Published(slice *model.Slice) (flowsMW []float64, breaches []contingency.Breach, err error) {
	r := c.Region
	s, err := r.adopt(slice)
	if err != nil {
		return nil, nil, err
	}
	if slice.Flooded {
		breaches = r.screening.survey.Floods(r.publishedFlows(s))
	}
	return r.takenBackMW(s, slice.Schedule.FlowsMW), breaches, nil
}
