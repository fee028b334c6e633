package inputs

import (
	"encoding/binary"

	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/node/inputs/plausible"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/vault"
)

// The run before this one may be of format 3's program. That made another bid of some inputs, and had its own note
// of a change that was on its way. This program must not take that one's bid for a loss.

// afterFormat3 reports whether the newest outcome that the agent holds is of that format.
func (s *Store) afterFormat3() bool { return s.format == 3 }

// format3Bid is bidUnder, as that program has it.
func (c *contents) format3Bid(t Terms, interval uint64) *bids.Bid {
	in := merge(c.files(), c.given, interval).Inputs(t.Region, int(min(interval, grid.MaxID)))
	if !t.Offers.IsZero() {
		clamped := map[int]grid.Curve{}
		for _, g := range plausible.Offered(t.Region.Gens, in) {
			if curve := t.Offers.Format3Clamp(g); g.InService && curve != nil {
				clamped[g.ID] = curve
			}
		}
		in = plausible.WithClamped(t.Region, in, clamped, t.Offers)
	}
	return bids.New(interval, bids.Mark{Dated: c.dateOf(interval), RegionFile: t.File}, in)
}

// format3BidOf is the bid that it would make of the contents.
func (s *Store) format3BidOf(interval uint64) *bids.Bid {
	file := s.notedFile()
	return s.format3Bid(Terms{Region: s.regionOf(&s.contents, file), File: file, Offers: s.offerLimits()}, interval)
}

// pendingFile, in the data folder, notes that a bid was made while a write was on its way. It is never synced.
const pendingFile = "inputs-pending"

type pending struct {
	Interval uint64
	Head     vault.Stamp // of the vault, with all that was confirmed when the interval opened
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
