package model

import "testing"

func TestEveryStepOfRelaxationGivesRoomBeyondTheLast(t *testing.T) {
	left := &StandIn{InjectionsMW: []float64{0}, RelaxationMW: LeastRelaxationMW(0)}
	for interval := uint64(1); interval <= 200_000; interval++ {
		next := RelaxationFor([]Input{{Interval: interval, StandIn: left}})
		if !AllowedRelaxation(next, interval, true) || !left.HasRoomAt(next) || left.HasRoomAt(left.RelaxationMW) ||
			BranchRelaxationMW(7, next) < BranchRelaxationMW(7, left.RelaxationMW)+fineStepMW/2 {
			t.Fatalf("in interval %d, limits give way by %v MW after %v", interval, next, left.RelaxationMW)
		}
		left.RelaxationMW = next
	}
}

// An honest leader of that format would otherwise be convicted.
func TestFormat1HadNoFineSteps(t *testing.T) {
	for _, leftMW := range []float64{SteppedRelaxationMW(1, coarseSteps), MaxRelaxationMW} {
		left := &StandIn{InjectionsMW: []float64{0}, RelaxationMW: leftMW}
		if mw := RelaxationFor([]Input{{Interval: 2, StandIn: left, Format1: true, Unmarked: true}}); mw != MaxRelaxationMW || !left.HasRoomAt(mw) {
			t.Errorf("after %v MW, limits give way by %v", leftMW, mw)
		}
	}
}

func TestAnAbsenceAddsOnlyAFewWattsToAnIslandsImbalance(t *testing.T) {
	for interval := range uint64(100) {
		last := IslandRelaxationMW(LeastRelaxationMW(interval + 1))
		for steps := 1; steps < 1000; steps++ {
			mw := IslandRelaxationMW(SteppedRelaxationMW(interval+uint64(steps), steps))
			if mw <= last || mw > 10e-6 || steps == 1 && mw > 5.3e-6 {
				t.Fatalf("after %d steps, an island may be %v MW out, and before that %v", steps, mw, last)
			}
			last = mw
		}
	}
}

func TestEveryRelaxationOfAnEarlierProgramIsToldFromOurs(t *testing.T) {
	for steps := 1; steps <= mostSteps; steps++ {
		interval := uint64(steps)
		for _, steps := range []int{steps, 1 + steps%coarseSteps} {
			ours, earlier := SteppedRelaxationMW(interval, steps), unmarkedRelaxationMW(interval, steps)
			if Unmarked(ours) || !AllowedRelaxation(ours, interval, true) || !Unmarked(earlier) || AllowedRelaxation(earlier, interval, true) || IslandRelaxationMW(earlier) != 0.1*earlier {
				t.Fatalf("in interval %d, after %d steps, ours is %v and the earlier one %v", interval, steps, ours, earlier)
			}
		}
	}
}
