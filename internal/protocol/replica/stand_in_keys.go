package replica

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/timer"
	"tieline.dev/tieline/internal/wire"
)

const handedKey = "stand-in-keys"

// A keyHandover gets from the peers the keys of those stand-ins that were enrolled before this replica was.
// It asks before any is needed, since the peers may be replaced in their turn. The roster has each key's
// digest, so no peer can give a false one.
type keyHandover struct {
	self    *member
	clock   *timer.Clock
	out     *Output
	peers   *peers
	absence *absence

	rosters [3]pool.Hash // the last dispatch's, the one in force and the newest, when wanted was listed
	wanted  []pool.Hash  // the digests of the keys that it lacks
	ask     timer.Backoff
	handed  handedKeys
}

// handedKeys are those that peers have given. They are on the disk.
type handedKeys []pool.Hash

func (k *handedKeys) Code(c *wire.Coder) { wire.List(c, (*[]pool.Hash)(k), math.MaxInt32) }

// HandedKeys reads them from a replica's stored state.
func HandedKeys(stored map[string][]byte) ([]pool.Hash, error) {
	var keys handedKeys
	err := machine.Load(stored, handedKey, &keys)
	return keys, err
}

func (h *keyHandover) load(stored map[string][]byte) error {
	err := machine.Load(stored, handedKey, &h.handed)
	h.self.standInKeys = map[pool.Hash]pool.Hash{}
	for _, key := range h.handed {
		h.self.standInKeys[pool.StandInKeyDigest(key)] = key
	}
	return err
}

func (h *keyHandover) askAtOnce() { h.ask = timer.Backoff{} }

func (h *keyHandover) step() {
	p := h.self.pool()
	last := p.Current()
	if head := h.absence.chain.Head(); head != nil && head.Roster != last.Hash {
		last, _ = p.Roster(head.Roster) // the chain takes no outcome of an unknown roster
	}
	if rosters := [3]pool.Hash{last.Hash, p.Current().Hash, p.Newest().Hash}; rosters != h.rosters {
		h.rosters, h.wanted = rosters, nil
		h.unwrap(last)
		h.unwrap(p.Current())
		h.unwrap(p.Newest())
		h.askAtOnce()
	}
	if len(h.wanted) > 0 && h.ask.Due(h.clock.Running, limits.Retry) {
		h.peers.send(&message.StandInKeys{Wanted: slices.Clone(h.wanted)})
	}
}

// unwrap notes the key of each of a roster's stand-ins, or else that it is wanted.
func (h *keyHandover) unwrap(r *pool.Roster) {
	for _, m := range r.Agents {
		e := r.Enrolled(m.Party.ID)
		if e == nil || slices.Contains(h.wanted, e.KeyDigest) {
			continue
		}
		if key, known := h.self.standInKey(e); known {
			h.self.standInKeys[e.KeyDigest] = key
		} else {
			h.wanted = append(h.wanted, e.KeyDigest)
		}
	}
}

// onStandInKeys needs no pacing, since its answer is no longer than the request.
func (h *keyHandover) onStandInKeys(p *peer, m *message.StandInKeys) {
	answer := new(message.StandInKeys)
	for _, digest := range m.Wanted {
		if key, known := h.self.standInKeys[digest]; known {
			answer.Given = append(answer.Given, key)
		}
	}
	if len(answer.Given) > 0 {
		h.out.Post(p.party, answer)
	}
	for _, key := range m.Given {
		digest := pool.StandInKeyDigest(key)
		if i := slices.Index(h.wanted, digest); i >= 0 {
			h.wanted = slices.Delete(h.wanted, i, i+1)
			h.self.standInKeys[digest], h.handed = key, append(h.handed, key)
			h.out.Put(handedKey, &h.handed)
			h.absence.refits = refits{} // one may have failed for lack of it
		}
	}
}
