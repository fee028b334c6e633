package interior

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/sparse"
)

// leastLiveMW is the least power that makes a piece live. It is far above the watts by which a balance may give way.
const leastLiveMW = 1e-3

// A Status says which of a region's buses are dead, and how many of its branches N-1 watched. It follows
// from what the region signs, so witnesses and auditors work it out just as the region does.
type Status struct {
	StandIn  *model.StandIn  // valid, with a network
	Boundary *model.Boundary // valid, and for that stand-in
	Outputs  *model.Outputs  // of which only the quantities count
	GenBuses []int           // the bus of each of the outputs' generators
}

// Publish writes the status into the outputs, and gives dead buses the prices that they borrow. offered is as for Dead.
func (s Status) Publish(offered []int) {
	o := s.Outputs
	o.Dead, o.Watched = s.Dead(offered), s.Watched()
	for i, p := range o.Prices {
		if d, _ := o.DeadBus(p.Bus); d.PricedAs != 0 {
			o.Prices[i].LMP, _ = o.Price(d.PricedAs)
		}
	}
}

// Watched counts the region's lines in service, and the closed ties that start in it, that have an emergency rating.
func (s Status) Watched() (count int) {
	f, b := s.StandIn.Frozen, s.Boundary
	if !f.Wiring.Screened {
		return 0
	}
	for _, rating := range f.LineRatings {
		if rating.EmergencyMW > 0 {
			count++
		}
	}
	for i := range b.Ties {
		_, startsHere := model.OwnEnd(b.Buses, &b.Ties[i])
		rated := b.Ratings.Ties[i].EmergencyMW > 0 || b.Islands.At(i).RatedOnlyAtTo
		if startsHere && s.closed(i) && rated {
			count++
		}
	}
	return count
}

// closed reports whether a tie is in service at both ends. Only then has it a place in an island, which both ends check.
func (s Status) closed(tie int) bool { return s.Boundary.Islands.At(tie) != model.IslandTie{} }

// Dead lists the buses of each piece in which no power is made or taken, and which no tie joins to a fed island.
//
// A dead bus borrows the price of the nearest live bus, unless the market gives its piece a price. It does if
// the island has losses, a shortage or a surplus, or one of the buses in offered, where a generator could have run.
// So a borrowed price moves no money, and leaves every output a best response.
func (s Status) Dead(offered []int) (dead []model.DeadBus) {
	f := s.StandIn.Frozen
	g := graphOf(f.Wiring)
	live, priced := map[int]bool{}, map[int]bool{} // by piece
	for i := range s.Boundary.Ties {
		if at, _ := model.OwnEnd(g.buses, &s.Boundary.Ties[i]); at >= 0 && s.closed(i) {
			supply := s.Boundary.Islands[i].Supply
			live[g.piece[at]], priced[g.piece[at]] = supply == model.Fed, supply == model.Unfed
		}
	}
	s.markInjecting(g, 1, live)
	s.markInjecting(g, -1, live)
	for _, v := range s.Boundary.Curtailed { // it is published as a shortage or a surplus
		priced[g.pieceOf(v.Bus)] = true
	}
	for i, gen := range s.Outputs.Gens { // a generator that serves only its own bus injects nothing
		piece := g.pieceOf(s.GenBuses[i])
		live[piece] = live[piece] || math.Abs(gen.MW) >= leastLiveMW
		priced[piece] = priced[piece] || gen.MW != 0
	}
	for _, v := range slices.Concat(s.Outputs.Shortages, s.Outputs.Surpluses) {
		priced[g.pieceOf(v.Bus)] = true
	}
	for _, l := range s.Boundary.HVDC {
		injectionsMW := l.InjectionsMW(l.Published().MW)
		for side, bus := range l.Buses() {
			piece := g.pieceOf(bus)
			live[piece] = live[piece] || l.InService && math.Abs(injectionsMW[side]) >= leastLiveMW
			priced[piece] = priced[piece] || l.InService
		}
	}
	for piece := range s.lossy(g) {
		priced[piece] = true
	}
	for _, bus := range offered {
		priced[g.pieceOf(bus)] = true
	}
	var nearest []int
	for at, piece := range g.piece {
		switch {
		case live[piece], grid.IsLead(g.buses[at]):
		case priced[piece]:
			dead = append(dead, model.DeadBus{Bus: g.buses[at]})
		default:
			if nearest == nil {
				nearest = g.nearest(live)
			}
			dead = append(dead, model.DeadBus{Bus: g.buses[at], PricedAs: nearest[at]})
		}
	}
	return dead
}

// markInjecting marks each piece in which a bus makes power, or with a sign of -1 takes it, unless all of that has given way.
func (s Status) markInjecting(g *graph, sign float64, live map[int]bool) {
	leftMW, injects := map[int]float64{}, make([]bool, len(g.buses)) // by piece
	busMW, curtailed := s.StandIn.BusMW, s.Boundary.Curtailed
	if cuts := s.Boundary.Cuts; len(cuts) == len(busMW) && len(s.Boundary.Curtail) == 0 { // some may move output, and take none away
		busMW, curtailed = slices.Clone(busMW), nil
		dense.AddScaled(busMW, 1, cuts)
	}
	for _, v := range curtailed {
		leftMW[g.pieceOf(v.Bus)] += min(sign*v.MW, 0)
	}
	for at, mw := range busMW {
		mw = float64(sign * (mw - g.shiftMW[at]))
		if mw > 0 {
			piece := g.piece[at]
			leftMW[piece] += mw
			injects[piece] = injects[piece] || mw >= leastLiveMW
		}
	}
	for piece, does := range injects {
		if does && leftMW[piece] >= leastLiveMW {
			live[piece] = true
		}
	}
}

// lossy returns what is published of each piece whose island has losses.
func (s Status) lossy(g *graph) map[int]model.PieceLosses {
	byPiece, told := map[int]model.PieceLosses{}, s.Boundary.Losses.Published()
	for i := 0; told != nil && i < len(s.Boundary.Buses); i++ {
		if p := told.At(i); p.WeightMW > 0 {
			byPiece[g.pieceOf(s.Boundary.Buses[i])] = p
		}
	}
	return byPiece
}

// HidesSupply reports whether the region makes power in a piece that it has not called fed.
func (s Status) HidesSupply() bool {
	stated := s.Boundary.Ratings.Supplies
	if len(stated) == 0 {
		return false
	}
	g, makes := graphOf(s.StandIn.Wiring), map[int]bool{}
	for at, mw := range s.StandIn.BusMW {
		if mw-g.shiftMW[at] >= leastLiveMW {
			makes[g.piece[at]] = true
		}
	}
	for piece, told := range s.lossy(g) { // losses below zero are no source
		makes[piece] = makes[piece] && told.TakenMW() >= 0
	}
	for i, supply := range stated {
		at, _ := model.OwnEnd(g.buses, &s.Boundary.Ties[i])
		if supply != model.Fed && at >= 0 && makes[g.piece[at]] {
			return true
		}
	}
	return false
}

// supplies are those of a region's pieces at its ties.
func supplies(data *grid.Region, n *Network) model.Supplies {
	piece := newGraph(&model.Wiring{Buses: n.Buses, Lines: n.InService}).piece
	byPiece := slices.Repeat([]model.Supply{model.Idle}, len(piece))
	ruled := data.RuledBuses()
	for at, bus := range data.Buses {
		if mw := bus.LoadMW + bus.ShuntMW; mw < 0 || ruled[bus.ID] {
			byPiece[piece[at]] = model.Fed
		} else if mw > 0 {
			byPiece[piece[at]] = min(byPiece[piece[at]], model.Unfed)
		}
	}
	for _, g := range data.Gens {
		if g.InService && (g.MinMW != 0 || g.MaxMW != 0) {
			byPiece[piece[n.Index(g.Bus)]] = model.Fed
		}
	}
	list := make(model.Supplies, len(data.Ties))
	for i := range list {
		if at, _ := model.OwnEnd(n.Buses, &data.Ties[i]); at >= 0 {
			list[i] = byPiece[piece[at]]
		}
	}
	if len(list) == 0 || slices.Max(list) == model.Fed {
		return nil
	}
	return list
}

// openLines lists the ends of a region's lines that are out of service.
func openLines(data *grid.Region) (open []model.Ends) {
	for _, l := range data.Lines {
		if !l.InService {
			open = append(open, model.Ends{From: l.From, To: l.To})
		}
	}
	return open
}

// A graph is a wiring in which each bus goes by its index.
type graph struct {
	buses   []int
	piece   []int         // by bus, as the lines in service join them
	shiftMW []float64     // by bus: what phase shifters seem to inject
	lines   []sparse.Edge // in service or not
}

// graphOf makes that of a wiring only once, if it has been studied. The caller must not modify it.
func graphOf(w *model.Wiring) *graph {
	study, ok := w.Cache().Load().(*Studied)
	if !ok {
		return newGraph(w)
	}
	study.graphed.Do(func() { study.graph = newGraph(w) })
	return study.graph
}

func newGraph(w *model.Wiring) *graph {
	g := &graph{buses: w.Buses, shiftMW: make([]float64, len(w.Buses))}
	for _, l := range w.Lines {
		g.join(l.From, l.To, l.ShiftMW)
	}
	g.piece, _ = sparse.Pieces(g.lines, len(g.buses))
	for _, l := range w.Open {
		g.join(l.From, l.To, 0)
	}
	return g
}

// join ignores a line that leaves the region, which only a liar lists.
func (g *graph) join(fromBus, toBus int, shiftMW float64) {
	from, hasFrom := slices.BinarySearch(g.buses, fromBus)
	to, hasTo := slices.BinarySearch(g.buses, toBus)
	if hasFrom && hasTo {
		g.lines = append(g.lines, sparse.Edge{From: from, To: to, Weight: 1})
		g.shiftMW[from] -= shiftMW
		g.shiftMW[to] += shiftMW
	}
}

// pieceOf is -1 for a bus that the wiring lacks.
func (g *graph) pieceOf(bus int) int {
	if at, found := slices.BinarySearch(g.buses, bus); found {
		return g.piece[at]
	}
	return -1
}

// nearest finds, for each bus, the bus of a live piece that is the fewest lines away, in service or not.
// Of several it takes the lowest number. It gives 0 where no line leads to one.
func (g *graph) nearest(live map[int]bool) []int {
	adjacent := make([][]int, len(g.buses))
	for _, l := range g.lines {
		adjacent[l.From] = append(adjacent[l.From], l.To)
		adjacent[l.To] = append(adjacent[l.To], l.From)
	}
	nearest := make([]int, len(g.buses))
	var queue []int // by distance, and then by the live bus that each was reached from
	for at, piece := range g.piece {
		if live[piece] {
			nearest[at], queue = g.buses[at], append(queue, at)
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, next := range adjacent[queue[0]] {
			if nearest[next] == 0 {
				nearest[next], queue = nearest[queue[0]], append(queue, next)
			}
		}
	}
	return nearest
}
