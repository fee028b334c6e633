package admm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/secure"
	"tieline.dev/tieline/internal/power/sparse"
	"tieline.dev/tieline/internal/wire"
)

// This file is the seal's side of N-1 security. It works from stand-ins, which every region leaves in every
// dispatch. So a region that is present and one that is absent are checked in one way, by the region's own
// agent or by its auditors.

// Screened is what a stand-in has for the sake of pairs. Its guards give the flows of all these lines.
type Screened struct {
	Sheet   Lines
	RatesMW []float64 // by line of the sheet
	Pairs   []secure.OwnPair
	Count   secure.Count
	// Kept are the lines whose emergency ratings still hold while the region is absent, ascending: all that
	// had a priced pair, and at most moreKept others. A region could otherwise leave a thousand lines that are
	// each a hair short of full. No solve would get through those, and nobody could be left out for them.
	Kept []int
}

const moreKept = 100

// codeAbridged codes all but the sheet.
func (s *Screened) codeAbridged(c *wire.Coder) {
	note := secure.Note{RatesMW: s.RatesMW, Pairs: s.Pairs}
	if note.Code(c); len(note.LocalMW) > 0 {
		c.Fail("a stand-in has its flows in its guards")
	}
	if c.Decoding() {
		s.RatesMW, s.Pairs = note.RatesMW, note.Pairs
	}
	s.Count.Code(c)
	wire.Each(c, &s.Kept, maxGuards, wire.Uint[int])
}

// codeScreened codes a stand-in's Screened, after its guards. The sheet's terms are the guards', so they are never coded again.
func (s *StandIn) codeScreened(c *wire.Coder, abridged bool) {
	screened := s.Screened != nil
	if c.Bool(&screened); !screened {
		return
	}
	if c.Decoding() {
		s.Screened = new(Screened)
	}
	if s.Screened.codeAbridged(c); abridged {
		return
	}
	wire.Each(c, (*[]Line)(&s.Screened.Sheet), maxGuards, func(c *wire.Coder, l *Line) {
		wire.Uint(c, &l.Branch)
		c.Float(&l.MWPerRad)
		c.Float(&l.Self)
		if g := s.guard(l.Branch); g != nil && c.Decoding() {
			l.Terms = g.Terms
		}
	})
}

// ValidateSheet checks valid lines as the sheet of a region that has this valid equivalent.
func (lines Lines) ValidateSheet(e *Equivalent) error {
	limits := make([]Limit, len(lines))
	for i := range lines {
		if err := lines[i].Validate(); err != nil {
			return err
		}
		limits[i] = Limit{lines[i].Branch, -1, 1, lines[i].Terms}
	}
	return validateLimits(limits, e)
}

// validateScreened takes a stand-in whose guards are valid.
func (s *StandIn) validateScreened() error {
	sc := s.Screened
	if sc == nil {
		return nil
	}
	note := secure.Note{RatesMW: sc.RatesMW, Pairs: sc.Pairs}
	if err := errors.Join(sc.Sheet.Validate(), note.Validate()); err != nil {
		return err
	}
	ok := note.Fits(sc.Sheet) && ascending(sc.Kept, func(id int) int { return id })
	for i := range sc.Sheet {
		line, g := &sc.Sheet[i], s.guard(sc.Sheet[i].Branch)
		ok = ok && line.Validate() == nil && g != nil && slices.Equal(g.Terms, line.Terms)
	}
	// A line that is in a pair, but not in the sheet, must be one that the boundary cannot move.
	fixed := func(id int) bool {
		_, inSheet := slices.BinarySearchFunc(sc.Sheet, id, func(l Line, id int) int { return l.Branch - id })
		return inSheet || s.guard(id) != nil && len(s.guard(id).Terms) == 0
	}
	for _, p := range sc.Pairs {
		ok = ok && fixed(p.Line) && (p.Outage == 0 || fixed(p.Outage))
	}
	if !ok {
		return errors.New("a stand-in must guard each line of its sheet and of its pairs, as its sheet describes it")
	}
	return nil
}

// view is what a valid stand-in shows the screener, but for its ties' ratings.
func (s *StandIn) view(absent bool) (v secure.View) {
	if sc := s.Screened; sc != nil {
		v = secure.View{Sheet: sc.Sheet, Note: secure.Note{LocalMW: make([]float64, len(sc.Sheet)), RatesMW: sc.RatesMW, Pairs: sc.Pairs}}
		for i, line := range sc.Sheet {
			v.LocalMW[i] = s.guard(line.Branch).heldMW()
		}
		if absent {
			v.RatesMW, v.Pairs = sc.kept()
		}
	}
	v.Absent, v.InjectionsMW = absent, s.InjectionsMW
	return v
}

func (s *Screened) keeps(line int) bool {
	_, found := slices.BinarySearch(s.Kept, line)
	return found
}

// kept returns the ratings and the pairs that hold while the region is absent.
func (s *Screened) kept() (ratesMW []float64, pairs []secure.OwnPair) {
	ratesMW = make([]float64, len(s.Sheet))
	for i, line := range s.Sheet {
		if s.keeps(line.Branch) {
			ratesMW[i] = s.RatesMW[i]
		}
	}
	return ratesMW, slices.DeleteFunc(slices.Clone(s.Pairs), func(p secure.OwnPair) bool { return !s.keeps(p.Line) })
}

// pricedLines lists, ascending, those of a region's lines that have a priced pair.
func (p *Pricing) pricedLines(e *Equivalent) (lines []int) {
	for i := range p.Sums {
		pair, ok := p.Sums[i].pair()
		if _, isTie := findTie(e.Ties, pair.Line); ok && pair.Regions[0] == e.Region && !isTie {
			lines = append(lines, pair.Line)
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func (s *StandIn) count() (n secure.Count) {
	if s.Screened != nil {
		n = s.Screened.Count
	}
	return n
}

// checkScreened sees that a claim's stand-in has the flows and ratings of its note. The replicas screen
// the note, and the agents are shown the stand-in.
func (c Claim) checkScreened(k leeway) error {
	const roundingMW = 1e-6 // of a guard's bounds, if the line has no rating
	if c.Contingencies.On() != (c.StandIn.Screened != nil) || c.Result.Boundary.Contingencies != c.StandIn.count() {
		return errors.New("its stand-in or its count of contingencies does not suit the pool")
	}
	if sc, priced := c.StandIn.Screened, c.Result.Boundary.pricedLines(&c.StandIn.Equivalent); sc != nil &&
		(len(sc.Kept) > len(priced)+moreKept || slices.ContainsFunc(priced, func(line int) bool { return !sc.keeps(line) })) {
		return errors.New("its stand-in lets go of an emergency rating that has a price, or keeps too many others")
	}
	note, v := c.Report.Note, c.StandIn.view(false)
	if note == nil {
		return nil
	}
	if !slices.Equal(note.RatesMW, v.RatesMW) || !slices.Equal(note.Pairs, v.Pairs) ||
		!slices.EqualFunc(note.LocalMW, v.LocalMW, func(a, b float64) bool { return within(k*roundingMW+1e-12*largest([]float64{a}), a-b) }) {
		return errors.New("its stand-in has other flows, emergency ratings or pairs than its note")
	}
	return nil
}

// Briefs returns what each region of a dispatch must be shown of the pool's outages. It takes every region's
// stand-in and boundary values, which must be valid and for one equivalent, and the regions that are absent.
// The leader gives no grades, and is given some. A witness gives the leader's, which are checked.
func (s *Solver) Briefs(interval uint64, standIns []*StandIn, absent []int, boundaries []Boundary, grades [][]secure.Grade) ([][]secure.Grade, []*secure.Brief, error) {
	in := make([]Input, len(standIns))
	for i, s := range standIns {
		in[i] = Input{Region: s.Equivalent.Region, Interval: interval, StandIn: s, Present: !slices.Contains(absent, s.Equivalent.Region)}
	}
	m, err := s.market(in)
	if err != nil {
		return nil, nil, err
	}
	views, err := s.survey(m)
	if err != nil {
		return nil, nil, err
	}
	u, priced := &Update{Slices: make([]Slice, len(boundaries))}, make([][]secure.Priced, len(boundaries))
	for i := range boundaries {
		b := &boundaries[i]
		u.Slices[i], priced[i] = Slice{Angles: b.Angles, FineAngles: b.FineAngles, Pricing: b.Pricing, Signals: Signals{SlackMW: b.SlackMW}}, b.pricedPairs()
	}
	flow := s.flowAt(u, views)
	if grades == nil {
		grades = flow.Grades()
	}
	briefs, err := flow.Briefs(grades, priced)
	return grades, briefs, err
}

// pricedPairs returns those on the region's own branches.
func (b *Boundary) pricedPairs() (priced []secure.Priced) {
	for i := range b.Sums {
		if p, ok := b.Sums[i].pair(); ok && p.Regions[0] == b.Region {
			priced = append(priced, secure.Priced{Pair: p, Shadow: b.Sums[i].Shadow})
		}
	}
	return priced
}

// Patch measures a valid stand-in's sheet against the pool's network, which must have its equivalent.
func (s *StandIn) Patch(skeleton *secure.Skeleton, c grid.Contingencies, absent bool) (*secure.Patch, error) {
	if !skeleton.Has(s.Equivalent.secure()) {
		return nil, errors.New("the pool's network does not have the stand-in's equivalent")
	}
	position, _ := skeleton.Position(s.Equivalent.Region)
	return skeleton.Patch(position, new(s.view(absent)), c), nil
}

// OpenBrief begins the check of a region's branches against every outage in the pool: see secure.Patch.Open.
// s is the region's valid stand-in in the dispatch, and p the patch of that. neighbours are as for CheckResult.
func OpenBrief(p *secure.Patch, s *StandIn, own *Boundary, neighbours map[int]*Boundary, absent bool, brief *secure.Brief) (*secure.Audit, error) {
	if err := own.validateAround(neighbours); err != nil {
		return nil, err
	}
	ratesMW := map[int]float64{}
	for i := range own.Ties {
		tie, _, _, err := own.acrossTie(i, neighbours)
		if err != nil {
			return nil, err
		}
		ratesMW[tie.ID] = tie.EmergencyMW
	}
	standing := secure.Standing{View: s.view(absent), Give: own.give(own.SlackMW), Priced: own.pricedPairs(), Elsewhere: own.Elsewhere}
	standing.TieRateMW = func(tie int) float64 { return ratesMW[tie] }
	standing.FixedMW = func(line int) (mw float64) {
		if g := s.guard(line); g != nil {
			mw = g.heldMW()
		}
		return mw
	}
	standing.Angles = func(region int) sparse.Vector {
		if region == own.Region {
			return own.angles()
		} else if b := neighbours[region]; b != nil {
			return b.angles()
		}
		return sparse.Vector{}
	}
	return p.Open(standing, brief)
}

// Partners lists, in no order, the regions that the boundary's priced pairs name.
func (b *Boundary) Partners() (regions []int) {
	for _, s := range b.Sums {
		for i := 0; s.Kind == PairSum && i < len(s.Parts); i++ {
			regions = append(regions, s.Parts[i].Region)
		}
	}
	return regions
}

// CheckPairs sees that each priced pair that a region has a branch in is priced alike in both its regions, and that
// the pairs on the region's own branches keep to the pool's cap. Whether a pair is real is for the audit of its line's
// region. own must be valid, and others must hold its Partners.
func CheckPairs(own *Boundary, others map[int]*Boundary, m grid.Market) error {
	groups := map[int][]PricedSum{}
	for _, s := range own.Sums {
		if s.Kind != PairSum {
			continue
		}
		p, ok := s.pair()
		if !ok || !m.Contingencies.Has(p.Outage) || s.Cap != m.ContingencyPriceCap || s.Lister != p.Regions[0] ||
			slices.ContainsFunc(groups[s.Group], func(t PricedSum) bool { return t.Case == s.Case }) {
			return fmt.Errorf("a priced limit on branch %d is no pair under the pool's rules", s.Group)
		}
		for _, region := range p.Regions {
			if b := others[region]; region != own.Region && (b == nil || !slices.ContainsFunc(b.Sums, s.Equal)) {
				return fmt.Errorf("region %d was not told the same of the limit on branch %d for the loss of branch %d", region, p.Line, p.Outage)
			}
		}
		groups[s.Group] = append(groups[s.Group], s)
	}
	for _, p := range own.pricedPairs() {
		if _, err := checkGroup(groups[p.Line], m.ContingencyPriceCap); err != nil {
			return fmt.Errorf("after an outage, branch %d %w", p.Line, err)
		}
	}
	return nil
}

// secureSchedule is a witness's check that a central solve is secure, and that its pairs are real.
func (m *market) secureSchedule(contingencies grid.Contingencies, u *Update) error {
	c, err := m.copiesUnder(contingencies, Method{})
	if err != nil {
		return err
	}
	plain, err := c.solver.market(c.in)
	if err != nil {
		return err
	}
	if _, err := c.solver.survey(plain); err != nil {
		return err
	}
	if err := c.each(func(i int, _ *Input) error { return c.regions[i].resurvey(c.solver.Skeleton()) }); err != nil {
		return err
	}
	return m.optimal(c, u, followsLeeway)
}

// audit checks each region of a schedule against every outage, as its agent or its auditors will.
func (c *copies) audit(claims []Claim, boundaries map[int]*Boundary, k leeway) error {
	rules := c.solver.rules()
	if !rules.Contingencies.On() {
		return nil
	}
	standIns, list := make([]*StandIn, len(c.in)), make([]Boundary, len(c.in))
	for i, in := range c.in {
		standIns[i], list[i] = cmp.Or(in.StandIn, claims[i].StandIn), *boundaries[in.Region]
	}
	_, briefs, err := c.solver.Briefs(c.in[0].Interval, standIns, absentOf(c.in), list, nil)
	if err != nil {
		return err
	}
	errs := make([]error, len(c.in))
	inParallel(len(c.in), func(i int) {
		audit, err := OpenBrief(c.solver.screener.Patch(i), standIns[i], &list[i], boundaries, c.in[i].StandIn != nil, briefs[i])
		if err == nil {
			err = cmp.Or(audit.Check(k), CheckPairs(&list[i], boundaries, rules))
		}
		errs[i] = err
	})
	return cmp.Or(errs...)
}

func absentOf(in []Input) (regions []int) {
	for _, x := range in {
		if x.StandIn != nil {
			regions = append(regions, x.Region)
		}
	}
	return regions
}

func (r *Report) validateNote() error {
	if r.Note == nil {
		return nil
	}
	if r.Settled() && r.Closing && len(r.Note.LocalMW) < len(r.Note.RatesMW) {
		return errors.New("a report that may be the last must give its lines' flows")
	}
	return r.Note.Validate()
}
