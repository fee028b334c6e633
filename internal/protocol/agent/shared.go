package agent

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// Shared has the overloads of a region's ties and interfaces that a dispatch lists under other regions. The agent
// takes them from the boundary values that it checked before it sealed, so no replica can leave one out.
type Shared struct {
	Dispatch pool.Hash
	Parts    []dispatch.Part // see dispatch.ListedElsewhere
}

const sharedKey = "shared"

// Code implements wire.Value.
func (s *Shared) Code(c *wire.Coder) {
	s.Dispatch.Code(c)
	wire.List(c, &s.Parts, pool.MaxAgents)
}

// UpgradedSharedKeys are where an upgrade stores a Shared for each dispatch of format 2 whose outcome the agent lacks.
var UpgradedSharedKeys = [...]string{"shared 1", "shared 2"}

// loadShared passes over a record that it cannot read, since that is only for the operator.
func loadShared(stored map[string][]byte) (all []*Shared) {
	for _, key := range append([]string{sharedKey}, UpgradedSharedKeys[:]...) {
		if s := new(Shared); machine.Load(stored, key, s) == nil && s.Dispatch != (pool.Hash{}) {
			all = append(all, s)
		}
	}
	return all
}

// keepShared stores what is shared in a dispatch that has come into force, if the agent has sealed it.
func (a *Agent) keepShared(inForce pool.Hash) {
	for _, piece := range a.inbox.pieces {
		f := &piece.Final
		own := slices.IndexFunc(f.Inclusions, func(o dispatch.Inclusion) bool { return o.Leaf.Region == a.self.ID })
		if f.Header.Update == inForce && own >= 0 {
			a.shared = []*Shared{{inForce, dispatch.ListedElsewhere(&f.Inclusions[own].Boundary)}}
			a.out.Put(sharedKey, a.shared[0])
			return
		}
	}
}

// sharedInForce is nil if the agent has not sealed the dispatch in force.
func (a *Agent) sharedInForce() *Shared {
	for _, s := range a.shared {
		if s.Dispatch == a.inbox.previous {
			return s
		}
	}
	return nil
}
