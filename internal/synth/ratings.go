package synth

import (
	"cmp"
	"math"
	"slices"
)

// A usage sums up what a branch carries over the whole run.
type usage struct {
	proRataMW           float64 // the most, either way, under the pro rata dispatch
	meritLow, meritHigh float64 // the signed range under the merit order
}

// pushMW is the least by which the merit order's flow exceeds the pro rata flow.
func (u usage) pushMW() float64 { return max(u.meritLow, -u.meritHigh) - u.proRataMW }

// rateLines gives most lines room for the merit order too, and makes a few into
// bottlenecks: enough for the pro rata dispatch, but not for the cheapest.
func (b *builder) rateLines() error {
	usages, err := b.measureUsage()
	if err != nil {
		return err
	}
	var ties, lines []int
	for i, u := range usages {
		row := &b.Branches[i]
		needMW := max(u.proRataMW, u.meritHigh, -u.meritLow)
		row.LimitMW = math.Ceil(row.LimitMW/2 + max(row.LimitMW/2, needMW*b.between(1.1, 1.8)))
		switch {
		case u.pushMW() < 5:
		case b.region[row.From-1] != b.region[row.To-1]:
			ties = append(ties, i)
		default:
			lines = append(lines, i)
		}
	}
	each := min(2+len(b.Buses)/200, 60)
	for _, i := range slices.Concat(b.pick(ties, each, usages), b.pick(lines, each, usages)) {
		u := usages[i]
		b.Branches[i].LimitMW = math.Ceil(u.proRataMW + u.pushMW()*b.between(0.2, 0.6))
	}
	return nil
}

// pick draws from the most heavily pushed candidates. Taking only the very top
// would crowd the bottlenecks into one corridor, where one would hide the rest.
func (b *builder) pick(candidates []int, count int, usages []usage) []int {
	slices.SortStableFunc(candidates, func(i, j int) int { return cmp.Compare(usages[j].pushMW(), usages[i].pushMW()) })
	top := candidates[:min(len(candidates), max(2*count, len(candidates)/3))]
	b.Shuffle(len(top), func(i, j int) { top[i], top[j] = top[j], top[i] })
	return top[:min(len(top), count)]
}

// measureUsage runs the pro rata dispatch in every interval, since feasibility
// rests on it, but the merit order only in a sample.
func (b *builder) measureUsage() ([]usage, error) {
	const meritSamples = 40
	flow, err := newPowerFlow(&b.Case)
	if err != nil {
		return nil, err
	}
	usages := slices.Repeat([]usage{{meritLow: math.Inf(1), meritHigh: math.Inf(-1)}}, len(b.Branches))
	for m := range b.moments {
		for i, mw := range flow.run(m, m.proRata()) {
			usages[i].proRataMW = max(usages[i].proRataMW, math.Abs(mw))
		}
		if m.step%(1+len(b.changes)/meritSamples) != 0 {
			continue
		}
		for i, mw := range flow.run(m, m.meritOrder()) {
			usages[i].meritLow, usages[i].meritHigh = min(usages[i].meritLow, mw), max(usages[i].meritHigh, mw)
		}
	}
	return usages, nil
}
