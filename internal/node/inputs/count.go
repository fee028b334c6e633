package inputs

import (
	"encoding/binary"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Inputs are lost just when the vault lacks a change that is known to have been confirmed. So the vault counts its
// changes, and the agent's folder remembers how many were confirmed. It does so outside the data folder, whose own
// copy of the vault would have put them back. That mark is never synced: one that is old or missing only says less.

const countKey = "count"

// A count is of the writes that have changed a vault's inputs.
type count struct {
	Made uint64 `json:"made"`
	Sure uint64 `json:"sure"` // how many of them were known to be confirmed when the last was made
}

func (c *contents) count() (n count) {
	c.noted(countKey, &n)
	return n
}

// bytesUnder is the size of the changes whose keys have one of some beginnings.
func bytesUnder(changes map[string][]byte, prefixes ...string) (total int) {
	for key, value := range changes {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			total += len(key) + len(value)
		}
	}
	return total
}

// bidBytesOnTheirWay is the size of this run's unconfirmed changes that bear on what is bid.
func (b *book) bidBytesOnTheirWay() (total int) {
	for _, w := range slices.Concat(b.sent, b.unwritten) {
		total += w.bidBytes
	}
	return total
}

// A CountFile is where an agent's folder has its mark.
type CountFile struct {
	Pool pool.Hash                 // the fingerprint, since a successor counts from nothing
	Open func() (disk.File, error) // which makes the file if it is missing
}

// A countMark is what that file holds.
type countMark struct {
	Pool pool.Hash
	Run  uint64 // the vault's number for the run that wrote it
	Sure uint64
	// Opened is the last interval that had opened when no more had been confirmed.
	Opened uint64
}

// UseCountFile lets the store notice that its vault has gone back. It must come before Restore.
func (s *Store) UseCountFile(f CountFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countFile = f
}

// use does nothing if the file cannot be opened.
func (f CountFile) use(do func(disk.File)) {
	if f.Open == nil {
		return
	}
	if file, err := f.Open(); err == nil {
		defer file.Close()
		do(file)
	}
}

func (s *Store) markCount() {
	m := countMark{s.countFile.Pool, s.vault.Run, s.book.sure, s.opened}
	encoded, _ := binary.Append(nil, binary.BigEndian, m) // it has a fixed size
	s.countFile.use(func(file disk.File) { _ = disk.WriteMark(file, encoded) })
}

// markedCount is zero if the mark is from before an enrolment gave the vault a new start.
func (s *Store) markedCount() (m countMark) {
	s.countFile.use(func(file disk.File) {
		_, _ = binary.Decode(disk.ReadMark(file, binary.Size(m)), binary.BigEndian, &m) // it has that size
	})
	if m.Pool != s.countFile.Pool || m.Run < s.vault.FirstRun {
		return countMark{}
	}
	return m
}

// checkCount holds a vault that has just been read to the folder's mark.
func (s *Store) checkCount() {
	found, marked := s.count(), s.markedCount().Sure
	s.book.sure = max(found.Sure, marked)
	if found.Made < marked {
		s.lose(s.loss().After, s.loss().Through)
		s.note(countKey, count{marked, marked}) // so that this loss is found only once
	}
}

// markOpening is for a bid that may have a change which is still on its way, such as a long file on a slow line.
// If the run then dies, the vault cannot make the bid that was saved, though it has lost nothing that was confirmed.
func (s *Store) markOpening() {
	if s.book.bidBytesOnTheirWay() > 0 {
		s.markCount()
	}
}

// folderVouches reports whether the mark shows the vault to have all that had been confirmed when the saved part was bid.
func (s *Store) folderVouches() bool {
	m := s.markedCount()
	return m.Opened >= s.saved.Covered && m.Sure <= s.count().Made
}
