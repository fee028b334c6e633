package vault

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A refiller goes round the regions for ever. It follows each one's chain back from its newest note, and asks the
// peers for whatever is missing or damaged. For a replica whose disk is new, it also finds out when that is whole.
type refiller struct {
	cfg      *Config
	desks    *desks
	settler  *settler
	gossiper *gossiper

	next             int     // the desk whose turn it is
	fetching         []*desk // those that have just asked for a page
	turned, scrubbed pace
	// awaited has the entries that a new disk must still get, with their past. It is nil until the disk has the notes.
	// Those are fixed then, or an agent that kept signing notes of nothing could keep the replica from being ready.
	awaited map[*desk]Ref
}

const (
	// desksPerStep take their turns in each step, and each reads at most readsPerTurn entries.
	desksPerStep = 16
	readsPerTurn = 8
	// turnsPerBeat bounds those steps. A replica that is being sent a round's answers makes thousands in a second.
	turnsPerBeat = 50
	// maxFetching bounds the pages that are on their way to a replica from one peer.
	maxFetching = 8
	// scrubEvery is how often all the files are read again, so that damage is found while others have good copies.
	scrubEvery = 7 * 24 * time.Hour
)

func (r *refiller) step(now time.Time) {
	if r.scrubbed.due(now, scrubEvery) {
		for _, d := range r.desks.all {
			d.past.stretches, d.present.stretches, d.ofPeers = nil, nil, search{}
		}
	}
	r.compareNotes()
	for _, d := range slices.Clone(r.fetching) {
		r.visit(now, d, stepReads/maxFetching)
	}
	turns := 0
	if r.turned.due(now, r.cfg.Beat/turnsPerBeat) {
		turns = min(desksPerStep, len(r.desks.all))
	}
	for range turns {
		r.next = (r.next + 1) % len(r.desks.all)
		d := r.desks.all[r.next]
		r.visit(now, d, readsPerTurn)
		d.expire(now)
	}
	if r.awaited != nil && len(r.awaited) == 0 {
		r.awaited = nil
		r.settler.catchUp()
	}
}

// enough reports whether some peers' word, each sure or not, shows that this replica has missed nothing. What a
// majority stored is with one of any majority of sure peers, even if this replica was among the first.
func (r *refiller) enough(sure map[pool.Party]bool) bool {
	return countSure(sure) >= r.cfg.majority() || len(sure) == len(r.gossiper.peers)
}

func countSure(sure map[pool.Party]bool) (count int) {
	for _, is := range sure {
		if is {
			count++
		}
	}
	return count
}

// compareNotes acts once the replica has had its peers' notes.
func (r *refiller) compareNotes() {
	if r.settler.caughtUp == r.cfg.Version || r.awaited != nil {
		return
	}
	matched := map[pool.Party]bool{}
	for _, p := range r.gossiper.peers {
		if p.matched {
			matched[p.party] = p.sure
		}
	}
	// Replicas that know that their disks are new must not make a majority among themselves. They would have an
	// agent go on from their backups, while the replica that has its last writes is away.
	r.settler.informed = countSure(matched) >= r.cfg.majority()-1 || r.enough(matched)
	allMatched := len(matched) == len(r.gossiper.peers)
	switch {
	case r.settler.refilling() && r.enough(matched):
		// Of those peers, only a liar may have been shown some note. The agents' marks reveal that.
		if !allMatched && !r.settler.hasSettled {
			r.settler.wanted = r.settler.wanted || len(r.settler.unsettled) == 0
			return
		}
		r.awaited = map[*desk]Ref{}
		for _, d := range r.desks.all {
			r.awaited[d] = d.newest()
		}
	case allMatched: // none of them will settle anything more under an earlier roster
		r.settler.catchUp()
	}
}

// visit follows a region's chain a little further.
func (r *refiller) visit(now time.Time, d *desk, reads int) {
	head, awaited := r.awaited[d]
	if !awaited {
		head = d.newest()
	}
	floor, found := d.milestones.floor(now, r.cfg.Period), whole
	if r.cfg.hasRegion(d.region) {
		found = d.past.follow(d.shelf, head, floor, &reads)
	}
	q, fetching := &d.ofPeers, slices.Contains(r.fetching, d)
	switch found {
	case unfinished:
		return
	case whole:
		*q, fetching = search{}, false
		r.finish(now, d)
	case broken:
		gap := d.past.gap(d.shelf, floor)
		q.aim(gap.Entry)
		mostBeats := time.Duration(urgentBeats)
		// The peers have dropped the entry, or the region's agent has named one that it never gave.
		// One that the map needs is given up only on the word of them all, since one of a majority may lie.
		ofThePast := gap.Entry.Before(d.past.from)
		hopeless := q.useless || len(q.lacking) == len(r.gossiper.peers) || ofThePast && r.enough(q.lacking)
		if hopeless {
			mostBeats = leisurelyBeats
			r.finish(now, d)
		}
		if !q.useless && (fetching || len(r.fetching) < maxFetching) {
			q.ask(now, d.shelf, gap, mostBeats, r.gossiper.parties()...)
			fetching = true
		}
		fetching = fetching && !hopeless && !q.repeat.over(now, retryBeats*r.cfg.Beat)
	}
	r.fetching = slices.DeleteFunc(r.fetching, func(other *desk) bool { return other == d })
	if fetching {
		r.fetching = append(r.fetching, d)
	}
}

// finish notes that a new disk has all that it can get of a region's vault.
func (r *refiller) finish(now time.Time, d *desk) {
	if _, awaited := r.awaited[d]; awaited {
		delete(r.awaited, d)
		d.dateThePast(now)
	}
}
