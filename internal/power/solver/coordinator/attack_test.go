package coordinator_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/region"
	"tieline.dev/tieline/internal/power/solver/coordinator"
)

var attackWorkload = flag.String("workload", "", "a workload folder to try the attackers on, in place of random grids")

type attacker func(*region.Region) coordinator.Optimiser

func bidding(bids ...attack.Misreport) attacker {
	return func(r *region.Region) coordinator.Optimiser {
		return attack.NewMisreporter(r, attack.Together(bids...))
	}
}

func fickle(rounds uint64, mw, price float64) attacker {
	return func(r *region.Region) coordinator.Optimiser {
		return coordinator.Fickle{Region: r, Rounds: rounds, MW: mw, Price: price}
	}
}

// attackers are each tried in four ways: with its own residuals or claiming to
// be converged, and persisting or yielding once it is asked for its data.
func attackers() map[string]attacker {
	all := map[string]attacker{
		"honest":                      bidding(),
		"churn":                       bidding(attack.Churn),
		"load changes every round":    fickle(1, 1, 0),
		"load changes every 4 rounds": fickle(4, 1, 0),
		"offers change every round":   fickle(1, 0, 3),
		"offers change every 7":       fickle(7, 0, 3),
	}
	for name, bid := range map[string]attack.Misreport{
		"never converged":            attack.NeverConverged,
		"unsettled by turns":         attack.Every(2, attack.InflateEnergy),
		"inflated weighted residual": attack.InflateEnergy,
		"large jumps":                attack.Shift(attack.Random(300)),
		"tiny jumps":                 attack.Shift(attack.Alternating(1e-4, 1)),
		"a jump every 5":             attack.Every(5, attack.Shift(attack.Steady(2))),
		"slow decay":                 attack.Shift(attack.Decaying(10, 0.95)),
		"drift":                      attack.Shift(attack.Drifting(0.01)),
		"random slopes":              attack.Tilt(attack.Random(1)),
		"steep slopes":               attack.Tilt(attack.Steady(3)),
		"flat slopes":                attack.Tilt(attack.Steady(-6)),
		"lines come and go":          attack.Every(2, attack.Unwatch),
		"limits come and go":         attack.Every(2, attack.Derate(attack.Steady(0.3))),
		"a base of 1e15":             attack.Shift(attack.Steady(1e15)),
		"a late base of 1e15":        attack.Every(3, attack.Shift(attack.Steady(1e15))),
		"a base of 1e12":             attack.Shift(attack.Alternating(1e12, 3)),
		"an endless runaway":         attack.Together(attack.Shift(attack.Steady(-1e6)), attack.SpoilProofs),
		"a runaway by turns":         attack.Every(3, attack.Shift(attack.Steady(-1e6))),
		"a false proof":              attack.Together(attack.Shift(attack.Steady(-1e6)), falseProof),
		"a false step count":         attack.Together(attack.NeverConverged, func(_ uint64, r *model.Report) { r.Steps = 0 }),
		"a false scale":              func(_ uint64, r *model.Report) { r.SlopeScale, r.LargestMultiplier = 1e50, 1e11 },
		"a million generators":       func(_ uint64, r *model.Report) { r.Movable = 1 << 20 },
	} {
		all[name] = bidding(bid)
		all[name+", yielding"] = bidding(attack.Yielding(bid))
		all[name+", 'converged'"] = bidding(bid, attack.AlwaysConverged)
		all[name+", 'converged', yielding"] = bidding(attack.Yielding(attack.Together(bid, attack.AlwaysConverged)))
	}
	return all
}

func falseProof(_ uint64, r *model.Report) {
	if r.Support != nil {
		r.Exports[0] = model.Span{LeastMW: -1e6, MostMW: -1e6}
	}
}

// attacks returns the setting of each trial. A third have an honest straggler,
// and in a third the attacker itself is slow.
func attacks(t *testing.T) (list []coordinator.Attack) {
	regions := gridtest.Simulated
	if *attackWorkload != "" {
		w, err := workload.Load(*attackWorkload, workload.Options{})
		if err != nil {
			t.Fatal(err)
		}
		regions = func(_, interval int) []*grid.Region { return w.Regions(interval) }
	}
	for seed := range *coordinator.Grids {
		a := coordinator.Attack{Before: regions(seed, 1), Data: regions(seed, 2), OverdueTicks: overdueTicks}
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
	longtest.Medium(t)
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
