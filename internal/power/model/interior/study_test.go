package interior

import (
	"testing"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// breakers is a region of two buses and so many closed breakers, as it is received.
func breakers(count int) (*model.Wiring, []grid.Tie) {
	w := &model.Wiring{Buses: []int{1, 2}, Screened: true, Listed: grid.Contingencies{All: true}}
	for id := 3; id < 3+count; id++ {
		w.Lines = append(w.Lines, grid.Branch{ID: id, From: 1, To: 2, InService: true, MWPerRad: 1e9})
	}
	var ties []grid.Tie
	for _, bus := range w.Buses {
		ties = append(ties, grid.Tie{Branch: grid.Branch{ID: bus, From: bus, To: 9, InService: true, MWPerRad: 100}, Neighbour: 2})
	}
	return w, ties
}

func TestANetworkOfManyBreakersIsStudiedInStepsToTheSameSheet(t *testing.T) {
	study := func() *Studied {
		w, ties := breakers(1200)
		s, err := Study(w, 1, ties)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	stepwise, steps := study(), 1
	for !stepwise.Step(new(contingency.StepBudget)) {
		steps++
	}
	if sheet := stepwise.Sheet(); steps < 4 || len(sheet) != 1200 || !contingency.SameSheet(sheet, study().Sheet()) {
		t.Errorf("%d steps give a sheet of %d lines, or another than one step does", steps, len(sheet))
	}
}

func TestOnlyAValidSheetIsSparedLaterChecks(t *testing.T) {
	for fault, spoil := range map[string]func(model.Lines){
		"":            func(model.Lines) {},
		"no order":    func(sheet model.Lines) { sheet[0], sheet[1] = sheet[1], sheet[0] },
		"a wild self": func(sheet model.Lines) { sheet[0].Self = 1e9 },
	} {
		w, ties := breakers(2)
		s, err := Study(w, 1, ties)
		if err != nil {
			t.Fatal(err)
		}
		spoil(s.Sheet())
		if sound := s.SoundSheet() != nil; sound != (fault == "") {
			t.Errorf("with the fault %q, it is sound: %v", fault, sound)
		}
	}
}
