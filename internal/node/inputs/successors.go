package inputs

import (
	"cmp"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A branch with no name that goes as another comes between the same buses may only have got another number.
// So its inputs are doubted, unless it comes to the same whether they are bid or not.

// successorsOf lists, in order, the branches that a stage has anew in the place of one with no name.
func (st *stage) successorsOf(s subject, was *meaning) (ids []int) {
	if s.noun != "branch" || was == nil || was.Name != "" {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(st.numbering[s.noun])) {
		isThere := func(n numbering) bool { m := n[s.noun][id]; return m != nil && slices.Equal(m.At, was.At) }
		if isThere(st.numbering) && !isThere(st.before) {
			ids = append(ids, id)
		}
	}
	return ids
}

// clearIdleDoubts is for claims that have just been advanced along a course, to a file. It lets a branch's past inputs
// go with it if they leave its successors as that file has them, and its plans too if none of those changes anything.
func (c *contents) clearIdleDoubts(along *course, file *grid.Region) {
	present, keys := along.at(0), []string{filedClaimsKey, givenClaimsKey} // within an interval, the second overrules
	successors := map[topic][]int{}
	for _, s := range slices.Concat(c.spans(keys[0]), c.spans(keys[1])) {
		if of := s.subjects()[0]; isDoubted(s) && present.of(of) == nil {
			if ids := present.successorsOf(of, along.noted.of(of)); ids != nil {
				successors[s.topic] = ids
			}
		}
	}
	if len(successors) == 0 {
		return
	}
	isNewDoubt := func(e entry, held claim) bool {
		return held.Standing == doubted && successors[e.topic] != nil && held.Or[0] == successors[e.topic][0]
	}
	inputs := map[topic][]entry{}
	for _, key := range keys {
		held := c.claims(key)
		for e := range c.entries(key) {
			if isNewDoubt(e, held.of(e.topic, e.interval)) {
				inputs[e.topic] = append(inputs[e.topic], e)
			}
		}
	}
	idleThrough := map[topic]uint64{}
	for t, all := range inputs {
		slices.SortStableFunc(all, func(a, b entry) int { return cmp.Compare(a.interval, b.interval) })
		idleThrough[t] = grid.MaxID
		for _, id := range successors[t] {
			idleThrough[t] = min(idleThrough[t], lastIdle(all, *file.Branch(id), present.from))
		}
	}
	for _, key := range keys {
		c.reclaim(key, func(e entry, held claim) claim {
			if isNewDoubt(e, held) && e.interval <= idleThrough[e.topic] {
				return claim{Standing: away, For: along.noted.meaningsOf(e.topic)}
			}
			return held
		})
	}
}

// retireAnswered has the requests up to an interval go with their branch, which may come back, if its successors
// no longer wait for an answer about them.
func (c *contents) retireAnswered(open []doubt, by uint64) {
	if !slices.ContainsFunc(c.spans(givenClaimsKey), func(s span) bool { return s.Through != 0 }) {
		return
	}
	c.reclaim(givenClaimsKey, func(e entry, held claim) claim {
		isOpen := func(d doubt) bool { return d.topic == e.topic && d.interval == e.interval }
		if held.Through == 0 || e.interval > by || c.course.at(by).hasAll(e.topic) || slices.ContainsFunc(open, isOpen) {
			return held
		}
		return claim{Standing: away, For: held.For}
	})
}

// laterSuccessors lists, in order, the branches but the first that a doubted input may be for, as a stage has them.
func (st *stage) laterSuccessors(list int, held claim) (all []topic) {
	if held.Through <= held.Or[0] {
		return nil
	}
	for id, m := range st.numbering["branch"] {
		if held.Or[0] < id && id <= held.Through && m != nil && slices.Equal(m.At, held.For[0].At) {
			all = append(all, topic{list, [2]int{id}})
		}
	}
	slices.SortFunc(all, topic.compare)
	return all
}

// lastIdle is 0 if some outages or ratings, in order, would change a branch in its first interval. It is that interval
// if they would only later, and the last of all if they never would.
func lastIdle(inputs []entry, filed grid.Branch, first uint64) uint64 {
	b := filed
	for i, e := range inputs {
		if lists[e.List].name == "outages" {
			b.InService = e.in.Outages[e.at].InService
		} else {
			r := e.in.Ratings[e.at]
			b.LimitMW, b.EmergencyMW = *cmp.Or(r.RateA, &b.LimitMW), *cmp.Or(r.RateC, &b.EmergencyMW)
		}
		switch isOverruled := i+1 < len(inputs) && inputs[i+1].interval <= max(first, e.interval); {
		case isOverruled || b == filed:
		case e.interval <= first:
			return 0
		default:
			return first
		}
	}
	return grid.MaxID
}
