package ipm

import "math"

// A response is a value between low and high. Its margin is side × signal − threshold − rise × value. At the
// optimum that is zero, or else the value is at the bound that the margin pushes it to.
type response struct {
	side, low, high, threshold, rise float64
	fineThreshold                    float64 // a limit's may be a large phase shift's flow and a small rating, which has digits beyond that
	heft                             float64 // its products and their targets are stated in this unit: see heftOf
	place

	// These are of the iteration at hand. Newton's method moves the value by weight × (side × the signal's change + push).
	value                      wide
	margin, weight, push, move float64
	pulls                      [2]float64 // the multipliers' changes
	targets, earlier           [2]float64 // for the products of room and multiplier
}

// A place is where a response stands, by its lower bound and then by its upper. All four numbers stay
// above zero. The distance to the nearer bound defines the value, and so keeps all its digits.
type place struct{ room, multiplier [2]float64 }

// A response that is marginal would have an endless weight, which no number of digits could hold. So Newton's
// equations take every margin to fall by this much more as its value doubles. That slows only a step
// that is driven by less than so many MW or $/MWh, and does not move the optimum.
const damping = 1e-10

// listen measures the value and the margin.
func (r *response) listen(signal wide) {
	if r.room[0] < r.room[1] {
		r.value = exactly(r.low).Plus(exactly(r.room[0]))
	} else {
		r.value = exactly(r.high).Minus(exactly(r.room[1]))
	}
	margin := addProduct(wide{Coarse: -r.threshold, Fine: -r.fineThreshold}, exactly(r.side), signal)
	if r.rise != 0 {
		margin = addProduct(margin, exactly(-r.rise), r.value)
	}
	r.margin = margin.Coarse
}

// start places a new response where both its products are the gap. A limit that is overloaded starts as if
// it had that much room, since a shadow price that began at its cap would upset every price around it.
func (r *response) start(signal wide, gap float64) {
	width := r.high - r.low
	r.room = [2]float64{width / 2, width / 2}
	r.listen(signal)
	worth := math.Abs(r.margin) * width / (2 * gap)
	near := width / (1 + worth + math.Sqrt(1+float64(worth*worth)))
	r.place = place{[2]float64{near, width - near}, [2]float64{gap / near, gap / (width - near)}}
}

func (r *response) weigh() {
	r.weight = 1 / (r.rise + damping/max(1, math.Abs(r.value.Coarse)) + r.multiplier[0]/r.room[0] + r.multiplier[1]/r.room[1])
}

func (r *response) aim(targets [2]float64) {
	r.targets, r.push = targets, r.margin+r.heft*targets[0]/r.room[0]-r.heft*targets[1]/r.room[1]
}

// follow takes the signal's change from Newton's equations. It returns how many times that step would
// use up the room or the multiplier that runs out first, or else excess if that is more.
func (r *response) follow(change wide, excess float64) float64 {
	r.move = r.weight * ((float64(r.side*change.Coarse) + r.push) + float64(r.side*change.Fine))
	for b, move := range [2]float64{r.move, -r.move} {
		r.pulls[b] = (float64(r.heft*r.targets[b])-float64(r.multiplier[b]*move))/r.room[b] - r.multiplier[b]
		if -move > excess*r.room[b] {
			excess = -move / r.room[b]
		}
		if -r.pulls[b] > excess*r.multiplier[b] {
			excess = -r.pulls[b] / r.multiplier[b]
		}
	}
	return excess
}

// after is the place that a share of the step leads to.
func (r *response) after(length float64) place {
	move := float64(length * r.move)
	return place{[2]float64{r.room[0] + move, r.room[1] - move},
		[2]float64{r.multiplier[0] + float64(length*r.pulls[0]), r.multiplier[1] + float64(length*r.pulls[1])}}
}

func (r *response) products(p place) [2]float64 {
	return [2]float64{p.room[0] * p.multiplier[0] / r.heft, p.room[1] * p.multiplier[1] / r.heft}
}

func (r *response) advance(length float64) {
	r.place = r.after(length)
	if width := r.high - r.low; r.room[0] < r.room[1] {
		r.room[1] = width - r.room[0]
	} else {
		r.room[0] = width - r.room[1]
	}
}

// snapped is the value, or the bound to which the margin pushes it by more than its distance.
func (r *response) snapped() float64 {
	switch {
	case -r.margin > r.room[0]:
		return r.low
	case r.margin > r.room[1]:
		return r.high
	}
	return r.value.Coarse
}

// miss is how far the response is from the optimum: its margin, or its distance from the bound that
// the margin pushes it to, whichever is less. It leaves out what the rounding of the value explains.
// Along a tilt, a price that is as good as none is still tens of watts, so prices count for more in the second figure.
func (r *response) miss(isOutput bool) (plain, strict float64) {
	room := r.room[0]
	if r.margin > 0 {
		room = r.room[1]
	}
	margin := math.Abs(r.margin) - float64(1e-15*r.rise*min(r.room[0], r.room[1]))
	if !isOutput {
		return min(room, margin), min(room*mostMagnified, margin)
	}
	return min(room, margin), min(room, margin*min(max(1, gentleRise/r.rise), mostMagnified))
}
