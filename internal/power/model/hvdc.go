package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/wire"
)

// An HVDC link is no part of any region's problem. Its ends are boundary buses, even if it lies inside one region, and a region
// sees it only at its border, as it does a tie. Each end states its own limits among its Ratings. Its losses and its cost are
// public. So the leader makes the link's bids, just as its witnesses and both ends do: see JoinLink.
//
// "Link" alone means an edge of a Ward equivalent in this package, so these lists are called HVDC.

// HVDC has an entry for each of a region's links, in the order of its Ratings.
type HVDC []LinkFlow

// A LinkFlow is a link as both its ends have it, and what a round takes of its bids.
type LinkFlow struct {
	grid.Link // its limits are what it may carry in this interval, and it has no ramp rate and no reach
	Reliefs   [2]Relief
	// HelpMW is how far from its LeastMW the link is in the proof that a curtailment is the least: see market/help.go.
	HelpMW float64

	TakenMW []float64 // by bid
	BackMW  []float64 // what the take-back adds to those, if there is one
}

// MaxLinkBids counts the pieces of the longest curve, and two reliefs.
const MaxLinkBids = grid.MaxCurvePoints + 3

// A Relief is the shortage, or minus the surplus, that a bus may have because a link cannot come to zero there.
// Its bounds depend on both ends' limits, so neither region could bid it.
type Relief struct {
	LowMW, HighMW float64
	Price         float64
}

// A LinkMW is what a dispatch publishes of a link, under the region at each of its ends.
type LinkMW struct {
	Link           int
	Buses, Regions [2]int
	InService      bool
	MW             float64
	ReliefMW       [2]float64
	CostPerH       float64 // which counts in the pool's cost, and in no region's
}

// LinksMW are ascending by link.
type LinksMW []LinkMW

// A LinkEnd is what one region has signed of a link.
type LinkEnd struct {
	Stated *grid.Link // nil if the region is undispatched, or is not in the pool
	Held   *LinkMW    // nil unless it is absent
}

// LinkEndOf finds a link in a region's valid ratings, with its index there. held is empty unless the region is absent.
func LinkEndOf(link int, r *Ratings, held LinksMW) (end LinkEnd, index int) {
	index = slices.IndexFunc(r.HVDC, func(l grid.Link) bool { return l.ID == link })
	if index >= 0 {
		end.Stated = &r.HVDC[index]
	}
	if index >= 0 && len(held) > 0 {
		end.Held = &held[index]
	}
	return end, index
}

// JoinLink reconciles the two ends' accounts of a link, of which at least one is stated. Nothing is taken of it yet.
//
// Either end may take it out of service. The tightest limits hold, and win over the tightest ramp rate. If an end is
// absent, the link carries what that end last signed, or as near as the other end allows.
func JoinLink(ends [2]LinkEnd, p grid.Penalties) (f LinkFlow) {
	from, to := ends[0].Stated, ends[1].Stated
	f.LinkOutline = cmp.Or(from, to).LinkOutline
	if from == nil || to == nil || !from.LinkOutline.Equal(to.LinkOutline) {
		return f
	}
	if !from.InService || !to.InService {
		return f
	}
	f.InService = true
	f.MinMW, f.MaxMW = tightest(grid.Reach{LowMW: from.MinMW, HighMW: from.MaxMW}, grid.Reach{LowMW: to.MinMW, HighMW: to.MaxMW})
	if reaches := reachesOf(ends); len(reaches) > 0 {
		lowMW, highMW := tightest(reaches[0], reaches[len(reaches)-1])
		f.MinMW, f.MaxMW = f.clip(lowMW), f.clip(highMW)
	}
	if f.IsCable() && f.MaxMW > 0 { // neither end has chosen a way, which only liars fail to do
		f.MinMW = 0
	}
	for side, mw := range f.InjectionsMW(f.clip(0)) {
		f.Reliefs[side] = reliefFor(mw, p)
		if held, r := ends[side].Held, &f.Reliefs[side]; held != nil {
			if held.ReliefMW[side] > 0 { // it may have been short of the link's fixed loss, whatever that brought in
				*r = reliefFor(min(mw, f.InjectionsMW(0)[side]), p)
			}
			heldMW := r.clip(held.ReliefMW[side])
			r.LowMW, r.HighMW = heldMW, heldMW
		}
	}
	return f
}

// reachesOf lists where each end says that the link can get to, limits aside. With an end absent that is what that
// end last signed, since its held injections balance there, or as near as the other's ramp rate allows.
func reachesOf(ends [2]LinkEnd) (reaches []grid.Reach) {
	for side, end := range ends {
		switch far := ends[1-side]; {
		case end.Held == nil && far.Held != nil:
			mw := far.Held.MW
			if reach := end.Stated.Reach; reach.Bounded {
				mw = min(max(mw, reach.LowMW), reach.HighMW)
			}
			reaches = append(reaches, grid.Reach{LowMW: mw, HighMW: mw})
		case end.Held == nil && end.Stated.Reach.Bounded:
			reaches = append(reaches, end.Stated.Reach)
		case far.Held != nil && end.Stated.Interval >= far.Stated.Interval:
			reaches = append(reaches, grid.Reach{LowMW: end.Held.MW, HighMW: end.Held.MW})
		}
	}
	return reaches
}

// tightest returns what two ranges share. If that is nothing, it is the value between them that is nearest to zero, so
// that neither end can drive the link beyond what the other allows.
func tightest(a, b grid.Reach) (lowMW, highMW float64) {
	lowMW, highMW = max(a.LowMW, b.LowMW), min(a.HighMW, b.HighMW)
	if lowMW > highMW {
		lowMW = min(max(0, highMW), lowMW)
		highMW = lowMW
	}
	return lowMW, highMW
}

// reliefFor is that of a bus at which a link must inject so much.
func reliefFor(mw float64, p grid.Penalties) Relief {
	switch {
	case math.Abs(mw) <= snapMW: // it is rounding, and Published could not tell its two limits apart
	case mw < 0 && p.ShortagePrice > 0:
		return Relief{HighMW: -mw, Price: p.ShortagePrice}
	case mw > 0 && p.SurplusPrice > 0:
		return Relief{LowMW: -mw, Price: -p.SurplusPrice}
	}
	return Relief{}
}

func (r Relief) clip(mw float64) float64    { return min(max(mw, r.LowMW), r.HighMW) + 0 }
func (f *LinkFlow) clip(mw float64) float64 { return min(max(mw, f.MinMW), f.MaxMW) + 0 }

// LeastMW is the MW nearest to zero that the link may carry. Its bids are measured from there.
func (f *LinkFlow) LeastMW() float64 { return f.clip(0) }

// Delivered is what the To bus gets for each MW more. A cable's limits leave it one way to run, so this holds throughout them.
func (f *LinkFlow) Delivered() float64 { return f.DeliveredPerMW(f.MinMW) }

// leastRangeMW is that of a bid. A tilt is a price over a range, and must stay finite.
const leastRangeMW = 1e-12

// pieces are those of the link's cost, in order.
func (f *LinkFlow) pieces() []grid.Piece {
	if len(f.Curve) > 0 {
		return f.Curve.Pieces(f.MinMW, f.MaxMW)
	}
	return []grid.Piece{{FromMW: f.MinMW, ToMW: f.MaxMW, Price: f.C1 + float64(2*f.C2*f.MinMW), Rise: 2 * f.C2}}
}

// untiltedBids are those of some pieces of its range.
func (f *LinkFlow) untiltedBids(pieces []grid.Piece) (bids []Bid) {
	for _, p := range pieces {
		if fromMW := min(max(0, p.FromMW), p.ToMW); p.ToMW-p.FromMW >= leastRangeMW {
			bids = append(bids, Bid{LowMW: p.FromMW - fromMW, HighMW: p.ToMW - fromMW, ShiftFactors: []float64{-1, f.Delivered()},
				Price: p.Price + float64(p.Rise*(fromMW-p.FromMW)), Rise: p.Rise})
		}
	}
	return bids
}

// Bids are those of the pieces of the link's cost, and then of its reliefs. Their shift factors are on its two buses. Each is
// tilted as an offer is, a piece about zero and a relief like any shortage or surplus, so that the leader has no choice.
func (f *LinkFlow) Bids() []Bid {
	tilted := func(b Bid) Bid {
		b.Rise = max(b.Rise, TieRise/min(b.HighMW-b.LowMW, NeutralMW))
		return b
	}
	bids := f.untiltedBids(f.pieces())
	for n := range bids {
		bids[n] = tilted(bids[n])
	}
	for side, r := range f.Reliefs {
		if r.HighMW-r.LowMW >= leastRangeMW {
			b := tilted(Bid{LowMW: r.LowMW, HighMW: r.HighMW, ShiftFactors: []float64{float64(1 - side), float64(side)}})
			b.Tilt = -float64(b.Rise * (r.LowMW + r.HighMW))
			b.Price = r.Price + b.Tilt
			bids = append(bids, b)
		}
	}
	return bids
}

// amounts adds up some figures by bid: those of the link's pieces, and of each relief.
func (f *LinkFlow) amounts(byBid []float64) (mw float64, reliefMW [2]float64) {
	bids := f.Bids()
	for k, x := range byBid {
		if factors := bids[k].ShiftFactors; factors[0] < 0 {
			mw += x
		} else {
			reliefMW[int(factors[1])] += x
		}
	}
	return mw, reliefMW
}

// BaseMW is what the link injects at its buses while nothing is taken.
func (f *LinkFlow) BaseMW() (mw [2]float64) {
	if f.InService {
		mw = f.InjectionsMW(f.LeastMW())
	}
	return [2]float64{mw[0] + f.Reliefs[0].clip(0), mw[1] + f.Reliefs[1].clip(0)}
}

// adding returns some injections at the link's buses, with those of so much of each bid.
func (f *LinkFlow) adding(mw [2]float64, byBid []float64) [2]float64 {
	bids := f.Bids()
	for k, x := range byBid {
		for side, factor := range bids[k].ShiftFactors {
			mw[side] += float64(factor * x)
		}
	}
	return mw
}

// Published is the link after its take-back.
func (f *LinkFlow) Published() LinkMW {
	settled := func(mw, backMW, lowMW, highMW float64) float64 {
		mw = AfterTakeBack(mw, backMW, lowMW, highMW)
		switch {
		case mw < lowMW+snapMW:
			return lowMW + 0
		case mw > highMW-snapMW:
			return highMW + 0
		}
		return mw + 0
	}
	takenMW, reliefsMW := f.amounts(f.TakenMW)
	backMW, reliefsBackMW := f.amounts(f.BackMW)
	p := LinkMW{Link: f.ID, Buses: f.Buses(), Regions: f.Regions()}
	if !f.InService {
		return p
	}
	p.InService, p.MW = true, settled(f.LeastMW()+takenMW, backMW, f.MinMW, f.MaxMW)
	p.CostPerH = RoundedPerH(f.CostPerH(p.MW))
	for side, r := range f.Reliefs {
		p.ReliefMW[side] = settled(r.clip(0)+reliefsMW[side], reliefsBackMW[side], r.LowMW, r.HighMW)
	}
	return p
}

// Published is what a dispatch lists of a region's links.
func (list HVDC) Published() (published LinksMW) {
	for i := range list {
		published = append(published, list[i].Published())
	}
	return published
}

// SameTerms reports whether two links are the same but for what is taken of them.
func (f *LinkFlow) SameTerms(g *LinkFlow) bool {
	return f.Link.Equal(g.Link) && f.Reliefs == g.Reliefs && f.HelpMW == g.HelpMW
}

// Equal reports whether two links are the same to the bit.
func (f LinkFlow) Equal(g LinkFlow) bool {
	return f.SameTerms(&g) && slices.Equal(f.TakenMW, g.TakenMW) && slices.Equal(f.BackMW, g.BackMW)
}

// add adds a figure for each end of each link to a list by boundary bus, and returns that list.
func (list HVDC) add(buses []int, sumMW []float64, figures func(*LinkFlow) [2]float64) []float64 {
	for i := range list {
		for side, mw := range figures(&list[i]) {
			if at, here := slices.BinarySearch(buses, list[i].Buses()[side]); here && at < len(sumMW) {
				sumMW[at] += mw
			}
		}
	}
	return sumMW
}

// AddMW adds what the links are scheduled to inject to a list by boundary bus, and returns that list.
func (list HVDC) AddMW(buses []int, sumMW []float64) []float64 {
	return list.add(buses, sumMW, func(f *LinkFlow) [2]float64 { return f.adding(f.BaseMW(), f.TakenMW) })
}

// AddBackMW is AddMW for the take-back.
func (list HVDC) AddBackMW(buses []int, sumMW []float64) []float64 {
	return list.add(buses, sumMW, func(f *LinkFlow) [2]float64 { return f.adding([2]float64{}, f.BackMW) })
}

// Widen adds the links to the spans of a region's pieces, each at its LeastMW and HelpMW together, and with all its relief.
func (list HVDC) Widen(e *Equivalent, spans []Span) []Span {
	if len(list) == 0 {
		return spans
	}
	bound := func(relief func(Relief) float64) []Span {
		return e.Exchanges(list.add(e.Buses, make([]float64, len(e.Buses)), func(f *LinkFlow) [2]float64 {
			mw := f.BaseMW()
			mw[0] -= f.HelpMW
			mw[1] += float64(f.Delivered() * f.HelpMW)
			for side, r := range f.Reliefs {
				mw[side] += relief(r) - r.clip(0)
			}
			return mw
		}))
	}
	least, most := bound(func(r Relief) float64 { return r.LowMW }), bound(func(r Relief) float64 { return r.HighMW })
	spans = slices.Clone(spans)
	for piece := range min(len(spans), len(least)) {
		spans[piece].LeastMW += least[piece].LeastMW
		spans[piece].MostMW += most[piece].MostMW
	}
	return spans
}

// Terminals lists the boundary buses, by index, at which a link is in service. A region states which buses are idle and which
// pieces are fed before it knows what the other ends say, so it leaves links out, and everyone adds these.
func (list HVDC) Terminals(buses []int) (terminals []int) {
	for i := range list {
		for _, bus := range list[i].Buses() {
			if at, here := slices.BinarySearch(buses, bus); here && list[i].InService {
				terminals = append(terminals, at)
			}
		}
	}
	return terminals
}

// Fit reports whether the list has just the links that a region states.
func (list HVDC) Fit(stated []grid.Link) bool {
	return slices.EqualFunc(list, stated, func(f LinkFlow, l grid.Link) bool { return f.LinkOutline.Equal(l.LinkOutline) })
}

// Validate checks a list from a sender who may be hostile, for a region with these boundary buses.
func (list HVDC) Validate(region int, buses []int, takesBack bool) error {
	links := make([]grid.Link, len(list))
	for i := range list {
		links[i] = list[i].Link
	}
	if err := validateLinks(links, region, buses); err != nil {
		return err
	}
	insane := func(r Relief) bool {
		return !dense.Within(2*MaxMW, r.LowMW, r.HighMW, r.Price) || r.LowMW > r.HighMW
	}
	for _, f := range list {
		if slices.ContainsFunc(f.Reliefs[:], insane) || !dense.Within(4*MaxMW, slices.Concat(f.TakenMW, f.BackMW, []float64{f.HelpMW})...) {
			return fmt.Errorf("a figure of link %d is out of range", f.ID)
		}
		bids := len(f.Bids())
		if len(f.TakenMW) != bids || takesBack && len(f.BackMW) != bids || !takesBack && len(f.BackMW) > 0 {
			return fmt.Errorf("link %d needs one amount for each of its bids", f.ID)
		}
	}
	return nil
}

// validateLinks sees that a region's links end at its boundary buses.
func validateLinks(links []grid.Link, region int, buses []int) error {
	return grid.CheckLinks(links, region, func(bus int) bool {
		_, found := slices.BinarySearch(buses, bus)
		return found
	})
}

// Validate rejects a list that a document would not carry exactly.
func (list LinksMW) Validate() error {
	insane := func(l LinkMW) bool {
		if !l.InService {
			return l != LinkMW{Link: l.Link, Buses: l.Buses, Regions: l.Regions}
		}
		return !dense.Within(MaxMW, l.MW) || !dense.Within(2*MaxMW, l.ReliefMW[:]...) || !validSum(l.CostPerH, StepsPerDollar)
	}
	if !Ascending(list, func(l LinkMW) int { return l.Link }) || slices.ContainsFunc(list, insane) {
		return errors.New("links must be in order, with sane figures, and none if they are out of service")
	}
	return nil
}

// Is reports whether a published link has an outline's number and ends.
func (l LinkMW) Is(o grid.LinkOutline) bool {
	return l.Link == o.ID && l.Buses == o.Buses() && l.Regions == o.Regions()
}

// CostPerH is that of the links which start in a region. It adds them in order.
func (list LinksMW) CostPerH(region int) (sum float64) {
	for _, l := range list {
		if l.Regions[0] == region {
			sum += l.CostPerH
		}
	}
	return sum
}

// SizeMW is what the links carry in all, whichever way.
func (list LinksMW) SizeMW() (sum float64) {
	for _, l := range list {
		sum += math.Abs(l.MW)
	}
	return sum
}

// validateHeld sees that the list is valid, and has an entry for each of the links that a region states.
func (list LinksMW) validateHeld(stated []grid.Link) error {
	if !slices.EqualFunc(list, stated, func(held LinkMW, l grid.Link) bool { return held.Is(l.LinkOutline) }) {
		return errors.New("a stand-in must hold just the links that its region states")
	}
	return list.Validate()
}

// CodeLinkOutline codes what is public of a link.
func CodeLinkOutline(c *wire.Coder, l *grid.LinkOutline) {
	for _, id := range []*int{&l.ID, &l.From, &l.To, &l.FromRegion, &l.ToRegion} {
		wire.Uint(c, id)
	}
	for _, v := range []*float64{&l.Loss0MW, &l.Loss1, &l.C2, &l.C1, &l.C0} {
		codeMostlyZero(c, v)
	}
	codeCurve(c, &l.Curve)
}

func codeLink(c *wire.Coder, l *grid.Link) {
	CodeLinkOutline(c, &l.LinkOutline)
	c.Bool(&l.InService)
	c.Bool(&l.Reach.Bounded)
	for _, v := range []*float64{&l.MinMW, &l.MaxMW, &l.Reach.LowMW, &l.Reach.HighMW, &l.InForceMW} {
		codeMostlyZero(c, v)
	}
	wire.Uint(c, &l.Interval)
}

// Code implements wire.Value.
func (list *HVDC) Code(c *wire.Coder) {
	wire.Each(c, (*[]LinkFlow)(list), grid.MaxLinks, func(c *wire.Coder, f *LinkFlow) {
		codeLink(c, &f.Link)
		codeMostlyZero(c, &f.HelpMW)
		for side := range f.Reliefs {
			r := &f.Reliefs[side]
			for _, v := range []*float64{&r.LowMW, &r.HighMW, &r.Price} {
				codeMostlyZero(c, v)
			}
		}
		wire.Each(c, &f.TakenMW, MaxLinkBids, codeMostlyZero)
		wire.Each(c, &f.BackMW, MaxLinkBids, codeMostlyZero)
	})
}

// Code implements wire.Value. Each link is its number, its buses and their regions, whether it is in service, its MW and
// two reliefs as amounts, and its cost.
func (list *LinksMW) Code(c *wire.Coder) {
	wire.Each(c, (*[]LinkMW)(list), grid.MaxLinks, func(c *wire.Coder, l *LinkMW) {
		for _, id := range []*int{&l.Link, &l.Buses[0], &l.Buses[1], &l.Regions[0], &l.Regions[1]} {
			wire.Uint(c, id)
		}
		c.Bool(&l.InService)
		for _, mw := range []*float64{&l.MW, &l.ReliefMW[0], &l.ReliefMW[1]} {
			codeAmount(c, mw)
		}
		c.Float(&l.CostPerH)
	})
}
