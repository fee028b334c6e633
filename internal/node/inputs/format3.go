package inputs

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
)

// Until the switch, the run before this one or after it may be of format 3's program. That makes another bid of some
// inputs, and has its own note of a change that is on its way. Neither program may take the other's bid for a loss.

func (s *Store) underFormat3() bool { return s.format == countedFormat-1 }

// format3Bid is bidUnder, as that program has it.
func (c *contents) format3Bid(t Terms, interval uint64) *bid {
	in := merge(c.files(), c.given, interval).Inputs(t.Region, int(min(interval, grid.MaxID)))
	if !t.Offers.IsZero() {
		clamped := map[int]grid.Curve{}
		for _, g := range offered(t.Region.Gens, in) {
			if curve := t.Offers.Format3Clamp(g); g.InService && curve != nil {
				clamped[g.ID] = curve
			}
		}
		in = withClamped(t.Region, in, clamped, t.Offers)
	}
	return newBid(interval, mark{Dated: c.dateOf(interval), RegionFile: t.File}, in)
}

// format3BidOf is the bid that it would make of the contents.
func (s *Store) format3BidOf(interval uint64) *bid {
	file := s.notedFile()
	return s.format3Bid(Terms{Region: s.regionOf(&s.contents, file), File: file, Offers: s.offerLimits()}, interval)
}

// pendingFile, in the data folder, notes that a bid was made while a write was on its way. It is never synced.
const pendingFile = "inputs-pending"

type pending struct {
	Interval uint64
	Head     vault.Stamp // of the vault, with all that was confirmed when the interval opened
}

// allowGoingBack sends the vault a bid which that program could not make again, and leaves it that note.
func (s *Store) allowGoingBack(b *bid) {
	if !s.underFormat3() {
		return
	}
	if s.hasUnwrittenBid(b.interval) && !s.format3BidOf(b.interval).sameAs(b) {
		s.write()
	}
	if !s.book.writing() {
		return
	}
	file, err := s.archive.folder.Open(pendingFile)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = s.archive.folder.Create(pendingFile)
	}
	if err != nil { // the region would then sit out, which is safe
		return
	}
	defer file.Close()
	encoded, _ := binary.Append(nil, binary.BigEndian, pending{b.interval, s.vault.Head.Stamp}) // it has a fixed size
	_ = disk.WriteMark(file, encoded)
}

// oldFolderVouches is folderVouches, by that note.
func (s *Store) oldFolderVouches() bool {
	file, err := s.archive.folder.Open(pendingFile)
	if err != nil {
		return false
	}
	defer file.Close()
	var p pending
	_, _ = binary.Decode(disk.ReadMark(file, binary.Size(p)), binary.BigEndian, &p) // it has that size
	return p.Interval >= s.saved.Covered && !s.book.foundHead.Before(p.Head)
}
