package inputs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// Now and then nothing says what an input's number was meant for. To bid it would be a guess, and so would it be to
// pass it over. Its claim is then doubted: the operator is told at once, and the region sits out from the input's
// interval until that has been taken back or given again.

// A doubt is the last doubted input about a topic, up to some interval.
type doubt struct {
	key      string // of its claims
	interval uint64
	topic
	held  claim
	again string // names all that it may be meant for
}

func (d doubt) String() string {
	name := lists[d.List].name
	what, cure := fmt.Sprintf("the %s of interval %d", name, d.interval), "take them back"
	switch d.key {
	case filedClaimsKey:
		what, cure = what+" in "+name+".csv", "remove those rows"
	case standingClaimsKey:
		what, cure = "the "+name+" in region.json", "change them there"
	}
	return fmt.Sprintf("%s are for %v, and nothing shows whether they were given before or after a change of meaning; "+
		"%s, or give those figures anew for %s", what, d.topic, cure, d.again)
}

func isDoubted(s span) bool { return s.Standing == doubted }

// doubts lists those that no later input has settled by an interval.
func (c *contents) doubts(by uint64) []doubt { return c.unsettled(by, false) }

// unsettled is doubts, but may add those about a branch that wait only for a successor which has gone too.
// It may come back. Only the first and the last are known once they have gone.
func (c *contents) unsettled(by uint64, dormantToo bool) []doubt {
	keys := []string{standingClaimsKey, filedClaimsKey, givenClaimsKey} // within an interval, each overrules the last
	if !slices.ContainsFunc(keys, func(key string) bool { return slices.ContainsFunc(c.spans(key), isDoubted) }) {
		return nil
	}
	rank := func(key string, interval uint64) uint64 {
		return interval*uint64(len(keys)) + uint64(slices.Index(keys, key))
	}
	type figure struct {
		topic
		side int
	}
	last, settled := map[figure]doubt{}, map[figure]map[uint64]uint64{} // the highest rank, by answersBefore
	see := func(key string, interval uint64, t topic, sides [2]bool, held claim) {
		for side, stated := range sides {
			switch f := (figure{t, side}); {
			case !stated:
			case held.Standing != doubted:
				if settled[f] == nil {
					settled[f] = map[uint64]uint64{}
				}
				before := held.answersBefore(c.course)
				settled[f][before] = max(settled[f][before], rank(key, interval))
			case interval >= last[f].interval:
				last[f] = doubt{key, interval, t, held, ""}
			}
		}
	}
	for _, s := range c.spans(standingClaimsKey) {
		see(standingClaimsKey, 0, s.topic, [2]bool{true, true}, s.claim)
	}
	for _, key := range keys[1:] {
		held := c.claims(key)
		for e := range c.entries(key) {
			if e.interval > by {
				break
			}
			see(key, e.interval, e.topic, e.sides(), held.of(e.topic, e.interval))
		}
	}
	var open []doubt
	for f, d := range last {
		lacksAnswer := func(t topic) bool {
			toBeat := rank(d.key, d.interval)
			if d.held.Through != 0 && t != d.topic { // a successor's row need not overrule anything
				toBeat = rank(standingClaimsKey, d.interval)
			}
			for before, highest := range settled[figure{t, f.side}] {
				if d.held.Since < before && highest > toBeat {
					return false
				}
			}
			return true
		}
		// Nothing can be given for what the region no longer has, and nothing is bid for it.
		isOpen := func(t topic) bool { return lacksAnswer(t) && c.course.at(by).hasAll(t) }
		isGone := func(t topic) bool { return lists[t.List].noun == "branch" && !c.course.at(by).hasAll(t) }
		other := topic{d.List, d.held.Or}
		waits := isGone(d.topic) && d.held.Through != 0 && (lacksAnswer(other) || lacksAnswer(topic{d.List, [2]int{d.held.Through}}))
		meant := append([]topic{d.topic, other}, c.course.at(by).laterSuccessors(d.List, d.held)...)
		if slices.ContainsFunc(meant, isOpen) || dormantToo && waits {
			var names []string
			for i, t := range meant {
				if !isGone(t) && slices.Index(meant, t) == i {
					names = append(names, t.String())
				}
			}
			d.again = strings.Join(names, ", and for ")
			open = append(open, d)
		}
	}
	slices.SortFunc(open, func(a, b doubt) int {
		return cmp.Or(a.compare(b.topic), cmp.Compare(rank(a.key, a.interval), rank(b.key, b.interval)))
	})
	return slices.Compact(open)
}

// answersBefore is an interval. An input with this claim answers only the doubts that arose before that, since it is
// not for what has had its number from then on. A doubt that is not about successors has 0 for its own.
func (c claim) answersBefore(along *course) uint64 {
	switch {
	case c.Standing == lapsed:
		return max(c.Since, 1)
	case c.Standing == early && c.Version <= along.at(0).version: // what it is for never came
		return 1
	}
	return grid.MaxID
}

// sides says which of its two figures an entry states. Of those that can be doubted, only these two kinds may lack one.
func (e entry) sides() [2]bool {
	switch lists[e.List].name {
	case "reserves":
		return [2]bool{e.in.Reserves[e.at].MW != nil, e.in.Reserves[e.at].Price != nil}
	case "ratings":
		return [2]bool{e.in.Ratings[e.at].RateA != nil, e.in.Ratings[e.at].RateC != nil}
	}
	return [2]bool{true, true}
}

// doubtWarnings describes the doubts that keep the region out, or will, from an interval on.
func (s *Store) doubtWarnings(next uint64, named map[topic]bool) (all []string) {
	when := []uint64{next}
	for _, c := range slices.Concat(s.spans(givenClaimsKey), s.spans(filedClaimsKey)) {
		if isDoubted(c) {
			when = append(when, max(c.First, next), max(c.Last, next))
		}
	}
	slices.Sort(when)
	for _, n := range slices.Compact(when) {
		for _, d := range s.doubts(n) {
			if !named[d.topic] {
				named[d.topic] = true
				all = append(all, fmt.Sprintf("the region would sit out interval %d: %v", n, d))
			}
		}
		if len(all) > maxWarnings {
			break
		}
	}
	return all
}
