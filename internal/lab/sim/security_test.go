package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/crypto/musig"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/solver/coordinator"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/figures"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestASecurePoolBreaksNoPromiseUnderMixedFaults(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](10, 30), func(seed uint64) Scenario { return Secured(Mixed(seed)) }, nil)
}

func TestNoOnePartyStopsASecurePoolWhileOthersCrash(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](3, 10), func(seed uint64) Scenario { return Secured(Siege(seed)) }, nil)
}

func TestAPoolWithDrawnLimitsBreaksNoPromiseUnderMixedFaults(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](10, 30), func(seed uint64) Scenario { return Limited(Mixed(seed)) }, nil)
}

func TestNoOnePartyStopsAPoolWithDrawnLimits(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](3, 10), func(seed uint64) Scenario { return Limited(Siege(seed)) }, nil)
}

// A region's sheet follows from the contingencies, though no branch of it has changed.
func TestARunningPoolCanChangeItsContingencies(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := Calm(116)
	s.Regions, s.Intervals = 4, 4
	s = Secured(s)
	for i, contingencies := range []grid.Contingencies{{}, {Branches: []int{2, 3, 5}}, {All: true}} {
		m := s.Settings.Market
		m.Contingencies = contingencies
		s.Faults = append(s.Faults, Fault{At: Moment{Interval: uint64(i + 2)}, Whom: Leader, What: NewMarket(m)})
	}
	play(t, s, allSaved)
}

// Some thirty pairs bind on one line, whether the region lists them or the leader does.
func TestAPoolDispatchesALineWithManyPricedPairs(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, own := range []int{0, 37} {
		s := Calm(1)
		s.Regions, s.Settings.Market = 4, grid.Market{Contingencies: grid.Contingencies{All: true}}
		s.Data = func(uint64) []*grid.Region {
			return gridtest.PlantsWithOneBackup(40, func(plant int) int {
				if plant < own {
					return 1
				}
				return 2 + plant%3
			})
		}
		play(t, s, allSaved, namesNobody)
	}
}

// pairsBind is a calm pool in whose second interval pairs bind, both inside a region and across two.
func pairsBind(t *testing.T) (Scenario, *signed.Outcome) {
	s := Calm(116)
	s.Regions = 4
	s = Secured(s)
	r := play(t, s, allSaved, namesNobody)
	o, own, crossing := r.Intervals[2].Outcome, false, false
	for i, p := range o.Parts {
		territory := &r.Pool.Current().Agents[i].Territory
		for _, sum := range p.Listing.Sums {
			own = own || slices.Contains(territory.Lines, sum.Branch) && slices.Contains(territory.Lines, sum.Contingency)
			crossing = crossing || i == 0 && sum.Interface == 0 && !territory.Prices(sum.Contingency) && sum.OverMW == 0
		}
	}
	if !own || !crossing {
		t.Fatal("this pool no longer has both kinds of pair, with one across regions in the first")
	}
	return s, o
}

// sameDispatch demands the outputs and prices of the honest one, as near as an outside judge would.
func sameDispatch(honest *signed.Outcome) func(Scenario, *Result) error {
	return func(_ Scenario, r *Result) error {
		o := r.Intervals[2].Outcome
		if !o.Saved() || !slices.EqualFunc(o.Parts, honest.Parts, func(a, b dispatch.Part) bool {
			return slices.EqualFunc(a.Outputs.Gens, b.Outputs.Gens, func(a, b model.Output) bool { return math.Abs(a.MW-b.MW) < 0.01 }) &&
				slices.EqualFunc(a.Outputs.Prices, b.Outputs.Prices, func(a, b model.Price) bool { return math.Abs(a.LMP-b.LMP) < 0.01 })
		}) {
			return errors.New("interval 2 has not the honest dispatch")
		}
		return nil
	}
}

func lyingAboutPairs(lie PairLie) Fault {
	return Fault{At: Moment{Interval: 2}, Whom: Leader, What: Harm{"a leader" + lie.Name, func(w *world, n *node) func() {
		w.corrupt(n.party)
		n.crooked = lie.solve
		return func() { n.crooked = nil }
	}}}
}

func TestALeaderThatSignsADispatchWithAPairHiddenIsNamed(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s, honest := pairsBind(t)
	// The leader's own state machine would go on with the rounds. The attacker closes on the answers instead.
	closing := forgery("closes on answers that break a pair", func(f *forger, genuine *signed.Round) map[pool.Party]*signed.Round {
		m, _ := f.w.wiretap.objects(genuine.Inputs)
		if genuine.Draft != nil || slices.ContainsFunc(m.Reports, func(rep *signed.Report) bool { return rep.Result == nil }) {
			return nil
		}
		lie, roster, h := clone(genuine), f.roster(genuine.Header.Roster), &genuine.Header
		d := &dispatch.Draft{Head: dispatch.Head{Roster: h.Roster, Interval: h.Interval, Previous: h.Previous, Rounds: m.Reports[0].Answers}}
		var nonces []musig.PublicNonce
		for _, rep := range m.Reports {
			d.Parts, d.Boundaries, d.Endorsements = append(d.Parts, rep.Part()), append(d.Boundaries, rep.Result.Boundary), append(d.Endorsements, rep.Result.Endorsement)
			nonces = append(nonces, rep.Result.Nonce)
		}
		must(figures.Grade(d, roster, coordinator.SolverUnder(roster.Settings.Market), genuine.Skeleton, m))
		d.Bind(roster)
		lie.Update, lie.Skeleton, lie.Draft, lie.Header.Nonces = nil, pool.Hash{}, d, must(musig.SumNonces(nonces))
		return toAll(f.w.nodes, f.sign(lie))
	})
	s.Faults = []Fault{lyingAboutPairs(HiddenPairs), {At: Moment{Interval: 2}, Whom: Leader, What: closing}}
	proven := false
	s.Events = func(_ pool.Party, e machine.Event) {
		proven = proven || e.Kind == machine.Proved && e.Detail == signed.Miscomputation.String()
	}
	if play(t, s, allSaved, sameDispatch(honest), namesTheLiars); !proven {
		t.Error("the leader was not named for the pair")
	}
}

func TestALeaderThatLiesAboutPairsIsNamedOrReplaced(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s, honest := pairsBind(t)
	for _, lie := range []PairLie{DroppedPairs, RaisedRatings, LowerRatings, RaisedFactors, InventedPair, TinyCap, HiddenPairs} {
		t.Run(lie.Name, func(t *testing.T) {
			s.Faults = []Fault{lyingAboutPairs(lie)}
			// A leader need not hold a pair across regions until the answers break it. It is named if it
			// signs a dispatch without one, and this leader's own state machine never does.
			if lie.Name == HiddenPairs.Name {
				play(t, s, allSaved, sameDispatch(honest), namesNobody)
			} else {
				play(t, s, allSaved, sameDispatch(honest), namesTheLiars)
			}
		})
	}
}

// The referee fails the run if the agents seal any dispatch that is not right.
func TestAllReplicasTogetherSealNoLieAboutPairs(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	s, _ := pairsBind(t)
	lies := []PairLie{{}, DroppedPairs, HiddenPairs, RaisedRatings, LowerRatings, RaisedFactors, InventedPair, TinyCap,
		WithheldOutages, UnderstatedTable, AlteredOutages}
	for _, scheme := range []Scheme{TwoDispatches, FalseAbsence} {
		for _, lie := range lies {
			t.Run(string(scheme)+lie.Name, func(t *testing.T) {
				s.Faults = []Fault{{At: Moment{Interval: 2, Message: "Report"}, Whom: Sender, For: 10 * time.Second, What: CoupWith(scheme, lie)}}
				play(t, s, func(_ Scenario, r *Result) error {
					// The junta that tells no lie shows that the others could have sealed too, if the agents had let them.
					if sealed := r.Counts[juntaSealed] > 0; sealed != (lie.Name == "") {
						return fmt.Errorf("the junta's dispatch was sealed: %v", sealed)
					}
					return nil
				})
			})
		}
	}
}

// Regions 1 and 2 share a loop with a capacitor on one of its ties. In the second interval region 2 gives its own
// line the reactance that cancels that loop, while region 3 happens to change a line too.
func TestARegionCannotStopThePoolByTuningALineToACapacitor(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, secure := range []bool{false, true} {
		for _, offMWPerRad := range []float64{0, 1e-9, 1e-6} {
			s := audited(3, 2, from2(1, tunes))
			s.Regions, s.Settings.Market = 4, grid.DefaultMarket()
			s.Settings.Market.Contingencies.All = secure
			s.Data = func(interval uint64) []*grid.Region {
				if interval == 2 {
					return tunedLoop(500 + offMWPerRad)
				}
				return tunedLoop(100)
			}
			play(t, s, onlyAbsent(2, 1))
		}
	}
}

// With contingencies, an opening report cannot be read without its region's lines. The agent
// crashes before it is asked for them, and is back well within its patience.
func TestAgentThatRestartsBeforeItHasSentItsLinesKeepsItsPlace(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for _, away := range []time.Duration{1800, 2800, 3600, 3900} {
		crash := Fault{At: Moment{Interval: 1, Message: "Report", Delay: 30 * time.Millisecond}, Whom: Sender, For: away * time.Millisecond, What: Crash(PowerLost, KeptDisk)}
		s := Secured(faulty(crash))
		s.Intervals, s.Settings.DeadlineMs = 1, 60_000
		if o := play(t, s).Intervals[1].Outcome; !o.Saved() || len(o.Head.Absent) > 0 {
			t.Errorf("an agent that was away for %v has been left out", crash.For)
		}
	}
}
