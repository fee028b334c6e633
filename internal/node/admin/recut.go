package admin

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Model is a region as its operator's newest case has it.
type Model struct {
	Region *grid.Region
	// Case is the whole of that. It is nil if the model is an edited copy of a region's file.
	Case *grid.Case
}

// RecutOptions are what an operator knows of a Model.
type RecutOptions struct {
	FirstInterval string   // a number or a time, or empty for the next
	With          []string // other members' next enrolments, or files of their regions
	SameRows      bool
}

// A Recut matches one model to an agent's folder. It changes nothing there.
type Recut struct {
	*models
	model, last *grid.Region
	// restates says that the model is a file that waits to come into force. Its last is then region.json, edits and all.
	restates bool
	options  register.Options
	others   []*pool.Member // as the amendment would leave them, as far as is known
	register.Result
}

// OpenRecut reads all that a model is matched to.
func OpenRecut(party *folder.Party, p *pool.Pool, model Model, o RecutOptions, now time.Time) (*Recut, error) {
	m, err := readModels(party, p, now)
	if err != nil {
		return nil, err
	}
	from, err := p.Newest().Settings.IntervalFrom(cmp.Or(o.FirstInterval, "0"))
	if err != nil {
		return nil, fmt.Errorf("--first-interval: %w", err)
	}
	if next := m.held.next; 0 < from && from < next {
		return nil, fmt.Errorf("interval %d has opened already: the next is %s", from, describeInterval(p, next))
	}
	c := &Recut{models: m, model: model.Region, last: m.newest}
	if model.Case == nil && m.awaiting(model.Region) != nil {
		c.restates, c.last = true, m.inForce
	}
	c.options = m.options(from)
	c.options.SameRows, c.options.Numbered = o.SameRows, model.Case == nil && m.isNumbered(model.Region)
	model.describe(&c.options)
	c.others, err = addNeighbours(&c.options, p.Newest(), party.Config.Party, o.With)
	return c, err
}

func (model Model) describe(o *register.Options) {
	if model.Case == nil {
		return
	}
	has := map[number]bool{}
	for _, b := range model.Case.Buses {
		has[number{grid.BusKind, b.ID}] = true
	}
	for _, g := range model.Case.Gens {
		has[number{grid.GenKind, g.ID}] = true
	}
	for _, b := range model.Case.Branches {
		has[number{grid.BranchKind, b.ID}] = true
	}
	for _, l := range model.Case.Links {
		has[number{grid.LinkKind, l.ID}] = true
	}
	o.BusNames, o.InCase = model.Case.Names.Buses, func(k grid.Kind, id int) bool { return has[number{k, id}] }
}

// addNeighbours reads the files of --with, and returns the other regions' enrolments with those in their places.
func addNeighbours(o *register.Options, newest *pool.Roster, self pool.Party, paths []string) ([]*pool.Member, error) {
	others := slices.DeleteFunc(slices.Clone(newest.Agents), func(m *pool.Member) bool { return m.Party == self })
	for _, path := range paths {
		if r, err := folder.ReadRegion(path); err == nil && r.ID != self.ID {
			o.Foreign = slices.Concat(register.ForeignIn(r), o.Foreign)
			continue
		}
		e, err := folder.ReadEnrolment(path)
		if err == nil && (e.Member.Party == self || e.Member.Party.IsReplica()) {
			err = fmt.Errorf("%s is the enrolment of %s", path, e.Member.Party)
		}
		if err != nil {
			return nil, fmt.Errorf("--with takes another region's enrolment, or its file: %w", err)
		}
		o.Foreign = append(o.Foreign, equipmentIn(e.Member)...)
		others = append(slices.DeleteFunc(others, func(m *pool.Member) bool { return m.Party == e.Member.Party }), e.Member)
	}
	return others, nil
}

// Match returns the questions that some answers leave open. Once there are none, the Recut has its Region.
func (c *Recut) Match(answers register.Answers) (_ []register.Question, err error) {
	c.options.Answers = answers
	c.Result, err = register.Match(c.last, c.model, c.options)
	if err != nil || len(c.Questions) > 0 {
		return c.Questions, err
	}
	if c.restates {
		c.Region = c.model
	}
	c.Region.Register.Follows = c.filedDigest
	return nil, c.checkPassedNames()
}

// checkPassedNames keeps a name from passing to other equipment while a file of inputs has it. The agent reads those
// files again under each new model, and their rows would go with the name.
func (c *Recut) checkPassedNames() error {
	if len(c.Passed) == 0 {
		return nil
	}
	paths, err := filepath.Glob(filepath.Join(c.party.InputsDir(), "*.csv"))
	for _, path := range paths {
		text, err := plaintext.ReadFile(path)
		if os.IsNotExist(err) {
			continue
		} else if err != nil {
			return err
		}
		if name, found := register.FirstMentioned(text, c.Passed); found {
			return fmt.Errorf("%s has rows for “%s”, which would pass to other equipment with that name: "+
				"give those rows the number of what they mean, and then run this again", path, name)
		}
	}
	return err
}

// A Join matches the first model of a region that has no folder yet to a running pool. Its ties get the numbers and
// directions that the members have for them, and its other equipment no number that the pool has had.
type Join struct {
	first   *grid.Region
	options register.Options
	register.Result
}

// OpenJoin takes the files of --with too.
func OpenJoin(p *pool.Pool, model Model, with []string, now time.Time) (*Join, error) {
	self := pool.Agent(model.Region.ID)
	if p.Newest().Member(self) != nil {
		return nil, fmt.Errorf("%s is a member already: match its next case with 'tieline pool recut'", self)
	}
	j := &Join{first: model.Region, options: poolOptions(p, p.At(nextInterval(p, now)-1).Current(), self.ID)}
	model.describe(&j.options)
	_, err := addNeighbours(&j.options, p.Newest(), self, with)
	return j, err
}

// Match is as for a Recut.
func (j *Join) Match(answers register.Answers) (_ []register.Question, err error) {
	j.options.Answers = answers
	j.Result, err = register.Match(&grid.Region{ID: j.first.ID}, j.first, j.options)
	return j.Questions, err
}
