package coordinator

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/protocol"
)

// Stand-ins are too large to keep for ever, so a dispatch holds only their
// digests. Each replica keeps those of the dispatch in force, and of the one
// being sealed. Once a region is gone its stand-in cannot be made again, so
// they are on disk before the replica signs its receipt.

// standInFiles tracks which dispatches' stand-ins are in the store.
type standInFiles struct {
	stored map[string]bool // by key; true if none was missing
	seekAt time.Duration
	seekOf int
}

func standInKey(dispatch protocol.Hash) string { return standInKeys + dispatch.String() }

func (r *Replica) loadStandIns(stored map[string][]byte) error {
	r.standIns, r.stored = map[protocol.Hash]*admm.StandIn{}, map[string]bool{}
	for key := range stored {
		if !strings.HasPrefix(key, standInKeys) {
			continue
		}
		var m protocol.Materials
		if err := protocol.Load(stored, key, &m); err != nil {
			return err
		}
		r.stored[key] = false
		for _, s := range m.StandIns {
			r.standIns[protocol.StandInDigest(s)] = s
		}
	}
	return nil
}

// collectStandIns picks the stand-ins of some parts out of the reports, and
// lists those that it could not find.
func (r *Replica) collectStandIns(parts []protocol.Part) (missing []protocol.Hash) {
	for i := range parts {
		digest := parts[i].StandIn
		if s := r.interval.seat(parts[i].Region); s != nil && r.standIns[digest] == nil {
			for _, rep := range s.reports {
				if rep.Result != nil && rep.Part().StandIn == digest {
					r.standIns[digest] = &rep.Result.StandIn
				}
			}
		}
		if r.standIns[digest] == nil {
			missing = append(missing, digest)
		}
	}
	return missing
}

// keepStandIns stores the stand-ins of the dispatch in force and of a committed
// one, and asks the peers for any that are missing.
func (r *Replica) keepStandIns() {
	it := r.interval
	if it.proposal != nil && it.committed {
		r.storeStandIns(it.proposal.header.Update, it.proposal.body.Draft.Parts)
	}
	if r.inForce != nil {
		r.storeStandIns(r.inForce.Digest(), r.inForce.Parts)
	}
}

func (r *Replica) storeStandIns(dispatch protocol.Hash, parts []protocol.Part) {
	key := standInKey(dispatch)
	complete, begun := r.stored[key]
	if complete || begun && !r.every(&r.seekAt, protocol.Retry) {
		return
	}
	missing := r.collectStandIns(parts)
	if peers := r.honestPeers(); len(missing) > 0 && len(peers) > 0 {
		r.seekOf++
		r.ask(peers[r.seekOf%len(peers)], missing)
	}
	if len(missing) > 0 && begun {
		return
	}
	var m protocol.Materials
	for i := range parts {
		if s := r.standIns[parts[i].StandIn]; s != nil {
			m.StandIns = append(m.StandIns, s)
		}
	}
	r.stored[key] = len(missing) == 0
	r.out.Put(key, &m)
}

// dropStandIns forgets all but those of the dispatch in force. Older files go
// only once that one's is complete, since an absent region's is in both.
func (r *Replica) dropStandIns() {
	kept := map[protocol.Hash]*admm.StandIn{}
	if r.inForce == nil {
		r.standIns = kept
		return
	}
	for i := range r.inForce.Parts {
		if digest := r.inForce.Parts[i].StandIn; r.standIns[digest] != nil {
			kept[digest] = r.standIns[digest]
		}
	}
	r.standIns = kept
	current := standInKey(r.inForce.Digest())
	for _, key := range slices.Sorted(maps.Keys(r.stored)) {
		if key != current && (r.stored[current] || len(r.stored) > 2) {
			delete(r.stored, key)
			r.out.Put(key, nil)
		}
	}
}
