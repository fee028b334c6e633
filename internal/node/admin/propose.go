package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/upgrade"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

// A Proposal is what an amendment is to change.
type Proposal struct {
	Reason        string
	Enrolments    []string // files
	Remove        []string // parties
	Format        int
	FirstInterval string // a number or a time, or empty for the next
	// Settings is given the present ones, and the names of the pool's branches.
	Settings func(pool.Settings, *grid.Directory) (pool.Settings, error)
	Checks

	standIns []*folder.StandIn // of the Enrolments, once those have been read
}

// EnrolOwn enrols the next file of the agent whose folder this is, and adds that to the proposal.
// Any --interface is laid over what the file asks of the pool's map.
func (o *Proposal) EnrolOwn(dir, regionFile string, force bool) error {
	party, _, err := OpenMember(dir)
	if err != nil {
		return err
	}
	e, err := Rotate(dir, RotateOptions{RegionFile: regionFile, KeepKeys: true, Force: force})
	if err != nil {
		return err
	}
	next, given := party.RegionFor(e.Member), o.Settings
	o.Enrolments = append(o.Enrolments, party.Path(folder.EnrolmentFile))
	o.Settings = func(s pool.Settings, names *grid.Directory) (pool.Settings, error) {
		s.Market.Interfaces, _ = register.Redraw(s.Market.Interfaces, next)
		return given(s, names)
	}
	return nil
}

// Draft makes the amendment, and says what it would do.
func (o *Proposal) Draft(r *Report, p *pool.Pool, now time.Time) (a *pool.Amendment, facts AmendmentFacts, err error) {
	a, err = o.amendment(p)
	if err != nil {
		return nil, facts, err
	}
	next, err := p.Preview(a)
	if err != nil {
		return nil, facts, err
	}
	if len(rosterChanges(p.Newest(), next)) == 0 {
		return nil, facts, errors.New("this would change nothing: give a new --enrol, or --remove, or another " +
			"value for a setting (see --help)")
	}
	if first := nextInterval(p, now); 0 < a.FirstInterval && a.FirstInterval < first {
		return nil, facts, fmt.Errorf("interval %d has opened already: the next is %s", a.FirstInterval, describeInterval(p, first))
	}
	facts = r.Amendment(p, a, next)
	return a, facts, cmp.Or(reviewDraft(p, a, o.OutcomeFile, r), o.checkSlips(p, a, now), folder.CheckStandIns(next, o.standIns),
		checkRedrawn(p.Newest(), next, o.standIns), checkLimitsAreKept(next, o.standIns))
}

func (o *Proposal) amendment(p *pool.Pool) (a *pool.Amendment, err error) {
	now := p.Newest()
	if err := checkLeavesPast(now, o.Format); err != nil {
		return nil, err
	}
	a = &pool.Amendment{
		Version: now.Version + 1, Parent: now.Hash, Format: o.Format, Reason: o.Reason,
		Consents: []pool.Consent{},
	}
	a.FirstInterval, err = now.Settings.IntervalFrom(cmp.Or(o.FirstInterval, "0"))
	if err != nil {
		return nil, fmt.Errorf("--first-interval: %w", err)
	}
	_, a.Enrol, o.standIns, err = readEnrolments(p.Founding.Name, o.Enrolments)
	if err := cmp.Or(checkLabel("reason", o.Reason), err); err != nil {
		return nil, err
	}
	a.StandIns = folder.WrapStandIns(o.standIns, slices.Concat(now.Replicas, a.Enrol))
	a.Remove, err = leavingRegions(o.Remove)
	if err != nil {
		return nil, err
	}
	settings, err := o.Settings(now.Settings, EquipmentNames(slices.Concat(now.Agents, a.Enrol)...))
	if err != nil {
		return nil, err
	}
	if a.Format == 0 || now.IsPast() { // a switch from a live format changes nothing else
		settings.Market.Contingencies = withTransformers(settings.Market.Contingencies, agentsAfter(now, a))
	}
	if !settings.Equal(now.Settings) {
		a.Settings = &settings
	}
	ledgers, err := o.ledgersFor(p, a)
	if err != nil || !leavesPast(p, a) {
		return a, err
	}
	return a, cmp.Or(upgrade.Draft(p, a, ledgers), o.checkHoldable(p, a, ledgers))
}

// reviewDraft makes the check that each consent will, so that no operator consents to a draft which the rest must
// refuse. If only an outcome is lacking, the draft stands: without one no operator can consent, and with one in a file
// all can.
func reviewDraft(p *pool.Pool, a *pool.Amendment, outcomeFile string, report *Report) error {
	shown, err := readOutcome(p, outcomeFile)
	if err != nil {
		return err
	}
	_, err = signer.Review(p, a, shown)
	if overlap, ok := errors.AsType[*signer.OverlapError](err); ok && shown == nil && overlap.Older < p.Current().Version {
		report.Say("\nOperators can consent only once an interval has been saved under a later version than %d.\n"+
			"One whose agent has seen none gives 'tieline pool consent' such a dispatch, with --outcome.",
			overlap.Older)
		return nil
	}
	return adviseOnOverlap(p, err)
}

func leavingRegions(names []string) (regions []int, err error) {
	for _, name := range names {
		party, err := pool.ParseParty(name)
		if err != nil {
			return nil, err
		}
		if party.IsReplica() {
			return nil, errors.New("a replica cannot be removed, only replaced: --enrol a new one with the same " +
				"number")
		}
		regions = append(regions, party.ID)
	}
	slices.Sort(regions)
	return slices.Compact(regions), nil
}

// ReadProposal reads an amendment that is still to be made to p, and returns
// the roster that it would make.
func ReadProposal(p *pool.Pool, poolPath, path string) (*pool.Amendment, *pool.Roster, error) {
	a, err := folder.ReadAmendment(path)
	if err != nil {
		return nil, nil, err
	}
	version := p.Current().Version
	if _, err := p.Roster(a.Digest()); err == nil {
		return a, nil, fmt.Errorf("%s %w, as version %d", path, errAlreadyMade, a.Version)
	} else if a.Version <= version {
		return nil, nil, fmt.Errorf("%s amends version %d, and %s is at %d: propose it again", path, a.Version-1,
			poolPath, version)
	} else if a.Version > version+1 {
		return nil, nil, fmt.Errorf("%s amends version %d, and %s is only at %d: get the newest from a replica's "+
			"/v1/pool", path, a.Version-1, poolPath, version)
	}
	next, err := p.Preview(a)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return a, next, nil
}

var errAlreadyMade = errors.New("has been made already")
