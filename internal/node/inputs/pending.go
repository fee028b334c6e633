package inputs

import (
	"encoding/binary"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/vault"
)

// A bid may have a change that is still on its way to the replicas, such as a long file on a slow line. If the run then
// dies, the vault cannot make the bid that was saved, though it has lost nothing that was confirmed. So the agent's own
// disk notes such a bid. That is not synced, since no bid may wait: without the note the region sits out, which is
// safe.

const pendingFile = "inputs-pending"

// pending is that note. It is zero once the change has been confirmed.
type pending struct {
	Interval uint64
	Head     vault.Stamp // of the vault, with all that was confirmed when the interval opened
}

// notePending is for an interval that has just opened.
func (s *Store) notePending(interval uint64) {
	if b := &s.book; b.writing() {
		b.pending = b.made
		s.archive.putPending(pending{interval, s.vault.Head.Stamp})
	}
}

// clearPending is for a write that has just been confirmed.
func (s *Store) clearPending() {
	if b := &s.book; b.pending > 0 && b.confirmed >= b.pending {
		b.pending = 0
		s.archive.putPending(pending{})
	}
}

// lacksOnlyPending reports whether this run found all in the vault that had been confirmed when the saved part was bid.
func (s *Store) lacksOnlyPending() bool {
	file, err := s.archive.folder.Open(pendingFile)
	if err != nil {
		return false
	}
	defer file.Close()
	var p pending
	_, _ = binary.Decode(disk.ReadMark(file, binary.Size(p)), binary.BigEndian, &p) // it has that size
	return p.Interval >= s.saved.Covered && !s.book.foundHead.Before(p.Head)
}

func (a *archive) putPending(p pending) {
	file, err := a.openToWrite(pendingFile)
	if err != nil {
		return
	}
	defer file.Close()
	encoded, _ := binary.Append(nil, binary.BigEndian, p) // it has a fixed size
	_ = disk.WriteMark(file, encoded)
}
