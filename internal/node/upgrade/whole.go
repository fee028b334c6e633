package upgrade

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/pool"
)

// Options are those of 'tieline upgrade'.
type Options struct {
	PoolFile string // by default the party's own
	DryRun   bool
	// Enrolment is the file to which an agent's dry run writes its new enrolment, if any.
	Enrolment string
}

// Dir converts a party's folder or a whole pool's, or makes a dry run of that. It returns what the operator should know.
func Dir(dir string, o Options) (notes []string, err error) {
	if _, err := os.Stat(folder.Dir(dir, pool.Replica(1))); err == nil && o.PoolFile == "" {
		if o.Enrolment != "" {
			return nil, errors.New("a whole pool's folder makes its own switch, and needs no enrolment in a file: leave out --out")
		}
		return wholePool(dir, o.DryRun)
	}
	party, err := folder.Open(dir)
	if err != nil {
		return nil, err
	}
	p, err := folder.ReadPool(cmp.Or(o.PoolFile, party.PoolPath()), pool.Hash{})
	if err != nil {
		return nil, err
	}
	if !o.DryRun {
		return Folder(party, p)
	}
	plan, err := NewPlan(party, p)
	if err != nil {
		return nil, err
	}
	if o.Enrolment == "" && plan.isReplica() {
		return plan.Notes, nil
	}
	e, err := plan.Enrolment() // which can fail, so it is made even if nobody wants it yet
	if err != nil || o.Enrolment == "" {
		return plan.Notes, err
	}
	return plan.Notes, e.Write(o.Enrolment)
}

// WholePool takes every step for a folder from 'tieline pool init', which holds all the parties and their keys.
// It is safe to repeat.
func WholePool(dir string) (notes []string, err error) { return wholePool(dir, false) }

func wholePool(dir string, dryRun bool) (notes []string, err error) {
	p, err := folder.OpenPool(dir)
	if err != nil {
		return nil, err
	}
	members := p.Newest().Members()
	plans, enrolments := make([]*Plan, len(members)), make([]*folder.Enrolment, len(members))
	err = parallel.Each(len(members), runtime.GOMAXPROCS(0), func(i int) error {
		party, err := folder.Open(folder.Dir(dir, members[i].Party))
		if err != nil {
			return err
		}
		plans[i], err = NewPlan(party, p)
		if err == nil && !plans[i].isReplica() && !plans[i].hasSwitch() {
			enrolments[i], err = plans[i].Enrolment()
		}
		return err
	})
	if err == nil && !dryRun {
		err = convertAll(dir, p, plans, enrolments)
	}
	if err != nil {
		return nil, err
	}
	for _, plan := range plans {
		for _, note := range plan.Notes {
			notes = append(notes, fmt.Sprintf("%s: %s", plan.party.Config.Party, note))
		}
	}
	return notes, nil
}

// convertAll leaves in each plan the notes of its conversion.
func convertAll(dir string, p *pool.Pool, plans []*Plan, enrolments []*folder.Enrolment) (err error) {
	for _, plan := range plans { // or the switch would be made while the old program runs
		data, err := plan.party.OpenStopped()
		if err != nil {
			return err
		}
		data.Close()
	}
	if p.Newest().IsPast() {
		p, err = switchByAll(p, plans, enrolments)
		if err != nil {
			return err
		}
		if err := folder.SavePool(filepath.Join(dir, folder.PoolFile), p); err != nil {
			return err
		}
	}
	for _, plan := range plans {
		plan.Notes, err = Folder(plan.party, p)
		if err != nil {
			return err
		}
	}
	return nil
}

func switchByAll(p *pool.Pool, plans []*Plan, enrolments []*folder.Enrolment) (*pool.Pool, error) {
	now := p.Newest()
	a := &pool.Amendment{Version: now.Version + 1, Parent: now.Hash, Format: pool.OldestLiveFormat, Reason: "tieline upgrade"}
	var replicas []string
	var agents []*folder.Party
	var standIns []*folder.StandIn
	for i, plan := range plans {
		if plan.isReplica() {
			replicas = append(replicas, plan.party.Dir)
		} else {
			agents, a.Enrol, standIns = append(agents, plan.party), append(a.Enrol, enrolments[i].Member), append(standIns, enrolments[i].StandIn)
		}
	}
	a.StandIns = folder.WrapStandIns(standIns, now.Replicas)
	ledgers, err := ReadSummaries(replicas...)
	if err != nil {
		return nil, err
	}
	if err := Draft(p, a, ledgers); err != nil {
		return nil, err
	}
	next, err := p.Preview(a)
	if err != nil {
		return nil, err
	}
	if err := folder.CheckStandIns(next, standIns); err != nil {
		return nil, err
	}
	for _, party := range agents {
		c, err := Consent(party, p, a, ledgers, func() (*folder.Consent, error) { return party.Consent(p, a) })
		if err != nil {
			return nil, err
		}
		a.Add(c.Consent)
	}
	return p.Amend(a)
}
