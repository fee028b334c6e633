package operator

import (
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
)

// A LineDetail is a line, with what it carries from→to in the dispatch. The agent knows that just when it knows a tie's flow.
type LineDetail struct {
	grid.Branch
	FlowMW *float64 `json:"flow_mw,omitempty"`
}

// LineFlowsMW works out what a region's lines in service carry, by ID, in a dispatch that its agent sealed
// on some data. It returns nil if it lacks those data, or the boundary values that the dispatch covers.
func LineFlowsMW(data *grid.Region, decided *message.Decision, f *message.Final) map[int]float64 {
	part := dispatched(decided)
	if data == nil || part == nil {
		return nil
	}
	own := bordersOf(f)[data.ID]
	if own == nil || dispatch.BoundaryDigest(own) != part.Boundary {
		return nil
	}
	n, err := interior.New(data)
	if err != nil || !own.IsOf(n.Equivalent) {
		return nil
	}
	injectionsMW, setMW := n.Withdrawals(data), part.Outputs.SetPointsMW()
	for _, g := range data.Gens {
		injectionsMW[n.Index(g.Bus)] += setMW[g.ID]
	}
	for _, v := range part.Outputs.Shortages {
		injectionsMW[n.Index(v.Bus)] += v.MW
	}
	for _, v := range part.Outputs.Surpluses {
		injectionsMW[n.Index(v.Bus)] -= v.MW
	}
	n.Rerate(data)
	n.Losses().Take(injectionsMW, own.Losses.Published(), model.PieceLosses.TakenMW)
	angles, flowsMW := n.Vector(injectionsMW), map[int]float64{}
	n.Spread(angles, own.Published().WideAngles())
	for l, mw := range n.FlowsMW(angles) {
		flowsMW[n.Lines[l].ID] = model.Rounded(mw, model.StepsPerUnit)
	}
	return flowsMW
}

func lineDetails(lines []grid.Branch, s *State) []LineDetail {
	var flowsMW map[int]float64
	if s.LineFlowsMW != nil {
		flowsMW = s.LineFlowsMW()
	}
	details := make([]LineDetail, len(lines))
	for i, line := range lines {
		details[i].Branch = line
		if flowsMW != nil {
			details[i].FlowMW = new(flowsMW[line.ID])
		}
	}
	return details
}

// bordersOf has the boundary values of a region and its neighbours, by region. f may be nil.
func bordersOf(f *message.Final) map[int]*model.Boundary {
	borders := map[int]*model.Boundary{}
	for i := 0; f != nil && i < len(f.Inclusions); i++ {
		borders[f.Inclusions[i].Leaf.Region] = &f.Inclusions[i].Boundary
	}
	return borders
}
