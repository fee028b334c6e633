package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The parties in this file rig the bids, or their clearing.

// rigging is an agent whose reports' values are misreported. It shows its result
// whenever its own optimiser has one, unless it has just said that it has not converged.
func rigging(name string, lies ...attack.Misreport) Harm {
	return misreporting(name, func(_ *impostor, rep *signed.Report, _ *signed.Equivalent) {
		if attack.Together(lies...)(rep.Round, &rep.Values); !rep.Values.Converged() {
			rep.Result = nil
		}
	})
}

// Renegers go back on what they bid at the opening.
var Renegers = []Harm{
	rigging("raises a bid", attack.Reneging(func(b *model.Bids) { b.Offers[0].Price += 0.001 })),
	rigging("shrinks a bid", attack.Reneging(func(b *model.Bids) { b.Offers[0].HighMW *= 0.999; b.Offers[0].LowMW *= 0.999 })),
	rigging("moves a bid", attack.Reneging(func(b *model.Bids) { b.Offers[0].ShiftFactors[0] += 0.001 })),
	rigging("withdraws its bids", attack.Reneging(func(b *model.Bids) { b.Offers = nil })),
	rigging("moves its base", attack.Reneging(nil)),
}

// Stallers keep every rule of bidding, and see to it that no round of bids is the last.
var Stallers = []Harm{
	rigging("does not converge on bids", attack.WhileBidding(attack.NeverConverged)),
	rigging("adds a bid in each round", attack.DripBids, attack.Yielding(attack.NeverConverged)),
	misreporting("adds a line in each round", func(im *impostor, rep *signed.Report, _ *signed.Equivalent) {
		attack.Together(attack.DripLines(im.roster(rep.Roster).Member(im.party).Territory.Lines), attack.NeverConverged)(rep.Round, &rep.Values)
		rep.Result = nil
	}),
	rigging("has a block that is always taken", attack.Bait),
	rigging("stops bidding, to churn", attack.Defect),
}

// Diehard bids in a pool that has chosen ADMM rounds.
var Diehard = rigging("bids regardless", attack.BidRegardless, attack.NeverConverged)

// MalformedBids are those that no report may hold.
var MalformedBids = []Harm{
	outlandish("a price that is no number", 1, func(_ int, b *model.Bid) { b.Price = math.NaN() }),
	outlandish("a bid without end", 1, func(_ int, b *model.Bid) { b.HighMW = math.Inf(1) }),
	outlandish("a price that falls", 1, func(_ int, b *model.Bid) { b.Rise = -1 }),
	outlandish("a flat bid", 1, func(_ int, b *model.Bid) { b.Rise = 0 }),
	outlandish("shift factors cut short", 1, func(_ int, b *model.Bid) { b.ShiftFactors = nil }),
	outlandish("more bids than it could make", 1<<13, func(int, *model.Bid) {}),
}

// flattestRise is about the least that a large bid may have, in $/MWh for each MW.
const flattestRise = 4e-10

// ExtremeBids are as many, and as far out, as a report may hold.
var ExtremeBids = []Harm{
	outlandish("the highest prices", 0, func(_ int, b *model.Bid) { b.LowMW, b.Price = -1e7, 1e15 }),
	outlandish("the lowest prices", 0, func(_ int, b *model.Bid) { b.HighMW, b.Price = 1e7, -1e15 }),
	outlandish("the steepest bids", 0, func(_ int, b *model.Bid) { b.LowMW, b.HighMW, b.Rise = -1e-20, 1e-20, 1e16 }),
	outlandish("the flattest bids", 0, func(k int, b *model.Bid) {
		b.LowMW, b.HighMW, b.Rise, b.Price = -2e7, 2e7, flattestRise, 20+float64(k%2)*1e-9
	}),
	outlandish("bids that trade with each other", 0, func(k int, b *model.Bid) {
		b.LowMW, b.HighMW, b.Rise, b.Price = -2e7, 2e7, flattestRise, 1e4*float64(1-k%2*2)
	}),
	outlandish("the largest shift factors", 0, func(k int, b *model.Bid) {
		b.LowMW, b.HighMW, b.Rise, b.ShiftFactors[0] = -2e7, 2e7, flattestRise, 1e7*float64(1-k%2*2)
	}),
	outlandish("the smallest shift factors", 0, func(_ int, b *model.Bid) { b.ShiftFactors[0] = 1e-300 }),
}

func outlandish(name string, count int, spoil func(k int, b *model.Bid)) Harm {
	return rigging(name, attack.Outlandish(count, spoil))
}

// misclearing is a leader that clears other bids than were sent, and names the true
// reports. All else in its update is right: power balances, and no line is overloaded.
// It doctors each report in turn, until that gives an update for which serves is true.
func misclearing(name string, doctor func(own *model.Report, all []model.Input), serves func(lie, truth *model.Slice) bool) Harm {
	return forgery(name, func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		objects, whole := f.w.wiretap.objects(genuine.Inputs)
		if !whole || genuine.Draft != nil {
			return nil
		}
		for _, i := range f.w.rng.Perm(len(objects.Reports)) {
			inputs := f.w.problem(objects)
			for j := range inputs {
				inputs[j].Report = clone(inputs[j].Report)
			}
			if inputs[i].Report.Bids == nil {
				continue
			}
			doctor(inputs[i].Report, inputs)
			if u, err := coordinator.NewSolver(f.w.penalties()).Solve(inputs); err == nil && serves(&u.Slices[i], &genuine.Update.Slices[i]) {
				lie := clone(genuine)
				lie.Update = u
				return toAll(f.w.nodes, f.sign(lie))
			}
		}
		return nil
	})
}

// favouring takes more of one region's offers, as if each were cheaper by a discount.
func favouring(name string, discount func(*model.Bid) float64) Harm {
	return misclearing(name, func(r *model.Report, _ []model.Input) {
		for k := range r.Bids.Offers {
			r.Bids.Offers[k].Price -= discount(&r.Bids.Offers[k])
		}
	}, func(lie, truth *model.Slice) bool {
		return !lie.Disclose && !slices.EqualFunc(lie.TakenMW, truth.TakenMW, func(a, b float64) bool { return math.Abs(a-b) < 0.5 })
	})
}

// The leaders that rig the clearing.
var (
	// Favouritism moves a megawatt or so to one region. Between equal offers that
	// costs the pool nothing, and moves the price by less than a dispatch shows.
	Favouritism = favouring("moves a megawatt between offers", func(b *model.Bid) float64 { return 2 * b.Rise })

	// Patronage takes one region's bids although they are dearer than others.
	Patronage = favouring("takes a bid against its price", func(*model.Bid) float64 { return 5 })

	// Prying asks for the regions' data, as if bids had led nowhere.
	Prying = misclearing("asks for the data without cause", func(_ *model.Report, all []model.Input) {
		for _, in := range all {
			in.Report.Steps, in.Report.Closing = 60, false
		}
	}, func(lie, truth *model.Slice) bool { return lie.Disclose && !truth.Disclose })
)

// Rigged draws a pool in which one party rigs the bids. Either it does so amid the
// faults of Mixed, or every interval is owed, and at most one other party restarts.
func Rigged(seed uint64) Scenario {
	d := drawer{rand.New(rand.NewPCG(seed, 8)), Mixed(seed)}
	from := 1 + d.Uint64N(d.Intervals)
	if d.IntN(3) > 0 {
		d.Scenario, from = Attack(seed), 2
		d.Faults, d.Intervals, d.Settings.DeadlineMs, d.Unattended, d.Prompt = nil, pick[uint64](d.Rand, 2, 3), 60_000, true, false
	}
	if d.IntN(8) > 0 {
		d.Settings.Method = ""
	}
	agents := d.Perm(d.Regions)
	rig := Fault{At: Moment{Interval: from}, Whom: Agents(agents[0]), What: Diehard}
	if d.Settings.Method != pool.ADMM {
		rig.What = pick(d.Rand, pick(d.Rand, Renegers, Stallers, Stallers, ExtremeBids, ExtremeBids, MalformedBids, []Harm{Diehard})...)
		if d.IntN(4) == 0 {
			rig.Whom, rig.What = Leader, pick(d.Rand, Favouritism, Patronage, Prying)
		}
	}
	if d.Faults = append(d.Faults, rig); d.Owed && d.IntN(2) == 0 {
		at := d.moment()
		at.Interval, at.Skip, at.Delay = 2, d.IntN(20), min(at.Delay, time.Second)
		d.Faults = append(d.Faults, Fault{
			At: at, Whom: pick(d.Rand, Agents(agents[1]), Leader, Witness), For: d.span(20*time.Millisecond, time.Second), What: Crash(PowerLost, KeptDisk),
		})
	}
	return d.Scenario
}
