package inputs

import (
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/inputs/bids"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// An interval may have several bids, since an amendment starts it over. Any of them may have been sealed.
// So none is dropped until the outcome's commitment has picked one.

const (
	rivalPrefix = "rival/" // rival/N has the interval's other bids, whole
	savedPrefix = "saved/" // saved/N is the commitment that the interval was saved with, if bid/N is lost
	// presumed/N says that bid/N was made from the inputs, after a run that may or may not have bid it.
	presumedPrefix = "presumed/"
)

// bidsIn lists those of an interval whose lists are known.
func (c *contents) bidsIn(interval uint64) (all bids.Rivals) {
	if stored := c.notes[keyOf(rivalPrefix, interval)]; stored != nil && wire.DecodeOwn(stored, &all) != nil {
		all = nil
	}
	all = slices.DeleteFunc(all, func(b *bids.Bid) bool { return b.DecodeLists() != nil })
	if b := c.bids[interval]; b != nil && !b.Lost {
		all = slices.Insert(all, 0, b)
	}
	return all
}

func (c *contents) setRivals(interval uint64, r bids.Rivals) {
	if key := keyOf(rivalPrefix, interval); len(r) > 0 {
		c.notes = with(c.notes, key, wire.Encode(&r))
	} else {
		c.forget(key)
	}
}

// keepRivalsFiles sees that a write drops no version of region.json that a rival was made on.
func (s *Store) keepRivalsFiles() {
	written := contents{notes: s.book.stored}
	for _, b := range slices.Concat(s.bidsIn(s.saved.Covered), s.bidsIn(s.committed+1)) {
		if s.notes[pieceKey(b.RegionFile, 0)] != nil {
			continue
		}
		if text, err := written.network(b.RegionFile); err == nil {
			s.keepNetwork(Terms{File: b.RegionFile, Text: text})
		}
	}
}

// savedWith is the commitment that an interval was saved with, if its bid is lost. Otherwise it is zero.
func (c *contents) savedWith(interval uint64) (commitment pool.Hash) {
	copy(commitment[:], c.notes[keyOf(savedPrefix, interval)])
	return commitment
}

// settle is for a saved part that has been matched with its bid, or whose bid is known to be lost.
func (s *Store) settle() {
	n, commitment := s.saved.Covered, s.saved.Commitment
	s.setRivals(n, nil)
	if s.bids[n].Lost && !commitment.IsZero() { // a backup may yet bring it back
		s.notes = with(s.notes, keyOf(savedPrefix, n), commitment[:])
	}
}

// dropBidNotes leaves to the vault's history what is noted of the bids that have been pruned.
func (c *contents) dropBidNotes() {
	c.notes = maps.Clone(c.notes)
	maps.DeleteFunc(c.notes, func(key string, _ []byte) bool {
		prefix, n, _ := splitKey(key)
		ofBid := slices.Contains([]string{rivalPrefix, savedPrefix, saltPrefix, presumedPrefix}, prefix)
		return ofBid && n <= c.Pruned && c.bids[n] == nil
	})
}

// presumeBid keeps as a rival the bid that an earlier run may have sealed and not written down.
// It must come before this run's file, limits and rows change what the vault would bid.
func (s *Store) presumeBid() {
	open := s.committed + 1
	if s.notedFile().IsZero() || s.bids[open] != nil || s.awaitsDemand(open) {
		return
	}
	if !s.onDemand() && open > s.lastInDoubt() {
		return
	}
	if s.afterFormat3() {
		s.addRival(s.format3BidOf(open))
	}
	s.addRival(s.presumed(open))
}

func (c *contents) addRival(b *bids.Bid) {
	c.setRivals(b.Interval, append(slices.DeleteFunc(c.bidsIn(b.Interval), b.SameAs), b))
}

func (s *Store) presumed(interval uint64) *bids.Bid {
	b := s.bidOf(s.regionOf(&s.contents, s.notedFile()), interval)
	s.salt(b)
	// A vault does not say that its last change was confirmed. But that came before the opening, or it would have the bid.
	if s.markedCount().Opened < interval {
		b.Salting = s.sealer().SaltingFor(b, s.count().Made, bids.Silent)
	}
	return b
}

// settleUnseen is for a region that an amendment has made undispatched while its agent was away. No part will ever show
// the agent its last commitment. So it keeps the likeliest bid, and says so to whoever reads that: see Interval.Inferred.
func (s *Store) settleUnseen() {
	last := s.lastBid()
	if last.Interval == 0 || last.Interval >= s.committed {
		return
	}
	// Had a bid on the new equipment been saved, the region would be held at that.
	all := s.bidsIn(last.Interval)
	if i := slices.IndexFunc(all, func(b *bids.Bid) bool { return b.RegionFile != last.RegionFile }); i >= 0 {
		s.keep(all[i])
		onOtherFile := func(b *bids.Bid) bool { return b.RegionFile != all[i].RegionFile }
		s.setRivals(last.Interval, slices.DeleteFunc(s.bidsIn(last.Interval)[1:], onOtherFile))
		return
	}
	wasTakingPart := last.Interval == s.Past && last.RegionFile == s.notedFile() && !last.RegionFile.IsZero()
	if s.state == unchecked && wasTakingPart && s.loss().Restated == nil && !s.awaitsDemand(last.Interval+1) {
		s.keep(s.presumed(last.Interval + 1))
		s.note(keyOf(presumedPrefix, last.Interval+1), true)
	}
}

// infers reports whether an interval's bid, if that has an outcome, has never been held to it.
func (c *contents) infers(interval uint64) bool {
	return c.notes[keyOf(rivalPrefix, interval)] != nil || c.notes[keyOf(presumedPrefix, interval)] != nil
}

// findSaved returns the bid of the region's last saved part, if some contents have it or can make it again.
// They can if a run died before it wrote its bid down, since it wrote nothing later either.
func (s *Store) findSaved(c *contents) *bids.Bid {
	n := s.saved.Covered
	if b := s.opener(s.saved.Commitment, c, c.bidsIn(n)...); b != nil {
		return b
	}
	// That run may have bid under a roster which these contents had not heard of, or have since left behind.
	files := appendNew([]pool.Hash{c.notedFile()}, c.setup().Files...)
	for _, t := range s.outlook.terms() {
		files = appendNew(files, t.File)
	}
	limits := []grid.OfferLimits{c.offerLimits(), s.saved.Offers, s.outlook.Present.Offers}
	limits = slices.CompactFunc(limits, grid.OfferLimits.Equal)
	for _, file := range files {
		t := Terms{Region: s.regionOf(c, file), File: file}
		for _, t.Offers = range limits {
			if b := s.opener(s.saved.Commitment, c, c.bidUnder(t, n)); b != nil {
				return b
			}
			if b := s.opener(s.saved.Commitment, c, c.format3Bid(t, n)); b != nil {
				return b
			}
		}
	}
	return nil
}

// opener returns the one among some bids of the contents that opens a commitment, or nil.
func (s *Store) opener(commitment pool.Hash, c *contents, bids ...*bids.Bid) *bids.Bid {
	for _, b := range bids {
		if found := s.sealer().SaltedFor(commitment, b, c.count().Made); found != nil {
			return found
		}
	}
	return nil
}
