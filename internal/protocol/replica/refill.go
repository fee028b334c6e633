package replica

import (
	"slices"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

const refillKey = "refill"

// A refill is how far a replica whose disk was emptied or restored has got its notes back. Until then its own answer says nothing.
//
// A change was confirmed either by all the replicas, or with a quorum of the agents, who can show its loss by themselves. So it is enough
// to have the notes of as many peers as make a majority, if each is sure of its own, for one of those is correct. Once every peer has sent
// its notes there is nothing more to hear. A note from a region's own agent will do for that region, since an agent
// gives one only once it has compared its disk with the others' notes.
type refill struct {
	begun    bool
	peers    map[pool.Party]bool // that have sent their notes since this start, and whether each was sure of them
	regions  []int               // whose agents have given it a note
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

func (f *refill) fromPeer(peer pool.Party, sure bool) {
	if f.peers == nil {
		f.peers = map[pool.Party]bool{}
	}
	f.peers[peer] = f.peers[peer] || sure
}

// review ends the refill once enough peers have sent their notes.
func (f *refill) review(roster *pool.Roster) {
	if !f.begun {
		return
	}
	sent, sure := 0, 0
	for _, m := range roster.Replicas {
		isSure, hasSent := f.peers[m.Party]
		if hasSent {
			sent++
		}
		if isSure {
			sure++
		}
	}
	if sent == len(roster.Replicas)-1 || sure >= roster.Majority() {
		*f = refill{unstored: true}
	}
}

// lacksAny reports whether the replica is unsure of any member.
func (f *refill) lacksAny(roster *pool.Roster) bool {
	return f.begun && slices.ContainsFunc(roster.Agents, func(m *pool.Member) bool { return f.lacks(m.Party.ID) })
}

// store adds to a write that is made anyway, unless the refill has nothing more to wait for. That write must have all the new notes, so that
// the disk is never surer than its notes allow. Nor can the disk be founded without it.
func (f *refill) store(out *Output, done bool) {
	if !f.unstored || len(out.Store) == 0 && !done {
		return
	}
	f.unstored = false
	if f.begun {
		out.Put(refillKey, f)
	} else {
		out.Put(refillKey, nil)
	}
}
