package coordinator

import (
	"testing"

	"tieline.dev/tieline/internal/power/grid"
)

// cancelling adds to a region a series capacitor that is parallel to its last line, and cancels it.
func cancelling(r *grid.Region) {
	twin := r.Lines[len(r.Lines)-1]
	twin.ID, twin.MWPerRad = 99, -twin.MWPerRad
	r.Lines = append(r.Lines, twin)
}

func TestReactancesThatCancelExactlyAreSolved(t *testing.T) {
	for name, change := range map[string]func(r *grid.Region){
		"lines with room": func(r *grid.Region) { r.Lines[0].LimitMW = 1000 },
		"lines that bind": func(r *grid.Region) { r.Lines[0].LimitMW = 200 },
		"an empty bus behind them": func(r *grid.Region) {
			r.Buses = append(r.Buses, grid.Bus{ID: 7})
			r.Lines = append(r.Lines, grid.Branch{ID: 7, From: 4, To: 7, InService: true, MWPerRad: 1000, LimitMW: 10})
		},
		"a town behind them": func(r *grid.Region) {
			r.Buses = append(r.Buses, grid.Bus{ID: 7, LoadMW: 5})
			r.Gens = append(r.Gens, grid.Gen{ID: 7, Bus: 7, InService: true, MaxMW: 9, C1: 70})
			r.Lines = append(r.Lines, grid.Branch{ID: 7, From: 4, To: 7, InService: true, MWPerRad: 1000, LimitMW: 10})
		},
	} {
		for _, p := range []*testPool{newTestPool(), newTestPool().centrally()} {
			t.Run(name, func(t *testing.T) {
				data := ring()
				change(data[1])
				cancelling(data[1])
				p.judge = func(judged []*grid.Region) { // it cannot solve for angles that nothing fixes
					if judged[1] = judged[1].Clone(); len(judged[1].Lines) > 2 {
						judged[1].Lines = judged[1].Lines[:1]
					}
				}
				if iv := p.solve(t, data); iv.disclosed() != p.leader.Overdue {
					t.Error("the rounds led nowhere")
				}
				p.absent = map[int]bool{2: true}
				p.solve(t, data)
			})
		}
	}
}
