package inputs

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/schedule"
)

// Before format 5 a number could change its meaning. The conversion takes out each input whose number has, or may
// have: see convert.go. This file keeps what it took. Nothing else ever sets an input aside.

const asideKey = "aside"

// These say where an input came from.
const fromRequest, fromFile, fromRegion = "request", "file", "region.json"

// aside is what the conversion has taken out. Its maps and lists are replaced and never changed.
type aside struct {
	// Rows would come back with the next reading of their files, so each is passed over until its file drops it.
	Rows map[uint64]grid.Inputs `json:"rows,omitempty"`
	// Standing are the like among the offers of reserve, and the obligations, in region.json.
	Standing grid.Inputs `json:"standing,omitzero"`
	// Dropped describes those that had stopped counting. They are named for a while after the interval Since.
	Dropped   []string   `json:"dropped,omitempty"`
	Since     uint64     `json:"since"`
	Questions []question `json:"questions,omitempty"`
}

// A question is about an input that could be neither kept nor dropped without a guess.
// The region sits out from its interval, until it has been taken back or given again.
type question struct {
	lists.Topic
	Source   string        `json:"source"`
	Interval uint64        `json:"interval"`
	From     uint64        `json:"from,omitempty"` // if it arises only later, with a file that is to come
	Figures  []string      `json:"figures"`        // that it states: see schedule.Figure
	Or       []lists.Topic `json:"or,omitempty"`   // what else it may be meant for
	Text     string        `json:"text"`
}

func (q question) due() uint64 { return max(q.Interval, q.From, 1) }

func (q question) meant() []lists.Topic { return append([]lists.Topic{q.Topic}, q.Or...) }

func (q question) String() string {
	var names []string
	for _, t := range q.meant() {
		names = append(names, t.String())
	}
	return fmt.Sprintf("%s; give those figures anew for %s", q.Text, strings.Join(names, ", and for "))
}

// isOpen reports whether some terms have anything that the input may be meant for, and that lacks an input as late.
func (q question) isOpen(under Terms, newest func() map[schedule.Figure]int) bool {
	for _, t := range q.meant() {
		if !t.Subject().CountsIn(under.Region, q.Interval) || !t.IsBoughtUnder(under.Reserves) {
			continue
		}
		for _, name := range q.Figures {
			figure := schedule.Figure{Name: name, Noun: t.Subject().Noun, IDs: t.IDs}
			if uint64(newest()[figure]) < q.due() {
				return true
			}
		}
	}
	return false
}

// openQuestions lists those that keep the region out of an interval, under some terms.
func (c *contents) openQuestions(under Terms, interval uint64) (open []question) {
	if len(c.aside.Questions) == 0 {
		return nil
	}
	newest := sync.OnceValue(func() map[schedule.Figure]int { return c.everything().Newest(int(interval)) })
	standing := c.aside.standingIn(under.Region)
	for _, q := range c.aside.Questions {
		edited := q.Source == fromRegion && !slices.Contains(lists.All[q.List].Topics(&standing), q.IDs)
		if q.due() <= interval && !edited && q.isOpen(under, newest) {
			open = append(open, q)
		}
	}
	return open
}

// questionWarnings describes the questions that keep the region out, or will.
func (s *Store) questionWarnings() (all []string) {
	named, then := map[string]bool{}, s.copy()
	for _, p := range s.periods() {
		terms := s.outlook.At(uint64(p.first))
		if terms.File != then.notedFile() && terms.Region.Register.Edition == "" { // it may raise more
			then.rehearse(terms)
		}
		when := []uint64{uint64(p.first)}
		for _, q := range then.aside.Questions {
			if n := q.due(); uint64(p.first) < n && n <= uint64(p.last) {
				when = append(when, n)
			}
		}
		slices.Sort(when)
		for _, n := range slices.Compact(when) {
			for _, q := range then.openQuestions(terms, n) {
				if !named[q.Text] {
					named[q.Text] = true
					all = append(all, fmt.Sprintf("the region would sit out interval %d: %v", n, q))
				}
			}
		}
	}
	return all
}

// rehearse is for a copy, which it leaves under the next terms.
func (s *Store) rehearse(next Terms) {
	o := *s.outlook
	o.Former, o.Present = o.Present, next
	s.outlook, s.base, s.rules.RegionFile = &o, next.Region, next.File
	s.takeFile()
}

func (c *contents) setAside(a aside) {
	c.aside = a
	if len(a.Rows)+lists.CountEntries(a.Standing)+len(a.Dropped)+len(a.Questions) == 0 {
		c.forget(asideKey)
		return
	}
	c.note(asideKey, a)
}

func (c *contents) dropQuestions(moot func(question) bool) {
	if a := c.aside; slices.ContainsFunc(a.Questions, moot) {
		a.Questions = slices.DeleteFunc(slices.Clone(a.Questions), moot)
		c.setAside(a)
	}
}

// takeBack ends the questions about some lists of a request, which have been replaced or deleted.
func (c *contents) takeBack(interval uint64, names []string) {
	c.dropQuestions(func(q question) bool {
		return q.Source == fromRequest && q.Interval == interval && slices.Contains(names, lists.All[q.List].Name)
	})
}

// forgetAnswered is for a prune. An answer for an interval that is past can no longer be taken back.
func (s *Store) forgetAnswered() {
	if a := s.aside; a.Dropped != nil && s.Pruned > a.Since+noticeIntervals {
		a.Dropped = nil
		s.setAside(a)
	}
	newest := sync.OnceValue(func() map[schedule.Figure]int { return s.everything().Newest(int(s.Pruned)) })
	s.dropQuestions(func(q question) bool {
		mayComeBack := slices.ContainsFunc(q.meant(), func(t lists.Topic) bool {
			return !t.Subject().IsIn(s.base) || !t.IsBoughtUnder(s.outlook.Present.Reserves)
		})
		return q.due() <= s.Pruned && !mayComeBack && !q.isOpen(s.outlook.Present, newest)
	})
}

// withoutRows returns some files' rows, but for those that have been set aside.
func (a aside) withoutRows(rows schedule.Rows) schedule.Rows {
	if len(a.Rows) == 0 {
		return rows
	}
	rows = maps.Clone(rows)
	for n, old := range a.Rows {
		if in, has := rows[int(n)]; has {
			_, rows[int(n)] = lists.Split(in, old)
		}
	}
	return rows
}

// forgetRemovedRows is for files that have been taken. A row that they have dropped needs no answer.
func (c *contents) forgetRemovedRows(f Files) {
	if len(c.aside.Rows) == 0 {
		return
	}
	a, left := c.aside, map[uint64]grid.Inputs{}
	for n, old := range a.Rows {
		filed := f.Rows[int(n)]
		for _, l := range lists.All {
			if _, offered := f.Sources[l.Name]; !offered {
				l.Copy(&filed, &old)
			}
		}
		if kept, _ := lists.Split(old, filed); lists.CountEntries(kept) > 0 {
			left[n] = kept
		}
	}
	a.Rows = left
	c.setAside(a)
	c.dropQuestions(func(q question) bool {
		rows := left[q.Interval]
		return q.Source == fromFile && !slices.Contains(lists.All[q.List].Topics(&rows), q.IDs)
	})
}

// standingFigures returns a file's offers of reserve and its obligations, as inputs.
func standingFigures(r *grid.Region) (in grid.Inputs) {
	for _, o := range r.Reserves {
		in.Reserves = append(in.Reserves, grid.ReserveSetting{Gen: o.Gen, Product: o.Product, MW: &o.MW, Price: &o.Price})
	}
	for _, o := range r.Obligations {
		in.Obligations = append(in.Obligations, grid.ObligationSetting{Region: r.ID, Obligation: o})
	}
	return in
}

// standingIn returns the figures that have been set aside, and that a file still has.
func (a aside) standingIn(r *grid.Region) (in grid.Inputs) {
	if lists.CountEntries(a.Standing) > 0 {
		in, _ = lists.Split(standingFigures(r), a.Standing)
	}
	return in
}

// overStanding returns some inputs on top of changes that set those figures to nothing.
// The file cannot be sifted, since a bid names it by its digest.
func (a aside) overStanding(r *grid.Region, in grid.Inputs) grid.Inputs {
	none := a.standingIn(r)
	if lists.CountEntries(none) == 0 {
		return in
	}
	for i := range none.Reserves {
		none.Reserves[i].MW, none.Reserves[i].Price = new(0.0), new(0.0)
	}
	for i := range none.Obligations {
		none.Obligations[i].MW = 0
	}
	var all schedule.Schedule
	all.Add(1, none)
	all.Add(2, grid.Inputs{Reserves: in.Reserves, Obligations: in.Obligations})
	merged := all.Inputs(r, 2)
	in.Reserves, in.Obligations = merged.Reserves, merged.Obligations
	return in
}
