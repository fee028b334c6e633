package gridtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// Losses are what a dispatch says of those.
type Losses struct {
	Cap     float64
	Islands []IslandLoss
	Parts   map[int]float64 // the loss part of each bus's price
	// HeldMW has, for each absent region, what its buses last took.
	HeldMW map[int]float64
}

// An IslandLoss is named by any of its buses.
type IslandLoss struct {
	Bus              int
	MW, Price, GapMW float64
}

// An end is half of a branch.
type end struct {
	branch, bus     int
	slope, weightMW float64
}

func endsOf(r *grid.Region) (ends []end) {
	branches := slices.Clone(r.Lines)
	for _, t := range r.Ties {
		branches = append(branches, t.Branch)
	}
	for _, b := range branches {
		for _, bus := range r.Buses {
			if b.InService && (bus.ID == b.From || bus.ID == b.To) {
				ends = append(ends, end{b.ID, bus.ID, b.Resistance * b.PointMW, b.Resistance / 2 * b.PointMW * b.PointMW})
			}
		}
	}
	return ends
}

func weightMW(ends []end) (mw float64) {
	for _, e := range ends {
		mw += e.weightMW
	}
	return mw
}

// Remove checks the losses. It then adds them to the regions' shunts, and their prices to d's Pulls, so that the rest
// can be judged as if there were none. A held region's buses must have been in one island.
func (x Losses) Remove(regions []*grid.Region, d Dispatch) error {
	n, byIsland, takenMW := assemble(regions), map[int][]end{}, map[int]float64{}
	share := func(ends []end, mw float64) {
		for _, e := range ends {
			takenMW[e.bus] += mw * e.weightMW / max(weightMW(ends), 1e-300)
		}
	}
	for _, r := range regions {
		if mw, held := x.HeldMW[r.ID]; held {
			share(endsOf(r), mw)
			continue
		}
		for _, e := range endsOf(r) {
			byIsland[n.island[n.index[e.bus]]] = append(byIsland[n.island[n.index[e.bus]]], e)
		}
	}
	listed := map[int]IslandLoss{}
	for _, l := range x.Islands {
		listed[n.island[n.index[l.Bus]]] = l
		share(byIsland[n.island[n.index[l.Bus]]], l.MW)
	}
	for _, r := range regions {
		// A bus's share does not add to what it may shed or dump.
		r.Gens = slices.Concat(r.Gens, penaltyUnits(r))
		r.ShortagePrice, r.SurplusPrice = 0, 0
		for i := range r.Buses {
			r.Buses[i].ShuntMW += takenMW[r.Buses[i].ID]
		}
	}
	flowMW := d.Flows(regions)
	for i, bus := range n.buses {
		l, isListed := listed[i]
		if has := x.Cap > 0 && weightMW(byIsland[i]) > 0.001; has != isListed {
			return fmt.Errorf("the island of bus %d has losses: %t, and they are listed: %t", bus.ID, has, isListed)
		}
		if isListed {
			if err := x.checkIsland(n, l, byIsland[i], flowMW, d); err != nil {
				return fmt.Errorf("the island of bus %d: %w", l.Bus, err)
			}
		}
	}
	return nil
}

func (x Losses) checkIsland(n *network, l IslandLoss, ends []end, flowMW map[int]float64, d Dispatch) error {
	sumMW, pulls := 0.0, map[int]float64{}
	for _, e := range ends {
		sumMW += e.slope*flowMW[e.branch] - e.weightMW
		pulls[e.branch] += l.Price * e.slope
		d.Pulls[e.branch] += l.Price * e.slope
	}
	if gapMW := math.Copysign(l.GapMW, l.Price); exceeds(math.Abs(sumMW-l.MW-gapMW), ToleranceMW) {
		return fmt.Errorf("it loses %g MW and gives way by %g, but its tangents add up to %g", l.MW, gapMW, sumMW)
	}
	if spare := x.Cap - math.Abs(l.Price); spare < -TolerancePrice || l.GapMW > 0 && spare > TolerancePrice {
		return fmt.Errorf("its energy has the price %g, which is beyond the cap, or under it though it gives way", l.Price)
	}
	parts, _ := n.drive(make([]float64, len(n.buses)), func(b grid.Branch) float64 { return -pulls[b.ID] })
	meanPrice, meanPart, priced := 0.0, 0.0, true
	for _, e := range ends {
		lmp, known := d.LMP[e.bus]
		meanPrice, priced = meanPrice+lmp*e.weightMW/weightMW(ends), priced && known
		meanPart += parts[n.index[e.bus]] * e.weightMW / weightMW(ends)
	}
	const mwPerDollar = 7.5e8 // their tilt, which only an absurd load shows
	if priced && exceeds(math.Abs(meanPrice+l.MW/mwPerDollar-l.Price), TolerancePrice) {
		return fmt.Errorf("its energy has the price %g, but its buses' mean is %g", l.Price, meanPrice)
	}
	for i, bus := range n.buses {
		_, known := d.LMP[bus.ID]
		if known && n.island[i] == n.island[n.index[l.Bus]] && exceeds(math.Abs(parts[i]-meanPart-x.Parts[bus.ID]), TolerancePrice) {
			return fmt.Errorf("the loss part of bus %d's price is %g, and should be %g", bus.ID, x.Parts[bus.ID], parts[i]-meanPart)
		}
	}
	return nil
}

// RandomPoints adds losses to a RandomMarket. The two ends of a tie have different points, and none is near its flow.
func RandomPoints(seed uint64, interval int, regions []*grid.Region) {
	random := rand.New(rand.NewPCG(3*seed+uint64(interval), 0))
	draw := func(b *grid.Branch) { b.Resistance, b.PointMW = 3e-4*random.Float64(), 40*random.NormFloat64() }
	for _, r := range regions {
		for i := range r.Lines {
			draw(&r.Lines[i])
		}
		for i := range r.Ties {
			draw(&r.Ties[i].Branch)
		}
		r.LossPriceCap = 2*r.ShortagePrice + 1000
	}
}
