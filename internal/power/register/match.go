// Package register matches a region's next network model to its last one, so that each piece of
// equipment keeps one number and one direction for good. It is the only code that decides whether two
// things are the same, and it runs once, offline, where an operator can be asked. See [grid.Register].
//
// A row is a piece of equipment as the new case has it. In reading order:
//
//	piece.go       what is compared, and raw_names.go: what a name from a RAW file says
//	buses.go       which bus each row is, with bars.go, and equipment.go: which unit, branch or link
//	foreign.go     rows that another region has enrolled
//	numbers.go     the numbers of what is new
//	rewrite.go     the case under the register's numbers and directions, and interfaces.go: its interfaces
//	record.go      the next register, and keys.go: the names that inputs may use
//	question.go    what cannot be known, and changes.go: what the operator is shown
package register

import (
	"cmp"
	"crypto/rand"
	"fmt"

	"tieline.dev/tieline/internal/power/grid"
)

// Options are what is known besides the two files. Any may be left out.
type Options struct {
	// Earlier are the region's other files, whether they were ever in force or not. No number of theirs is given again.
	Earlier []*grid.Region
	// Foreign is the equipment that other regions have enrolled. Of two entries for one piece, the first counts.
	Foreign []Foreign
	// Taken reports whether any roster has had a number.
	Taken func(k grid.Kind, id int) bool
	// InCase reports whether the case has a number, in any region. Another region may be about to enrol it.
	InCase func(k grid.Kind, id int) bool
	// MRIDs are the lasting identifiers of the case's rows, if its format has any.
	MRIDs grid.Names
	// BusNames are those of the whole case, for the far ends of ties.
	BusNames grid.NameList
	// Interfaces is the pool's map.
	Interfaces []grid.Interface
	// Uses describes whatever relies on a piece of equipment, such as a planned outage. That is not retired unasked.
	Uses func(k grid.Kind, id int) []string
	// IsPlanned reports whether a piece has inputs from From on. If its older ones are to stop counting, those are asked about.
	IsPlanned func(k grid.Kind, id int) bool
	// IsAway reports whether a piece has been in force in the region, and is not now. Its old inputs must not come back.
	IsAway func(k grid.Kind, id int) bool
	// Serving is the file that is in force until From. It is not the last one if that waits for longer.
	Serving *grid.Region
	// From is the first interval in which the next file may be in force, in the Pool of that name.
	Pool string
	From uint64
	// Next is the first interval that has yet to open.
	Next uint64
	// SameRows is the operator's word that whatever was in the last case has the same number in this one.
	SameRows bool
	// Numbered says that the next file is no case, but one of the region's own, edited or not. Its numbers are permanent.
	Numbered bool
	Answers  Answers
}

// A Result has either a Region or Questions.
type Result struct {
	Region  *grid.Region
	Changes []Change
	// Questions are open. Their answers can raise more, since a branch is found by its buses.
	Questions []Question
	// Passed are the names that find other equipment in the next file than in the last, on the operator's word.
	Passed []string
}

// A matching is one run of Match.
type matching struct {
	Options
	old, next *grid.Region
	files     []*grid.Region // old, and then the Earlier ones, newest first
	tables    [len(grid.Kinds)]table
	used      map[string]bool // the subjects of those answers that were wanted
	err       error           // about the first answer that cannot be right

	// These go by the permanent numbers of buses.
	busOwners map[int]int  // the other region that has enrolled one
	far       map[int]bool // the next file has only a tie or a link to it
	parents   map[int]int  // see splitFrom

	Result
}

// Match restates next, which is a valid region as it was cut from a case, under the numbers and directions of old.
// An error is about an answer. It changes neither region.
func Match(old, next *grid.Region, o Options) (Result, error) {
	never := func(grid.Kind, int) bool { return false }
	for _, f := range []*func(grid.Kind, int) bool{&o.Taken, &o.InCase, &o.IsAway, &o.IsPlanned} {
		if *f == nil {
			*f = never
		}
	}
	if o.Uses == nil {
		o.Uses = func(grid.Kind, int) []string { return nil }
	}
	m := &matching{Options: o, old: old, next: next, used: map[string]bool{}}
	m.files = append([]*grid.Region{old}, newestFirst(o.Earlier)...)
	m.busOwners, m.far, m.parents = map[int]int{}, map[int]bool{}, map[int]int{}
	if old.ID != next.ID {
		return Result{}, fmt.Errorf("the file is of region %d, and not of region %d", next.ID, old.ID)
	}
	for _, stage := range []func(){m.matchBuses, m.matchEquipment, m.numberEquipment, m.write} {
		stage()
		if m.err != nil || len(m.Questions) > 0 {
			return Result{Questions: m.Questions}, m.err
		}
	}
	m.Region.Register.Edition, m.Region.Register.Pool = rand.Text(), o.Pool
	if err := cmp.Or(m.checkAnswersUsed(), m.Region.Validate(), m.Region.CheckNames(), m.Region.CheckRegister()); err != nil {
		return Result{}, err
	}
	return m.Result, nil
}

func (m *matching) numberEquipment() {
	for _, k := range grid.Kinds[1:] {
		m.number(&m.tables[k])
		m.orient(&m.tables[k])
	}
}

// write makes the next file, once every row is known. What the operator must still accept is asked on the way.
func (m *matching) write() {
	m.rewrite()
	m.rewriteInterfaces()
	m.askOfFeeds()
	for _, k := range grid.Kinds {
		m.askOfRetired(&m.tables[k])
		m.name(&m.tables[k])
		m.record(&m.tables[k])
		m.noteNotBefore(k)
		m.settleKeys(k)
		m.listChanges(&m.tables[k])
	}
	for _, r := range m.files {
		m.Region.Register.Serial = max(m.Region.Register.Serial, r.Register.Serial+1)
	}
}
