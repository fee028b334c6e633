package main

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/model"
)

// This file is an attack that a replica could really make. It knows the code, the
// region's lines and its generators' limits, but no offer and no load. It names
// one figure for each generator, and is marked right or wrong on that.

// A guess is what the attacker takes a generator's offer to be at some output.
type guess struct {
	interval  int
	mw, price float64
	source    source
}

// A source is where a guess came from. The attacker trusts the later ones more.
type source int

const (
	nowhere   source = iota
	fromBlock        // the middle of all the bands that the generator was seen alone in
	fromLine         // a cold interval's opening line, which passes through its offer at mid-range
	fromSlope        // a held generator's slope, which is 0.3 Eps over its margin squared
	fromCost         // see readCosts
	fromBid          // an offer that was sent as such
)

type attacker struct {
	guesses []guess      // by generator
	figures [][]float64  // by generator: all that its slopes have pointed to
	bands   [][2]float64 // by generator: what its blocks leave possible

	triesZero bool // it guesses $0 wherever the blocks put an offer within a dollar of that

	// The interval in hand.
	*transcript
	previous *transcript
	interval int
	network  *network
}

// attack returns the best guess at each of a region's generators.
func attack(transcripts []transcript, triesZero bool) []guess {
	gens := len(transcripts[0].data.Gens)
	a := &attacker{guesses: make([]guess, gens), figures: make([][]float64, gens), bands: make([][2]float64, gens), triesZero: triesZero}
	for a.interval = range transcripts {
		a.transcript = &transcripts[a.interval]
		a.network = newNetwork(a.data, a.equivalent)
		if a.interval > 0 {
			a.previous = &transcripts[a.interval-1]
		}
		for round, report := range a.reports {
			if report.Bids != nil {
				a.readBids(round, report)
			} else {
				a.readLines(round, report)
			}
		}
	}
	return a.guesses
}

func (a *attacker) note(gen int, mw, price float64, from source) {
	if from >= a.guesses[gen].source {
		a.guesses[gen] = guess{a.interval, mw, price, from}
	}
}

// prices returns the price at each generator in the update that a report answers, or
// for a warm opening report in the last dispatch.
func (a *attacker) prices(round int) []float64 {
	prices := make([]float64, len(a.data.Gens))
	if round == 0 {
		for gen := range prices {
			prices[gen] = a.previous.price(gen)
		}
		return prices
	}
	slice := a.slices[round-1]
	x := slices.Clone(slice.Prices)
	for _, shadow := range slice.LineShadows {
		x = append(x, -shadow)
	}
	for gen, footprint := range a.network.footprints(a.reports[round-1].Monitored) {
		prices[gen] = dense.Dot(footprint, x)
	}
	return prices
}

// readLines splits an ADMM report into its generators' supply lines, as far as their
// footprints differ.
func (a *attacker) readLines(round int, report *model.Report) {
	if len(report.Slopes) == 0 {
		return
	}
	footprints, size := a.network.footprints(report.Monitored), len(report.BaseMW)
	var equations [][]float64 // each entry of the report's matrix is a sum over the generators
	for i := range size {
		for j := i; j < size; j++ {
			equation := make([]float64, len(footprints)+1)
			for gen, f := range footprints {
				if movable(a.data.Gens[gen]) {
					equation[gen] = f[i] * f[j]
				}
			}
			for _, v := range report.Slopes {
				if skip := size - len(v); i >= skip {
					equation[len(footprints)] += v[i-skip] * v[j-skip]
				}
			}
			equations = append(equations, equation)
		}
	}
	if slopes := determine(equations); round > 0 {
		a.readSlopes(slopes, a.prices(round), report.SlopeScale)
	} else if a.interval == 0 {
		a.readOpening(slopes, footprints, report)
	}
}

// readSlopes believes a figure once two rounds have agreed on it, since a slope is
// often held back by the bound on its change.
func (a *attacker) readSlopes(slopes, prices []float64, eps float64) {
	for gen, slope := range slopes {
		if !(slope > 2e-7) {
			continue
		}
		mw, margin := a.outputMW(gen), math.Sqrt(0.3*eps/slope)
		if mw > a.data.Gens[gen].MinMW+roundingMW {
			margin = -margin
		}
		figure := prices[gen] + margin
		if slices.ContainsFunc(a.figures[gen], func(f float64) bool { return math.Abs(f-figure) < 1e-6 }) {
			a.note(gen, mw, figure, fromSlope)
		}
		a.figures[gen] = append(a.figures[gen], figure)
	}
}

// readOpening finds the lines' intercepts. The loads are in the report's base too, but
// they are also in the stand-in's injections, and cancel in the difference.
func (a *attacker) readOpening(slopes []float64, footprints [][]float64, report *model.Report) {
	var equations [][]float64
	for i, injectionMW := range a.standIn.InjectionsMW {
		equation := make([]float64, len(footprints), len(footprints)+1)
		for gen, f := range footprints {
			if movable(a.data.Gens[gen]) {
				equation[gen] = f[i]
			}
		}
		equations = append(equations, append(equation, report.BaseMW[i]-injectionMW))
	}
	for gen, overOutputMW := range determine(equations) {
		g := a.data.Gens[gen]
		middleMW := (g.MinMW + g.MaxMW) / 2
		if price := (middleMW - a.outputMW(gen) - overOutputMW) / slopes[gen]; !math.IsNaN(price) {
			a.note(gen, middleMW, price, fromLine)
		}
	}
}
