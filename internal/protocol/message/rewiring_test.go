package message_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// switchedLines returns a region's lines with one out of service, and then with another out and a third changed.
func switchedLines() (p *pooltest.Pool, earlier, later *signed.Lines) {
	p = pooltest.New(2, 80)
	all := p.Open().Topologies[0].Lines.Wiring
	without := func(l int) *signed.Lines {
		open := []model.Ends{{From: all.Lines[l].From, To: all.Lines[l].To}}
		w := &model.Wiring{Buses: all.Buses, Lines: slices.Delete(slices.Clone(all.Lines), l, l+1), Open: open, Screened: true}
		for _, line := range w.Lines {
			w.Listed.Branches = append(w.Listed.Branches, line.ID)
		}
		return &signed.Lines{Region: 1, Wiring: w}
	}
	earlier, later = without(3), without(9)
	later.Wiring.Lines[20].MWPerRad++
	return p, earlier, later
}

func TestARewiringRestoresTheVeryLines(t *testing.T) {
	p, earlier, later := switchedLines()
	m, err := message.Decode(message.Encode(message.RewiringOf(later, earlier)), pool.AgentRole, pool.ReplicaRole)
	if err != nil {
		t.Fatal(err)
	}
	got, err := m.(*message.Rewiring).On(p.Pool, earlier)
	if err != nil || got.Digest() != later.Digest() || m.(*message.Rewiring).Restored() != later.Digest() {
		t.Errorf("they are other lines: %v", err)
	}
}

func TestNoRewiringIsSentUnlessItIsShort(t *testing.T) {
	_, earlier, later := switchedLines()
	few := &signed.Lines{Region: 1, Wiring: &model.Wiring{Buses: earlier.Wiring.Buses, Lines: earlier.Wiring.Lines[:40]}}
	moved := &signed.Lines{Region: 1, Wiring: &model.Wiring{Buses: earlier.Wiring.Buses[1:], Lines: earlier.Wiring.Lines}}
	for name, base := range map[string]*signed.Lines{"none": nil, "the same": later, "half as many": few, "other buses": moved} {
		if message.RewiringOf(later, base) != nil {
			t.Errorf("one is sent after %s", name)
		}
	}
}

func TestARewiringMakesNoLinesThatCouldNotHaveBeenSent(t *testing.T) {
	p, earlier, _ := switchedLines()
	var many []grid.Branch
	for id := range 5 {
		many = append(many, grid.Branch{ID: 9000 + id, From: 1, To: 2, InService: true, MWPerRad: 1})
	}
	for want, added := range map[string][]grid.Branch{"ascending": earlier.Wiring.Lines[:1], "its bound is": many} {
		m := &message.Rewiring{Difference: model.Rewiring{Rest: model.Wiring{Lines: added}}}
		_, err := m.On(p.Pool, earlier)
		if pooltest.WantError(t, err, want); !m.Restored().IsZero() {
			t.Error("it stands for lines all the same")
		}
	}
}
