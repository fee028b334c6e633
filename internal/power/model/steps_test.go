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
		if mw := RelaxationFor([]Input{{Interval: 2, StandIn: left, Format1: true}}); mw != MaxRelaxationMW || !AllowedRelaxation(mw, 2, true) || !left.HasRoomAt(mw) {
			t.Errorf("after %v MW, limits give way by %v", leftMW, mw)
		}
	}
}
