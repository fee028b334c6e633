package grid

import (
	"cmp"
	"fmt"
	"math"
)

// A branch loses Resistance × flow², half at each end. The market takes each half's tangent at that end's PointMW.

// Bounds on a branch's tangent. No real branch comes near them.
const (
	MaxPointMW   = 1e5
	MaxLossSlope = 10
)

// A Flow replaces a branch's PointMW.
type Flow struct {
	Branch int     `json:"branch"`
	MW     float64 `json:"mw"`
}

// Validate checks the flow's value, though not that its branch exists.
func (f Flow) Validate() error {
	return About("branch", f.Branch, Within("the flow", f.MW, MaxPointMW))
}

// LossSlope is what one end of b loses of each further MW from→to.
func (b *Branch) LossSlope() float64 {
	if !b.InService {
		return 0
	}
	return float64(b.Resistance*b.PointMW) + 0
}

// LossWeightMW is what one end of b loses at its point.
func (b *Branch) LossWeightMW() float64 { return float64(b.LossSlope() * b.PointMW / 2) }

// CheckLosses checks b's resistance and its point.
func (b *Branch) CheckLosses() error {
	if err := cmp.Or(Within("the resistance", b.Resistance, math.MaxFloat64), Within("the flow", b.PointMW, MaxPointMW)); err != nil {
		return err
	}
	if b.Resistance < 0 {
		return fmt.Errorf("the resistance is %g, but must not be negative", b.Resistance)
	}
	if math.Abs(b.Resistance*b.PointMW) > MaxLossSlope {
		return fmt.Errorf("a flow of %g MW would lose over %d times as much", b.PointMW, MaxLossSlope)
	}
	return nil
}

func (r *Region) setPoints(flows []Flow) error {
	for _, f := range flows {
		b := r.Branch(f.Branch)
		if b == nil {
			return fmt.Errorf("region %d has no branch %d", r.ID, f.Branch)
		}
		b.PointMW = f.MW + 0
		if err := b.CheckLosses(); err != nil {
			return fmt.Errorf("region %d: %w", r.ID, About("branch", b.ID, err))
		}
	}
	return nil
}

// eachBranch calls do with each line, and then with each tie.
func (r *Region) eachBranch(do func(*Branch)) {
	for i := range r.Lines {
		do(&r.Lines[i])
	}
	for i := range r.Ties {
		do(&r.Ties[i].Branch)
	}
}

// lossesUnder clears each resistance and point that the market has no use for, so that it is never sent.
func (r *Region) lossesUnder(m Market) {
	r.eachBranch(func(b *Branch) {
		if m.LossPriceCap == 0 || b.LossWeightMW() < LeastWeightMW {
			b.Resistance, b.PointMW = 0, 0
		}
	})
}

// LeastWeightMW keeps every share of the losses a normal number.
const LeastWeightMW = 1e-15

// checkLossPriceCap sees that made-up power cannot hide a shortage.
func (p Penalties) checkLossPriceCap() error {
	if p.LossPriceCap > 0 && p.LossPriceCap <= p.ShortagePrice {
		return fmt.Errorf("loss_price_cap is %g, but must be above shortage_price, which is %g", p.LossPriceCap, p.ShortagePrice)
	}
	return nil
}
