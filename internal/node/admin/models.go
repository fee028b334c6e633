package admin

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/register"
	"tieline.dev/tieline/internal/protocol/pool"
)

// models are all the files that an agent's folder has of its region.
type models struct {
	party *folder.Party
	pool  *pool.Pool
	// filed is region.json, inForce the file of the roster in force, and newest that of the newest roster.
	filed, inForce, newest *grid.Region
	all                    []*grid.Region
	filedDigest            string
	held                   *plans
}

func readModels(party *folder.Party, p *pool.Pool, now time.Time) (*models, error) {
	if party.Region == nil {
		return nil, fmt.Errorf("%s is a replica's folder, and only an agent has a region", party.Dir)
	}
	versions, err := party.RegionVersions()
	if err != nil { // a number that only such a file has could be given twice
		return nil, fmt.Errorf("mend or remove what cannot be read in %s: %w", party.Path(folder.RegionsDir), err)
	}
	m := &models{party: party, pool: p, filed: party.Region, held: readPlans(party, p, now)}
	m.all = []*grid.Region{m.filed}
	// If equipment has been edited in place, the file that the agent ran on says what the numbers have stood for.
	if ranOn := m.held.ranOn(); ranOn != nil && ranOn.Identity() != m.filed.Identity() {
		m.all = []*grid.Region{ranOn, m.filed}
	}
	for _, v := range versions {
		m.all = append(m.all, v.Region)
	}
	m.inForce, m.newest = m.fileUnder(m.rosterInForce()), m.fileUnder(p.Newest())
	digest, err := party.RegionDigest()
	m.filedDigest = digest.String()
	return m, err
}

func (m *models) rosterInForce() *pool.Roster { return m.pool.At(m.held.next - 1).Current() }

func (m *models) fileUnder(r *pool.Roster) *grid.Region {
	return m.fileOf(r.Member(m.party.Config.Party))
}

// fileOf returns region.json if the folder has no file for an enrolment.
func (m *models) fileOf(e *pool.Member) *grid.Region {
	return m.all[max(0, slices.IndexFunc(m.all, func(file *grid.Region) bool { return e != nil && fits(file, e) }))]
}

// options tell the matcher all that the folder and the pool know, for a change from some interval or else the next.
func (m *models) options(from uint64) register.Options {
	o := poolOptions(m.pool, m.rosterInForce(), m.filed.ID)
	o.Earlier, o.From = slices.DeleteFunc(slices.Clone(m.all), m.isUnenrolledEdit), cmp.Or(from, m.held.next)
	o.Next = m.held.next
	until := m.pool.At(o.From - 1).Current()
	served := numbersOf(m.pool, until.Version, func(region int) bool { return region == m.filed.ID })
	o.Serving = m.fileUnder(until)
	o.IsAway = func(k grid.Kind, id int) bool { return served[number{k, id}] && !o.Serving.Has(k, id) }
	o.Uses, o.IsPlanned = m.held.uses, func(k grid.Kind, id int) bool { return m.held.hasFrom(k, id, o.From) }
	return o
}

// isUnenrolledEdit is true of a region.json whose new equipment no input can have been given for.
func (m *models) isUnenrolledEdit(file *grid.Region) bool {
	return file == m.filed && !m.wasAmendedIn(file)
}

// A number is that of a piece of equipment of some kind.
type number struct {
	kind grid.Kind
	id   int
}

// poolOptions tell the matcher what a pool's rosters show, to one region.
func poolOptions(p *pool.Pool, inForce *pool.Roster, region int) (o register.Options) {
	taken := numbersOf(p, p.Newest().Version, func(int) bool { return true })
	o.Taken = func(k grid.Kind, id int) bool { return taken[number{k, id}] }
	o.Pool, o.Interfaces = p.Founding.Name, p.Newest().Settings.Market.Interfaces
	// The former owner of what changes hands may have given it up in an amendment that still waits.
	for _, m := range slices.Concat(p.Newest().Agents, inForce.Agents) {
		if m.Party.ID != region {
			o.Foreign = append(o.Foreign, equipmentIn(m)...)
		}
	}
	return o
}

// numbersOf has every number that some regions have enrolled, up to a version of the pool.
func numbersOf(p *pool.Pool, last int, counts func(region int) bool) map[number]bool {
	numbers, seen := map[number]bool{}, map[*pool.Member]bool{}
	for version := 1; version <= last; version++ {
		r, _ := p.Version(version)
		for _, m := range r.Agents {
			if seen[m] || !counts(m.Party.ID) {
				continue
			}
			seen[m] = true
			for _, f := range equipmentIn(m) {
				numbers[number{f.Kind, f.ID}] = true
			}
		}
	}
	return numbers
}

// equipmentIn lists what an enrolment shows.
func equipmentIn(m *pool.Member) (all []register.Foreign) {
	add := func(k grid.Kind, id int, at ...int) {
		f := register.Foreign{Kind: k, ID: id, Region: m.Party.ID, Name: m.Names.Of(k).Of(id)}
		copy(f.At[:], at)
		all = append(all, f)
	}
	t := &m.Territory
	for _, bus := range t.Buses {
		add(grid.BusKind, bus)
	}
	for i, gen := range t.Gens {
		add(grid.GenKind, gen, t.GenBuses[i])
	}
	for _, line := range t.Lines {
		add(grid.BranchKind, line)
	}
	for _, tie := range t.Ties {
		add(grid.BranchKind, tie.Branch, tie.From, tie.To)
	}
	for _, l := range t.Links {
		add(grid.LinkKind, l.ID, l.From, l.To)
	}
	return all
}

// isNumbered reports whether a file has the register's numbers, and not a case's.
func (m *models) isNumbered(file *grid.Region) bool {
	return file.Register.Edition != "" || file.Identity() == m.inForce.Identity()
}

// isOwn reports whether a file, edited or not, is one that the folder has.
func (m *models) isOwn(file *grid.Region) bool {
	return slices.ContainsFunc(m.all, func(r *grid.Region) bool { return r.Register.Edition == file.Register.Edition })
}

// checkFresh is for a file from 'tieline pool recut'. It must know all that the folder does.
func (m *models) checkFresh(file *grid.Region, path string) error {
	const again = "run 'tieline pool recut' on the case again"
	if slices.ContainsFunc(m.all, func(r *grid.Region) bool { return r.Register.Serial >= file.Register.Serial }) {
		return fmt.Errorf("another file has been enrolled since %s was made, and may use its new numbers for other equipment: %s",
			path, again)
	}
	if file.Register.Follows != m.filedDigest {
		return fmt.Errorf("%s has changed since %s was compared with it: %s", m.party.Path(folder.RegionFile), path, again)
	}
	return nil
}

// awaiting returns the folder's file for the same enrolment as another, if that awaits its amendment or its first interval.
func (m *models) awaiting(file *grid.Region) *grid.Region {
	at := slices.IndexFunc(m.all, func(r *grid.Region) bool { return enrolAlike(r, file) })
	if at < 0 || enrolAlike(file, m.inForce) {
		return nil
	}
	for version := m.rosterInForce().Version + 1; version <= m.pool.Newest().Version; version++ {
		if r, _ := m.pool.Version(version); enrolAlike(file, m.fileUnder(r)) {
			return m.all[at]
		}
	}
	if last := m.party.LastEnrolled(); last != nil && fits(file, last) && !m.wasAmendedIn(file) {
		return m.all[at]
	}
	return nil
}

func (m *models) wasAmendedIn(file *grid.Region) bool {
	return slices.ContainsFunc(m.pool.Enrolments(m.party.Config.Party), func(e *pool.Member) bool { return fits(file, e) })
}

func fits(r *grid.Region, e *pool.Member) bool { return (&folder.RegionVersion{Region: r}).Fits(e) }

func enrolAlike(a, b *grid.Region) bool {
	var e pool.Member
	e.Describe(a)
	return a.Identity() == b.Identity() && fits(b, &e)
}

func sameFile(a, b grid.Region) bool {
	a.Register.Follows = b.Register.Follows
	return reflect.DeepEqual(a, b)
}

// errNeedsRecut is for a file that cannot be enrolled until its operator has seen how it was matched.
var errNeedsRecut = errors.New("match it with 'tieline pool recut', and enrol the file that that writes")

// toEnrol returns the file to keep and enrol for one that 'rotate --region' was given. It is nil if that is the newest roster's.
func (m *models) toEnrol(path string, force bool) (*grid.Region, error) {
	file, err := m.party.ReadOwnRegion(path)
	if err != nil {
		return nil, err
	}
	if rival := m.awaiting(file); rival != nil {
		if !sameFile(*rival, *file) && !force {
			return nil, fmt.Errorf("%s is enrolled already, from a file with other figures: "+
				"give --force if this one is to be bid in its place", path)
		}
		file.Register.Follows = m.filedDigest
		return file, nil
	}
	if sameFile(*file, *m.newest) {
		return nil, nil
	}
	if file.Register.Edition != "" && !m.isOwn(file) {
		return file, m.checkFresh(file, path)
	}
	return m.matchUnasked(file, path)
}

// matchUnasked is for a file that has not been through 'recut', such as an edited copy of region.json.
// That may be enrolled if it has kept its numbers, and raises no question.
func (m *models) matchUnasked(file *grid.Region, path string) (*grid.Region, error) {
	o := m.options(0)
	o.Numbered = m.isNumbered(file)
	o.Uses = func(k grid.Kind, id int) []string {
		if !m.inForce.Has(k, id) { // its coming is called off, and its inputs go on waiting
			return nil
		}
		return m.held.uses(k, id)
	}
	result, err := register.Match(m.newest, file, o)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(result.Questions) > 0 {
		return nil, fmt.Errorf("%s leaves a question open, so %w. %s", path, errNeedsRecut, result.Questions[0].Text)
	}
	for _, c := range result.Changes {
		if c.How == register.IsRenumbered || c.How == register.IsTurnedBack {
			return nil, fmt.Errorf("%s must be %s (%s), so %w", c.What, c.How, c.Detail, errNeedsRecut)
		}
	}
	result.Region.Register.Follows = m.filedDigest
	return result.Region, nil
}
