package vault

import (
	"cmp"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// A region with a standby has two writers. Each note names its copy, and the copy of the newest claim speaks for the region.
// Nothing else is needed: to the vault, the other copy's claim is that of one more run.

// standbyTerm is the Term in a standby's notes. No run has so low a number.
const standbyTerm = 1

// Copy is the party that signed the note.
func (n Note) Copy() pool.Party {
	if n.Term == standbyTerm {
		return pool.Standby(n.Region)
	}
	return pool.Agent(n.Region)
}

// speaker is the copy that a replica deals with.
func (d *desk) speaker() pool.Party {
	if d.cfg.Standbys[d.region] && d.claim.Copy().IsStandby() {
		return pool.Standby(d.region)
	}
	return pool.Agent(d.region)
}

// copies lists a region's.
func (d *desk) copies() []pool.Party {
	if d.cfg.Standbys[d.region] {
		return []pool.Party{pool.Agent(d.region), pool.Standby(d.region)}
	}
	return []pool.Party{pool.Agent(d.region)}
}

func (d *desk) echoesOf(p pool.Party) *echoes {
	if p.IsStandby() {
		return &d.standbyEchoes
	}
	return &d.echoes
}

// Claim is the newest on a region's vault, or zero.
func (k *Keeper) Claim(region int) Note {
	if d := k.desks.member(region); d != nil {
		return d.claim
	}
	return Note{}
}

// followEvery is how often a follower asks for the newest notes.
const followEvery = 5 * time.Second

// Follow is for a follower that has time to spare. It fetches what the speaker has written, so that little is left to
// read after a claim. It returns the map whenever that is new, and otherwise nil. The last write may never be confirmed.
func (w *Writer) Follow(now time.Time) map[string][]byte {
	if w.asked.due(now, followEvery) {
		for _, id := range w.cfg.Replicas {
			w.out.post(pool.Replica(id), new(Offer))
		}
	}
	head := w.shelf.newest()
	if head.IsZero() || !w.recall.present(now, w.shelf, head) {
		return nil
	}
	w.recall.past(now, w.shelf)
	if head == w.followed {
		return nil
	}
	book, err := w.archive.book(head)
	if err != nil {
		w.recall.fail(w.shelf, err)
		return nil
	}
	w.followed = head
	return book.all()
}

// Run is the writer's, or 0 if it is Idle.
func (w *Writer) Run() uint64 {
	if w.phase == Idle {
		return 0
	}
	return w.note.Run
}

// Predecessor is the copy whose write a run builds on. The writer must be Writing.
func (w *Writer) Predecessor() pool.Party { return w.predecessor }

// Compare takes the newest claim that a replica holds, and shows the replica a later one if the writer has that.
// It returns the newest run that the writer knows of.
func (w *Writer) Compare(replica int, claim Note) (run uint64) {
	w.shelf.amend()
	w.shelf.takeNote(claim)
	if claim.Run < w.shelf.claim.Run && w.phase == Idle {
		w.out.post(pool.Replica(replica), &Offer{Notes: w.shelf.notes()})
	}
	return w.Newest()
}

// Newest is the newest run that the writer knows of, or 0.
func (w *Writer) Newest() uint64 { return w.shelf.claim.Run }

// A headway is how far a majority of the replicas have come with a writer's offers, and since when.
type headway struct {
	note  Stamp
	holds uint64
	pace
}

// noteHeadway is for each step of a writer that is not Idle.
func (w *Writer) noteHeadway(now time.Time, note Stamp) {
	holds, _ := reached(w.cfg, func(id int) uint64 { return w.replicas[id].holds }, cmp.Compare)
	owed := note.Before(w.note) || len(w.unnoted) > 0 && holds < w.unnoted[len(w.unnoted)-1].Seq
	if h := &w.headway; !owed || h.last.IsZero() || h.note != note || h.holds != holds {
		*h = headway{note, holds, pace{now}}
	}
}

// Stalled reports whether a majority of the replicas have taken nothing that the writer has offered for so long,
// beyond what they have needed lately.
func (w *Writer) Stalled(now time.Time, wait time.Duration) bool {
	return w.phase != Idle && !w.headway.last.IsZero() && w.headway.over(now, wait+2*w.took)
}
