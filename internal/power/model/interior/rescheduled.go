package interior

import (
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// The outside's schedules are no region's to hold. So an absent region's stand-in is moved to those of the pool's ruling,
// wherever it is used. It is still stored, sent and named as it was signed.

// Reschedule moves the stand-ins among all the inputs of a round.
func Reschedule(in []model.Input) {
	rulings := model.RulingsOn(in)
	for i := range in {
		in[i].StandIn = Rescheduled(in[i].StandIn, rulings[in[i].Region])
	}
}

// Rescheduled returns an open stand-in, or nil, as a ruling has it. That may be hostile, and to apply it again changes nothing.
// The stand-in stays as it is if its figures are such that the pool could not then hold it safely.
func Rescheduled(s *model.StandIn, ruling grid.Ruling) *model.StandIn {
	if s == nil || s.Trade.IsZero() {
		return s
	}
	trade := s.TradeOn(ruling.Interchange)
	if slices.Equal(trade.Figures(), s.Trade.Figures()) || !s.Trade.Plausible() || !trade.Plausible() {
		return s
	}
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // Open has done so
	busMW, ok := study.network.movesMW(s, trade)
	if !ok {
		return s
	}
	cutOff := study.network.takeCutOff(s, busMW)
	moved := s.Injecting(busMW)
	moved.CutOffMW = cutOff
	dense.AddScaled(busMW, 1, s.BusMW)
	moved.Trade, moved.BusMW, moved.RelaxedMW = trade, busMW, nil
	if !dense.Within(grid.MaxMW, cutOff...) || moved.Validate() != nil || s.Equivalent.Gains(study.Sheet()).CheckStandIn(moved) != nil {
		return s
	}
	return moved
}

// movesMW returns what a stand-in's buses inject besides, on another trade. It reports false if one of them could inject nothing.
func (n *Network) movesMW(s *model.StandIn, trade grid.Trade) ([]float64, bool) {
	tied, fed := n.reach(s)
	busMW, was := make([]float64, len(n.Buses)), s.Trade.Loads()
	for i, l := range trade.Loads() {
		if l.MW == was[i].MW {
			continue
		}
		at, own := slices.BinarySearch(n.Buses, l.Bus)
		if !own || grid.IsLead(l.Bus) || s.Idle.Has(at) || tied(at) && !fed(at) {
			return nil, false
		}
		busMW[at] = was[i].MW - l.MW
	}
	for i, l := range trade.Unserved {
		if mw := l.MW - s.Trade.Unserved[i].MW; mw != 0 {
			busMW[n.Index(l.Bus)] += mw
		}
	}
	return busMW, true
}

// reach says of each of a stand-in's buses whether its piece has a tie in service, and whether it calls such a tie fed.
func (n *Network) reach(s *model.StandIn) (tied, fed func(at int) bool) {
	piece, isFed := newGraph(s.Wiring).piece, map[int]bool{}
	for i := range s.Equivalent.Ties {
		if at, _ := model.OwnEnd(n.Buses, &s.Equivalent.Ties[i]); s.Equivalent.Ties[i].InService {
			isFed[piece[at]] = isFed[piece[at]] || s.Ratings.Supplies.At(i) == model.Fed
		}
	}
	tied = func(at int) bool {
		_, has := isFed[piece[at]]
		return has
	}
	return tied, func(at int) bool { return isFed[piece[at]] }
}

// takeCutOff clears the moves that no tie could carry, and returns the stand-in's CutOffMW with those.
func (n *Network) takeCutOff(s *model.StandIn, movesMW []float64) []float64 {
	tied, _ := n.reach(s)
	byBus := n.cutOffMW(s)
	for at, mw := range movesMW {
		if mw != 0 && !tied(at) {
			byBus[at] -= mw
			movesMW[at] = 0
		}
	}
	return byBus
}

// cutOffMW is a copy of a stand-in's, with a figure for every bus.
func (n *Network) cutOffMW(s *model.StandIn) []float64 {
	mw := make([]float64, len(n.Buses))
	copy(mw, s.CutOffMW)
	return mw
}
