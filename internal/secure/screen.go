package secure

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"runtime"
	"slices"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/parallel"
)

// A Screener is the coordinator's side. Nothing that it does is taken on trust: see seal.go.
type Screener struct {
	Tuning
	Cap float64

	skeleton *Skeleton
	sheets   []*Sheet
	x        columns
	regions  [][]*branch // the sheet's lines, then the ties that the region owns
	reach    [][][]float32
	byID     map[int]*branch // also the lines that only a region's own pairs name
	neutral  *branch         // a contingency to name for a line that no outage moves

	angles  []float64
	watched map[int]bool
	overMW  map[int]float64
	leastMW float64       // the update's SlackMW
	cleared map[name]bool // the sums that were in its market
	missed  map[name]bool // those that were not, and that its answers showed to be over
	pairs   map[pairKey]*held
}

// A name is a sum's Group and Case.
type name [2]int

func (c *Screener) nameOf(p Pair) name {
	outage := cmp.Or(p.Outage, c.neutral.id)
	if p.Reverse {
		outage = -outage
	}
	return name{p.Line, outage}
}

type pairKey struct {
	line, outage int
	reverse      bool
}

type held struct {
	Pair
	region     int // whose own pair it is, or -1
	line, lost *branch
	factor     float64
}

// Survey takes up a new skeleton or new sheets, and works out the held pairs' factors again.
func (c *Screener) Survey(s *Skeleton, sheets []*Sheet) {
	if c.skeleton == s && slices.Equal(c.sheets, sheets) {
		return
	}
	old := c.sheets
	c.skeleton, c.sheets, c.byID, c.neutral = s, slices.Clone(sheets), map[int]*branch{}, nil
	c.x, c.angles = parallel.Map(s.buses(), s.column), make([]float64, s.buses())
	c.regions, c.reach = make([][]*branch, len(sheets)), make([][][]float32, len(sheets))
	_ = parallel.Each(len(sheets), runtime.GOMAXPROCS(0), func(i int) error {
		for _, l := range sheets[i].Lines {
			c.regions[i] = append(c.regions[i], &branch{id: l.ID, region: i, terms: shifted(l.Terms, s.start[i]), mwPerRad: l.MWPerRad, self: l.Self})
		}
		for _, t := range s.ties[i] {
			c.regions[i] = append(c.regions[i], &t)
		}
		scratch := make([]float64, s.buses())
		for _, b := range c.regions[i] {
			b.measure(c.x)
			c.reach[i] = append(c.reach[i], s.reach(c.x, b, scratch))
		}
		return nil
	})
	for _, branches := range c.regions {
		for _, b := range branches {
			if c.byID[b.id] = b; c.neutral == nil && b.gain != 0 {
				c.neutral = b
			}
		}
	}
	pairs := c.pairs
	c.pairs = map[pairKey]*held{}
	for _, p := range pairs {
		if p.region < 0 && c.byID[p.Line] != nil && (p.Outage == 0 || c.byID[p.Outage] != nil) {
			c.hold(p.Pair, -1)
		} else if p.region >= 0 && old[p.region] == sheets[p.region] {
			c.hold(p.Pair, p.region)
		}
	}
}

// ErrNoLoop says that the prototype has no contingency to name for a line that no outage moves.
var ErrNoLoop = errors.New("no loop passes through any region's boundary")

// Ready returns ErrNoLoop or nil.
func (c *Screener) Ready() error {
	if c.neutral == nil {
		return ErrNoLoop
	}
	return nil
}

// Rate takes the ratings from the opening notes. Of a tie's two, the lower holds. A line that the
// boundary cannot move is rated by its pairs alone, so its region must name those again.
func (c *Screener) Rate(notes []*Note) {
	ratesMW := map[int]float64{}
	for i, sheet := range c.sheets {
		for k, l := range sheet.Lines {
			ratesMW[l.ID] = notes[i].RatesMW[k]
		}
		for k, id := range sheet.Ties {
			if mw := notes[i].RatesMW[len(sheet.Lines)+k]; ratesMW[id] == 0 || mw > 0 && mw < ratesMW[id] {
				ratesMW[id] = mw
			}
		}
	}
	c.missed = nil
	for id, b := range c.byID {
		b.rateMW = ratesMW[id]
	}
	maps.DeleteFunc(c.pairs, func(_ pairKey, h *held) bool { h.RateMW = h.line.rateMW; return h.RateMW == 0 })
}

// hold takes up a pair, unless it is held already or is no real one.
func (c *Screener) hold(p Pair, region int) *held {
	key := pairKey{p.Line, p.Outage, p.Reverse}
	if c.pairs[key] != nil {
		return nil
	}
	find := func(id int) *branch {
		if c.byID[id] == nil {
			c.byID[id] = &branch{id: id, region: region, mwPerRad: 1}
		}
		return c.byID[id]
	}
	h := &held{Pair: p, region: region, line: find(p.Line)}
	if p.Outage == 0 {
		if len(h.line.terms) > 0 && h.line.gain != 0 {
			return nil
		}
	} else {
		if h.lost = find(p.Outage); len(h.lost.terms) == 0 {
			h.lost.self = p.Self
			h.lost.measure(c.x)
		}
		if h.lost.gain == 0 || len(h.line.terms) > 0 && h.line.gain == 0 { // either may have become a bridge
			return nil
		}
		h.factor = (c.x.through(h.line.terms, h.lost) + p.Coupling) * h.lost.gain
	}
	c.pairs[key] = h
	return h
}

func (h *held) side() float64 {
	if h.Reverse {
		return -1
	}
	return 1
}

func (h *held) flowMW() float64 {
	if h.lost == nil {
		return h.side() * h.line.flowMW
	}
	return h.side() * (h.line.flowMW + h.factor*h.lost.flowMW)
}

// Hear takes the note that came with a region's report.
func (c *Screener) Hear(region int, n *Note) {
	for i, mw := range n.LocalMW {
		c.regions[region][i].localMW = mw
	}
	for _, p := range n.Pairs {
		c.hold(p, region)
		c.judge(p)
	}
}

// judge notes a pair that is over, though the market knew nothing of it.
func (c *Screener) judge(p Pair) {
	if n := c.nameOf(p); p.BreachMW > missedMW && c.missed != nil && !c.cleared[n] && c.pairs[pairKey{p.Line, p.Outage, p.Reverse}] != nil {
		c.missed[n] = true
	}
}

// Missed reports whether the answers heard and screened show a pair to be over that was not in the
// market. The round cannot then be the last. It does not depend on which pairs this screener holds, so a
// witness can and must find it too: nothing else keeps a leader from choosing among twins.
func (c *Screener) Missed() bool { return len(c.missed) > 0 }

// Omits reports whether the next market's sums leave out a pair that was missed. A witness must refuse
// such an update, or a leader could run down the clock, and so get every region's data.
func (c *Screener) Omits(sums []admm.Sum) bool {
	left := maps.Clone(c.missed)
	for _, s := range sums {
		delete(left, name{s.Group, s.Case})
	}
	return len(left) > 0
}

// Listen forgets what was missed, before the answers to a new update are heard.
func (c *Screener) Listen() { c.missed = map[name]bool{} }

// Fork returns a screener that holds the same pairs, for another play of one interval.
func (c *Screener) Fork() Screener {
	d := *c
	d.pairs = maps.Clone(c.pairs)
	return d
}

// Sums returns the pairs held, as limits for the optimiser.
func (c *Screener) Sums() (sums []admm.Sum) {
	for _, h := range c.pairs {
		part := func(b *branch, weight float64) admm.Part {
			return admm.Part{Region: c.skeleton.equivalents[b.region].Region, Branch: b.id, Weight: h.side() * weight}
		}
		s := admm.Sum{Kind: admm.PairSum, Group: h.Line, Case: int(h.side()) * cmp.Or(h.lost, c.neutral).id, HighMW: h.RateMW, Cap: c.Cap, Parts: []admm.Part{part(h.line, 1)}}
		if h.lost != nil {
			s.Parts = append(s.Parts, part(h.lost, h.factor))
		}
		sums = append(sums, s)
	}
	slices.SortFunc(sums, func(a, b admm.Sum) int { return cmp.Or(a.Group-b.Group, a.Case-b.Case) })
	return slices.CompactFunc(sums, func(a, b admm.Sum) bool { return a.Group == b.Group && a.Case == b.Case })
}

// Ask has the regions watch every line that a held pair needs.
func (c *Screener) Ask(u *admm.Update) {
	asked := map[*branch]bool{}
	for _, h := range c.pairs {
		asked[h.line], asked[cmp.Or(h.lost, h.line)] = true, true
	}
	for _, b := range slices.SortedFunc(maps.Keys(asked), func(a, b *branch) int { return a.id - b.id }) {
		if !b.tie {
			u.Slices[b.region].Watch = append(u.Slices[b.region].Watch, b.id)
		}
	}
}

// Foresee sets every flow from an update. Those of ties and watched lines are exact. The rest
// keep the local part that their region last gave.
func (c *Screener) Foresee(in []admm.Input, sums []admm.Sum, u *admm.Update) {
	c.watched, c.overMW, c.cleared, c.missed = map[int]bool{}, map[int]float64{}, map[name]bool{}, nil
	c.leastMW = u.Slices[0].SlackMW
	for i := range u.Slices {
		copy(c.angles[c.skeleton.start[i]:], u.Slices[i].Angles)
		for _, s := range u.Slices[i].Sums {
			if s.Kind == admm.PairSum {
				c.overMW[s.Group] = s.OverMW
			}
		}
	}
	c.Flow()
	for i := range in {
		for k, mw := range in[i].Report.WatchedMW(&u.Slices[i]) {
			id := in[i].Report.Watched[k].Branch
			if c.watched[id] = true; c.byID[id] != nil {
				c.byID[id].flowMW = mw
			}
		}
	}
	for _, s := range sums {
		c.cleared[name{s.Group, s.Case}] = !slices.ContainsFunc(s.Parts, func(p admm.Part) bool { return !c.metered(c.byID[p.Branch]) })
	}
}

func (c *Screener) metered(b *branch) bool { return b == nil || b.tie || c.watched[b.id] }

// Flow sets the flows from the last update's angles and the newest notes.
func (c *Screener) Flow() {
	for _, branches := range c.regions {
		for _, b := range branches {
			b.flowMW = flowOf(b.terms, c.angles) + b.localMW
		}
	}
}

type ranked struct {
	*branch
	mw float64 // its strength
}

// Screen looks at every pair that is not of two lines of one region, and takes up each line's worst.
// It returns the worst breach, and whether clearing again at once would mend any.
func (c *Screener) Screen() (breachMW float64, again bool) {
	outages, tops := make([][]ranked, len(c.regions)), make([]float32, len(c.regions))
	for i, branches := range c.regions {
		for _, k := range branches {
			if k.gain != 0 {
				outages[i] = append(outages[i], ranked{k, k.strength()})
				tops[i] = max(tops[i], float32(k.strength()*(1+1e-6)))
			}
		}
		slices.SortFunc(outages[i], func(a, b ranked) int { return cmp.Compare(b.mw, a.mw) })
	}
	type finding struct {
		line *branch
		candidate
	}
	found := parallel.Map(len(c.regions), func(i int) (found []finding) {
		angles := make([]float64, c.skeleton.buses())
		for n, l := range c.regions[i] {
			if l.rateMW == 0 {
				continue
			}
			w := worst{most: c.PerLine, twins: c.Twins, line: l.id, leastMW: c.leastMW, floorMW: c.Loading*l.rateMW + c.overMW[l.id]}
			if l.gain == 0 {
				w.note(&branch{}, 0, l.flowMW)
			}
			roomMW := float32(w.floorMW - math.Abs(l.flowMW))
			for j, reach := range c.reach[i][n] {
				if reach*tops[j] <= roomMW {
					continue
				}
				c.x.fill(angles, l.terms, c.skeleton.ports[j])
				for _, k := range outages[j] {
					if math.Abs(l.flowMW)+float64(reach)*k.mw <= w.floorMW {
						break
					}
					if k.branch != l && (j != i || k.tie || l.tie) {
						factor := flowOf(k.terms, angles) / k.mwPerRad * k.gain
						w.note(k.branch, factor, l.flowMW+factor*k.flowMW)
					}
				}
				roomMW = float32(w.floorMW - math.Abs(l.flowMW))
			}
			for _, c := range w.list {
				found = append(found, finding{l, c})
			}
		}
		return found
	})
	for _, f := range slices.Concat(found...) {
		p := Pair{Line: f.line.id, Outage: f.outage.id, Reverse: f.flowMW < 0, RateMW: f.line.rateMW,
			BreachMW: f.needMW - f.line.rateMW - c.overMW[f.line.id]}
		h := c.hold(p, -1)
		c.judge(p)
		breachMW, again = max(breachMW, p.BreachMW), again || h != nil && p.BreachMW > missedMW && c.metered(h.line) && c.metered(h.lost)
	}
	return breachMW, again
}

// fill sets, at some buses, the share that terms carry of 1 MW put in there.
func (x columns) fill(angles []float64, terms []admm.Term, buses []int) {
	for _, bus := range buses {
		angles[bus] = 0
	}
	for _, t := range terms {
		column := x[t.Bus]
		for _, bus := range buses {
			angles[bus] += t.MWPerRad * column[bus]
		}
	}
}

// Settled reports whether a breach is small enough for the rounds to end.
func Settled(breachMW float64) bool { return breachMW <= settledMW }

// Keep ends an interval, and lets go of the pairs that are not nearly full.
func (c *Screener) Keep() {
	maps.DeleteFunc(c.pairs, func(_ pairKey, h *held) bool { return h.flowMW() < c.Carry*h.RateMW })
}

// Held counts the pairs held.
func (c *Screener) Held() int { return len(c.pairs) }
