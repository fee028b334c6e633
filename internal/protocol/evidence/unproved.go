package evidence

import (
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Format 2 could not read some proofs of format 1, so it passed on their bars without them. A replica may still hold such a bar.

// unprovedPrefix is followed by a key that the replica has barred on the others' word.
const unprovedPrefix = "unproved/"

func (d *Store) loadUnproved(name string) {
	var key pool.Key
	if text, is := strings.CutPrefix(name, unprovedPrefix); is && key.UnmarshalText([]byte(text)) == nil {
		d.unprovedKeys = append(d.unprovedKeys, key)
	}
}

// Unproved lists, in order, the parties that are barred without a proof.
func (d *Store) Unproved() []pool.Party {
	return slices.SortedFunc(maps.Keys(d.unproved), pool.Party.Compare)
}

// BarUnproved bars a member that a majority of the replicas list as Unproved, if it has its key from a past format.
// That is how a replica gets such a bar back after it has lost its disk.
func (d *Store) BarUnproved(p *pool.Pool, party pool.Party, out *machine.Output) {
	m := p.Current().Member(party)
	if m == nil || d.Bars(party) || !p.ListedInPast(m.Keys.Message) {
		return
	}
	d.unprovedKeys = append(d.unprovedKeys, m.Keys.Message)
	out.Put(storeKey(unprovedPrefix, m.Keys.Message), &party)
	d.Review(p.Current())
}
