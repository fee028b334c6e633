//go:build ignore

// Command sim is a Monte Carlo model of round latency with late messages. Times are in ms.
//
// A round is two exchanges: certificate down and report up, then update down and
// share up. Every agent has its own core and solving takes no time.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	n, quorum = 400, 267
	oneWay    = 20.0 // plus exponential jitter with a 1 ms mean
	late      = 500.0
	patience  = 55.0         // how long the aggregator waits for idle agents to answer
	perByte   = 8 / 1000000. // 1 Gbit/s out of the aggregator, counted for certificates only

	// Lowest measured values at N=400 (Schnorr over voi, BLS over blst).
	schnorrNonce, schnorrSign, schnorrVerify, schnorrCombine = 0.026, 0.049, 0.040, 0.19
	blsSign, blsVerify, blsCombine                           = 0.188, 1.1, 1.43
	edSign, batchPerSig, halfPerSig, halfPerGroup            = 0.015, 0.0133, 0.0154, 0.0204
)

type world struct {
	*rand.Rand
	p                   float64
	fifo, slow, defects bool
	down, up, ready     [n]float64 // last delivery on each link; when the last reply lands
	defector            int
	cpu                 float64
}

func (w *world) hop(t float64, last *float64, extra bool) float64 {
	t += oneWay + w.ExpFloat64()
	if extra || w.Float64() < w.p {
		t += late
	}
	if w.fifo {
		t = max(t, *last)
	}
	*last = t
	return t
}

// exchange sends to ids at t and returns when waiting for them should stop.
func (w *world) exchange(t float64, ids []int, bytes, work float64, share bool) float64 {
	done := t
	for k, i := range ids {
		idle := w.ready[i] <= t
		got := w.hop(t+float64(k)*bytes*perByte, &w.down[i], false)
		w.ready[i] = w.hop(got+work, &w.up[i], w.slow && i == 0 || w.defects && share && i == w.defector)
		if idle {
			done = max(done, w.ready[i])
		}
	}
	w.cpu += work * float64(len(ids))
	return min(done, t+patience+work+float64(len(ids))*bytes*perByte)
}

// idle returns the first time from t at which a quorum has answered, and who has, fastest first.
func (w *world) idle(t float64) (float64, []int) {
	ids := slices.Clone(all)
	slices.SortFunc(ids, func(a, b int) int { return int(math.Copysign(1, w.ready[a]-w.ready[b])) })
	t = max(t, w.ready[ids[quorum-1]])
	return t, slices.DeleteFunc(ids, func(i int) bool { return w.ready[i] > t })
}

func (w *world) last(ids []int) (t float64) {
	for _, i := range ids {
		t = max(t, w.ready[i])
	}
	return t
}

type cert struct{ at, bytes, verify float64 }

type strategy func(w *world, t float64) cert

func schnorrCert(t float64) cert { return cert{t + schnorrCombine, 114, schnorrVerify} }

// retry starts waves of sessions, each with fresh nonces, and leaves old sessions open.
func retry(k int, roast bool, choose func(w *world, ids []int, j int) []int) strategy {
	return func(w *world, t float64) cert {
		best := math.Inf(1)
		for {
			var ids []int
			if t, ids = w.idle(t); t >= best {
				return schnorrCert(best)
			}
			if k == 1 {
				ids = choose(w, ids, 0)
			}
			stop := w.exchange(t, ids, 0, float64(k)*schnorrSign, true)
			w.cpu += float64(k*len(ids)) * schnorrNonce
			for j := range k {
				best = min(best, w.last(choose(w, ids, j)))
			}
			if !roast {
				t = stop
			}
		}
	}
}

func everyone(_ *world, ids []int, _ int) []int { return ids }
func fastest(_ *world, ids []int, _ int) []int  { return ids[:quorum] }

// rotated leaves out a different slice of the spare agents in each concurrent session.
func rotated(_ *world, ids []int, j int) []int {
	at := j * (len(ids) - quorum) % len(ids)
	return slices.Concat(ids[at:], ids[:at])[:quorum]
}

func groups(size int) strategy {
	return func(w *world, t float64) cert {
		type session struct {
			done        float64
			group, size int
		}
		var open []session
		covered := func(t float64) (signers, parts int, have []int) {
			have = make([]int, n/size)
			for _, s := range open {
				if s.done <= t {
					have[s.group] = max(have[s.group], s.size)
				}
			}
			for _, h := range have {
				signers, parts = signers+h, parts+min(h, 1)
			}
			return
		}
		for {
			signers, parts, have := covered(t)
			if signers >= quorum {
				v := schnorrVerify + float64(parts)*halfPerGroup
				return cert{t + v, 82 + 32*float64(parts), v}
			}
			var ids []int
			members := make([][]int, n/size)
			for i := range n {
				if w.ready[i] <= t {
					members[i/size] = append(members[i/size], i)
				}
			}
			for g, m := range members {
				if len(m) <= have[g] {
					members[g] = nil
				}
				ids = append(ids, members[g]...)
			}
			t = max(t+1, w.exchange(t, ids, 0, schnorrSign, true))
			w.cpu += float64(len(ids)) * schnorrNonce
			for g, m := range members {
				open = append(open, session{w.last(m), g, len(m)})
			}
		}
	}
}

// fallback tries Schnorr once and otherwise forwards a quorum of individual signatures.
func fallback(bytes, perSig float64) strategy {
	return func(w *world, t float64) cert {
		_, ids := w.idle(t)
		stop, _ := w.idle(w.exchange(t, all, 0, schnorrSign+edSign, true))
		w.cpu += n * schnorrNonce
		if done := w.last(ids); done <= stop {
			return schnorrCert(done)
		}
		return cert{stop + quorum*perSig, 50 + quorum*bytes, quorum * perSig}
	}
}

func bls(wait bool) strategy {
	return func(w *world, t float64) cert {
		if stop := w.exchange(t, all, 0, blsSign, true); wait {
			t = stop
		}
		t, _ = w.idle(t)
		return cert{t + blsCombine, 98, blsVerify}
	}
}

var all []int

func main() {
	for i := range n {
		all = append(all, i)
	}
	strategies := []struct {
		name string
		f    strategy
	}{
		{"Schnorr, retry with all who answered", retry(1, false, everyone)},
		{"Schnorr, retry with fastest 267", retry(1, false, fastest)},
		{"Schnorr, ROAST", retry(1, true, fastest)},
		{"Schnorr, 3 concurrent sessions", retry(3, false, rotated)},
		{"Schnorr, 16 concurrent sessions", retry(16, false, rotated)},
		{"Schnorr, groups of 20", groups(20)},
		{"Schnorr, groups of 10", groups(10)},
		{"Schnorr, else 267 signatures", fallback(64, batchPerSig)},
		{"Schnorr, else half-aggregate", fallback(32, halfPerSig)},
		{"BLS, waits like the others", bls(true)},
		{"BLS, closes at quorum", bls(false)},
	}
	scenarios := []world{{}, {slow: true}, {defects: true}, {p: .001}, {p: .01}}
	for _, fifo := range []bool{true, false} {
		fmt.Printf("\nin-order links: %v. Cells: mean ms / p99 ms / agent CPU ms per round\n\n", fifo)
		fmt.Println("| Design | No stragglers | One persistent | One new each round | 0.1% late | 1% late |\n|---|---|---|---|---|---|")
		var absent []string
		for _, s := range strategies {
			fmt.Printf("| %s |", s.name)
			absent = nil
			for _, sc := range scenarios {
				var lat []float64
				var sum, cpu, missing float64
				for seed := range uint64(20) {
					w := sc
					w.Rand, w.fifo = rand.New(rand.NewPCG(seed, 1)), fifo
					var c cert
					for range 150 {
						t, ids := w.idle(w.exchange(c.at, all, c.bytes, c.verify, false))
						w.defector = ids[w.IntN(len(ids))]
						next := s.f(&w, t)
						lat, sum, missing, c = append(lat, next.at-c.at), sum+next.at-c.at, missing+float64(n-len(ids)), next
					}
					cpu += w.cpu
				}
				slices.Sort(lat)
				k := float64(len(lat))
				fmt.Printf(" %.0f / %.0f / %.0f |", sum/k, lat[len(lat)*99/100], cpu/k)
				absent = append(absent, fmt.Sprintf("%.1f", missing/k))
			}
			fmt.Println()
			if s.name == "BLS, waits like the others" {
				defer fmt.Println("reports missing at the barrier, BLS waiting, in-order", fifo, absent)
			}
		}
	}
}
