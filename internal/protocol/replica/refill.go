package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

const refillKey = "refill"

// A refill is how far a replica whose disk was emptied or restored has got its notes back. A note that it had stored may be at
// just one of its peers, so its own answer says nothing until every peer has sent its notes, or that region's agent has given
// it one. An agent does that only once it has compared its disk with the others' notes.
type refill struct {
	begun    bool
	peers    []pool.Party // that have sent their notes since this start
	regions  []int        // whose agents have given it a note
	unstored bool
}

func (f *refill) Code(c *wire.Coder) {
	wire.Each(c, &f.regions, pool.MaxAgents, wire.Uint[int])
}

// load begins afresh on a disk that has not been founded, since a backup may have come with a refill of its own.
func (f *refill) load(stored map[string][]byte) {
	_, f.begun = stored[refillKey]
	if _, founded := stored[foundedKey]; !founded || machine.Load(stored, refillKey, f) != nil {
		*f = refill{begun: true, unstored: true}
	}
}

// lacks reports whether the replica may once have had a later note of a region than it has now.
func (f *refill) lacks(region int) bool { return f.begun && !slices.Contains(f.regions, region) }

func (f *refill) fromAgent(region int) {
	if f.lacks(region) && len(f.regions) < pool.MaxAgents {
		f.regions, f.unstored = append(f.regions, region), true
	}
}

func (f *refill) fromPeer(peer pool.Party, peers int) {
	if !f.begun || slices.Contains(f.peers, peer) {
		return
	}
	f.peers = append(f.peers, peer)
	if len(f.peers) == peers {
		*f = refill{unstored: true}
	}
}

// store adds to a write that is made anyway. That has all the new notes, and so the disk is never surer than its notes
// allow. Nor can the disk be founded without it.
func (f *refill) store(out *Output) {
	if !f.unstored || len(out.Store) == 0 {
		return
	}
	f.unstored = false
	if f.begun {
		out.Put(refillKey, f)
	} else {
		out.Put(refillKey, nil)
	}
}
