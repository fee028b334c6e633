package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/market"
	"tieline.dev/tieline/internal/power/region"
)

// What real regions do. One may go beyond it, and nothing comes of that unless a central solve
// fails or takes too long. The figures that a region discloses are judged in region/oddity.go.
const (
	// These are of a region in a round of the central solve: see burdens.
	ordinaryExchangeMW = 1e4
	ordinaryFullLimits = 400
	ordinaryOverloads  = 40
	// A large pool may go beyond those honestly, so its solve still gets three times the usual work for each bus.
	ordinaryBusTime = 400 * time.Microsecond
)

// Unfit says that the disclosed data could not be solved, and that one region's
// figures are further than any other's from what a real grid has. That region is
// to be left out. Its text completes the sentence "Region N is left out because".
type Unfit struct {
	Region int
	Figure string // the kind, and never its value, which is private
}

func (u *Unfit) Error() string {
	return fmt.Sprintf("the central solve failed or took too long, and its %s is the most unusual figure in the pool", u.Figure)
}

// A culprit is the region to leave out should the central solve fail. A region
// whose figures are all ordinary is never one, whatever the others disclose.
type culprit struct {
	unfit  *Unfit // nil if there is none
	excess float64
}

func (c *culprit) consider(region int, o region.Oddity) {
	if o.Excess > max(1, c.excess) {
		*c = culprit{&Unfit{region, o.Figure}, o.Excess}
	}
}

// strangest finds the culprit by the disclosed figures.
func (c *copies) strangest(m *market.Problem) *culprit {
	worst := new(culprit)
	for i, r := range c.regions {
		if r != nil {
			worst.consider(r.Region.Data.ID, r.Strangest(m.In[i].Saved))
		}
	}
	return worst
}

// burdens looks for a worse one by what the copies do in a round. Figures that are each ordinary can together
// fill a thousand lines, and the work of a clearing grows with the cube of their number. A region can do that in
// two ways. It can fill its own lines, and must then monitor them. Or it can fill the others', but only by what it puts
// in and takes out at its boundary, and that is then further from the ordinary than their count of lines is.
//
// An absent region cannot be left out. But if it is the worst, its victims are not either.
func (c *copies) burdens(worst *culprit, round uint64, u *model.Update) {
	var exchanges, limits, overloads []burden
	for i, in := range c.in {
		var injectionsMW []float64
		var lines, full int
		if r := c.regions[i]; r != nil {
			if r.Restarted(round) {
				continue
			}
			injectionsMW, lines, full = r.ScheduledMW(round), len(r.Region.Data.Lines), r.FullLimits(round)
		} else {
			injectionsMW, lines = in.StandIn.InjectionsMW, len(in.StandIn.LineLimits)
		}
		exchangeMW, paid, ties := 0.0, 0, len(in.Ward().Ties)
		for _, mw := range injectionsMW {
			exchangeMW += math.Abs(mw)
		}
		for _, sum := range u.Slices[i].Sums {
			if sum.OverMW > 0 && (sum.Kind == model.RatingSum || sum.Lister == in.Region) { // a tie's rating counts for both its ends
				paid++
			}
		}
		exchanges = append(exchanges, burden{in.Region, exchangeMW, ties})
		limits = append(limits, burden{in.Region, float64(full), lines})
		overloads = append(overloads, burden{in.Region, float64(paid), lines + ties})
	}
	worst.consider(heaviest(exchanges, ordinaryExchangeMW, "exchange, over %d ties,"))
	worst.consider(heaviest(limits, ordinaryFullLimits, "number of limits that are nearly full, on %d lines,"))
	worst.consider(heaviest(overloads, ordinaryOverloads, "number of overloads, on %d branches,"))
	if worst.unfit != nil && slices.Contains(model.AbsentOf(c.in), worst.unfit.Region) {
		worst.unfit = nil
	}
}

// A burden is what one region adds to a clearing, over so many branches.
type burden struct {
	region   int
	amount   float64
	branches int
}

// heaviest measures the greatest of some burdens. Where the whole grid is congested, or one region is far
// larger than the rest, no one party is to blame. So twice the next greatest is always ordinary, and so is twice
// what the other regions have on as many branches.
func heaviest(list []burden, ordinary float64, figure string) (region int, o region.Oddity) {
	slices.SortStableFunc(list, func(a, b burden) int { return cmp.Compare(b.amount, a.amount) })
	if len(list) < 2 {
		return 0, o
	}
	top, amount, branches := list[0], 0.0, 1
	for _, b := range list[1:] {
		amount, branches = amount+b.amount, branches+b.branches
	}
	o.Note(top.amount, max(ordinary, 2*list[1].amount, 2*amount*float64(top.branches)/float64(branches)), figure, top.branches)
	return top.region, o
}
