package replica

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

const revisionPrefix, displacedPrefix = "revision/", "displaced/"

func revisionKey(region int) string  { return revisionPrefix + strconv.Itoa(region) }
func displacedKey(region int) string { return displacedPrefix + strconv.Itoa(region) }

// revisions keep each agent's newest note of its inputs, by which it can tell that its disk is old. A note
// speaks for itself, so a replica takes and shows them even while it is recovering.
type revisions struct {
	self  *member
	clock *timer.Clock
	it    *interval
	out   *Output
	peers *peers

	notes     map[int]*signed.RevisionNote // by region
	displaced map[int]*signed.RevisionNote // likewise: see message.Note
	unstored  map[int]bool                 // the regions whose notes the disk lacks
	asking    map[int]bool                 // those that have had no answer
	awaiting  map[int]bool                 // those that were told that their notes are not stored yet
	version   int                          // of the roster whose regions the notes are of
	refill    refill

	// These pace the writes that are made for notes alone: see mayWrite.
	writingSince time.Time
	took, doneAt time.Duration

	shared    map[pool.Party]timer.Timer // when each peer is next sent all the notes
	refilling map[pool.Party]bool        // the peers that last said that they wait for notes
}

// load passes over a note that cannot be read, since its agent or a peer will send it again.
func (rs *revisions) load(stored map[string][]byte) {
	rs.refill.load(stored)
	for key := range stored {
		n := new(signed.RevisionNote)
		if strings.HasPrefix(key, revisionPrefix) && machine.Load(stored, key, n) == nil {
			rs.notes[n.Region] = n
		} else if strings.HasPrefix(key, displacedPrefix) && machine.Load(stored, key, n) == nil {
			rs.displaced[n.Region] = n
		}
	}
}

func (rs *revisions) onNote(region int, m *message.Note) error {
	if m.Signed != nil && m.Signed.Region != region {
		return errors.New("the revision is another region's")
	}
	rs.asking[region] = true
	kept, err := rs.keep(m.Signed)
	if kept { // an agent offers a note only once it has seen all that this replica had
		delete(rs.displaced, region)
	}
	if m.Signed != nil && err == nil {
		rs.refill.fromAgent(region)
	}
	return err
}

// onNotes checks at most one signature for each region, and none after a false one.
func (rs *revisions) onNotes(from pool.Party, m *message.Notes) error {
	last := 0
	for _, n := range m.List {
		if n.Region <= last {
			return errors.New("the revisions are not in the order of their regions")
		}
		last = n.Region
		held := rs.notes[n.Region]
		kept, err := rs.keep(n)
		if err != nil {
			return err
		}
		if kept && rs.displaced[n.Region] == nil {
			rs.displaced[n.Region] = held
		}
	}
	if from.IsReplica() {
		rs.refill.fromPeer(from, !m.Unsure)
		rs.refilling[from] = m.Unsure
	}
	return nil
}

// keep takes a member's note in place of an earlier one.
func (rs *revisions) keep(n *signed.RevisionNote) (kept bool, err error) {
	if n == nil || n.Lapsed(rs.self.pool()) {
		return false, nil
	}
	if held := rs.notes[n.Region]; held != nil && !held.Before(n.Revision) {
		return false, nil
	}
	if err := n.Verify(rs.self.pool()); err != nil {
		return false, err
	}
	rs.notes[n.Region], rs.unstored[n.Region] = n, true
	return true, nil
}

// linked has a peer that may have come back with an old disk sent the notes soon. It must first say which roster it has.
func (rs *revisions) linked(peer pool.Party) {
	rs.shared[peer] = min(rs.shared[peer], timer.Timer(rs.clock.Running+limits.IdleHeartbeat))
}

// step must come after all else that may have something to store.
func (rs *revisions) step() {
	rs.dropFormerMembers()
	rs.refill.review(rs.it.roster)
	refilled := rs.refill.unstored && !rs.refill.lacksAny(rs.it.roster) // the notes are stored at once, since the replica now says that it is ready
	if rs.mayWrite() || refilled {
		for region := range rs.unstored {
			rs.out.Put(revisionKey(region), rs.notes[region])
			rs.storeDisplaced(region)
		}
		maps.Copy(rs.asking, rs.awaiting)
		clear(rs.unstored)
		clear(rs.awaiting)
	}
	rs.refill.store(rs.out, refilled)
	for _, region := range slices.Sorted(maps.Keys(rs.asking)) {
		rs.out.Post(pool.Agent(region), &message.Note{
			Signed: rs.notes[region], Stored: !rs.unstored[region], Displaced: rs.displaced[region], Unsure: rs.refill.lacks(region),
		})
		if rs.unstored[region] {
			rs.awaiting[region] = true
		}
	}
	clear(rs.asking)
	rs.share()
}

func (rs *revisions) storeDisplaced(region int) {
	if n := rs.displaced[region]; n != nil {
		rs.out.Put(displacedKey(region), n)
	} else {
		rs.out.Put(displacedKey(region), nil)
	}
}

func (rs *revisions) dropFormerMembers() {
	if rs.version == rs.it.roster.Version {
		return
	}
	rs.version = rs.it.roster.Version
	for region, n := range rs.notes {
		if n.Lapsed(rs.self.pool()) {
			delete(rs.notes, region)
			delete(rs.unstored, region)
			delete(rs.displaced, region)
			rs.out.Put(revisionKey(region), nil)
			rs.storeDisplaced(region)
		}
	}
}

// mayWrite reports whether this step is to store the new notes. They go with any write that is made anyway. A write
// for them alone holds up the replica, and an agent could ask for one at every step, so those get only a share of its
// time. How long one took shows at the next step.
func (rs *revisions) mayWrite() bool {
	if !rs.writingSince.IsZero() {
		rs.took, rs.doneAt = min(rs.clock.Wall.Sub(rs.writingSince), limits.IdleHeartbeat), rs.clock.Running
		rs.writingSince = time.Time{}
	}
	if len(rs.unstored) == 0 || len(rs.out.Store) > 0 {
		return len(rs.unstored) > 0
	}
	if rs.clock.Since(rs.doneAt) < limits.PauseAfterNotes(rs.took, rs.it.register.Opened()) {
		return false
	}
	rs.writingSince = rs.clock.Wall
	return true
}

// share sends the notes to each peer that has the same roster. That there are none is news only if one of the two is being refilled.
func (rs *revisions) share() {
	for _, p := range rs.peers.all {
		next := rs.shared[p.party]
		news := len(rs.notes) > 0 || rs.refill.begun || rs.refilling[p.party]
		if !news || !rs.peers.hears(p) || p.status.Version != rs.it.roster.Version || !next.Due(rs.clock.Running, limits.ShareNotes) {
			continue
		}
		rs.shared[p.party] = next
		m := message.NotesOf(rs.notes)
		m.Unsure = rs.refill.begun
		rs.out.Post(p.party, m)
	}
}
