package inputs

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A subject is a number that an input can be about.
type subject struct {
	noun string
	id   int
}

func (s subject) String() string { return fmt.Sprint(s.noun, " ", s.id) }

// kind is false for what no register lists: an interface, an outside network, and a reserve product or zone.
func (s subject) kind() (grid.Kind, bool) {
	i := slices.IndexFunc(grid.Kinds[:], func(k grid.Kind) bool { return k.String() == s.noun })
	return grid.Kind(i), i >= 0
}

// isIn reports whether a file lists the subject. The pool's settings define products and zones, so none lacks those.
func (s subject) isIn(r *grid.Region) bool {
	switch k, registered := s.kind(); {
	case registered:
		return r.Has(k, s.id)
	case s.noun == "interface":
		return slices.ContainsFunc(r.Interfaces, func(f grid.LimitedInterface) bool { return f.ID == s.id })
	case s.noun == "network":
		return slices.ContainsFunc(r.Outside, func(o grid.Outside) bool { return o.ID == s.id })
	}
	return true
}

// entryIn is the subject's record in a file's register, which may be blank.
func (s subject) entryIn(r *grid.Region) grid.Entry {
	if k, registered := s.kind(); registered {
		return r.Register.Entry(k, s.id)
	}
	return grid.Entry{}
}

func (s subject) isRetiredIn(r *grid.Region) bool { return s.entryIn(r).Retired != nil }

// countsIn is the whole rule for whether an input, which holds from an interval, counts under a file.
// Schedule.Confine applies it.
func (s subject) countsIn(r *grid.Region, interval uint64) bool {
	return s.isIn(r) && interval >= s.entryIn(r).InputsFrom
}

func (s subject) labelIn(r *grid.Region) string {
	if k, registered := s.kind(); registered {
		return r.Label(k, s.id)
	}
	return s.String()
}

// A topic is what an entry of a list is about. A list has each at most once in an interval.
type topic struct {
	List int    `json:"list"` // its place in lists
	IDs  [2]int `json:"ids"`  // of the list's nouns
}

// subject is the topic's equipment or zone. Any second number is a reserve product's.
func (t topic) subject() subject { return subject{lists[t.List].nouns[0], t.IDs[0]} }

func (t topic) subjects() (all []subject) {
	for i, noun := range lists[t.List].nouns {
		all = append(all, subject{noun, t.IDs[i]})
	}
	return all
}

// isBoughtUnder is false for a reserve product or a zone that a pool lacks.
func (t topic) isBoughtUnder(rules grid.ReserveRules) bool {
	if t.subject().noun == "zone" {
		return rules.HasRequirement(grid.Requirement{Zone: t.IDs[0], Product: t.IDs[1]})
	}
	return t.IDs[1] == 0 || rules.HasProduct(t.IDs[1])
}

func (t topic) String() string {
	var names []string
	for _, s := range t.subjects() {
		names = append(names, s.String())
	}
	return strings.Join(names, " and ")
}

// An entry is one input.
type entry struct {
	topic
	interval uint64
	in       *grid.Inputs // all of that interval's
	at       int          // its place in its list
}

func entriesOf(interval uint64, in grid.Inputs) (all []entry) {
	for i, l := range lists {
		for at, ids := range l.topics(&in) {
			all = append(all, entry{topic{i, ids}, interval, &in, at})
		}
	}
	return all
}

// entriesIn goes through some inputs, by interval.
func entriesIn(inputs map[uint64]packed) iter.Seq[entry] {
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

// isAmong reports whether other inputs for the entry's interval have the very same entry.
func (e entry) isAmong(others grid.Inputs) bool { return lists[e.List].has(&others, e.in, e.at) }

// sift returns those of an interval's inputs whose topics are wanted. A list that is stated stays so.
func sift(in grid.Inputs, wanted func(topic) bool) grid.Inputs {
	for i, l := range lists {
		l.keep(&in, func(ids [2]int) bool { return wanted(topic{i, ids}) })
	}
	return in
}

// requested has what the API was given, in the form of the files' rows.
func (c *contents) requested() map[uint64]packed {
	all := make(map[uint64]packed, len(c.given))
	for n, g := range c.given {
		all[n] = g.packed
	}
	return all
}
