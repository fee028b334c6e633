package sim

import (
	"math/rand/v2"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A warm interval takes a round or two under bids and five or more under plain
// rounds, so the same faults find the pool in quite different states.

// Plain returns the scenario with plain ADMM as its method throughout.
func (s Scenario) Plain() Scenario {
	s.Settings.Method, s.Settings.WindowCents, s.MethodChanges = pool.ADMM, 0, nil
	return s
}

// withMethod draws a scenario's method. It has random numbers of its own, so that
// a seed's faults are the same under either.
func withMethod(s Scenario) Scenario {
	d := drawer{rand.New(rand.NewPCG(s.Seed, 7)), s}
	if d.IntN(3) == 0 {
		d.Settings.Method = pool.ADMM
	} else {
		d.Settings.WindowCents = pick(d.Rand, 0, 0, 1, 100, 100_000)
	}
	// An amendment starts an interval's rounds over, for which a pool that owes
	// every dispatch on time has made no allowance.
	for range pick(d.Rand, 0, 0, 0, 0, 1, 2) {
		if !d.Owed {
			d.MethodChanges = append(d.MethodChanges, d.moment())
		}
	}
	return d.Scenario
}

// otherMethod amends the pool to go from bids to ADMM rounds, or back.
var otherMethod = Harm{"the other method", func(w *world, _ *node) func() {
	settings := w.pool.Current().Settings
	if settings.WindowCents = 0; settings.Method == pool.ADMM {
		settings.Method = ""
	} else {
		settings.Method = pool.ADMM
	}
	w.amend(&pool.Amendment{Reason: "another method", Settings: &settings})
	return func() {}
}}

// bids reports whether the newest roster has regions bid.
func (w *world) bids() bool { return w.pool.Current().Settings.Method != pool.ADMM }
