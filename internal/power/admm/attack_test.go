package admm_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	. "tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/workload"
	"tieline.dev/tieline/internal/power/admm"
	"tieline.dev/tieline/internal/power/grid"
)

var attackWorkload = flag.String("workload", "", "a workload folder to try the attackers on, in place of random grids")

type attacker func(*admm.Region) admm.Optimiser

func bidding(bids ...Misreport) attacker {
	return func(r *admm.Region) admm.Optimiser { return NewMisreporter(r, Together(bids...)) }
}

func fickle(rounds uint64, mw, price float64) attacker {
	return func(r *admm.Region) admm.Optimiser {
		return admm.Fickle{Region: r, Rounds: rounds, MW: mw, Price: price}
	}
}

// attackers are each tried in four ways: with its own residuals or claiming to
// be settled, and persisting or yielding once it is asked for its data.
func attackers() map[string]attacker {
	all := map[string]attacker{
		"honest":                      bidding(),
		"churn":                       bidding(Churn),
		"load changes every round":    fickle(1, 1, 0),
		"load changes every 4 rounds": fickle(4, 1, 0),
		"offers change every round":   fickle(1, 0, 3),
		"offers change every 7":       fickle(7, 0, 3),
	}
	for name, bid := range map[string]Misreport{
		"never settled":        NeverSettled,
		"unsettled by turns":   Every(2, InflateEnergy),
		"inflated energy":      InflateEnergy,
		"large jumps":          Shift(Random(300)),
		"tiny jumps":           Shift(Alternating(1e-4, 1)),
		"a jump every 5":       Every(5, Shift(Steady(2))),
		"slow decay":           Shift(Decaying(10, 0.95)),
		"drift":                Shift(Drifting(0.01)),
		"random slopes":        Tilt(Random(1)),
		"steep slopes":         Tilt(Steady(3)),
		"flat slopes":          Tilt(Steady(-6)),
		"lines come and go":    Every(2, Unwatch),
		"limits come and go":   Every(2, Derate(Steady(0.3))),
		"a base of 1e15":       Shift(Steady(1e15)),
		"a late base of 1e15":  Every(3, Shift(Steady(1e15))),
		"a base of 1e12":       Shift(Alternating(1e12, 3)),
		"an endless runaway":   Together(Shift(Steady(-1e6)), SpoilProofs),
		"a runaway by turns":   Every(3, Shift(Steady(-1e6))),
		"a false proof":        Together(Shift(Steady(-1e6)), falseProof),
		"a false step count":   Together(NeverSettled, func(_ uint64, r *admm.Report) { r.Steps = 0 }),
		"a false scale":        func(_ uint64, r *admm.Report) { r.Eps, r.Peak = 1e50, 1e11 },
		"a million generators": func(_ uint64, r *admm.Report) { r.Movable = 1 << 20 },
	} {
		all[name] = bidding(bid)
		all[name+", yielding"] = bidding(Yielding(bid))
		all[name+", 'settled'"] = bidding(bid, AlwaysSettled)
		all[name+", 'settled', yielding"] = bidding(Yielding(Together(bid, AlwaysSettled)))
	}
	return all
}

func falseProof(_ uint64, r *admm.Report) {
	if r.Reach != nil {
		r.Exports[0] = admm.Span{-1e6, -1e6}
	}
}

// attacks returns the setting of each trial. A third have an honest straggler,
// and in a third the attacker itself is slow.
func attacks(t *testing.T) (list []admm.Attack) {
	regions := admm.Simulated
	if *attackWorkload != "" {
		w, err := workload.Load(*attackWorkload, workload.Options{})
		if err != nil {
			t.Fatal(err)
		}
		regions = func(_, interval int) []*grid.Region { return w.Regions(interval) }
	}
	for seed := range *admm.Grids {
		a := admm.Attack{Before: regions(seed, 1), Data: regions(seed, 2), OverdueTicks: overdueTicks}
		a.Liar = a.Data[seed*7%len(a.Data)].ID
		slow := []int{0, a.Data[(seed*7+1)%len(a.Data)].ID, a.Liar}[seed%3]
		a.Lateness = func(region int, _ uint64) int {
			if region == slow {
				return stragglerTicks
			}
			return 0
		}
		list = append(list, a)
	}
	return list
}

// A tick is one round trip of the pool, about 90 ms.
const (
	overdueTicks   = 130
	stragglerTicks = 5
)

// Whatever one region does, the interval ends in time with a right dispatch, or
// with a proof of infeasibility that names that region alone. No other region
// is left out, and the next interval is right too.
func TestNoRegionCanHoldUpAnInterval(t *testing.T) {
	all, trials := attackers(), attacks(t)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ends, mostRounds, mostTicks := map[string]int{}, 0, 0
			for seed, a := range trials {
				a.Wrap = all[name]
				out, allowedTicks := a.Play(), overdueTicks+8*(stragglerTicks+1)
				if seed%3 == 0 {
					mostRounds, allowedTicks = max(mostRounds, out.Rounds), 80
				}
				switch mostTicks = max(mostTicks, out.Ticks); {
				case out.Err != nil || out.Ticks > allowedTicks:
					t.Errorf("seed %d: %+v", seed, out)
				case out.Proof != nil && (out.LeftOut != nil || !slices.Equal(out.Proof.Regions, []int{a.Liar})):
					t.Errorf("seed %d: region %d lied (left out: %v), but %v", seed, a.Liar, out.LeftOut, out.Proof)
				case name == "churn" && out.LeftOut == nil, name == "honest" && out.LeftOut != nil:
					t.Errorf("seed %d: %+v", seed, out)
				}
				ends[fmt.Sprintf("out=%t disclosed=%t refused=%t", out.LeftOut != nil, out.Disclosed, out.Proof != nil)]++
			}
			t.Logf("at most %d rounds with nobody slow, and %d ticks in all: %v", mostRounds, mostTicks, ends)
		})
	}
}
