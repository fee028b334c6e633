package check

import (
	"errors"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// These check what is published of losses.

// checkLosses sees that a claim publishes the losses that it was told.
func (c Claim) checkLosses() error {
	b, out := &c.Result.Boundary, &c.Result.Outputs
	if b.Losses.PriceCap() != c.Penalties.LossPriceCap {
		return errors.New("its result is for another cap on the price of losses than the pool's")
	}
	if err := checkWeights(b, b.Ratings.Tangents.Pieces); err != nil {
		return err
	}
	if out.LossMW != model.Rounded(b.Losses.Published().TakenMW(), model.StepsPerUnit) {
		return errors.New("it publishes other losses than its share")
	}
	return nil
}

// A LossAccount adds up the published losses of a whole pool. Its zero value is empty.
type LossAccount struct {
	islands  model.AllLost
	energies map[float64]bool
	takenMW  float64
	regions  int
}

// Add counts one region. What an absent one's buses last took is now a part of their load.
func (a *LossAccount) Add(o *model.Outputs, listed model.AllLost, held bool) {
	a.islands = append(a.islands, listed...)
	if !held {
		a.takenMW, a.regions = a.takenMW+o.LossMW, a.regions+1
	}
	for i, p := range o.Parts {
		if a.energies == nil {
			a.energies = map[float64]bool{}
		}
		if i == 0 || p.Energy != o.Parts[i-1].Energy {
			a.energies[p.Energy] = true
		}
	}
}

// Check sees that the regions take just what the islands lose, and that each price of energy is an island's and keeps to the cap.
func (a *LossAccount) Check(p grid.Penalties) error {
	lostMW := 0.0
	for _, x := range a.islands {
		spare := p.LossPriceCap - math.Abs(x.Price)
		if p.LossPriceCap == 0 || spare < -model.SignedPrice || x.GapMW > 0 && spare > model.SignedPrice {
			return fmt.Errorf("the losses at bus %d are priced beyond the pool's cap, or give way under it", x.Bus)
		}
		lostMW += x.MW
		delete(a.energies, x.Price)
	}
	if len(a.energies) > 0 {
		return errors.New("the energy part of a bus's price is not that of any island")
	}
	if !dense.Within(model.LastDecimal*float64(a.regions+len(a.islands))+1e-9*math.Abs(lostMW), lostMW-a.takenMW) {
		return fmt.Errorf("the islands lose %.6f MW, but the regions take %.6f MW", lostMW, a.takenMW)
	}
	return nil
}
