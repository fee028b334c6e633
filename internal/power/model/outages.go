package model

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/wire"
)

// This file is the seal's side of N-1 security. It works from stand-ins, which every region leaves in every
// dispatch. So a region that is present and one that is absent are checked in one way, by the region's own
// agent or by its auditors.

// Screened is what a stand-in has for the sake of pairs. Its line limits give the flows of all these lines.
type Screened struct {
	Sheet   Lines
	RatesMW []float64 // by line of the sheet
	Pairs   []contingency.OwnPair
	Count   contingency.Count
	// Kept are the lines whose emergency ratings still hold while the region is absent, ascending: all that
	// had a priced pair, and at most MoreKept others. A region could otherwise leave a thousand lines that are
	// each a hair short of full. No solve would get through those, and nobody could be left out for them.
	Kept []int
}

const MoreKept = 100

// codeAbridged codes all but the sheet.
func (s *Screened) codeAbridged(c *wire.Coder) {
	note := contingency.Note{RatesMW: s.RatesMW, Pairs: s.Pairs}
	if note.Code(c); len(note.LocalMW) > 0 {
		c.Fail("a stand-in has its flows in its line limits")
	}
	if c.Decoding() {
		s.RatesMW, s.Pairs = note.RatesMW, note.Pairs
	}
	s.Count.Code(c)
	wire.Each(c, &s.Kept, MaxLineLimits, wire.Uint[int])
}

// codeScreened codes a stand-in's Screened, after its line limits. The sheet's terms are the line limits', so they are never coded again.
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
	wire.Each(c, (*[]Line)(&s.Screened.Sheet), MaxLineLimits, func(c *wire.Coder, l *Line) {
		wire.Uint(c, &l.Branch)
		c.Float(&l.MWPerRad)
		c.Float(&l.Self)
		if g := s.LineLimit(l.Branch); g != nil && c.Decoding() {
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
	return ValidateLimits(limits, e)
}

// validateScreened takes a stand-in whose line limits are valid.
func (s *StandIn) validateScreened() error {
	sc := s.Screened
	if sc == nil {
		return nil
	}
	note := contingency.Note{RatesMW: sc.RatesMW, Pairs: sc.Pairs}
	if err := errors.Join(sc.Sheet.Validate(), note.Validate()); err != nil {
		return err
	}
	ok := note.Fits(sc.Sheet) && Ascending(sc.Kept, func(id int) int { return id })
	for i := range sc.Sheet {
		line, g := &sc.Sheet[i], s.LineLimit(sc.Sheet[i].Branch)
		ok = ok && line.Validate() == nil && g != nil && slices.Equal(g.Terms, line.Terms)
	}
	// A line that is in a pair, but not in the sheet, must be one that the boundary cannot move.
	fixed := func(id int) bool {
		_, inSheet := slices.BinarySearchFunc(sc.Sheet, id, func(l Line, id int) int { return l.Branch - id })
		return inSheet || s.LineLimit(id) != nil && len(s.LineLimit(id).Terms) == 0
	}
	for _, p := range sc.Pairs {
		ok = ok && fixed(p.Line) && (p.Outage == 0 || fixed(p.Outage))
	}
	if !ok {
		return errors.New("a stand-in must limit each line of its sheet and of its pairs, as its sheet describes it")
	}
	return nil
}

// View is what a valid stand-in shows the screener, but for its ties' ratings.
func (s *StandIn) View(absent bool) (v contingency.View) {
	if sc := s.Screened; sc != nil {
		v = contingency.View{Sheet: sc.Sheet, Note: contingency.Note{LocalMW: make([]float64, len(sc.Sheet)), RatesMW: sc.RatesMW, Pairs: sc.Pairs}}
		for i, line := range sc.Sheet {
			v.LocalMW[i] = s.LineLimit(line.Branch).HeldMW()
		}
		if absent {
			v.RatesMW, v.Pairs = sc.kept()
		}
	}
	v.Absent, v.InjectionsMW = absent, s.InjectionsMW
	return v
}

func (s *Screened) Keeps(line int) bool {
	_, found := slices.BinarySearch(s.Kept, line)
	return found
}

// kept returns the ratings and the pairs that hold while the region is absent.
func (s *Screened) kept() (ratesMW []float64, pairs []contingency.OwnPair) {
	ratesMW = make([]float64, len(s.Sheet))
	for i, line := range s.Sheet {
		if s.Keeps(line.Branch) {
			ratesMW[i] = s.RatesMW[i]
		}
	}
	return ratesMW, slices.DeleteFunc(slices.Clone(s.Pairs), func(p contingency.OwnPair) bool { return !s.Keeps(p.Line) })
}

// PricedLines lists, ascending, those of a region's lines that have a priced pair.
func (p *Pricing) PricedLines(e *Equivalent) (lines []int) {
	for i := range p.Sums {
		pair, ok := p.Sums[i].Pair()
		if _, isTie := FindTie(e.Ties, pair.Line); ok && pair.Regions[0] == e.Region && !isTie {
			lines = append(lines, pair.Line)
		}
	}
	slices.Sort(lines)
	return slices.Compact(lines)
}

func (s *StandIn) Count() (n contingency.Count) {
	if s.Screened != nil {
		n = s.Screened.Count
	}
	return n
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

func (r *Report) validateNote() error {
	if r.Note == nil {
		return nil
	}
	if r.Converged() && r.Closing && len(r.Note.LocalMW) < len(r.Note.RatesMW) {
		return errors.New("a report that may be the last must give its lines' flows")
	}
	return r.Note.Validate()
}

// SumOfPair returns a pair as the market takes it.
func SumOfPair(p contingency.Pair, priceCap float64) Sum {
	side := p.Side()
	s := Sum{Kind: PairSum, Group: p.Line, Case: int(side) * p.Outage, Parts: []Part{{p.Regions[0], p.Line, side}}, HighMW: p.RateMW, Cap: priceCap}
	if p.Factor != 0 {
		s.Parts = append(s.Parts, Part{p.Regions[1], p.Outage, side * p.Factor})
	}
	return s
}

// Pair is the inverse of SumOfPair. It reports false for a sum that is no pair's.
func (s *Sum) Pair() (p contingency.Pair, ok bool) {
	if s.Kind != PairSum || len(s.Parts) == 0 || s.Case == 0 {
		return p, false
	}
	last := s.Parts[len(s.Parts)-1]
	p = contingency.Pair{Name: contingency.Name{Line: s.Group, Outage: max(s.Case, -s.Case), Reverse: s.Case < 0},
		Regions: [2]int{s.Parts[0].Region, last.Region}, RateMW: s.HighMW, Metered: true}
	if len(s.Parts) > 1 {
		p.Factor = p.Side() * last.Weight
	}
	return p, s.Equal(new(SumOfPair(p, s.Cap)))
}

// NewSkeleton joins valid equivalents, which are ascending by region.
func NewSkeleton(equivalents []*Equivalent) (*contingency.Skeleton, error) {
	return contingency.NewSkeleton(ForScreening(equivalents))
}

func (e *Equivalent) ForScreening() contingency.Equivalent {
	return contingency.Equivalent{Region: e.Region, Buses: e.Buses, Links: e.Links, Ties: e.Ties}
}

func ForScreening(equivalents []*Equivalent) []contingency.Equivalent {
	list := make([]contingency.Equivalent, len(equivalents))
	for i, e := range equivalents {
		list[i] = e.ForScreening()
	}
	return list
}

// Give says how far pairs give way under these prices, in a round whose limits all give way by relaxation.
func (p *Pricing) Give(relaxation float64) contingency.Give {
	overMW := map[int]float64{}
	for _, s := range p.Sums {
		if s.Kind == PairSum {
			overMW[s.Group] = s.OverMW
		}
	}
	return contingency.Give{
		OverMW: func(line int) float64 { return overMW[line] },
		RelaxationMW: func(line, outage int, factor float64) float64 {
			s := SumOfPair(contingency.Pair{Name: contingency.Name{Line: line, Outage: outage}, Factor: factor}, 0)
			return s.RelaxationMW(relaxation)
		},
	}
}
