package interior

import (
	"math"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// A Studied wiring has what its region works out from it, to the same bits. It is safe for concurrent use.
type Studied struct {
	network *Network

	mu       sync.Mutex
	sheet    model.Lines
	measured int                     // how many lines that has been made for
	maker    *contingency.SheetMaker // nil without contingencies, and once the sheet is whole
	inside   *contingency.Inside     // only once the region has been absent
	relisted relisted

	validated sync.Once
	sound     model.Lines // see SoundSheet

	graphed sync.Once
	graph   *graph // see graphOf
}

// Wire returns the wiring of a region's own network, whose sheet it has made already.
func Wire(n *Network, c grid.Contingencies, sheet model.Lines) *model.Wiring {
	w := &model.Wiring{Buses: n.Buses, Open: n.open, Terminals: n.terminals, Screened: c.On(), Listed: ListedOf(c, n.InService)}
	for _, l := range n.InService {
		w.Lines = append(w.Lines, model.Unrated(l))
	}
	network := *n
	w.Cache().Store(&Studied{network: &network, sheet: sheet, measured: len(n.Lines)})
	return w
}

// ListedOf returns those of a pool's contingencies that are among some lines.
func ListedOf(c grid.Contingencies, lines []grid.Branch) grid.Contingencies {
	listed := grid.Contingencies{All: c.All}
	for _, l := range lines {
		if !c.All && c.Has(l.ID) {
			listed.Branches = append(listed.Branches, l.ID)
		}
	}
	return listed
}

// Moved returns the lines that the boundary's angles can move, which is the sheet of a pool without contingencies.
func (n *Network) Moved() (lines model.Lines) {
	for l := range n.Lines {
		lines = n.appendMoved(lines, l)
	}
	return lines
}

func (n *Network) appendMoved(lines model.Lines, l int) model.Lines {
	if terms := n.Terms(l); terms != nil {
		lines = append(lines, model.Line{Branch: n.Lines[l].ID, Terms: terms})
	}
	return lines
}

// Study checks a wiring from a sender who may be hostile, for a region with some ties, and factors it. It does so once.
func Study(w *model.Wiring, region int, ties []grid.Tie) (*Studied, error) {
	sameEnds := func(a, b grid.Tie) bool { return a.ID == b.ID && a.From == b.From && a.To == b.To }
	if s, ok := w.Cache().Load().(*Studied); ok && s.network.Equivalent.Region == region && slices.EqualFunc(s.network.Equivalent.Ties, ties, sameEnds) {
		return s, nil
	}
	data := &grid.Region{ID: region, Lines: w.Lines, Ties: ties}
	for _, id := range w.Buses {
		data.Buses = append(data.Buses, grid.Bus{ID: id})
	}
	if err := data.Validate(); err != nil {
		return nil, err
	}
	n, err := newKeeping(data, w.Terminals, OrdinaryWork(len(data.Lines)))
	if err != nil {
		return nil, err
	}
	s := &Studied{network: n}
	if w.Screened {
		s.maker = contingency.Unmeasured(n.Equivalent.ForScreening(), n.Lines, w.Listed, n).NewSheetMaker()
	}
	w.Cache().Store(s)
	return s, nil
}

// Gives reports whether an equivalent is that of the wiring.
func (s *Studied) Gives(e *model.Equivalent) bool {
	return slices.Equal(s.network.Equivalent.Buses, e.Buses) && slices.Equal(s.network.Equivalent.Links, e.Links)
}

// Sheet returns the region's sheet, and first makes what Step has left of that.
func (s *Studied) Sheet() model.Lines {
	s.Step(new(contingency.Budget(math.MaxInt)))
	return s.sheet
}

// SoundSheet returns the sheet if that is valid for screening whatever the region's ties weigh, and otherwise nil.
func (s *Studied) SoundSheet() model.Lines {
	s.validated.Do(func() {
		sheet, e := s.Sheet(), s.network.Equivalent
		if sheet.Validate() == nil && sheet.ValidateSheet(&model.Equivalent{Buses: e.Buses, Links: e.Links}) == nil {
			s.sound = sheet
		}
	})
	return s.sound
}

// Step makes as much of the sheet as a budget pays for, and reports whether it is whole. Each line takes a solve along
// its path, and a closed breaker several of the whole network. So 1,500 lines usually take 0.01 s, but a liar can make that 6 s.
func (s *Studied) Step(budget *contingency.Budget) (whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, first, start, products := s.network, s.measured, *budget, 0
	for ; s.measured < len(n.Lines) && *budget > 0; s.measured++ {
		if s.maker == nil {
			s.sheet = n.appendMoved(s.sheet, s.measured)
		}
		products += n.productsFor(s.measured)
		*budget = start
		budget.Spend(products)
	}
	if s.maker != nil {
		s.maker.Add(s.measured - first)
		s.sheet = s.maker.Lines
	}
	if s.measured < len(n.Lines) {
		return false
	}
	s.maker = nil
	return true
}

// productsFor is about how many a line's entry in the sheet takes.
func (n *Network) productsFor(l int) int {
	const perEntry, withFineParts, forABreaker = 2, 10, 200
	products := perEntry * (n.Paths().Entries(l) + len(n.Factor().Kept))
	if n.stiff || math.Abs(n.Lines[l].MWPerRad) > model.HeavyMWPerRad {
		products *= withFineParts
	}
	if sparse.Stiff(n.Lines[l].MWPerRad) {
		products += forABreaker * (n.Factor().Size() + len(n.Lines))
	}
	return products
}

// relisted is the last result of Under, so that a solver is given the same stand-in in every round.
type relisted struct {
	from, to *model.StandIn
	listed   grid.Contingencies
}

// Under returns an absent region's stand-in for a pool's contingencies. An amendment may have changed those since the
// region left it, and a sheet describes a closed breaker otherwise if that is among them.
func Under(s *model.StandIn, c grid.Contingencies) *model.StandIn {
	if s.Screened == nil {
		return s
	}
	listed := ListedOf(c, s.Wiring.Lines)
	if listed.Equal(s.Wiring.Listed) {
		return s
	}
	study, _ := Study(s.Wiring, s.Equivalent.Region, s.Equivalent.Ties) // Open has done so
	sheet := study.insideUnder(c).NewSheetMaker()
	study.mu.Lock()
	defer study.mu.Unlock()
	if last := study.relisted; last.from != s || !last.listed.Equal(listed) {
		sheet.Add(len(study.network.Lines))
		study.relisted = relisted{s, s.WithSheet(sheet.Lines), listed}
	}
	return study.relisted.to
}

func (s *Studied) insideUnder(c grid.Contingencies) *contingency.Inside {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := s.network; !s.inside.Under(c) {
		s.inside = contingency.Unmeasured(n.Equivalent.ForScreening(), n.Lines, c, n).Reusing(s.sheet)
	}
	return s.inside
}
