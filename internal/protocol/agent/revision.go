package agent

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// A copy of an agent's folder is, byte for byte, what a plain restart would once have found. Only another
// party can show that the agent has accepted inputs since. So the agent has the replicas keep a note of each
// revision of its inputs, and after a start it asks them for that before it bids.
//
// A note is signed only once its revision is on the disk, so no crash leaves a whole disk behind its notes. And
// the count goes on only once enough have answered (see canvass.go), so an old disk cannot count its way past what it has lost.
// It can pass a change that was never confirmed, and so a note also names the run that counted its revision.

// Revisions are those of the region's inputs, as the disk that holds the inputs keeps them.
type Revisions interface {
	// Newest is the newest revision that is durable, or zero. It is asked at each step, and must not wait for anything.
	Newest() signed.Revision
	// Number lets changes be counted under a version of the roster, those that have had to wait among them. run is their author.
	Number(version int, run uint64)
	// Lineage says which run counted each durable revision. It must not wait either.
	Lineage() signed.Lineage
	// Lose says that the agent once had a revision which this disk lacks. Newest must move past it.
	Lose(signed.Revision)
	// Vouch says that a majority of the replicas have notes, and none that is later than this one.
	Vouch(signed.Revision)
}

// notes is what the agent knows of its revisions.
type notes struct {
	found   signed.Revision      // on the disk at the start, or after the last loss
	version int                  // that Number was last given; 0 until enough have answered
	vouched bool                 // Vouch has been called
	newest  *signed.RevisionNote // that it has signed since it started
	keepers [pool.MaxReplicas + 1]keeper

	heardAll  bool            // all the replicas have answered since the start
	cleared   bool            // all the replicas have answered since the start, or a quorum of the agents
	kept      signed.Revision // the newest that a quorum of the agents have stored
	confirmed signed.Revision // see Status
	canvass   *canvass
	queries   uint64 // how many it has made
}

// A keeper is one replica's part in that.
type keeper struct {
	met      bool            // there has been a link to it
	answered bool            // since the agent started
	counts   bool            // and not only from a disk that it has yet to refill
	unsure   bool            // its last answer was from such a disk
	vouches  bool            // it has shown a note of an earlier run, which the disk has too
	current  bool            // it has answered on its present link
	stored   signed.Revision // the newest that it has said, on that link, that it has stored
	early    *message.Note   // an answer that names a roster which the agent has yet to learn
	offered  *signed.RevisionNote
	retry    timer.Backoff
}

// linked starts afresh with a replica, which may have come back with an empty disk.
func (k *keeper) linked() {
	*k = keeper{met: true, answered: k.answered, counts: k.counts, vouches: k.vouches}
}

// compared reports whether the agent has heard enough of its notes to bid.
func (a *Agent) compared() bool { return a.cfg.Revisions == nil || a.noted.version != 0 }

// onNote takes a replica's answer, even one that comes after the agent has bid. Only a note that shows a loss
// needs its signature checked. Whatever else an answer says is one replica's word, and counts as no more.
func (a *Agent) onNote(id int, m *message.Note) error {
	if a.cfg.Revisions == nil {
		return nil
	}
	k := &a.noted.keepers[id]
	k.early = nil
	if m.Signed != nil && m.Signed.Version > a.pool.Current().Version {
		k.early = m
		return nil
	}
	if n := m.Displaced; n != nil && !n.Lapsed(a.pool) && n.Run != a.signer.Run() {
		if err := a.compare(n); err != nil {
			return err
		}
	}
	if n := m.Signed; n != nil && !n.Lapsed(a.pool) {
		if n.Run != a.signer.Run() {
			if err := a.compare(n); err != nil {
				return err
			}
			k.vouches = k.vouches || !m.Unsure
		}
		if m.Stored && k.stored.Before(n.Revision) {
			k.stored = n.Revision
		}
	}
	k.met, k.answered, k.current = true, true, true
	k.counts, k.unsure = k.counts || !m.Unsure, m.Unsure
	return nil
}

// compare holds a note of an earlier run against the disk.
func (a *Agent) compare(n *signed.RevisionNote) error {
	if !a.cfg.Revisions.Lineage().Lacks(a.noted.found, n) {
		return nil
	}
	return a.takeLoss(n, "a replica")
}

// takeLoss takes a note that the disk lacks, if the agent itself signed that.
func (a *Agent) takeLoss(n *signed.RevisionNote, shownBy string) error {
	if n.Region != a.self.ID {
		return errors.New("the revision is another region's")
	}
	if err := n.Verify(a.pool); err != nil {
		return err
	}
	a.lose(n.Revision, shownBy+" has shown that this agent once accepted inputs which its disk lacks")
	return nil
}

// lose has the region sit out, from this moment. The open interval was bid without what is lost, and must not be sealed.
func (a *Agent) lose(r signed.Revision, why string) {
	a.cfg.Revisions.Lose(r)
	a.noted.found, a.noted.canvass = r, nil
	if newest := a.cfg.Revisions.Newest(); r.Before(newest) {
		a.noted.found = newest
	}
	a.event(machine.Event{Kind: machine.Trouble, Detail: why})
	if a.interval != nil {
		a.withdraw("it was bid without inputs that have been lost")
	}
}

// checkReturn sees that a region which has been out of the pool does not bid from a folder that is older than its return.
// The replicas dropped its notes as it left, so nothing can show what that folder lacks. Nor can anything tell an emptied
// folder from that of a newcomer who has the same number.
func (a *Agent) checkReturn() {
	if version := returnedUnder(a.pool, a.self); a.noted.found.Version < version {
		a.lose(signed.Revision{Version: version}, "the region has been out of the pool, so no replica can show that its disk has all the inputs that it accepted")
	}
}

// returnedUnder is the version of the last roster that brought a former member back, or 0. Format 1 had no notes to drop, so its rosters do not count.
func returnedUnder(p *pool.Pool, self pool.Party) (returned int) {
	former, out := false, false
	for version := 1; version <= p.Current().Version; version++ {
		r, _ := p.Version(version)
		member := r.Member(self) != nil
		if member && former && out && r.Format > 1 {
			returned = version
		}
		former, out = former || member, !member
	}
	return returned
}

// countAnswers lets the inputs be numbered once the agent knows the roster, and a majority of the replicas and a quorum of the agents have answered.
// A replica that has yet to refill its disk does not count, since it may be the only one of them that stored the note. But once all the
// replicas have answered there is nothing more to hear, from them or from the agents.
func (a *Agent) countAnswers() {
	if a.cfg.Revisions == nil {
		return
	}
	n, roster := &a.noted, a.pool.Current()
	answered, counted, vouching := 0, 0, 0
	for _, m := range roster.Replicas {
		k := &n.keepers[m.Party.ID]
		if k.early != nil {
			_ = a.onNote(m.Party.ID, k.early) // what is wrong with one that had to wait is not worth a report
		}
		if k.answered {
			answered++
		}
		if k.counts {
			counted++
		}
		if k.vouches {
			vouching++
		}
	}
	if vouching >= roster.Majority() && !n.vouched {
		n.vouched = true
		a.cfg.Revisions.Vouch(n.found)
	}
	all := a.signer.Rejoined() && answered == len(roster.Replicas)
	n.heardAll, n.cleared = n.heardAll || all, n.cleared || all
	a.review()
	if heardEnough := all || n.cleared && counted >= roster.Majority(); heardEnough && n.version != roster.Version {
		a.checkReturn()
		n.version = roster.Version
		a.cfg.Revisions.Number(n.version, a.signer.Run())
	}
	a.countStored()
}

// countStored confirms the newest revision that all the replicas have stored, or a majority of them and a quorum of the agents.
// Whatever lies before a loss confirms nothing, since a replica that shows the loss has stored another history's note.
func (a *Agent) countStored() {
	n, roster := &a.noted, a.pool.Current()
	var stored []signed.Revision
	for _, m := range roster.Replicas {
		stored = append(stored, n.keepers[m.Party.ID].stored)
	}
	slices.SortFunc(stored, signed.Revision.Compare)
	byMajority := slices.MinFunc([]signed.Revision{stored[len(stored)-roster.Majority()], n.kept}, signed.Revision.Compare)
	for _, r := range []signed.Revision{stored[0], byMajority} {
		if n.confirmed.Before(r) && !r.Before(n.found) {
			n.confirmed = r
		}
	}
}

// sendNotes asks each replica for the note that it has, and then offers it the newest until it has stored that, and is sure of it.
func (a *Agent) sendNotes() {
	if a.cfg.Revisions == nil {
		return
	}
	n := &a.noted
	if r := a.cfg.Revisions.Newest(); a.compared() && (n.newest == nil || n.newest.Revision != r) {
		n.newest, _ = a.signer.Note(r, a.cfg.Revisions.Lineage().Author(r)) // there is none before the first inputs, or while the agent lacks its key
	}
	for _, m := range a.pool.Current().Replicas {
		k := &n.keepers[m.Party.ID]
		if k.current && !k.unsure && (n.newest == nil || !k.stored.Before(n.newest.Revision)) {
			continue
		}
		if k.current && k.offered != n.newest {
			k.offered, k.retry = n.newest, timer.Backoff{}
		}
		if k.retry.Due(a.clock.Running, limits.Retry) {
			a.out.Post(m.Party, &message.Note{Signed: k.offered})
		}
	}
	a.sendQuery()
}
