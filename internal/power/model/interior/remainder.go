package interior

import (
	"errors"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// A stand-in has three figures for each bus, whose every digit is new in each round. But its losses follow from the region's points
// and boundary values. So does its take-back, where no unit has moved. And what is then left of its injection is mostly a load of a
// few decimals. So a report has those loads, and how far each figure is from what they give. That restores every bit, whatever
// the figures are, and so nothing rests on the guess being good.

// A remainder counts its distances in floats, modulo 2^64.
type remainder struct {
	ownMW             []float64 // each bus's injection before its losses and take-back, to six decimals
	losses, back, bus []int64
}

// A lossGuess is what each bus takes of its island's losses. Its lists are empty if the region has none.
type lossGuess struct {
	publishedMW []float64 // as in Frozen.LossesMW
	roundMW     []float64 // what those of the round add to its injection
	backMW      []float64 // and what their take-back adds
}

// guessLosses takes a stand-in and a result that may be in any state. Whatever is wrong with them is for other checks to find.
func guessLosses(f *model.Frozen, r *model.Result) (g lossGuess) {
	told := r.Boundary.Losses
	if told == nil || f.Wiring == nil {
		return g
	}
	study, err := Study(f.Wiring, f.Equivalent.Region, f.Equivalent.Ties)
	if err != nil || told.Validate(len(study.network.origins), true) != nil {
		return g
	}
	x, _ := study.network.lossesAt(r.Points, f.Equivalent.Ties, newShares)
	if x == nil {
		return g
	}
	buses := len(x.shares)
	return lossGuess{x.TakenMW(told), x.Take(make([]float64, buses), told, model.PieceLosses.TakenMW),
		x.Take(make([]float64, buses), told, model.PieceLosses.TakenBackMW)}
}

// Remainder returns what a whole result leaves unsaid of its stand-in's BusMW, LossesMW and BackMW.
func Remainder(f *model.Frozen, r *model.Result) []byte {
	g := guessLosses(f, r)
	x := remainder{ownMW: make([]float64, len(f.BusMW))}
	for bus, mw := range f.BusMW {
		if ownMW := mw - guessAt(f.BackMW, bus) - guessAt(g.roundMW, bus); math.Abs(ownMW) < model.MaxMW {
			x.ownMW[bus] = model.Rounded(ownMW, model.StepsPerUnit)
		}
	}
	x.losses, x.back = distances(f.LossesMW, g.publishedMW), distances(f.BackMW, g.backMW)
	x.bus = distances(f.BusMW, x.guessInjections(g, f.BackMW))
	return wire.Encode(&x)
}

// RestoreRemainder undoes Remainder, for a sender who may be hostile. The figures have yet to be checked, as Open does.
func RestoreRemainder(f *model.Frozen, r *model.Result, encoded []byte) error {
	var x remainder
	if wire.Decode(encoded, &x) != nil || len(x.bus) != len(x.ownMW) {
		return errors.New("a stand-in's injections are malformed")
	}
	g := guessLosses(f, r)
	f.LossesMW, f.BackMW = atDistances(x.losses, g.publishedMW), atDistances(x.back, g.backMW)
	f.BusMW = atDistances(x.bus, x.guessInjections(g, f.BackMW))
	return nil
}

func (x *remainder) guessInjections(g lossGuess, backMW []float64) []float64 {
	busMW := slices.Clone(x.ownMW)
	for bus := range busMW {
		busMW[bus] = busMW[bus] + guessAt(g.roundMW, bus) + guessAt(backMW, bus)
	}
	return busMW
}

// guessAt is 0 beyond the end of a list. So it is for what is not finite, since processors differ on the bits of a NaN.
func guessAt(guesses []float64, i int) float64 {
	if i < len(guesses) && math.Abs(guesses[i]) <= model.MaxMoney {
		return guesses[i] + 0 // which has no sign if it is zero
	}
	return 0
}

func distances(figures, guesses []float64) []int64 {
	list := make([]int64, len(figures))
	for i, x := range figures {
		list[i] = int64(math.Float64bits(x+0) - math.Float64bits(guessAt(guesses, i)))
	}
	return list
}

func atDistances(list []int64, guesses []float64) (figures []float64) {
	figures = slices.Grow(figures, len(list))
	for i, distance := range list {
		figures = append(figures, math.Float64frombits(math.Float64bits(guessAt(guesses, i))+uint64(distance))+0)
	}
	return figures
}

// Code implements wire.Value.
func (x *remainder) Code(c *wire.Coder) {
	wire.Each(c, &x.ownMW, model.MaxEntries, model.CodeDecimal)
	for _, list := range []*[]int64{&x.losses, &x.back, &x.bus} {
		wire.Each(c, list, model.MaxEntries, wire.Int[int64])
	}
}
