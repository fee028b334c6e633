package synth

import (
	"errors"
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// addLosses gives each branch a resistance, and a point that moves a fifth of the way to its likely flow in each interval.
func (b *builder) addLosses(m *grid.Market) error {
	const lossPriceCap, smoothing, leastMoveMW = 10000, 0.2, 0.5
	if m.ShortagePrice == 0 {
		return errors.New("losses need a market with penalty prices, since the generators may be unable to cover them")
	}
	m.LossPriceCap = lossPriceCap
	for i := range b.Branches {
		branch, reactanceRatio := &b.Branches[i], 12.0
		if branch.Tap != 0 {
			reactanceRatio = 50
		}
		branch.ResistancePU = round(branch.ReactancePU/reactanceRatio, 7)
	}
	flow, err := newPowerFlow(&b.Case)
	if err != nil {
		return err
	}
	pointsMW := make([]float64, len(b.Branches))
	for now := range b.moments {
		proRataMW, in := flow.run(now, now.proRata()), &b.changes[now.step]
		for i, meritMW := range flow.run(now, now.meritOrder()) {
			moveMW := (proRataMW[i]+3*meritMW)/4 - pointsMW[i]
			if now.step > 0 {
				moveMW *= smoothing
			}
			if math.Abs(moveMW) >= leastMoveMW {
				pointsMW[i] = round(pointsMW[i]+moveMW, 1)
				in.Flows = append(in.Flows, grid.Flow{Branch: i + 1, MW: pointsMW[i]})
			}
		}
	}
	return nil
}
