package sim

import (
	"testing"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAnUpgradedPoolHoldsARegionThatIsAbsentWhenContingenciesBegin(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `has enrolled no stand-in`) {
		return
	}
	s := chorded(grid.DefaultMarket(), nil, in(3, 2, Cut(Both)), in(4, 1, NewMarket(chordedMarkets()["N-1"])))
	s.FromFormat3 = true
	play(t, s, covered(2, 2, 2, 2))
}

func TestReplicasThatWereReplacedHoldARegionThatIsAbsentWhenContingenciesBegin(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := chorded(grid.DefaultMarket(), nil, in(2, 2, Cut(Both)), in(5, 1, NewMarket(chordedMarkets()["N-1"])),
		Fault{At: Moment{Interval: 3}, Whom: Replicas(1), What: onANewFolder},
		Fault{At: Moment{Interval: 4}, Whom: Replicas(2), What: onANewFolder})
	s.Intervals = 5
	play(t, s, covered(2, 1, 1, 1, 1))
}

// The newcomer has a dear unit behind a weak line, which no dispatch would run.
func TestANewcomerThatHasYetToStartStopsNoPoolWithHardLimits(t *testing.T) {
	t.Parallel()
	s := chorded(grid.Market{}, dearUnitBehindAWeakLine, in(2, 2, Join))
	s.Joiners, s.Intervals = []int{2}, 2
	play(t, s, covered(2, 0))
}

func TestReplicasThatAreAllReplacedAtOnceHoldALateFounder(t *testing.T) {
	t.Parallel()
	if openbug.Expect(t, `is not encrypted for this replica`) {
		return
	}
	faults := []Fault{in(0, 2, Cut(Both)), in(4, 1, NewMarket(chordedMarkets()["N-1"]))}
	for replica := 1; replica <= 3; replica++ {
		faults = append(faults, Fault{At: Moment{Interval: 2}, Whom: Replicas(replica), What: onANewFolder})
	}
	play(t, chorded(grid.DefaultMarket(), nil, faults...), covered(2, 0, 0, 0))
}
