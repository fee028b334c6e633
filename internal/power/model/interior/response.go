package interior

import (
	"cmp"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
)

// This file decides whether a plant is at its best response. It needs no price for any room.

// OverMW is the most by which some outputs pass one of the plant's rooms. It is 0 if they pass none.
func (p *Plant) OverMW(outputsMW []float64) (mw float64) {
	for n := range p.Rooms {
		mw = max(mw, p.UsedMW(&p.Rooms[n], outputsMW)-p.Rooms[n].HighMW)
	}
	return mw
}

// MakeRoom cuts awards, the slowest first, until some outputs keep the plant's rooms.
func (p *Plant) MakeRoom(outputsMW []float64) {
	for _, r := range p.Rooms {
		for _, i := range slices.Backward(p.awards[r.side][:r.awards]) {
			outputsMW[i] = max(0, outputsMW[i]-max(0, p.UsedMW(&r, outputsMW)-r.HighMW))
		}
	}
}

// Regret is the most that the plant could gain, in $/h, by moving each of its units a MW up, a MW down or not at all, without taking more of
// a room that is within slackMW of full. gain is that of one unit's move, in a direction of 1 or -1, and is -Inf if the unit is at that limit.
//
// If the regret is 0, no move at all pays. Call the output, and its sums with ever more of the awards, the plant's levels.
// Every limit and every cost is on one level, or on the difference of two. So any move is a sum of moves that each shift some of the
// levels together, and its gain is the sum of theirs. In such a move no sum of the fastest awards changes by more than a MW.
func (p *Plant) Regret(outputsMW []float64, slackMW float64, gain func(unit int, direction float64) float64) (regret float64) {
	up, down := math.Inf(-1), math.Inf(-1)
	for _, i := range p.Pieces {
		up, down = max(up, gain(i, 1)), max(down, gain(i, -1))
	}
	above, below := p.bestAwards(0, outputsMW, slackMW, gain), p.bestAwards(1, outputsMW, slackMW, gain)
	for k, own := range [3]float64{down, max(0, up+down), up} {
		regret = max(regret, own+above[k]+below[k])
	}
	return regret
}

// bestAwards is the part of Regret that one side's awards can gain, if the output moves by -1, 0 and 1.
func (p *Plant) bestAwards(side int, outputsMW []float64, slackMW float64, gain func(int, float64) float64) (most [3]float64) {
	never := math.Inf(-1)
	still := [3]float64{never, 0, never} // if the awards so far have together moved by -1, 0 and 1
	byOutput := [3][3]float64{still, still, still}
	for count, i := range p.awards[side] {
		up, down := gain(i, 1), gain(i, -1)
		for k, best := range byOutput {
			byOutput[k] = [3]float64{max(best[0], best[1]+down), max(best[0]+up, best[1], best[2]+down), max(best[1]+up, best[2])}
		}
		for n := range p.Rooms {
			r := &p.Rooms[n]
			if r.side != side || r.awards != count+1 || p.UsedMW(r, outputsMW) < r.HighMW-slackMW {
				continue
			}
			for k := range byOutput {
				r.ruleOut(&byOutput[k], float64(k-1))
			}
		}
	}
	for k, best := range byOutput {
		most[k] = max(best[0], best[1], best[2])
	}
	return most
}

// ruleOut takes the gains if a full room's awards move by -1, 0 and 1, and removes those that it has no room for.
func (r *Room) ruleOut(gains *[3]float64, outputMove float64) {
	for k := range gains {
		move := float64(k - 1)
		if r.withOutput {
			move += signs[r.side] * outputMove
		}
		if move > 0 {
			gains[k] = math.Inf(-1)
		}
	}
}

// Gain is what a unit would gain by moving a MW from an output, if it earned a price. It is -Inf if the unit is at that limit.
func (u *Unit) Gain(mw, direction, price float64) float64 {
	if direction > 0 && mw >= u.MaxMW || direction < 0 && mw <= u.MinMW {
		return math.Inf(-1)
	}
	return direction * (price - u.Bid(mw).Price)
}

// Blocks reports whether a room that is within slackMW of full stops a move of the output and one of an award together.
func (p *Plant) Blocks(outputsMW []float64, slackMW, outputMove float64, award int, awardMove float64) bool {
	return slices.ContainsFunc(p.Rooms, func(r Room) bool {
		move := 0.0
		if r.withOutput {
			move = signs[r.side] * outputMove
		}
		if slices.Contains(p.awards[r.side][:r.awards], award) {
			move += awardMove
		}
		return move > 0 && p.UsedMW(&r, outputsMW) >= r.HighMW-slackMW
	})
}

// MostGained is how much more the plant could earn with its awards than without, if nothing cost anything. No entry's price may be negative.
func (p *Plant) MostGained(byBus []float64, paid model.EntryPrices) float64 {
	first, last := &p.all[p.Pieces[0]], &p.all[p.Pieces[len(p.Pieces)-1]]
	price, awards, worth := byBus[first.BusIndex], slices.Clone(p.Awards()), map[int]float64{}
	for _, i := range awards {
		worth[i] = p.all[i].Worth(byBus, paid)
	}
	slices.SortStableFunc(awards, func(i, j int) int { return cmp.Compare(worth[j], worth[i]) })

	// At any one output the rooms are nested, so it is best to fill the dearest award first.
	leftMW := make([]float64, len(p.Rooms))
	earned := func(outputMW float64) float64 {
		for n, r := range p.Rooms {
			leftMW[n] = r.HighMW
			if r.withOutput {
				leftMW[n] -= signs[r.side] * outputMW
			}
		}
		perH := price * outputMW
		for _, i := range awards {
			perH += worth[i] * p.fill(i, leftMW)
		}
		return perH
	}

	// That is concave in the output.
	const narrowings = 120
	lowMW, highMW := first.MinMW, last.MaxMW
	for range narrowings {
		if thirdMW := (highMW - lowMW) / 3; earned(lowMW+thirdMW) < earned(highMW-thirdMW) {
			lowMW += thirdMW
		} else {
			highMW -= thirdMW
		}
	}
	return max(0, earned(lowMW)-max(price*first.MinMW, price*last.MaxMW))
}

// fill takes as much of an award as is left of its rooms.
func (p *Plant) fill(award int, leftMW []float64) float64 {
	mw := p.all[award].MaxMW
	var own []int
	for n, r := range p.Rooms {
		if slices.Contains(p.awards[r.side][:r.awards], award) {
			own, mw = append(own, n), min(mw, leftMW[n])
		}
	}
	for _, n := range own {
		leftMW[n] -= mw
	}
	return mw
}
