package inputs

import (
	"hash/crc32"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/wire"
)

// The replicas may hold every later run to the data that a region first disclosed in an interval. The vault may lack that
// bid, and no answer waits for a write. So the agent's own disk has the bid before the data leave.

const (
	disclosedFile = "inputs-disclosed"
	// recalledKey has the last interval whose bid has changes that the vault never had.
	recalledKey = "recalled"
)

// Disclosing must be called before the region's data are sent. It stores the open interval's bid, and sends that to the
// vault. An error is given only once, and is no reason to hold the data back.
func (s *Store) Disclosing() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.bids[s.opened]
	if s.state != current || b == nil || b == s.disclosed {
		return nil
	}
	s.disclosed = b
	if s.hasUnwrittenBid(s.opened) {
		s.write()
	}
	return s.archive.putDisclosed(&bids.Disclosed{Bid: *b, Run: s.vault.Run})
}

// recallBid takes up the bid that an earlier run disclosed, in place of the one that this run would make at once.
// It must not hide that the vault lacks a list which the region awaits.
func (s *Store) recallBid() {
	open := s.committed + 1
	if awaited, _ := s.awaited(open); len(awaited) > 0 || !s.mayRepeat(open) || s.awaitsDemand(open) {
		return
	}
	d := s.archive.getDisclosed()
	if d == nil || d.Interval != open || s.baseOf(d.RegionFile) == nil {
		return
	}
	if s.book.foundHead.Run > d.Run { // a later run did without this bid, and may have confirmed other figures
		return
	}
	if made := s.bidOf(s.baseOf(d.RegionFile), open); made.Tags != d.Tags || made.Dated != d.Dated {
		s.note(recalledKey, open)
	}
	d.Doubted = true
	s.placeSalted(&d.Bid, s.unclamped(&d.Bid))
}

func (c *contents) lastRecalled() (interval uint64) {
	c.noted(recalledKey, &interval)
	return interval
}

func (a *archive) putDisclosed(d *bids.Disclosed) error {
	return disk.Replace(a.folder, disclosedFile, disk.AppendChecksum(wire.Encode(d)))
}

// getDisclosed returns nil if the file is missing or damaged.
func (a *archive) getDisclosed() *bids.Disclosed {
	stored, d := disk.ReadUnchecked(a.folder, disclosedFile), new(bids.Disclosed)
	if !disk.ChecksumHolds(stored) || wire.DecodeOwn(stored[:len(stored)-crc32.Size], d) != nil {
		return nil
	}
	if d.DecodeLists() != nil {
		return nil
	}
	return d
}
