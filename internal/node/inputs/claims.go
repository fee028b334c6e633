package inputs

import (
	"cmp"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// An amendment never edits inputs, since it may be undone or postponed. Each input has a claim instead, which says
// what it was given for, and whether it counts. Nearly all are for what the noted numbering has, and do count.
// The vault lists only the others.

// These are the notes with the claims of the requests, and of the files' rows.
const givenClaimsKey, filedClaimsKey = "claims/api", "claims/file"

// A topic is what an entry of a list is about. A list has each at most once in an interval.
type topic struct {
	List int    `json:"list"` // its place in lists
	IDs  [2]int `json:"ids"`  // of the list's nouns
}

func (t topic) subjects() (all []subject) {
	for i, noun := range lists[t.List].nouns {
		all = append(all, subject{noun, t.IDs[i]})
	}
	return all
}

func (t topic) compare(other topic) int {
	return cmp.Or(t.List-other.List, slices.Compare(t.IDs[:], other.IDs[:]))
}

func (t topic) String() string {
	var names []string
	for _, s := range t.subjects() {
		names = append(names, s.String())
	}
	return strings.Join(names, " and ")
}

func (n numbering) meaningsOf(t topic) (all [2]*meaning) {
	for i, s := range t.subjects() {
		all[i] = n.of(s)
	}
	return all
}

// A standing says whether an input counts, or why not.
type standing string

const (
	counts  standing = ""
	renamed standing = "renamed" // it is for something under a name to come, and counts whether or not that does
	early   standing = "early"   // what it is for has yet to come
	away    standing = "away"    // what it is for has left the region
	lapsed  standing = "lapsed"  // for good: that has had another owner since, or has been replaced
	misread standing = "misread" // its number no longer leads to what it is for
	doubted standing = "doubted" // nothing says what it is for: see doubts.go
)

// A claim is what an input was given for.
type claim struct {
	Standing standing    `json:"standing,omitempty"`
	For      [2]*meaning `json:"for"`               // by subject, or nil where that is not known
	Version  int         `json:"version,omitempty"` // of the roster that an early or renamed one was given for
	Since    uint64      `json:"since,omitempty"`   // the interval from which it has lapsed, or has been doubted for successors
	Or       [2]int      `json:"or,omitzero"`       // the other numbers that a doubted one may be meant for, or its own
	Through  int         `json:"through,omitempty"` // if its branch has successors, the last; Or has the first
}

func (c claim) lapsingAt(st *stage) claim { return claim{Standing: lapsed, For: c.For, Since: st.from} }

// after returns what a stage makes of the claim of an input for an interval.
func (c claim) after(st *stage, t topic, interval uint64) claim {
	if c.Standing == lapsed {
		return c.renamedAt(st, t)
	}
	if c.Standing == doubted || st.version < c.Version {
		return c
	}
	if moved := st.renumber(t, c.For); moved != t {
		return claim{Standing: doubted, Or: moved.IDs}
	}
	if c.Standing == renamed {
		c.Standing = counts
	}
	fate, of := c.fateAt(st, t)
	switch {
	case c.Standing == misread && (fate != stays || st.missed): // until its number is put back
	case fate == stays:
		return c.afterStaying(st, t, interval)
	case c.Standing == away:
		if st.of(of) != nil { // the number has gone to a newcomer, for which nobody could take the input to be meant
			return c.lapsingAt(st).renamedAt(st, t)
		}
	case c.Standing == early && fate == renumbered && interval < st.from: // it never counted, and cannot be taken back
		return c.lapsingAt(st)
	case c.mayBePutRight(st, t, fate) && (c.Standing == counts || interval >= st.from):
		return claim{Standing: doubted, Or: [2]int{cmp.Or(st.numberOf(of.noun, c.For[0]), of.id)}}
	case fate == renumbered:
		c.Standing = misread
	case c.Standing == early: // its amendment was undone, and may be made again
	case fate == gone: // but see successors.go
		c.Standing = away
	case of.isMarkets(): // a change of settings must not have every region sit out
		return c.lapsingAt(st)
	case lists[t.List].name == "flows" && (st.numberOf(of.noun, c.For[0]) == 0 || st.turns(t, c.For)):
		// Both ends of every tie have a loss point, so moving one tie must not have two regions sit out.
		return c.lapsingAt(st)
	default:
		c.Standing = misread
	}
	return c
}

// mayBePutRight reports whether a stage may only have corrected what the claim is for, or may have another in its place.
func (c claim) mayBePutRight(st *stage, t topic, f fate) bool {
	switch s, was := t.subjects()[0], c.For[0]; {
	case st.standIn || f == gone:
		return false
	case s.noun == "bus": // its name and its number disagree
		return s.id < grid.FirstAddedBus && (f == renumbered || was.Kind == st.of(s).Kind)
	default:
		return s.noun == "branch" && lists[t.List].name != "flows" && f == replaced && st.corrects(s, was)
	}
}

// fateAt is stage.fateOf, but allows for something that the region does not have at present.
func (c claim) fateAt(st *stage, t topic) (fate, subject) {
	if c.Standing == counts && st.shifts(t) {
		return renumbered, t.subjects()[0]
	}
	fate, of := st.fateOf(t, c.For)
	if st.missed || c.Standing != early && c.Standing != away {
		return fate, of
	}
	if fate == stays && st.version != c.Version { // what was not there cannot have been renamed
		for i, s := range t.subjects() {
			if hasAnotherName(s.noun, c.For[i], st.of(s)) {
				return replaced, s
			}
		}
	}
	return fate, of
}

// afterStaying is after, for a stage that has what the claim is for.
func (c claim) afterStaying(st *stage, t topic, interval uint64) claim {
	switch {
	case c.Standing == away && interval < st.from && st.bringsAnew(t, c.For):
		return c.lapsingAt(st)
	case !st.missed:
		return claim{For: st.meaningsOf(t)}
	case c.Standing == early && st.version != c.Version: // the number may have stood for something else
		return c
	}
	return claim{For: c.For}
}

// touches reports whether the course can have any bearing on a topic whose inputs count.
func (c *course) touches(t topic) bool {
	if c.isSteady() {
		return false
	}
	for i, noun := range lists[t.List].nouns {
		if c.changing[subject{noun, t.IDs[i]}] {
			return true
		}
	}
	return false
}

// follow returns what some of the course's stages make of the claim, under a key, of an input for an interval.
func (c *course) follow(key string, stages []*stage, held claim, t topic, interval uint64) claim {
	if held.Standing == counts {
		if !c.touches(t) {
			return held
		}
		held.For = c.noted.meaningsOf(t)
	}
	for _, st := range stages {
		held = held.after(st, t, interval)
		// In a file that has been renumbered, the figure of what has moved there may look just like the old one.
		if held.Standing == lapsed && key != givenClaimsKey && st.movesOnto(t, held.For) {
			held = claim{Standing: doubted, Or: t.IDs}
		}
	}
	return held
}

// newClaim is that of an input which has just been given for an interval.
func (c *course) newClaim(t topic, interval uint64) claim {
	if c.isSteady() && c.stages[0].has(t) {
		return claim{}
	}
	begun := c.through(interval)
	// Only a file's row for the past can be about something that its own interval lacks.
	i := slices.IndexFunc(c.stages[len(begun)-1:], func(st *stage) bool { return st.has(t) })
	if i < 0 {
		return claim{Standing: away}
	}
	its, noted := c.stages[len(begun)-1+i], c.noted.meaningsOf(t)
	breaks := func(st *stage) bool {
		fate, _ := st.fateOf(t, noted)
		return fate != stays || st.shifts(t)
	}
	arrives := func(s subject) bool { return c.noted.of(s) == nil && its.of(s) != nil }
	getsNewName := func(s subject) bool { return hasAnotherName(s.noun, c.noted.of(s), its.of(s)) }
	switch {
	case slices.ContainsFunc(begun, breaks), slices.ContainsFunc(t.subjects(), arrives):
		return claim{Standing: early, For: its.meaningsOf(t), Version: its.version}
	case slices.ContainsFunc(t.subjects(), getsNewName):
		return claim{Standing: renamed, For: its.meaningsOf(t), Version: its.version}
	}
	return claim{}
}

// claims are those that the vault lists, for the requests or for the files.
type claims map[topic][]span

// A span has the claim of all of a topic's inputs from one interval to another.
type span struct {
	topic
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	claim
}

func (all claims) of(t topic, interval uint64) claim {
	for _, s := range all[t] {
		if s.First <= interval && interval <= s.Last {
			return s.claim
		}
	}
	return claim{}
}

// spans lists the claims under one of the keys, in order.
func (c *contents) spans(key string) (all []span) {
	c.noted(key, &all)
	return all
}

func (c *contents) claims(key string) claims { return byTopic(c.spans(key)) }

func byTopic(spans []span) claims {
	all := claims{}
	for _, s := range spans {
		all[s.topic] = append(all[s.topic], s)
	}
	return all
}

// An entry is one input.
type entry struct {
	topic
	interval uint64
	in       *grid.Inputs // all of that interval's
	at       int          // its place in its list
}

// claimed returns the inputs whose claims are under a key.
func (c *contents) claimed(key string) map[uint64]packed {
	if key == filedClaimsKey {
		return c.filed
	}
	all := make(map[uint64]packed, len(c.given))
	for n, g := range c.given {
		all[n] = g.packed
	}
	return all
}

// entries goes through the inputs whose claims are under a key, by interval.
func (c *contents) entries(key string) iter.Seq[entry] {
	inputs := c.claimed(key)
	return func(yield func(entry) bool) {
		for _, n := range slices.Sorted(maps.Keys(inputs)) {
			for _, e := range entriesOf(n, inputs[n].Inputs) {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func entriesOf(interval uint64, in grid.Inputs) (all []entry) {
	for i, l := range lists {
		for at, ids := range l.topics(&in) {
			all = append(all, entry{topic{i, ids}, interval, &in, at})
		}
	}
	return all
}

// reclaim asks for the claim of each of the inputs under a key, given the one that it had, and notes them.
func (c *contents) reclaim(key string, claimOf func(e entry, held claim) claim) {
	held := c.claims(key)
	var spans []*span
	open := map[topic]*span{}
	for e := range c.entries(key) {
		t, n := e.topic, e.interval
		switch is := claimOf(e, held.of(t, n)); {
		case is.Standing == counts:
			delete(open, t)
		case open[t] != nil && (open[t].claim == is || reflect.DeepEqual(open[t].claim, is)):
			open[t].Last = n
		default:
			open[t] = &span{t, n, n, is}
			spans = append(spans, open[t])
		}
	}
	slices.SortStableFunc(spans, func(a, b *span) int { return a.compare(b.topic) })
	if len(spans) > 0 {
		c.note(key, spans)
	} else {
		c.forget(key)
	}
}

// claimGiven notes what the lists that a request states were given for. Any others keep their claims.
func (c *contents) claimGiven(interval uint64, stated grid.Inputs) {
	if c.course.isSteady() && c.notes[givenClaimsKey] == nil {
		return
	}
	c.reclaim(givenClaimsKey, func(e entry, held claim) claim {
		if e.interval == interval && lists[e.List].stated(&stated) {
			return c.course.newClaim(e.topic, interval)
		}
		return held
	})
}

// claimFiled notes what the rows that are not among some earlier ones were given for. A feed writes its whole file
// each time, and that says nothing new of the rows that were there before.
func (c *contents) claimFiled(earlier map[uint64]packed, f Files) {
	namesakes := namesakesIn(c.spans(filedClaimsKey), f)
	c.reclaim(filedClaimsKey, func(e entry, held claim) claim {
		if former, has := f.Former[int(e.interval)]; has && e.isAmong(former) && !e.isAmong(f.Rows[int(e.interval)]) {
			return c.course.formerClaim(held)
		}
		is := c.course.newClaim(e.topic, e.interval)
		if held == is && len(namesakes.left) == 0 {
			return is
		}
		var named *meaning
		if source, offered := f.Sources[lists[e.List].name]; offered && source.names(e.subjects()[0]) {
			named = cmp.Or(is.For[0], c.course.noted.of(e.subjects()[0]))
		}
		if held.Standing == misread || !e.isAmong(earlier[e.interval].Inputs) {
			return namesakes.claimOf(e, named, earlier[e.interval].Inputs, c.course.at(0), is)
		}
		// A row that names something else is new, though its number and its figures are the same.
		then := held
		if held.Standing == lapsed { // its equipment may have been renamed by its interval
			then = c.course.follow(filedClaimsKey, c.course.through(e.interval), held, e.topic, e.interval)
		}
		if namesakes.namesAnother(e.topic, then, named) {
			return is
		}
		return held
	})
}

// isAmong reports whether other inputs for the entry's interval have the very same entry.
func (e entry) isAmong(others grid.Inputs) bool { return lists[e.List].has(&others, e.in, e.at) }

// sift returns those of an interval's inputs whose topics are wanted. A list that is stated stays so.
func sift(in grid.Inputs, wanted func(topic) bool) grid.Inputs {
	for i, l := range lists {
		l.keep(&in, func(ids [2]int) bool { return wanted(topic{i, ids}) })
	}
	return in
}
