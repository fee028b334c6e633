package grid

import (
	"fmt"
	"math"
	"slices"
)

// A limit on the angle across a branch is a limit on its flow. One that is the same both ways acts as a rating that no
// input replaces. Any other is an interface of that one branch.

// angleBounds are the least and the most flow that b's angle limits allow.
func (b CaseBranch) angleBounds(line Branch) (low, high Bound) {
	const fullTurnDeg = 360
	if !b.HasAngleLimit() {
		return -NoBound(), NoBound()
	}
	flowAt := func(deg float64) Bound {
		mw := float64(line.MWPerRad*(deg*(math.Pi/180))) + line.ShiftMW
		if math.Abs(deg) >= fullTurnDeg || math.Abs(mw) > MaxMW {
			return Bound(math.Copysign(math.Inf(1), mw))
		}
		return Bound(mw)
	}
	low, high = flowAt(b.AngleMinDeg), flowAt(b.AngleMaxDeg)
	if line.MWPerRad < 0 {
		return high, low
	}
	return low, high
}

// angleLimit returns the AngleLimitMW of b's line, and reports whether b needs an interface.
func (b CaseBranch) angleLimit(line Branch) (mw float64, needsInterface bool) {
	low, high := b.angleBounds(line)
	tighter := min(-low, high)
	switch {
	case tighter == NoBound():
		return 0, false
	case tighter > 0 && -low == high:
		return float64(tighter), false
	case b.LimitMW > 0 && b.LimitMW <= float64(tighter): // it holds in a pool that leaves the interface off its map
		return float64(tighter), true
	}
	return 0, true
}

// firstAngleInterface is added to a branch's number, to give that of the interface for its angle limits.
const firstAngleInterface = 1_000_000_000

// IsAngleLimit reports whether the interface stands for the angle limits of its one branch.
func (f Interface) IsAngleLimit() bool {
	return f.ID > firstAngleInterface && slices.Equal(f.Branches, []int{f.ID - firstAngleInterface})
}

// AddAngleInterfaces gives the case an interface for each angle limit that no rating can state.
func (c *Case) AddAngleInterfaces(inPool func(bus int) bool) error {
	var added []LimitedInterface
	for _, b := range c.Branches {
		line := b.Branch(c.BaseMVA)
		if _, needed := b.angleLimit(line); !needed || !inPool(b.From) && !inPool(b.To) {
			continue
		}
		f := LimitedInterface{Interface: Interface{ID: firstAngleInterface + b.ID, Branches: []int{b.ID}}}
		f.MinMW, f.MaxMW = b.angleBounds(line)
		switch old := c.Interface(f.ID); {
		case old == nil:
			added = append(added, f)
		case !old.Equal(f):
			return fmt.Errorf("the angle limits of branch %d need the number of interface %d", b.ID, f.ID)
		}
	}
	c.Interfaces = append(c.Interfaces, added...)
	slices.SortFunc(c.Interfaces, func(a, b LimitedInterface) int { return a.ID - b.ID })
	if len(c.Interfaces) > MaxInterfaces {
		return fmt.Errorf("%d branches have uneven angle limits, and each takes one of at most %d interfaces", len(added), MaxInterfaces)
	}
	return nil
}

// keepAngleLimits is a part of Under. An interface holds even while its branches are out, but an angle limit does not.
// A region cannot know that a tie's far end is open, so market.JoinInterfaces sees to that.
func (r *Region) keepAngleLimits() {
	r.eachBranch(func(b *Branch) {
		if f := find(r.Interfaces, firstAngleInterface+b.ID); f != nil && f.IsAngleLimit() {
			if f.MinMW.Finite() || f.MaxMW.Finite() {
				b.AngleLimitMW = 0
			}
			if !b.InService {
				*f = f.Unlimited()
			}
		}
		b.LimitMW, b.AngleLimitMW = b.KeptLimitMW(), 0
	})
}

// KeptLimitMW is the lower of b's rating and its angle limit, or 0 if it has neither.
func (b *Branch) KeptLimitMW() float64 {
	if b.LimitMW == 0 || b.AngleLimitMW == 0 {
		return max(b.LimitMW, b.AngleLimitMW)
	}
	return min(b.LimitMW, b.AngleLimitMW)
}
