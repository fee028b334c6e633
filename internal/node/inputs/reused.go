package inputs

import (
	"encoding/json"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
)

// Files give reserve products and zones by number, and only the claims say what those stood for. A vault that is new,
// has gone back or has been emptied lacks them, and so does one that format 3's program wrote. If the pool has ever
// given a number another meaning, a figure under that number is then doubted, unless the folder has kept its claim.

// unclaimedKey names the lists whose files may have rows that are older than the vault's claims.
const unclaimedKey = "unclaimed"

var reserveLists = [...]string{"reserves", "obligations"}

func marketNumbering(r grid.ReserveRules) numbering { return numberingUnder(new(grid.Region), r) }

// markets are the numberings of products and zones that the region has had or is to have, oldest first.
type markets []*stage

func (o *Outlook) markets() (all markets) {
	for _, r := range o.Earlier {
		all = append(all, &stage{numbering: marketNumbering(r.Reserves), from: r.From})
	}
	for i, t := range slices.Concat([]Terms{o.Present}, o.Coming) {
		all = append(all, &stage{numbering: marketNumbering(t.Reserves), from: t.From, coming: i > 0})
	}
	for i := 1; i < len(all); i++ {
		all[i].before = all[i-1].numbering
	}
	return all
}

// reuse returns the claim of a figure of unknown age, and the market with which its number last changed its meaning.
// That is nil if it never has.
func (all markets) reuse(t topic, interval uint64) (claim, *stage) {
	begun := (&course{stages: all}).through(interval)
	for i, earlier := range slices.Backward(begun[:len(begun)-1]) {
		now := &stage{numbering: begun[len(begun)-1].numbering, before: earlier.numbering}
		if slices.ContainsFunc(t.subjects(), now.changesMeaningOf) {
			return claim{Standing: doubted, Now: now.renumber(t, earlier.meaningsOf(t)).IDs}, begun[i+1]
		}
	}
	return claim{}, nil
}

func (st *stage) changesMeaningOf(s subject) bool {
	was := st.before.of(s)
	return was != nil && (st.numbering.fateOf(s, was) != stays || st.hasMovedUp(s, was))
}

// haveReused reports whether any number has changed its meaning, or is to.
func (all markets) haveReused() bool {
	for _, st := range all[1:] {
		for noun, numbers := range st.before {
			for id := range numbers {
				if st.changesMeaningOf(subject{noun, id}) {
					return true
				}
			}
		}
	}
	return false
}

// unclaimFiles notes that the vault may know less of the files than an earlier one did.
func (s *Store) unclaimFiles() {
	if s.outlook.markets().haveReused() {
		s.note(unclaimedKey, reserveLists)
	}
}

func (c *contents) unclaimed() (names []string) {
	c.noted(unclaimedKey, &names)
	return names
}

// claimUnclaimed gives their claims to the rows that next has from such files.
func (s *Store) claimUnclaimed(next *contents) {
	names := s.unclaimed()
	if names == nil {
		return
	}
	var spans []span
	known := json.Unmarshal([]byte(s.recalled.Rows), &spans) == nil && s.recalled.Market == s.marketNote()
	kept, all := byTopic(spans), s.outlook.markets()
	next.reclaim(filedClaimsKey, func(e entry, held claim) claim {
		name := lists[e.List].name
		if !slices.Contains(names, name) || e.isAmong(s.filed[e.interval].Inputs) {
			return held
		}
		if known && s.recalled.Files[slices.Index(reserveLists[:], name)] == next.sources[name].Digest {
			return kept.of(e.topic, e.interval)
		}
		if is, change := all.reuse(e.topic, e.interval); change != nil {
			return is
		}
		return held
	})
}

// noteClaimed is for files that have been taken. Any that were passed over are still to come.
func (c *contents) noteClaimed(f Files) {
	left := slices.DeleteFunc(c.unclaimed(), func(name string) bool {
		return !slices.Contains(f.PassedOver, name) && !c.sources[name].Partial
	})
	c.forget(unclaimedKey)
	if len(left) > 0 {
		c.note(unclaimedKey, left)
	}
}

// doubtEarlierPlans is for the inputs under a key that format 3's program took. A plan that lies beyond a scheduled
// change is doubted, unless the vault's history shows that it was given once that was in force.
func (s *Store) doubtEarlierPlans(key, prefix string) {
	all := s.outlook.markets()
	if !all.haveReused() {
		return
	}
	before := map[*stage]map[string][]byte{}
	s.reclaim(key, func(e entry, held claim) claim {
		is, change := all.reuse(e.topic, e.interval)
		switch {
		case change == nil || e.interval <= s.past() || change.from == 0:
			return held
		case change.coming || change.from > s.passed:
			return is
		}
		if _, read := before[change]; !read {
			before[change] = s.archive.mapBefore(change.from)
		}
		var then packed
		encoded := before[change][keyOf(prefix, e.interval)+"/"+lists[e.List].name]
		if then.add(e.List, encoded) == nil && e.isAmong(then.Inputs) {
			return is
		}
		return held
	})
}

func (s *Store) marketNote() string {
	text, _ := json.Marshal(marketNumbering(s.outlook.Present.Reserves)) // it has only names and whole numbers
	return string(text)
}

// ReserveClaims are those of the present files, for their folder to keep. It reports false unless the store is current.
func (s *Store) ReserveClaims() (folder.ReserveClaims, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := basis{state: s.state, outlook: s.outlook, hold: s.book.hold, made: s.book.made}
	if s.state == current && now != s.claimsBasis { // the agent asks at every step
		s.claimsBasis, s.claimsToKeep = now, s.reserveClaims()
	}
	return s.claimsToKeep, s.state == current && !s.isTentative()
}

func (s *Store) reserveClaims() (c folder.ReserveClaims) {
	if s.notes[standingClaimsKey] == nil && !s.outlook.markets().haveReused() {
		return c
	}
	c = folder.ReserveClaims{File: s.notedFile(), Note: string(s.notes[standingClaimsKey]), Market: s.marketNote()}
	for i, name := range reserveLists {
		if source := s.sources[name]; source.HasAllOf(source.Digest) {
			c.Files[i] = source.Digest
		}
	}
	rows, _ := json.Marshal(slices.DeleteFunc(s.spans(filedClaimsKey), func(c span) bool {
		return !slices.Contains(reserveLists[:], lists[c.List].name)
	}))
	c.Rows = string(rows)
	return c
}

// RecallReserveClaims gives a new vault the folder's, as far as they are for the present files and market.
// It must come before CaughtUp.
func (s *Store) RecallReserveClaims(c folder.ReserveClaims) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.setup().Generation > 0 || s.state != unchecked {
		return
	}
	s.recalled = c
	s.unclaimFiles()
	if c.File == s.outlook.Present.File && c.Market == s.marketNote() {
		if c.Note != "" {
			s.notes = with(s.notes, standingClaimsKey, []byte(c.Note))
		}
		return
	}
	var spans []span
	all := s.outlook.markets()
	for _, e := range entriesOf(0, standingFigures(s.base)) {
		if is, change := all.reuse(e.topic, 0); change != nil {
			spans = append(spans, span{topic: e.topic, claim: is})
		}
	}
	if spans != nil {
		s.note(standingClaimsKey, spans)
	}
}
