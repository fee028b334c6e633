package lists

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A Subject is a number that an input can be about.
type Subject struct {
	Noun string
	ID   int
}

func (s Subject) String() string { return fmt.Sprint(s.Noun, " ", s.ID) }

// Kind is false for what no register lists: an interface, an outside network, and a reserve product or zone.
func (s Subject) Kind() (grid.Kind, bool) {
	i := slices.IndexFunc(grid.Kinds[:], func(k grid.Kind) bool { return k.String() == s.Noun })
	return grid.Kind(i), i >= 0
}

// IsIn reports whether a file lists the subject. The pool's settings define products and zones, so none lacks those.
func (s Subject) IsIn(r *grid.Region) bool {
	switch k, registered := s.Kind(); {
	case registered:
		return r.Has(k, s.ID)
	case s.Noun == "interface":
		return slices.ContainsFunc(r.Interfaces, func(f grid.LimitedInterface) bool { return f.ID == s.ID })
	case s.Noun == "network":
		return slices.ContainsFunc(r.Outside, func(o grid.Outside) bool { return o.ID == s.ID })
	}
	return true
}

// EntryIn is the subject's record in a file's register, which may be blank.
func (s Subject) EntryIn(r *grid.Region) grid.Entry {
	if k, registered := s.Kind(); registered {
		return r.Register.Entry(k, s.ID)
	}
	return grid.Entry{}
}

// IsRetiredIn reports whether a file has had the subject, and no longer lists it.
func (s Subject) IsRetiredIn(r *grid.Region) bool { return s.EntryIn(r).Retired != nil }

// CountsIn is the whole rule for whether an input, which holds from an interval, counts under a file.
// Schedule.Confine applies it.
func (s Subject) CountsIn(r *grid.Region, interval uint64) bool {
	return s.IsIn(r) && interval >= s.EntryIn(r).InputsFrom
}

// LabelIn is how a message speaks of the subject, with any name that a file has for it.
func (s Subject) LabelIn(r *grid.Region) string {
	if k, registered := s.Kind(); registered {
		return r.Label(k, s.ID)
	}
	return s.String()
}

// A Topic is what an entry of a list is about. A list has each at most once in an interval.
type Topic struct {
	List int    `json:"list"` // its place in lists
	IDs  [2]int `json:"ids"`  // of the list's nouns
}

// Subject is the topic's equipment or zone. Any second number is a reserve product's.
func (t Topic) Subject() Subject { return Subject{All[t.List].Nouns[0], t.IDs[0]} }

// Subjects lists all that the topic's numbers stand for.
func (t Topic) Subjects() (all []Subject) {
	for i, noun := range All[t.List].Nouns {
		all = append(all, Subject{noun, t.IDs[i]})
	}
	return all
}

// IsBoughtUnder is false for a reserve product or a zone that a pool lacks.
func (t Topic) IsBoughtUnder(rules grid.ReserveRules) bool {
	if t.Subject().Noun == "zone" {
		return rules.HasRequirement(grid.Requirement{Zone: t.IDs[0], Product: t.IDs[1]})
	}
	return t.IDs[1] == 0 || rules.HasProduct(t.IDs[1])
}

func (t Topic) String() string {
	var names []string
	for _, s := range t.Subjects() {
		names = append(names, s.String())
	}
	return strings.Join(names, " and ")
}

// An Entry is one input.
type Entry struct {
	Topic
	Interval uint64
	In       *grid.Inputs // all of that interval's
	At       int          // its place in its list
}

// EntriesOf lists one interval's inputs.
func EntriesOf(interval uint64, in grid.Inputs) (all []Entry) {
	for i, l := range All {
		for at, ids := range l.Topics(&in) {
			all = append(all, Entry{Topic{i, ids}, interval, &in, at})
		}
	}
	return all
}

// EntriesIn goes through some inputs, by interval.
func EntriesIn(inputs map[uint64]Packed) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, n := range slices.Sorted(maps.Keys(inputs)) {
			for _, e := range EntriesOf(n, inputs[n].Inputs) {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// IsAmong reports whether other inputs for the entry's interval have the very same entry.
func (e Entry) IsAmong(others grid.Inputs) bool { return All[e.List].Has(&others, e.In, e.At) }

// Sift returns those of an interval's inputs whose topics are wanted. A list that is stated stays so.
func Sift(in grid.Inputs, wanted func(Topic) bool) grid.Inputs {
	for i, l := range All {
		l.Keep(&in, func(ids [2]int) bool { return wanted(Topic{i, ids}) })
	}
	return in
}

// Status says whether an entry switches its equipment on. It is nil for one that switches nothing.
func (e Entry) Status() *bool {
	switch All[e.List].Name {
	case "outages":
		return &e.In.Outages[e.At].InService
	case "offers":
		return e.In.Offers[e.At].InService
	case "links":
		return e.In.Links[e.At].InService
	}
	return nil
}

func (e Entry) String() string {
	return fmt.Sprintf("the row of interval %d for %v", e.Interval, e.Topic)
}

// Split parts an interval's inputs into those that are among some others, and the rest. The rest states the same lists.
func Split(in, others grid.Inputs) (among, rest grid.Inputs) {
	isAmong := map[Topic]bool{}
	for _, e := range EntriesOf(0, in) {
		isAmong[e.Topic] = e.IsAmong(others)
	}
	among = Sift(in, func(t Topic) bool { return isAmong[t] })
	rest = Sift(in, func(t Topic) bool { return !isAmong[t] })
	return WithoutEmpty(among), rest
}

// WithoutEmpty returns the lists that have entries.
func WithoutEmpty(in grid.Inputs) (some grid.Inputs) {
	for _, l := range All {
		if len(l.IDs(&in)) > 0 {
			l.Copy(&some, &in)
		}
	}
	return some
}

// Joined returns the entries of both, and no empty list.
func Joined(in, more grid.Inputs) grid.Inputs {
	for _, l := range All {
		l.Join(&in, &more)
	}
	return WithoutEmpty(in)
}
