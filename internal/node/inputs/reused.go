package inputs

import (
	"encoding/json"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
)

// Inputs give reserve products and zones by their places in the pool's lists, so no amendment that this program
// consents to gives such a number another meaning. Format 3's program did. No figure follows its product then, since
// nothing shows whether a file has been renumbered. It is doubted, and so is any of unknown age under such a number:
// a vault that is new, has gone back or has been emptied lacks the claims, as does one that format 3's program wrote.

// CheckReserveNumbers fails if the next of a pool's rules would change what a number has meant in any of the earlier.
func CheckReserveNumbers(earlier []grid.ReserveRules, next grid.ReserveRules) error {
	st := &stage{numbering: marketNumbering(next), before: numbering{}}
	for _, r := range earlier {
		for noun, numbers := range marketNumbering(r) {
			for id, m := range numbers {
				st.before.add(noun, id, *m)
			}
		}
	}
	newest := marketNumbering(earlier[len(earlier)-1])
	for _, noun := range []string{"product", "zone"} {
		for id := 1; id <= len(st.numbering[noun]); id++ {
			if s := (subject{noun, id}); !st.of(s).isCalledAs(newest.of(s)) && st.changesMeaningOf(s) {
				return fmt.Errorf("reserve %v would stand for another %s than it has, and every region's inputs go by that number: "+
					"keep each in its place, even one that nobody is to owe any more, and add new ones after all of those", s, noun)
			}
		}
	}
	return nil
}

// renumber gives a topic the numbers to which a stage has moved its product and its zone.
func (st *stage) renumber(t topic, was [2]*meaning) topic {
	for i, s := range t.subjects() {
		t.IDs[i] = st.movedTo(s, was[i])
	}
	return t
}

func (st *stage) movedTo(s subject, was *meaning) int {
	if !s.isMarkets() || was == nil || was.isCalledAs(st.of(s)) {
		return s.id
	}
	for id := 1; id <= len(st.numbering[s.noun]); id++ {
		isItsDouble := was.isCalledAs(st.before[s.noun][id]) && was.isCalledAs(st.before.of(s))
		if was.isCalledAs(st.numbering[s.noun][id]) && !isItsDouble {
			return id
		}
	}
	return s.id
}

// movesOnto reports whether a stage gives the number of a topic's product or zone to one that had another number.
func (st *stage) movesOnto(t topic, was [2]*meaning) bool {
	for i, s := range t.subjects() {
		if s.isMarkets() && was[i] != nil && st.of(s) != nil && st.hasMovedUp(s, was[i]) {
			return true
		}
	}
	return false
}

// unclaimedKey names the lists whose files may have rows that are older than the vault's claims.
const unclaimedKey = "unclaimed"

var reserveLists = [...]string{"reserves", "obligations"}

func marketNumbering(r grid.ReserveRules) numbering { return numberingUnder(new(grid.Region), r) }

// markets are the numberings of products and zones that the region has had or is to have, oldest first.
type markets []*stage

func (o *Outlook) markets() (all markets) {
	for _, r := range o.Earlier {
		all = append(all, &stage{numbering: marketNumbering(r.Reserves), version: r.Version, from: r.From})
	}
	for i, t := range slices.Concat([]Terms{o.Present}, o.Coming) {
		all = append(all, &stage{numbering: marketNumbering(t.Reserves), version: t.Version, from: t.From, coming: i > 0})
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
	newest := begun[len(begun)-1].numbering
	next := [2]numbering{newest, newest} // by subject: the first since the earlier one to have it
	for i, earlier := range slices.Backward(begun[:len(begun)-1]) {
		for at, s := range t.subjects() {
			if step := (&stage{numbering: next[at], before: earlier.numbering}); step.changesMeaningOf(s) {
				now := &stage{numbering: newest, before: earlier.numbering}
				return claim{Standing: doubted, Or: now.renumber(t, earlier.meaningsOf(t)).IDs}, begun[i+1]
			}
			if earlier.of(s) != nil {
				next[at] = earlier.numbering
			}
		}
	}
	return claim{}, nil
}

func (st *stage) changesMeaningOf(s subject) bool {
	was := st.before.of(s)
	return was != nil && (st.numbering.fateOf(s, was) != stays || st.hasMovedUp(s, was) || st.movedTo(s, was) != s.id)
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
func (s *Store) claimUnclaimed(next *contents, f Files) {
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
		if before, seen := f.Before[name]; seen && !e.isAmong(before[int(e.interval)]) { // it has been written since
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

// unclaimUnread is for a refit from a numbering. Rows that it has yet to read may be from before a change of meaning.
// So may those that it reads again, under their units' new numbers.
func (s *Store) unclaimUnread(was numbering) {
	noted := numbering{"product": was["product"], "zone": was["zone"]}
	changed := markets{nil, {numbering: marketNumbering(s.outlook.Present.Reserves), before: noted}}.haveReused()
	isSetAside := func(c span) bool { return lists[c.List].name == "reserves" && (isDoubted(c) || c.Standing == lapsed) }
	if changed && (s.state == unchecked || s.folder.problem != nil) ||
		s.notedFile() != s.outlook.Present.File && slices.ContainsFunc(s.spans(filedClaimsKey), isSetAside) {
		s.unclaimFiles()
	}
}

// hasBidUnder reports whether an earlier run is known to have bid under a market. Its operator has then seen to what
// was in force, since format 3's program read every number as it stood.
func (s *Store) hasBidUnder(market *stage) bool {
	if market.from > 0 {
		return market.from <= s.saved.Covered
	}
	return s.saved.Covered == s.committed && market.version <= s.saved.Version
}

// doubtStanding doubts the figures of the region's file whose numbers have changed their meaning, unless that is known of.
func (s *Store) doubtStanding(isKnown func(change *stage) bool) {
	var spans []span
	all := s.outlook.markets()
	for _, e := range entriesOf(0, standingFigures(s.base)) {
		if is, change := all.reuse(e.topic, 0); change != nil && !isKnown(change) {
			spans = append(spans, span{topic: e.topic, claim: is})
		}
	}
	if spans != nil {
		s.note(standingClaimsKey, spans)
	}
}

// doubtEarlierPlans is for the inputs under a key that format 3's program took, under a number that has changed its
// meaning. A plan is doubted unless the vault's history shows that it was given once the change was in force.
func (s *Store) doubtEarlierPlans(key, prefix string) {
	all := s.outlook.markets()
	if !all.haveReused() {
		return
	}
	before := map[*stage]map[string][]byte{}
	s.reclaim(key, func(e entry, held claim) claim {
		is, change := all.reuse(e.topic, e.interval)
		switch {
		case change == nil:
			return held
		case !s.hasBidUnder(change):
			return is
		case e.interval <= s.past():
			return held
		case change.from == 0:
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
	s.doubtStanding(func(*stage) bool { return false })
}
