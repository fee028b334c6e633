package evidence

import (
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

// Format 1 let a liar put figures in its lie that are now out of bounds, so that the proof no longer verifies. But the
// replica verified it before it stored it under the liar's key. So that key stays barred, though nobody can be shown why.

// unprovedPrefix is followed by a key that the replica has barred on the others' word.
const unprovedPrefix = "unproved/"

// loadUnproved keeps the bar of an entry in the store, if that is a proof of format 1 which has failed to load, or a bar that was passed on.
func (d *Store) loadUnproved(p *pool.Pool, name string, data []byte) {
	text, isProof := strings.CutPrefix(name, proofPrefix)
	if proof := new(signed.Proof); isProof && wire.Decode(data, proof) == nil && !proof.MayExceedBounds(p) {
		return
	}
	var key pool.Key
	_ = key.UnmarshalText([]byte(strings.TrimPrefix(text, unprovedPrefix))) // what is no key is listed nowhere
	if p.ListedInFormat1(key) {
		d.unprovedKeys = append(d.unprovedKeys, key)
	}
}

// Unproved lists, in order, the parties that are barred by a proof which can no longer be verified.
func (d *Store) Unproved() []pool.Party {
	return slices.SortedFunc(maps.Keys(d.unproved), pool.Party.Compare)
}

// BarUnproved bars a member that a majority of the replicas list as Unproved, if it has its key from format 1.
// That is how a replica gets such a bar back after it has lost its disk.
func (d *Store) BarUnproved(p *pool.Pool, party pool.Party, out *machine.Output) {
	m := p.Current().Member(party)
	if m == nil || d.Bars(party) || !p.ListedInFormat1(m.Keys.Message) {
		return
	}
	d.unprovedKeys = append(d.unprovedKeys, m.Keys.Message)
	out.Put(storeKey(unprovedPrefix, m.Keys.Message), &party)
	d.Review(p.Current())
}
