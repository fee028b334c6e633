package model

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/wire"
)

// A note has a flow for each of a region's lines, new in every round, and no part of a report costs a thin line more.
// But only a round that may be the last needs their digits, and the answer to that has a stand-in which gives nearly all of those.
// So a note's flows travel either rough, or as what the stand-in leaves over.

const (
	roughStepsPerMW = 1 << 6
	// What is left over is magnified until it is rough too. That keeps 4e-15 MW, which is the last digit of 16 MW.
	leftoverScale = 1 << 42
)

// flowsOf returns the places of a note's lists of flows.
func flowsOf(n *contingency.Note) [4]*[]float64 {
	return [4]*[]float64{&n.LocalMW, &n.BackMW, &n.HiddenMW, &n.HiddenBackMW}
}

func rough(mw float64) float64 { return math.Round(mw*roughStepsPerMW) / roughStepsPerMW }

// RoughNote returns a copy of a note for a round that cannot be the last. Its flows only tell the
// leader which pairs are worth holding, and nobody screens its take-back. n may be nil.
func RoughNote(n *contingency.Note) *contingency.Note {
	if n == nil {
		return nil
	}
	n = new(*n)
	n.BackMW, n.HiddenBackMW = nil, nil
	for _, list := range flowsOf(n) {
		*list = slices.Clone(*list)
		for i, mw := range *list {
			(*list)[i] = rough(mw)
		}
	}
	return n
}

// WithoutFlows returns a copy of a note that has all else.
func WithoutFlows(n *contingency.Note) *contingency.Note {
	n = new(*n)
	for _, list := range flowsOf(n) {
		*list = nil
	}
	return n
}

// HasFlows reports whether a note has any.
func HasFlows(n *contingency.Note) bool {
	return len(n.LocalMW)+len(n.BackMW)+len(n.HiddenMW)+len(n.HiddenBackMW) > 0
}

// notedFlows are those of the note that goes with an open stand-in, but for their last digits.
func (s *StandIn) notedFlows(hidden bool) *contingency.Note {
	n, sc := new(contingency.Note), s.Screened
	if sc == nil {
		return n
	}
	n.LocalMW, n.BackMW = make([]float64, len(sc.Sheet)), make([]float64, len(sc.Sheet))
	for i, g := range alongSheet(sc.Sheet, s.LineLimits, branchOfLimit) {
		n.LocalMW[i], n.BackMW[i] = g.HeldMW()+sc.restMW(g.Branch), sc.BackMW(g.Branch)
	}
	for i := range s.LineLimits {
		if g := &s.LineLimits[i]; hidden && len(g.Terms) == 0 {
			n.HiddenMW, n.HiddenBackMW = append(n.HiddenMW, g.HeldMW()+sc.restMW(g.Branch)), append(n.HiddenBackMW, sc.BackMW(g.Branch))
		}
	}
	return n
}

// Leftover returns what a note's flows have beyond those of an open stand-in, as a note that has nothing else.
func (s *StandIn) Leftover(n *contingency.Note) *contingency.Note {
	left, stated := new(contingency.Note), flowsOf(s.notedFlows(len(n.HiddenRatesMW) > 0))
	for k, list := range flowsOf(n) {
		rest := slices.Clone(*list)
		for i := range min(len(rest), len(*stated[k])) {
			rest[i] = rough((rest[i] - (*stated[k])[i]) * leftoverScale)
		}
		*flowsOf(left)[k] = rest
	}
	return left
}

// WithFlows undoes Leftover, for a sender who may be hostile. It returns a valid copy of n.
func (s *StandIn) WithFlows(n, leftover *contingency.Note) (*contingency.Note, error) {
	n = WithoutFlows(n)
	stated := flowsOf(s.notedFlows(len(n.HiddenRatesMW) > 0))
	for k, rest := range flowsOf(leftover) {
		flowsMW := *stated[k]
		if len(*rest) == 0 {
			continue
		}
		if len(*rest) != len(flowsMW) {
			return nil, errors.New("a note needs one flow for each of its stand-in's lines")
		}
		for i := range flowsMW {
			flowsMW[i] += float64((*rest)[i] / leftoverScale)
		}
		*flowsOf(n)[k] = flowsMW
	}
	return n, n.Validate()
}

// CheckFlows sees that a report which may be the last gives its lines' flows. One that came with a result must have had them restored.
func (r *Report) CheckFlows() error {
	if r.Note != nil && r.Converged() && r.Closing && len(r.Note.LocalMW) < len(r.Note.RatesMW) {
		return errors.New("a report that may be the last must give its lines' flows")
	}
	return nil
}

// CodeNote codes a note, which may be nil. If all its flows are rough they come first, as whole numbers of steps.
func CodeNote(c *wire.Coder, note **contingency.Note) {
	present := *note != nil
	inSteps := present && isRough(*note)
	c.Flags(&present, &inSteps)
	if !inSteps {
		if present {
			wire.Ref(c, note)
		}
		if present && isRough(*note) {
			c.Fail("rough flows are written out in full")
		}
		return
	}
	var flows, rest *contingency.Note
	if c.Decoding() {
		flows = new(contingency.Note)
	} else {
		flows, rest = *note, WithoutFlows(*note)
	}
	for _, list := range flowsOf(flows) {
		wire.Each(c, list, contingency.MaxLines, codeRough)
	}
	wire.Ref(c, &rest)
	if !c.Decoding() {
		return
	}
	if !present || HasFlows(rest) || !isRough(flows) {
		c.Fail("a note's flows are not written in their one form")
	}
	for k, list := range flowsOf(flows) {
		*flowsOf(rest)[k] = *list
	}
	*note = rest
}

func isRough(n *contingency.Note) bool {
	const mostMW = 1 << 40 // far below where steps would be lost
	for _, list := range flowsOf(n) {
		if slices.ContainsFunc(*list, func(mw float64) bool {
			return !(math.Abs(mw) <= mostMW) || mw != math.Trunc(mw*roughStepsPerMW)/roughStepsPerMW
		}) {
			return false
		}
	}
	return true
}

func codeRough(c *wire.Coder, mw *float64) {
	steps := int64(*mw * roughStepsPerMW)
	wire.Int(c, &steps)
	if c.Decoding() {
		*mw = float64(steps) / roughStepsPerMW
	}
}
