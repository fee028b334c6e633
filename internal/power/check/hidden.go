package check

import (
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/dense"
)

// checkHidden is CheckScreened for what a note adds in a pool with named contingencies.
func (c Claim) checkHidden(k ToleranceFactor) error {
	note := c.Report.Note
	if note == nil || len(c.Contingencies.Named) == 0 || c.StandIn.Screened == nil {
		return nil
	}
	v, signed := c.StandIn.View(false), contingency.Hidden{Idle: c.StandIn.Idle}
	for i := range c.StandIn.LineLimits {
		g, at := &c.StandIn.LineLimits[i], len(signed.HiddenRatesMW)
		if len(g.Terms) > 0 {
			continue
		}
		if at >= len(note.HiddenMW) || !c.statesFlow(g, note.HiddenMW[at], k) {
			return fmt.Errorf("its stand-in does not give line %d the very flow of its note", g.Branch)
		}
		if !dense.Within(k*exactMW, entry(note.HiddenBackMW, at)-c.StandIn.Screened.BackMW(g.Branch)) {
			return fmt.Errorf("its stand-in does not give line %d the take-back of its note", g.Branch)
		}
		signed.HiddenRatesMW = append(signed.HiddenRatesMW, v.LineRateMW(g.Branch))
	}
	if !sameHiddenInputs(&note.Hidden, &signed) {
		return errors.New("its stand-in has other emergency ratings or idle buses than its note")
	}
	return nil
}

// sameHiddenInputs compares what cannot change within an interval.
func sameHiddenInputs(a, b *contingency.Hidden) bool {
	return slices.Equal(a.Idle, b.Idle) && slices.Equal(a.HiddenRatesMW, b.HiddenRatesMW)
}
