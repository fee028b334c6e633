package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// strained is a pool in which every region has shortages and overloads, in every interval.
func strained(faults ...Fault) Scenario {
	s := punctual(faults...)
	s.Settings.Market, s.Data = pooltest.Strained, func(uint64) []*grid.Region { return pooltest.StrainedRegions(4) }
	return s
}

// misstating is a leader that tells everyone the same lie, in the first round that it can.
func misstating(name string, lie func(*forger, *signed.Round) bool) Harm {
	return forgery(name, func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		r := clone(genuine)
		if !lie(f, r) {
			return nil
		}
		if r.Draft != nil {
			r.Draft.Head.Parts = dispatch.PartsTree(r.Draft.Parts).Root()
		}
		return toAll(f.w.nodes, f.sign(r))
	})
}

// misprinting lies about region 4's part of the dispatch.
func misprinting(name string, lie func(*dispatch.Part)) Harm {
	return misstating(name, func(_ *forger, r *signed.Round) bool {
		if r.Draft != nil {
			lie(&r.Draft.Parts[3])
		}
		return r.Draft != nil
	})
}

var misprints = []Harm{
	misprinting("a hidden shortage", func(p *dispatch.Part) { p.Outputs.Shortages = p.Outputs.Shortages[1:] }),
	misprinting("an invented surplus", func(p *dispatch.Part) { p.Outputs.Surpluses = []model.Unbalance{{Bus: 4, MW: 1}} }),
	misprinting("a hidden overload", func(p *dispatch.Part) { p.Overloads = nil }),
	misprinting("an inflated overload", func(p *dispatch.Part) { p.Overloads = model.Overloads{{Branch: 4, MW: 50}} }),
}

func TestLeaderThatLiesAboutScarcityIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	capped := func(name string, price float64) Harm {
		return misstating(name, func(f *forger, r *signed.Round) bool {
			objects, whole := f.w.wiretap.objects(r.Inputs)
			if !whole || r.Draft != nil {
				return false
			}
			prices := f.w.penalties()
			prices.LinePriceCap = price
			var err error
			r.Update, err = coordinator.NewSolver(prices).Solve(f.w.problem(objects))
			return err == nil
		})
	}
	for _, harm := range slices.Concat(misprints, []Harm{
		capped("a lower cap", 1999), capped("a higher cap", 2001), capped("no cap", 0),
		misstating("understated overloads", func(_ *forger, r *signed.Round) bool { return r.Draft == nil && halveOverloads(r.Update) }),
	}) {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			r := play(t, strained(byLeader(1, harm)), allSaved)
			if namesTheLeader(t, r); len(r.Named) != 1 {
				t.Errorf("%v were named", r.Named)
			}
		})
	}
}

// An absent region has signed nothing of this dispatch, so the lie leaves no proof.
func TestLeaderThatLiesAboutAnAbsentRegionsViolationsLosesItsTurn(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, harm := range misprints {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			s := strained(byLeader(1, harm), Fault{At: Moment{Interval: 2}, Whom: Agents(3), For: time.Minute, What: Crash(Killed, KeptDisk)})
			s.Intervals = 2
			if it := play(t, s).Intervals[2]; it.Turns == 0 || !it.Outcome.Saved() || !slices.Equal(it.Outcome.Head.Absent, []int{4}) || len(it.Outcome.Parts[3].Overloads) != 2 {
				t.Errorf("after %d changes of leader, the parts are %+v", it.Turns, it.Outcome.Parts)
			}
		})
	}
}

func TestAgentThatLiesAboutScarcityIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	// This report agrees with itself, though not with its round, so it is no proof.
	unproven := altering("an inflated overload of a tie", func(res *signed.Result) { res.Boundary.Sums[len(res.Boundary.Sums)-1].OverMW = 50 })
	for _, harm := range []Harm{
		altering("a hidden shortage", func(res *signed.Result) { res.Outputs.Shortages = nil }),
		altering("a shortage where power is cheaper", func(res *signed.Result) { res.Outputs.Shortages[0].Bus = res.Outputs.Prices[0].Bus }),
		altering("an invented surplus", func(res *signed.Result) {
			res.Outputs.Surpluses, res.Outputs.Shortages[0].MW = []model.Unbalance{{Bus: res.Outputs.Prices[0].Bus, MW: 1}}, 3.5
		}),
		altering("a hidden overload", func(res *signed.Result) { res.Boundary.Sums[0].OverMW = 0 }),
		unproven,
		altering("another cap", func(res *signed.Result) {
			res.Boundary.LineCap = 3000
			for i := range res.Boundary.Sums {
				res.Boundary.Sums[i].Cap, res.Boundary.Sums[i].OverMW = 3000, 0
			}
		}),
	} {
		t.Run(harm.name, func(t *testing.T) {
			t.Parallel()
			r := play(t, strained(Fault{At: Moment{Interval: 2}, Whom: Agents(1), What: harm}))
			if r.Named[pool.Agent(2)] == (harm.name == unproven.name) {
				t.Errorf("%v were named", r.Named)
			}
			if o := r.Intervals[2].Outcome; !o.Saved() || !slices.Equal(o.Head.Absent, []int{2}) {
				t.Errorf("interval 2 should be saved without region 2: %+v", o.Head)
			}
		})
	}
}

func TestAllReplicasTogetherCannotMisstateScarcity(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for scheme, sealed := range map[Scheme]bool{
		TwoDispatches: true, FalseAbsence: true, // their first dispatch is right, which shows that the others fail for their lies
		LoweredCap: false, UnderstatedOverloads: false, HiddenShortage: false, UnlistedOverloads: false, ChangedShortage: false,
	} {
		t.Run(string(scheme), func(t *testing.T) {
			t.Parallel()
			s := strained(Fault{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: Coup(scheme)})
			s.Intervals = 2
			// The junta's dispatches have no time of opening.
			if o := play(t, s).Intervals[2].Outcome; !o.Saved() || (o.Head.OpenedMs == 0) != sealed {
				t.Errorf("the outcome is %+v", o.Head)
			}
		})
	}
}
