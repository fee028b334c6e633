package main

import (
	"bytes"
	"slices"

	"tieline.dev/tieline/internal/wire"
)

// This file bounds what any attack on the reports could learn. It gives the attacker
// all of a region's data but one generator's offer, and even how that offer changes
// from one interval to the next. If two offers lead to the very same reports, nobody
// can tell them apart, however clever. The bound runs the real region's code, so it
// covers every field of a report, including those that we have not thought of.

// replays reports whether a region would have sent the very same reports, bit
// for bit, had one generator's offers all been higher by shift.
func replays(transcripts []transcript, gen int, shift float64) bool {
	r := newRegion(transcripts[0].method)
	for _, t := range transcripts {
		data := *t.data
		data.Gens = slices.Clone(data.Gens)
		data.Gens[gen].C1 += shift
		_, report, err := r.Open(&data)
		for round := 0; ; round++ {
			if err != nil || !bytes.Equal(wire.Encode(report), wire.Encode(t.reports[round])) {
				return false
			}
			if round == len(t.slices) {
				break
			}
			report, err = r.Step(uint64(round+1), uint64(round), t.slices[round])
		}
		r.Keep(uint64(len(t.slices)))
	}
	return true
}

// pinned reports whether the reports could tell a generator's offer to within
// so many $/MWh either way. They cannot if two offers that are further apart than
// twice that both lead to them.
func pinned(transcripts []transcript, gen int, within float64) bool {
	apart := 2.001 * within
	if replays(transcripts, gen, apart) || replays(transcripts, gen, -apart) {
		return false
	}
	above := 0.0 // the largest shift that is known to replay
	for step := apart / 2; step > apart/64; step /= 2 {
		if replays(transcripts, gen, above+step) {
			above += step
		}
	}
	return above == 0 || !replays(transcripts, gen, above-apart)
}
