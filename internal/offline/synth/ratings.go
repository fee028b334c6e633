package synth

import (
	"cmp"
	"math"
	"slices"
)

// A flowRange is the signed range of a branch's flow.
type flowRange struct{ lowMW, highMW float64 }

func (s flowRange) with(mw float64) flowRange { return flowRange{min(s.lowMW, mw), max(s.highMW, mw)} }

// plus is the range of this flow and a multiple of another.
func (s flowRange) plus(other flowRange, factor float64) flowRange {
	a, b := factor*other.lowMW, factor*other.highMW
	return flowRange{s.lowMW + min(a, b), s.highMW + max(a, b)}
}

// mostMW and leastMW are the flow's size. leastMW is negative if the flow turns round.
func (s flowRange) mostMW() float64  { return max(s.highMW, -s.lowMW) }
func (s flowRange) leastMW() float64 { return max(s.lowMW, -s.highMW) }

// A usage sums up what a branch carries over the whole run, under the pro rata dispatch and the merit order.
type usage struct{ proRata, merit flowRange }

func (u usage) mostMW() float64 { return max(u.proRata.mostMW(), u.merit.mostMW()) }

// pushMW is the least by which the merit order's flow exceeds the pro rata flow.
func (u usage) pushMW() float64 { return u.merit.leastMW() - u.proRata.mostMW() }

// rateLines gives most lines room for the merit order too, and makes a few into
// bottlenecks: enough for the pro rata dispatch, but not for the cheapest.
func (b *builder) rateLines() error {
	usages, err := b.measureUsage()
	if err != nil {
		return err
	}
	b.usages = usages
	var ties, lines []int
	for i, u := range usages {
		row := &b.Branches[i]
		row.LimitMW = math.Ceil(row.LimitMW/2 + max(row.LimitMW/2, u.mostMW()*b.between(1.1, 1.8)))
		switch {
		case u.pushMW() < 5:
		case b.region[row.From-1] != b.region[row.To-1]:
			ties = append(ties, i)
		default:
			lines = append(lines, i)
		}
	}
	each := min(2+len(b.Buses)/200, 60)
	pushMW := func(i int) float64 { return usages[i].pushMW() }
	for _, i := range slices.Concat(b.pick(ties, each, pushMW), b.pick(lines, each, pushMW)) {
		u := usages[i]
		b.Branches[i].LimitMW = math.Ceil(u.proRata.mostMW() + u.pushMW()*b.between(0.2, 0.6))
	}
	return nil
}

// pick draws from the most heavily pushed candidates. Taking only the very top
// would crowd the bottlenecks into one corridor, where one would hide the rest.
func (b *builder) pick(candidates []int, count int, pushMW func(branch int) float64) []int {
	slices.SortStableFunc(candidates, func(i, j int) int { return cmp.Compare(pushMW(j), pushMW(i)) })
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
	none := flowRange{math.Inf(1), math.Inf(-1)}
	usages := slices.Repeat([]usage{{none, none}}, len(b.Branches))
	for m := range b.moments {
		for i, mw := range flow.run(m, m.proRata()) {
			usages[i].proRata = usages[i].proRata.with(mw)
		}
		if m.step%(1+len(b.changes)/meritSamples) != 0 {
			continue
		}
		for i, mw := range flow.run(m, m.meritOrder()) {
			usages[i].merit = usages[i].merit.with(mw)
		}
	}
	return usages, nil
}
