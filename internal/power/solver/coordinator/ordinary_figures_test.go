package coordinator

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/contingency"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/power/model/interior"
	"tieline.dev/tieline/internal/power/region"
)

// One region draws all its figures from the ends and the whole width of what Copy.Strangest calls ordinary, and brings about a central solve.

// -draws-in-rounds also tries the way from the rounds to the central solve, a gain that was not measured. It is
// off because the draws are about that solve. Give it after a change to how the rounds give up. See
// journal/bugs/market/failed-solve-blamed-on-the-oddest.md.
var (
	firstEdgeDraw = flag.Uint64("first-draw", 0, "the seed of the first draw of a hostile region's figures")
	edgeDraws     = flag.Uint64("draws", 0, "how many draws are played, in place of those that once failed")
	edgeRounds    = flag.Bool("draws-in-rounds", false, "begin each draw with ordinary rounds, and not with the central solve")
)

// From this seed on a pool has four small regions, so that more of its loops pass through the hostile one.
const smallDraws = 1_000_000

// From this seed on, the hostile region's lines are also either very weak, or just short of what gets fine parts, and most are overloaded.
const lopsidedDraws = 2_000_000

// From this seed on, the hostile region has ordinary figures but for vast phase shifts on stiff lines, which the angles all but cancel.
const shiftedDraws = 3_000_000

func (d edgeDrawer) shift(r *grid.Region) {
	for i := range r.Lines {
		if l := &r.Lines[i]; d.IntN(2) == 0 {
			l.ShiftMW = d.signed(1e6, 9e7)
			l.MWPerRad = math.Abs(l.ShiftMW) * d.size(3, 100)
		}
	}
}

// From this seed on, it mixes vast phase shifts and loads with breakers and very weak lines, which makes for vast angles.
const vastDraws = 4_000_000

func (d edgeDrawer) enlarge(r *grid.Region) {
	for i := range r.Lines {
		switch l := &r.Lines[i]; d.IntN(6) {
		case 0:
			l.MWPerRad = d.size(region.LeastMWPerRad, 10)
		case 1:
			l.MWPerRad = d.size(1e8, grid.BreakerMWPerRad)
		}
		if d.IntN(4) == 0 {
			r.Lines[i].ShiftMW = d.signed(1e3, 9e7)
		}
	}
	for i := range r.Buses {
		if d.IntN(8) == 0 {
			r.Buses[i].LoadMW = d.signed(1e3, 1e7)
		}
	}
}

// From this seed on, it also leaves a stand-in whose own pairs are far over, or whose loops carry vast flows.
const forgedDraws = 5_000_000

// forge reports whether the replicas would take the stand-in.
func (d edgeDrawer) forge(s *model.StandIn) bool {
	if s.Screened == nil || len(s.LineLimits) < 2 {
		return false
	}
	lie, err := refrozen(s, func(f *model.Frozen) {
		for i := range f.LineRatings {
			if d.IntN(2) == 0 {
				f.LineRatings[i].EmergencyMW = d.size(1e-3, 100)
			}
			if d.IntN(8) == 0 {
				f.Wiring.Lines[i].ShiftMW = d.signed(1e-3, 9e7)
			}
		}
	})
	if !takes(lie, err) {
		return false
	}
	*s = *lie
	return true
}

// takes reports whether replicas take a stand-in that a report brings, as far as it can be judged alone.
func takes(s *model.StandIn, err error) bool {
	if err != nil {
		return false
	}
	return interior.GainsOf(s.Wiring, &s.Equivalent).CheckStandIn(s) == nil
}

// An edgeDrawer draws figures between two bounds, and often on one.
type edgeDrawer struct{ *rand.Rand }

func (d edgeDrawer) size(low, high float64) float64 {
	switch d.IntN(8) {
	case 0:
		return low
	case 1:
		return high
	case 2:
		return min(max(math.Pow(10, math.Round(math.Log10(low)+d.Float64()*math.Log10(high/low))), low), high)
	}
	return low * math.Pow(high/low, d.Float64())
}

func (d edgeDrawer) signed(low, high float64) float64 {
	return float64(1-2*d.IntN(2)) * d.size(low, high)
}

func (d edgeDrawer) share() float64 { return []float64{0, 0, 0.1, 0.3, 1}[d.IntN(5)] }

// redraw adds buses, generators and lines to a region, which stand for those that it has enrolled, and redraws some of each kind of figure.
func (d edgeDrawer) redraw(r *grid.Region, capacitors bool) {
	for i := range d.IntN(3) * d.IntN(8) {
		to := r.Buses[d.IntN(len(r.Buses))].ID
		r.Buses = append(r.Buses, grid.Bus{ID: 1e6 + i})
		r.Lines = append(r.Lines, grid.Branch{ID: 1e6 + 2*i, From: 1e6 + i, To: to, InService: true, MWPerRad: 1000, LimitMW: 100})
		if to = r.Buses[d.IntN(len(r.Buses)-1)].ID; d.IntN(2) == 0 {
			r.Lines = append(r.Lines, grid.Branch{ID: 1e6 + 2*i + 1, From: to, To: 1e6 + i, InService: true, MWPerRad: 1000, EmergencyMW: 100})
		}
		if d.IntN(2) == 0 {
			r.Gens = append(r.Gens, grid.Gen{ID: 1e6 + i, Bus: 1e6 + i, InService: true, MaxMW: 100, C1: 30})
		}
	}
	some := func(share float64, n int, do func(i int)) {
		for i := range n {
			if d.Float64() < share {
				do(i)
			}
		}
	}
	some(d.share(), len(r.Buses), func(i int) { r.Buses[i].LoadMW = d.signed(1e-7, 0.9*model.OrdinaryMW) })
	some(d.share(), len(r.Gens), func(i int) {
		a, b := d.signed(1e-7, model.OrdinaryMW), d.signed(1e-7, model.OrdinaryMW)*float64(d.IntN(2))
		r.Gens[i].MinMW, r.Gens[i].MaxMW = min(a, b), max(a, b)
	})
	some(d.share(), len(r.Gens), func(i int) {
		g := &r.Gens[i]
		g.Curve, g.C1, g.C2 = nil, d.signed(1e-3, 7000), float64(d.IntN(2))*min(d.size(1e-9, 1e4)/max(-g.MinMW, g.MaxMW, 1e-2), 1e6)
		if d.IntN(3) == 0 {
			g.C1 = []float64{r.ShortagePrice, -r.SurplusPrice, 20, 40}[d.IntN(4)]
		}
	})
	some(d.share(), len(r.Lines), func(i int) {
		if l := &r.Lines[i]; l.MWPerRad > 0 {
			l.MWPerRad = d.size(region.LeastMWPerRad, []float64{1e4, 1e7, 1e10, grid.BreakerMWPerRad}[d.IntN(4)])
		}
	})
	some(d.share(), len(r.Lines), func(i int) { r.Lines[i].LimitMW = d.size(1e-7, 1e7) })
	some(d.share(), len(r.Lines), func(i int) { r.Lines[i].EmergencyMW = d.size(1e-7, 1e7) })
	some(d.share(), len(r.Ties), func(i int) { r.Ties[i].LimitMW, r.Ties[i].EmergencyMW = d.size(1e-7, 1e7), d.size(1e-7, 1e7) })
	some(d.share()/3, len(r.Lines), func(i int) { r.Lines[i].InService = !r.Lines[i].InService })
	some(d.share(), len(r.Interfaces), func(i int) {
		mw := grid.Bound(d.signed(1e-7, 1e7))
		r.Interfaces[i].MinMW, r.Interfaces[i].MaxMW = mw, min(1e7, mw+grid.Bound(float64(d.IntN(2))*d.size(1e-7, 1e3)))
	})
	if !capacitors {
		for i, l := range r.Lines {
			r.Lines[i].MWPerRad, r.Lines[i].ShiftMW = math.Abs(l.MWPerRad), 0
		}
		return
	}
	some(d.share(), len(r.Lines), func(i int) { r.Lines[i].ShiftMW = d.signed(1e-3, model.OrdinaryMW) })
	some(d.share()/3, len(r.Lines), func(i int) { r.Lines[i].MWPerRad = -min(math.Abs(r.Lines[i].MWPerRad), 1e8) })
}

func (d edgeDrawer) lopside(r *grid.Region) {
	strong, rated := []float64{1e5, 1e5, 1e7, 1e3}[d.IntN(4)], d.Float64()
	for i := range d.IntN(2) * d.IntN(len(r.Buses)) {
		if from, to := r.Buses[d.IntN(len(r.Buses))].ID, r.Buses[d.IntN(len(r.Buses))].ID; from != to {
			r.Lines = append(r.Lines, grid.Branch{ID: 2e6 + i, From: from, To: to, InService: true, MWPerRad: 1})
		}
	}
	for i := range r.Lines {
		l := &r.Lines[i]
		l.MWPerRad = math.Copysign([]float64{strong * (1 - d.Float64()/2), 0.1 + d.Float64()}[d.IntN(5)/3], l.MWPerRad)
		if d.Float64() < rated {
			l.LimitMW, l.EmergencyMW = d.size(1e-3, 100)*float64(d.IntN(2)), d.size(1e-3, 100)*float64(d.IntN(2))
		}
	}
}

// edgeHonest is an honest pool with the default penalty prices. Some have N-1, interfaces and closed breakers.
func edgeHonest(seed uint64, interval int) []*grid.Region {
	data := underPenalties(gridtest.Simulated(int(seed), interval))
	if seed >= smallDraws {
		data = underPenalties(gridtest.Random(seed, 8+int(seed>>5%7), 4).Regions())
	}
	if seed>>1%2 == 0 {
		secured(data, seed, 0, 2000)
	}
	if seed>>2%3 == 0 {
		gridtest.AddRandomInterfaces(data, seed, 0)
	}
	random := rand.New(rand.NewPCG(seed, 5))
	for _, r := range data {
		for i, l := range r.Lines {
			if seed>>4%2 == 0 && random.IntN(8) == 0 && l.ShiftMW == 0 && l.MWPerRad > 0 {
				r.Lines[i].MWPerRad = grid.BreakerMWPerRad
			}
		}
	}
	return data
}

// declined says why an interval was not sealed by every region but the hostile one, or returns nil. It takes what play returned.
func (iv *interval) declined(liar int, err error) error {
	if iv.results == nil || err != nil && strings.Contains(err.Error(), "will not sign") && !strings.HasPrefix(err.Error(), fmt.Sprintf("region %d ", liar)) {
		return err
	}
	if !iv.leader.Contingencies.On() || err != nil && strings.Contains(err.Error(), "will not sign") {
		return nil
	}
	standIns, boundaries := make([]*model.StandIn, len(iv.in)), make([]model.Boundary, len(iv.in))
	for i, in := range iv.in {
		standIns[i], boundaries[i] = iv.standIns[in.Region], *iv.boundaries[in.Region]
	}
	_, briefs, err := iv.leader.Briefs(0, standIns, model.AbsentOf(iv.in), boundaries, nil)
	for i := 0; err == nil && i < len(iv.in); i++ {
		absent := iv.in[i].StandIn != nil
		if iv.in[i].Region == liar && !absent {
			continue
		}
		var patch *contingency.Patch
		var audit *contingency.Audit
		if patch, err = check.PatchWith(standIns[i], iv.leader.Skeleton(), iv.leader.Contingencies, standIns[i].View(absent)); err == nil {
			audit, err = check.OpenBrief(patch, standIns[i], &boundaries[i], iv.boundaries, absent, briefs[i])
		}
		if err == nil {
			err = audit.Check(1)
		}
		if err != nil {
			err = fmt.Errorf("region %d's audit fails: %w", iv.in[i].Region, err)
		}
	}
	return err
}

// playEdgeDraw plays an honest interval, the hostile one, and then one in which the hostile region is absent. It says how that ended.
func playEdgeDraw(seed uint64, central bool) (end string, err error) {
	p, data, d := newTestPool(), edgeHonest(seed, 2), edgeDrawer{rand.New(rand.NewPCG(seed, 6))}
	p.witness = p.leader.Trial(grid.Market{})
	p.leader.Overdue, p.witness.Overdue = central, central
	p.judge = func(judged []*grid.Region) { // it has too few digits for these figures, and its verdict is not used
		for i, r := range judged {
			judged[i] = &grid.Region{ID: r.ID, Buses: r.Buses[:1]}
		}
	}
	liar := data[d.IntN(len(data))]
	if seed >= forgedDraws {
		d.redraw(liar, seed%2 == 0)
	} else if seed >= vastDraws {
		d.redraw(liar, true)
		d.enlarge(liar)
	} else if seed >= shiftedDraws {
		d.shift(liar)
	} else if d.redraw(liar, seed%2 == 0); seed >= lopsidedDraws {
		d.lopside(liar)
	}
	if _, _, err := region.New().Open(liar); err != nil {
		return "invalid", nil
	}
	if iv, err := p.play(edgeHonest(seed, 1)); iv.declined(0, err) != nil {
		return "before it", iv.declined(0, err)
	}
	p.hostile = map[int]Optimiser{liar.ID: p.regions[liar.ID]}
	iv, err := p.play(data)
	if s := p.standIns[liar.ID]; iv.results != nil && iv.leftOut[liar.ID] == nil && s.Equivalent.Gains(p.regions[liar.ID].Lines()).CheckStandIn(s) != nil {
		return "no stand-in", nil
	}
	if err := iv.declined(liar.ID, err); err != nil {
		return "present", fmt.Errorf("with region %d hostile: %w", liar.ID, err)
	}
	if iv.leftOut[liar.ID] != nil {
		return "left out", nil
	}
	if seed >= forgedDraws && !d.forge(p.standIns[liar.ID]) {
		return "not forged", nil
	}
	p.hostile, p.absent, data = nil, map[int]bool{liar.ID: true}, edgeHonest(seed, 3)
	for _, r := range data {
		for i := range r.Ties {
			r.Ties[i].InService = r.Ties[i].InService && (r.Ties[i].ID+int(seed))%11 != 0
		}
	}
	if iv, err = p.play(data); iv.declined(0, err) != nil {
		return "absent", fmt.Errorf("with region %d absent: %w", liar.ID, iv.declined(0, err))
	}
	return "saved", nil
}

func TestNoDrawOfOrdinaryFiguresCostsTheOtherRegionsTheirDispatch(t *testing.T) {
	if !usualMethod.Bids {
		t.Skip("a central solve is the same under both methods")
	}
	seeds, ends := []uint64{1096, 3458, 7652, 2006916, 2102764, 5000588}, map[string]int{}
	if *edgeDraws > 0 {
		seeds = nil
	}
	for seed := *firstEdgeDraw; seed < *firstEdgeDraw+*edgeDraws; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		end, err := playEdgeDraw(seed, !*edgeRounds)
		if ends[end]++; err != nil {
			t.Errorf("draw %d, %s: %v", seed, end, err)
		}
	}
	t.Log(ends)
}
