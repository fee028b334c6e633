package admin

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A modeller is the operator of a pool's first region, while some interval is open.
type modeller struct {
	*pooltest.Pool
	parties []*folder.Party // its own comes first
	open    uint64
}

func newModeller(t *testing.T) *modeller {
	m := &modeller{Pool: pooltest.New(4, 6), open: 10}
	for _, r := range m.Regions {
		self := pool.Agent(r.ID)
		party := &folder.Party{Dir: t.TempDir(), Config: folder.Config{Party: self}, Keys: pool.Keyring{m.Secret(self)}, Region: r}
		must(0, folder.WriteRegion(party.Path(folder.RegionFile), r))
		m.parties = append(m.parties, party)
	}
	return m
}

// recut matches a model for a first interval, or with 0 for the next. Each question gets its first choice.
func (m *modeller) recut(model *grid.Region, first uint64) *grid.Region {
	p, answers := m.Pool.Pool, register.Answers{}
	o := RecutOptions{FirstInterval: fmt.Sprint(first)}
	c := must(OpenRecut(m.parties[0], p, Model{Region: model.Clone()}, o, p.Newest().Settings.Opening(m.open)))
	for len(must(c.Match(answers))) > 0 {
		for _, q := range c.Questions {
			answers[q.Subject] = q.Choices[0].Answer
		}
	}
	return c.Region
}

// amend enrols a file from a first interval, or with 0 from the next, if every operator consents.
func (m *modeller) amend(file *grid.Region, first uint64, checks Checks) error {
	p, own := m.Pool.Pool, m.parties[0]
	now, self := p.Newest(), own.Config.Party
	must(0, own.AddRegion(file))
	member := *now.Member(self)
	member.Describe(file)
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Reason: "a model", FirstInterval: first}
	a.Enrol = []*pool.Member{pool.Enrol(p.Founding.Name, member, m.Secret(self))}
	for _, party := range m.parties {
		c, err := checks.Consent(party, p, a, "", now.Settings.Opening(m.open))
		if err != nil {
			return err
		}
		a.Add(c.Consent)
	}
	m.Pool.Pool = must(p.Amend(a))
	return nil
}

func TestANewUnitsInputsWaitForAModelThatIsUndoneAndScheduledAgain(t *testing.T) {
	m := newModeller(t)
	founded := m.Regions[0]
	more := founded.Clone()
	more.Gens = append(more.Gens, grid.Gen{ID: 99, Bus: founded.Buses[1].ID, InService: true, MaxMW: 75, C1: 5})
	planned := m.recut(more, 20)
	unit := planned.Gens[len(planned.Gens)-1].ID
	must(0, m.amend(planned, 20, Checks{}))
	if founded.Has(grid.GenKind, unit) || !planned.Counts(grid.GenKind, unit, 20) {
		t.Fatalf("unit %d is not new, or takes no offer for its first interval", unit)
	}

	must(0, m.amend(m.recut(founded, 0), 0, Checks{Early: true}))
	m.open = 13
	postponed := m.recut(more, 30)
	must(0, m.amend(postponed, 30, Checks{}))
	if !postponed.Has(grid.GenKind, unit) {
		t.Fatalf("the new unit has lost the number %d", unit)
	}
	if !postponed.Counts(grid.GenKind, unit, 20) {
		t.Error("the new unit's offer for interval 20 does not count once its model is postponed to 30")
	}
}

// Either the inputs count from when the model is in force, or it does not come into force so soon.
func TestAModelIsNotInForceBeforeItsInputsCount(t *testing.T) {
	m := newModeller(t)
	whole := m.Regions[0]
	unit, fewer := whole.Gens[1].ID, whole.Clone()
	fewer.Gens = fewer.Gens[:1]
	must(0, m.amend(m.recut(fewer, 0), 0, Checks{}))

	m.open = 15
	back := m.recut(whole, 500)
	if !back.Counts(grid.GenKind, unit, 500) {
		t.Fatalf("unit %d does not come back", unit)
	}
	if err := m.amend(back, 0, Checks{}); err != nil {
		pooltest.WantError(t, err, "500")
	} else if !back.Counts(grid.GenKind, unit, 16) {
		t.Errorf("unit %d is back from interval 16, and its status for that interval does not count", unit)
	}
}

// Otherwise the advice to cut the model again would lead nowhere.
func TestAModelCanBeCutAgainForAnEarlierInterval(t *testing.T) {
	for _, undone := range []bool{false, true} {
		m := newModeller(t)
		whole := m.Regions[0]
		unit, fewer := whole.Gens[1].ID, whole.Clone()
		fewer.Gens = fewer.Gens[:1]
		fewer = m.recut(fewer, 0)
		must(0, m.amend(fewer, 0, Checks{}))

		m.open = 15
		back := m.recut(whole, 500)
		must(0, m.amend(back, 500, Checks{}))
		pooltest.WantError(t, m.amend(back, 0, Checks{Early: true}), "500")
		if undone {
			must(0, m.amend(m.recut(fewer, 0), 0, Checks{Early: true}))
		}
		sooner := m.recut(whole, 30)
		must(0, m.amend(sooner, 30, Checks{Early: true}))
		if sooner.Counts(grid.GenKind, unit, 29) || !sooner.Counts(grid.GenKind, unit, 30) {
			t.Errorf("undone %v: the unit's inputs count from %d, want 30", undone, sooner.Register.Entry(grid.GenKind, unit).InputsFrom)
		}
	}
}

func TestAModelThatCallsOffARetirementIsNotScheduledForAfterIt(t *testing.T) {
	m := newModeller(t)
	whole := m.Regions[0]
	unit, fewer := whole.Gens[1].ID, whole.Clone()
	fewer.Gens = fewer.Gens[:1]
	must(0, m.amend(m.recut(fewer, 20), 20, Checks{}))

	undoing := m.recut(whole, 0)
	if !undoing.Register.Entry(grid.GenKind, unit).Stays {
		t.Error("the file does not tell its agent that it calls the retirement off")
	}
	pooltest.WantError(t, m.amend(undoing, 30, Checks{}), "--first-interval 30")
	back := m.recut(whole, 30)
	must(0, m.amend(back, 30, Checks{}))
	if back.Counts(grid.GenKind, unit, 19) || !back.Counts(grid.GenKind, unit, 30) {
		t.Errorf("the unit's inputs count from %d, want 30", back.Register.Entry(grid.GenKind, unit).InputsFrom)
	}
}
