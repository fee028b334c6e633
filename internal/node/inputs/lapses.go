package inputs

import "fmt"

// An input that an amendment has overtaken was confirmed all the same, so it is never passed over in silence.

// lapseNotice is for how many intervals such an input is named, unless it is given again. That is a week of five
// minutes. A past request cannot be taken back, so the warning about one that was rightly dropped must end by itself.
const lapseNotice = 2016

// isNews reports whether an input for an interval, which does not count, is still to be named in another.
func (c claim) isNews(interval, now uint64) bool { return now < max(interval, c.Since)+lapseNotice }

// lapses describes the inputs that have lapsed since one interval, and have not been given again by another.
func (s *Store) lapses(since, by uint64, fate string) []string {
	isLapsed := func(_ string, c span) bool { return c.Standing == lapsed && c.Since >= since }
	return s.passedOver(by, isLapsed, "are from before a change of owner or meaning, and "+fate)
}

// overtaken describes the inputs that wait for something which is not to come, while something else gets its number.
func (s *Store) overtaken() []string {
	stages := s.course.stages
	last := stages[len(stages)-1]
	isOvertaken := func(key string, c span) bool {
		if c.Standing != early || last.version < c.Version || !last.has(c.topic) {
			return false
		}
		return s.course.follow(key, stages, c.claim, c.topic, c.First).Standing == early
	}
	return s.passedOver(max(last.from, s.past()+1), isOvertaken,
		"are for a change that was undone, and do not count for what has that number instead")
}

// passedOver describes those of some inputs for which nothing newer counts by an interval.
func (s *Store) passedOver(by uint64, chosen func(key string, c span) bool, why string) (all []string) {
	var newest map[topic]uint64
	for _, key := range []string{givenClaimsKey, filedClaimsKey} {
		cure := "give them again if they still hold"
		if key == filedClaimsKey {
			cure = "remove their rows, and give them for another interval if they still hold"
		}
		for _, c := range s.spans(key) {
			name := lists[c.List].name
			if name == "telemetry" || !c.isNews(c.Last, s.past()) || !chosen(key, c) {
				continue
			}
			if newest == nil {
				newest = s.newestCounting(by)
			}
			if newest[c.topic] < c.First {
				all = append(all, fmt.Sprintf("the %s of interval %d for %v %s; %s", name, c.Last, c.topic, why, cure))
			}
		}
	}
	return all
}

// newestCounting has the interval of each topic's last input that counts by an interval.
func (c *contents) newestCounting(by uint64) map[topic]uint64 {
	newest, stages := map[topic]uint64{}, c.course.through(by)
	for _, key := range []string{givenClaimsKey, filedClaimsKey} {
		held := c.claims(key)
		for e := range c.entries(key) {
			if e.interval > by {
				break
			}
			if c.course.follow(key, stages, held.of(e.topic, e.interval), e.topic, e.interval).Standing == counts {
				newest[e.topic] = max(newest[e.topic], e.interval)
			}
		}
	}
	return newest
}
