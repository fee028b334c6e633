package inputs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

const (
	meaningsKey = "meanings" // the numbering of the last enrolled file, and of its market
	fittingKey  = "fitting"
	// numberingKey is where earlier programs noted the generators and branches, even those that had left.
	// They did so at every start, so it shows that one has run.
	numberingKey = "numbering"
)

// A fitting says when the claims were last brought up to date.
type fitting struct {
	Version int `json:"version"` // of the roster that the noted numbering is from
	// File is the region's file then. If the vault names another, an earlier program has run since.
	File pool.Hash `json:"file"`
}

// refit brings the claims up to the present roster and file, or says why the inputs do not fit those.
// The store must then not keep its contents.
func (s *Store) refit() error {
	if err := s.checkUnnamedModel(); err != nil {
		return err
	}
	was, present := s.notedNumbering(), s.outlook.Present
	s.unclaimUnread(was)
	missed, next := s.missedRosters(), s.contents
	s.course = s.courseFrom(s.regionOf(&s.contents, s.notedFile()), was, missed)
	if err := cmp.Or(next.advance(s.course, givenClaimsKey), next.advance(s.course, filedClaimsKey)); err != nil {
		return err
	}
	next.doubtSuccessions(s.contents, s.course, present.Region)
	now := fitting{Version: present.Version}
	if s.isTentative() {
		s.noted(fittingKey, &now)
	} else {
		next.forget(standingClaimsKey)
		if standing := s.standingClaims(present.Region, 0); standing != nil {
			next.note(standingClaimsKey, standing)
		}
		s.contents = next
		s.course = s.courseFrom(present.Region, numberingUnder(present.Region, present.Reserves), nil)
	}
	now.File = present.File
	s.note(fittingKey, now)
	s.note(meaningsKey, s.course.noted)
	s.note(outsideKey, gatewaysOf(s.base))
	s.checkTakeover(was, missed)
	return nil
}

// isTentative reports whether the region's file may yet give way to the last one, and so must leave no mark.
// It may not be enrolled, or this run may have yet to hear of an amendment that an earlier one followed.
func (s *Store) isTentative() bool {
	var last fitting
	s.noted(fittingKey, &last)
	return s.outlook.Present.StandIn || s.outlook.Present.Version < last.Version
}

// advance takes the claims under a key through the stages that have begun. An input whose number has come to stand for
// something else can neither be bid nor be passed over, so that is an error.
func (c *contents) advance(along *course, key string) (err error) {
	if along.isSteady() && c.notes[key] == nil {
		return nil
	}
	stages := along.through(0)
	present := stages[len(stages)-1]
	c.reclaim(key, func(e entry, held claim) claim {
		is, name := along.follow(key, stages, held, e.topic, e.interval), lists[e.List].name
		if is.Standing != misread || held.Standing == misread {
			return is
		}
		_, of := present.fateOf(e.topic, is.For)
		of = cmp.Or(of, e.subjects()[0])
		switch source := c.sources[name]; {
		case key == givenClaimsKey && of.noun == "bus" && givesWay(e.in.Loads[e.at], is.For[0], present):
			is = is.lapsingAt(present)
		case key == filedClaimsKey && source.names(of):
			source.Unread = true
			c.sources = with(c.sources, name, source)
		case err == nil:
			err = errMisread(key, e, of, present)
		}
		return is
	})
	return err
}

// names reports whether a file gives one of its subjects only by name, so that reading it again puts the number right.
func (f Source) names(s subject) bool {
	return (s.noun == "generator" || s.noun == "branch") && !slices.Contains(f.Numbered, s.id)
}

func errMisread(key string, e entry, of subject, present *stage) error {
	name := lists[e.List].name
	where := fmt.Sprint("of interval ", e.interval)
	if key == filedClaimsKey {
		where += " in " + name + ".csv"
	}
	why, cure := "but that number no longer stands for the same thing", "keep the old numbers, or "+discardAdvice
	if of.noun == "bus" {
		why, cure = "a gateway, but the model of the networks outside the pool has changed since", discardAdvice
	}
	if present.standIn {
		cure = "the pool has not enrolled the region's file, so put the old region.json back until the amendment is " +
			"made, or if it has been, give this folder the new pool.json with 'tieline pool confirm'"
	}
	return fmt.Errorf("the agent holds %s %s for %v, %s: %s", name, where, of, why, cure)
}

// notedNumbering returns what the numbers of the inputs that count stand for.
// An earlier program has noted no claims, so they are worked out here from what it did note.
func (s *Store) notedNumbering() (noted numbering) {
	var last fitting
	fitted := s.noted(fittingKey, &last) && last.File == s.notedFile()
	if fitted && s.notes[numberingKey] == nil && s.noted(meaningsKey, &noted) {
		return noted
	}
	var everHad numbering
	s.noted(numberingKey, &everHad)
	for _, m := range everHad["generator"] {
		m.At = slices.DeleteFunc(m.At, func(bus int) bool { return bus == 0 }) // that note gives everything two buses
	}
	noted, lastBid := s.earlierNumbering(everHad), s.lastBid().interval
	then, ahead := &stage{numbering: noted}, s.courseFrom(s.regionOf(&s.contents, s.notedFile()), noted, nil)
	heardOf := s.setup().Files
	claimOf := func(e entry, held claim) claim {
		fate, of := then.fateOf(e.topic, [2]*meaning{})
		product := lists[e.List].nouns[len(lists[e.List].nouns)-1] == "product"
		dropped := product && len(noted["product"]) > 0 && noted["product"][e.IDs[1]] == nil
		neverHad := everHad[of.noun] != nil && everHad.of(of) == nil
		switch {
		case held.Standing != counts:
			return held
		case fate == stays && !dropped:
			if t := s.outlook.At(e.interval); t.isScheduledBy(e.interval) && slices.Contains(heardOf, t.File) {
				return ahead.earlierClaim(e.topic, e.interval)
			}
			return held
		case neverHad, e.interval > lastBid && everHad.of(of) == nil:
			return claim{Standing: early}
		}
		return claim{Standing: away, For: everHad.meaningsOf(e.topic)}
	}
	s.reclaim(givenClaimsKey, claimOf)
	s.reclaim(filedClaimsKey, claimOf)
	if s.setup().Generation > 0 { // or else the vault is new
		s.doubtStanding(s.hasBidUnder)
	}
	s.doubtEarlierPlans(givenClaimsKey, givenPrefix)
	s.doubtEarlierPlans(filedClaimsKey, filedPrefix)
	s.forget(numberingKey)
	s.forget(fittingKey)
	return noted
}

func (t Terms) isScheduledBy(interval uint64) bool { return 0 < t.From && t.From <= interval }

// earlierClaim is that of an input which an earlier program took for an interval under a scheduled amendment.
// Nothing says whether the input or the amendment came first, so it is for what that program would have bid it for.
// It stays with today's equipment if that program would have sat out, or if the equipment only gets another number.
func (c *course) earlierClaim(t topic, interval uint64) claim {
	begun := c.through(interval)
	if !c.touches(t) || !begun[len(begun)-1].has(t) {
		return claim{}
	}
	for _, st := range begun {
		for _, s := range t.subjects() {
			switch fate := st.numbering.fateOf(s, c.noted.of(s)); {
			case s.isMarkets():
			case fate == renumbered, st.shifted[s]:
				return claim{}
			case s.noun == "link", s.noun == "interface":
			case fate != stays, st.hasMovedUp(s, c.noted.of(s)):
				return claim{}
			}
		}
	}
	return c.newClaim(t, interval)
}

// earlierNumbering is that of the file on which an earlier program last ran. To a new store it is the present one.
func (s *Store) earlierNumbering(everHad numbering) numbering {
	market := s.outlook.Present.Reserves
	text, _ := s.network(s.notedFile()) // one that the vault lacks does not parse
	if v, err := folder.ParseRegionVersion(text); err == nil {
		return numberingUnder(v.Region, market)
	}
	// Before format 3 the file was not kept, but only these notes of it.
	n := numberingUnder(s.base, market)
	for noun, numbers := range everHad {
		n[noun] = maps.Clone(numbers)
	}
	if model := new(gateways); s.noted(outsideKey, model) {
		for bus := range n["bus"] {
			n.add("bus", bus, model.meaningOf(bus))
		}
	}
	if held := new(holdings); s.noted(equipmentKey, held) {
		listed := map[string][]int{"bus": held.Buses, "generator": held.Gens}
		if held.Branches != nil {
			listed["branch"] = held.Branches
		}
		for noun, ids := range listed {
			maps.DeleteFunc(n[noun], func(id int, _ *meaning) bool { return !has(ids, id) })
		}
	}
	return n
}
