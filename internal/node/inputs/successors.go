package inputs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A branch with no name that goes as another comes between the same buses may only have got another number.
// Nothing then says what the older inputs in that place are for: those of the one that goes, those that the one that
// comes had in an earlier life, and those that are still in doubt there. All of them are doubted for each successor,
// unless it comes to the same whether they are bid or not.

// A succession is the step from the branches that the vault had noted to the present ones, over any missed rosters.
type succession struct {
	noted, present *stage
	stages         []*stage         // of the whole course
	came, went     map[string][]int // by place, in order
	open           []doubt          // that had no answer by then
}

func placeOf(branch *meaning) string {
	if branch == nil {
		return ""
	}
	return fmt.Sprint(branch.At)
}

// successionOf is for contents that have yet to be advanced along a course.
func successionOf(c contents, along *course) succession {
	s := succession{&stage{numbering: along.noted, version: along.stages[0].version - 1}, along.at(0), along.stages, map[string][]int{}, map[string][]int{}, nil}
	was, is := s.noted.numbering["branch"], s.present.numbering["branch"]
	for _, id := range slices.Sorted(maps.Keys(is)) {
		lacksIt := func(st *stage) bool { return st.missed && st.of(subject{"branch", id}) == nil }
		if place := placeOf(is[id]); place != placeOf(was[id]) || slices.ContainsFunc(along.stages, lacksIt) {
			s.came[place] = append(s.came[place], id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(was)) {
		switch place := placeOf(was[id]); {
		case place != placeOf(is[id]):
			s.went[place] = append(s.went[place], id)
		case s.came[place] != nil && s.present.shifted[subject{"branch", id}]: // its number may have passed to a twin
			s.came[place], s.went[place] = append(s.came[place], id), append(s.went[place], id)
		}
	}
	c.course = &course{stages: []*stage{s.noted}}
	s.open = c.doubts(s.present.from - 1)
	return s
}

// successorsOf lists the branches that an input may now be for, given its claims before the step and after it,
// and returns what it was for. The list is empty if the step raises no question about it.
func (s succession) successorsOf(e entry, held, is claim) (ids []int, was *meaning) {
	own := e.subjects()[0]
	switch {
	case own.noun != "branch":
	case is.Standing == away && held.Standing != away:
		was = is.For[0]
	case is.Standing == counts && held.Standing == away && s.went[placeOf(s.present.of(own))] != nil:
		was = s.present.of(own)
	case held.Standing == doubted:
		was, ids = s.inherit(e, held)
	}
	if was == nil || was.Name != "" || s.came[placeOf(was)] == nil {
		return nil, nil
	}
	return append(ids, s.came[placeOf(was)]...), was
}

// inherit is for a doubted input. If its doubt passes from a branch that goes, it returns what the input was for,
// and the other branches that it may be for. One that has been answered passes only to its own branch.
func (s succession) inherit(e entry, held claim) (was *meaning, staying []int) {
	was = cmp.Or(held.For[0], s.noted.of(e.subjects()[0]))
	place, passes := placeOf(was), false
	isOpen := slices.ContainsFunc(s.open, func(d doubt) bool { return d.topic == e.topic })
	if !isOpen && e.interval < s.present.from && !slices.Contains(s.came[place], e.IDs[0]) {
		return nil, nil
	}
	for _, t := range append(s.noted.laterSuccessors(e.List, held), e.topic, topic{e.List, held.Or}) {
		if slices.Contains(s.went[place], t.IDs[0]) {
			passes = true
		} else if placeOf(s.present.of(t.subjects()[0])) == place {
			staying = append(staying, t.IDs[0])
		}
	}
	if !passes {
		return nil, nil
	}
	return was, staying
}

// doubtSuccessions is for claims that have just been advanced from some earlier contents, along a course, to a file.
// It doubts no past input if they all leave the successors as that file has them, and no plan if none changes anything.
func (c *contents) doubtSuccessions(earlier contents, along *course, file *grid.Region) {
	if along.isSteady() {
		return
	}
	s, keys := successionOf(earlier, along), []string{filedClaimsKey, givenClaimsKey} // within an interval, the second overrules
	inputs, successors := map[topic][]entry{}, map[topic][]int{}
	for _, key := range keys {
		held, advanced := earlier.claims(key), c.claims(key)
		for e := range c.entries(key) {
			ids, _ := s.successorsOf(e, held.of(e.topic, e.interval), advanced.of(e.topic, e.interval))
			if ids != nil {
				inputs[e.topic] = append(inputs[e.topic], e)
				successors[e.topic] = slices.Compact(slices.Sorted(slices.Values(append(ids, successors[e.topic]...))))
			}
		}
	}
	if len(inputs) == 0 {
		return
	}
	idleThrough := map[topic]uint64{}
	for t, all := range inputs {
		if lists[t.List].name == "flows" {
			continue
		}
		slices.SortStableFunc(all, func(a, b entry) int { return cmp.Compare(a.interval, b.interval) })
		idleThrough[t] = grid.MaxID
		for _, id := range successors[t] {
			idleThrough[t] = min(idleThrough[t], lastIdle(all, *file.Branch(id), s.present.from))
		}
	}
	asked := map[topic][]uint64{} // by successor, the intervals of the other branches' inputs that are doubted for it
	for _, key := range keys {
		held := earlier.claims(key)
		c.reclaim(key, func(e entry, is claim) claim {
			ids, was := s.successorsOf(e, held.of(e.topic, e.interval), is)
			switch of := [2]*meaning{was}; {
			case ids == nil:
				return is
			case lists[e.List].name == "flows":
				return claim{For: of}.lapsingAt(s.present)
			case e.interval > idleThrough[e.topic]:
				for _, id := range ids {
					if t := (topic{e.List, [2]int{id}}); t != e.topic {
						asked[t] = append(asked[t], e.interval)
					}
				}
				return s.doubtFor(was, slices.Min(ids), slices.Max(ids))
			case slices.Contains(ids, e.IDs[0]):
				return claim{}
			default:
				return claim{Standing: away, For: of}
			}
		})
	}
	for _, intervals := range asked {
		slices.Sort(intervals)
	}
	for _, key := range keys {
		held := earlier.claims(key)
		c.reclaim(key, func(e entry, is claim) claim {
			if is.Standing == counts && s.wouldPassForAnAnswer(key, e, held.of(e.topic, e.interval), asked[e.topic]) {
				return s.doubtFor(s.present.of(e.subjects()[0]), e.IDs[0], e.IDs[0])
			}
			return is
		})
	}
}

func (s succession) doubtFor(was *meaning, first, last int) claim {
	return claim{Standing: doubted, For: [2]*meaning{was}, Since: s.present.from, Or: [2]int{first}, Through: last}
}

// wouldPassForAnAnswer reports whether an input is from a successor's earlier life, and would keep the doubt about
// one of some sorted intervals from ever being seen. It is then doubted too, however little it changes.
func (s succession) wouldPassForAnAnswer(key string, e entry, held claim, asked []uint64) bool {
	if len(asked) == 0 || !slices.Contains(s.came[placeOf(s.present.of(e.subjects()[0]))], e.IDs[0]) {
		return false
	}
	_, sameInterval := slices.BinarySearch(asked, e.interval)
	if held.Standing == early && !s.cameAndWentUnseen(e, held) { // an answer, unless it is a row for an amendment that another has replaced
		isItsOwn := func(st *stage) bool { return st.version == held.Version }
		return sameInterval && key == filedClaimsKey && !slices.ContainsFunc(s.stages, isItsOwn)
	}
	return sameInterval || asked[0] < e.interval && e.interval <= s.present.from
}

// cameAndWentUnseen reports whether an early input was for a missed roster, and the last of those had all that has
// gone from its place, and none of the successors. An agent that stayed up would then have taken this very step.
func (s succession) cameAndWentUnseen(e entry, held claim) bool {
	missed := s.stages[:slices.Index(s.stages, s.present)]
	if !slices.ContainsFunc(missed, func(st *stage) bool { return st.version == held.Version }) {
		return false
	}
	place := placeOf(s.present.of(e.subjects()[0]))
	had := func(id int) bool { return missed[len(missed)-1].of(subject{"branch", id}) != nil }
	lacked := func(id int) bool { return !had(id) }
	return s.went[place] != nil && !slices.ContainsFunc(s.went[place], lacked) && !slices.ContainsFunc(s.came[place], had)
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
