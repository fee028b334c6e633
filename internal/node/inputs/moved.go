package inputs

import (
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A reserve product's number is its place in the pool's list, and so is a zone's. To drop one moves all that follow it.
// No region can keep the old numbers, and all would sit out together, so their inputs go with what they were given for.

// numbersNow returns an input's topic under the numbers that it has come to have.
func (c claim) numbersNow(t topic) topic {
	if c.Now != [2]int{} {
		t.IDs = c.Now
	}
	return t
}

// after returns what a stage makes of the claim of an input for an interval.
func (c claim) after(st *stage, t topic, interval uint64) claim {
	if c.Standing == lapsed || c.Standing == doubted || st.version < c.Version {
		return c
	}
	now := st.renumber(c.numbersNow(t), c.For)
	if c.Standing == moved || c.Standing == renamed {
		c.Standing = counts
	}
	c = c.afterInPlace(st, now, interval)
	if c.Standing == doubted {
		return c
	}
	c.Now = [2]int{}
	if now == t || c.Standing == lapsed {
		return c
	}
	c.Now = now.IDs
	if c.Standing == counts {
		c.Standing = moved
	}
	return c
}

// renumber gives a topic the numbers to which a stage has moved its product and its zone.
func (st *stage) renumber(t topic, was [2]*meaning) topic {
	for i, s := range t.subjects() {
		if !s.isMarkets() || was[i] == nil || was[i].isCalledAs(st.of(s)) {
			continue
		}
		for id := 1; id <= len(st.numbering[s.noun]); id++ {
			isItsDouble := was[i].isCalledAs(st.before[s.noun][id]) && was[i].isCalledAs(st.before.of(s))
			if was[i].isCalledAs(st.numbering[s.noun][id]) && !isItsDouble {
				t.IDs[i] = id
				break
			}
		}
	}
	return t
}

// asClaimed returns those of some inputs that count, under the numbers that they have come to have.
func asClaimed(in grid.Inputs, claimOf func(topic) claim) grid.Inputs {
	all := sift(in, func(t topic) bool { return claimOf(t).Standing == counts })
	var others grid.Inputs
	for _, e := range entriesOf(0, ofReserves(in)) {
		if c := claimOf(e.topic); c.Standing == moved {
			e.appendAs(&others, c.Now)
		}
	}
	// Within an interval the last entry counts, and one that was given under the new numbers is the newer.
	if countEntries(others) > 0 {
		all.Reserves = append(others.Reserves, all.Reserves...)
		all.Obligations = append(others.Obligations, all.Obligations...)
	}
	return all
}

func ofReserves(in grid.Inputs) grid.Inputs {
	return grid.Inputs{Reserves: in.Reserves, Obligations: in.Obligations}
}

func (e entry) isObligation() bool { return lists[e.List].name == "obligations" }

// appendAs adds an offer of reserve, or an obligation, to some inputs under other numbers.
func (e entry) appendAs(to *grid.Inputs, ids [2]int) {
	if e.isObligation() {
		o := e.in.Obligations[e.at]
		o.Zone, o.Product = ids[0], ids[1]
		to.Obligations = append(to.Obligations, o)
		return
	}
	o := e.in.Reserves[e.at]
	o.Product = ids[1]
	to.Reserves = append(to.Reserves, o)
}

// withoutSpentMoves drops the inputs that have moved, and that later ones overrule. It is to be given the intervals
// from the newest back, and notes in overruled the topics of which they state every figure.
func withoutSpentMoves(in grid.Inputs, claimOf func(topic) claim, overruled map[topic]bool) grid.Inputs {
	left := sift(in, func(t topic) bool { return claimOf(t).Standing != moved || !overruled[claimOf(t).numbersNow(t)] })
	for _, e := range entriesOf(0, ofReserves(in)) {
		c := claimOf(e.topic)
		whole := e.isObligation() || in.Reserves[e.at].MW != nil && in.Reserves[e.at].Price != nil
		if whole && slices.Contains([]standing{counts, moved}, c.Standing) {
			overruled[c.numbersNow(e.topic)] = true
		}
	}
	return left
}

// asToBeSent returns an interval's requests with the numbers under which they could be sent again.
func (s *Store) asToBeSent(held claims, interval uint64) grid.Inputs {
	in, stages := s.given[interval].Inputs, s.course.through(max(interval, s.past()+1))
	claimOf := func(t topic) claim { return s.course.follow(stages, held.of(t, interval), t, interval) }
	hasMoved := func(e entry) bool { return claimOf(e.topic).Standing == moved }
	if !slices.ContainsFunc(entriesOf(0, ofReserves(in)), hasMoved) {
		return in
	}
	var all grid.Inputs
	taken := map[topic]bool{}
	for _, turn := range []standing{counts, renamed, moved, early, misread, away} { // the first to a number keeps it
		for _, e := range entriesOf(0, ofReserves(in)) {
			if c := claimOf(e.topic); c.Standing == turn && !taken[c.numbersNow(e.topic)] {
				taken[c.numbersNow(e.topic)] = true
				e.appendAs(&all, c.numbersNow(e.topic).IDs)
			}
		}
	}
	in.Reserves = append(in.Reserves[:0:0], all.Reserves...) // a list that is stated stays so
	in.Obligations = append(in.Obligations[:0:0], all.Obligations...)
	return in
}
