package sim

import (
	"errors"
	"os"
	"slices"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A desk keeps changing a plan for an interval that the run never reaches. Its agent holds that in a real store
// of inputs, on a disk of its own, and has the replicas keep notes of it. What the region bids is still the scenario's.
type desk struct {
	disk     *disktest.FS
	older    *disktest.FS // as it was before the last change
	wentBack bool
	planMW   float64
	inputs   *operator.Inputs // of the agent's newest process
}

// open is for an agent that starts. It returns nil if that has no desk.
func (d *desk) open() agent.Revisions {
	if d == nil {
		return nil
	}
	region := &grid.Region{ID: 1, Buses: []grid.Bus{{ID: 1}}}
	d.inputs = must(operator.OpenInputs(region, operator.Rules{}, os.DevNull, d.disk))
	return d.inputs
}

func (d *desk) change() {
	d.older, d.planMW = d.disk.Clone(), d.planMW+1
	noError(d.inputs.Put(grid.MaxID, 0, grid.Inputs{Loads: []grid.Load{{Bus: 1, MW: d.planMW}}}))
}

func (d *desk) lost() bool { return len(d.inputs.Status().Awaited) > 0 }

// useDesk has a running agent's desk speak now and then, and sees that nobody has talked the agent into a loss.
func (w *world) useDesk(n *node) {
	if !w.Desks || n.desk == nil {
		return
	}
	if w.chance(0.02) {
		n.desk.change()
	}
	if n.desk.lost() && !n.desk.wentBack && !w.result.Dishonest[n.party] {
		w.fail("a whole disk keeps its inputs", errors.New(n.party.String()+" takes its inputs for lost"))
	}
}

// noteHider says that it has stored each note that an agent offers, but shows none to a later run, or to its peers.
var noteHider = treachery("hides notes", pool.ReplicaRole, func(t traitor) plot {
	offered := map[pool.Party]bool{}
	return func(p packet) []packet {
		switch m := p.Message.(type) {
		case *message.Note:
			if p.To == t.party {
				offered[p.From] = m.Signed != nil
			} else if !offered[p.To] {
				return carrying(p, new(message.Note))
			}
		case *message.Notes:
			return nil
		case *message.Replies:
			if slices.ContainsFunc(m.List, func(r *signed.Reply) bool { return r.Lacked != nil }) {
				return nil
			}
		}
		return []packet{p}
	}
})

// deskCommands are what a script may do with an agent's desk.
var deskCommands = map[string]func(*world, *node){
	"restarts with a desk": func(w *world, n *node) {
		w.stop(n, false)
		n.desk = &desk{disk: disktest.New()}
		w.start(n)
	},
	"accepts a change from its desk": func(_ *world, n *node) { n.desk.change() },
	"restarts without that change": func(w *world, n *node) {
		w.stop(n, false)
		n.desk.disk, n.desk.wentBack = n.desk.older, true
		w.start(n)
	},
}
