package grid

import (
	"math"
	"slices"
)

// An outside network has one schedule and one flow of its own, but each member that holds a gateway gives its agent figures for
// them. So a holder states those as it opens an interval, and is then dispatched on what the pool rules: see outside_ruling.go.

// OutsideFigures are what one holder states of the outside networks.
type OutsideFigures struct {
	Interchange []Interchange // by rising number
	Ends        []LinkEnd     // of those links; only a region with a gateway states them
	Followed    []Followed    // of those links, by the exports that no input has given
	// LoopMW is what its gateways take, net, of the outside's own flow. Over all the holders that is 0.
	LoopMW float64
	// ReturnMW is what they take of the power that links to the outside bring, and that the ties must carry
	// back to keep the schedules. AllReturnMW is what that comes to over all the holders.
	ReturnMW, AllReturnMW float64
	// Interval is the one for which they are stated, or 0 if they were enrolled: see Region.Date.
	Interval uint64
}

// A LinkEnd names the region that a link joins to an outside network.
type LinkEnd struct{ Link, Region int }

// A Followed link adds to a network's export PerMW for each MW that it carries, and FixedMW if it carries any.
type Followed struct {
	Network, Link  int
	PerMW, FixedMW float64
}

func (l Followed) exportMW(carriedMW float64) float64 {
	if carriedMW == 0 {
		return 0
	}
	return float64(l.PerMW*carriedMW) + l.FixedMW
}

// exportsOn returns the networks' figures as the region would have stated them, had it known what the links are ruled to carry.
func (f OutsideFigures) exportsOn(carriedMW map[int]float64) (list []Interchange) {
	statedMW, movedMW := map[int]float64{}, map[int]float64{}
	for _, x := range f.Interchange {
		statedMW[x.Network] = x.ExportMW
	}
	for _, l := range f.Followed {
		movedMW[l.Network] += l.exportMW(carriedMW[LinkFigures+l.Link]) - l.exportMW(statedMW[LinkFigures+l.Link])
	}
	for _, x := range f.Interchange {
		if !x.IsLink() {
			list = append(list, Interchange{x.Network, min(max(x.ExportMW+movedMW[x.Network], -MaxMW), MaxMW)})
		}
	}
	return list
}

// OfAHolder reports whether the figures are those of a region with a gateway, and not just a link's end.
func (f OutsideFigures) OfAHolder() bool { return len(f.Interchange) > 0 && !f.Interchange[0].IsLink() }

// Equal reports whether two sets of figures are the same.
func (f OutsideFigures) Equal(other OutsideFigures) bool {
	sameFlows := f.LoopMW == other.LoopMW && f.ReturnMW == other.ReturnMW && f.AllReturnMW == other.AllReturnMW
	return sameFlows && f.Interval == other.Interval &&
		slices.Equal(f.Interchange, other.Interchange) && slices.Equal(f.Ends, other.Ends) && slices.Equal(f.Followed, other.Followed)
}

// IsZero reports whether there are no figures.
func (f OutsideFigures) IsZero() bool { return f.Equal(OutsideFigures{}) }

// MaxInterchange is how many outside networks and links a region tells of, so that it cannot swell what others are sent.
const MaxInterchange = 256

// LinkFigures is added to a link's number in a list of Interchange, to tell it from a network's.
const LinkFigures = 1 << 30

// IsLink reports whether the figure is a link's.
func (x Interchange) IsLink() bool { return x.Network > LinkFigures }

// StatedInterchange returns the first MaxInterchange of the region's own figures for the outside networks that have
// a gateway in it, and then for its links to the outside. A link's figure is what it carries.
func (r *Region) StatedInterchange() (list []Interchange) {
	if r.Stated != nil {
		return r.Stated.Interchange
	}
	list = Trade{Networks: r.Outside, Links: r.OutsideLinks}.Figures()
	return list[:min(len(list), MaxInterchange)]
}

// TakesRulings reports whether the region shares an outside network or a link to one with other members, and the pool rules on their figures.
func (r *Region) TakesRulings() bool {
	if len(r.Outside)+len(r.OutsideLinks) > MaxInterchange {
		return false
	}
	return len(r.OutsideLinks) > 0 || len(r.Outside) > 0 && slices.ContainsFunc(r.Ties, func(t Tie) bool { return IsEquivalent(t.ID) })
}

// leastLoopMW is above what the rounding of the equivalents' shifts leaves at a holder's gateways.
const leastLoopMW = 0.01

// StatedOutside returns the figures of a region that Under has made. They are zero unless it TakesRulings.
func (r *Region) StatedOutside() (f OutsideFigures) {
	switch {
	case !r.TakesRulings():
		return f
	case r.Stated != nil:
		return *r.Stated
	}
	f = r.Trade().Stated()
	f.Interval = r.Interval
	for i, o := range r.overTies() {
		returnMW := cuttableMW(o.ExportMW, r.Outside[i].ExportMW) - o.ExportMW
		f.AllReturnMW += returnMW
		for _, g := range o.Gateways {
			f.ReturnMW += float64(g.Share * returnMW)
		}
	}
	gateways := r.GatewayBuses()
	for _, b := range r.Buses {
		if gateways[b.ID] {
			f.LoopMW += b.LoadMW
		}
	}
	f.LoopMW -= f.ReturnMW
	if math.Abs(f.LoopMW) < leastLoopMW {
		f.LoopMW = 0
	}
	for _, mw := range []*float64{&f.LoopMW, &f.ReturnMW, &f.AllReturnMW} {
		*mw = min(max(*mw, -MaxMW), MaxMW)
	}
	return f
}

// RuledBuses marks those whose loads a ruling can change. Whatever the region's own figures, they may make or take power.
func (r *Region) RuledBuses() map[int]bool {
	if !r.TakesRulings() {
		return nil
	}
	marked := map[int]bool{}
	for bus := range r.outsideShunts() {
		marked[bus] = true
	}
	return marked
}

// Ruled returns a valid region that Under has made, as it is to be dispatched after a ruling. It never changes r.
// A region whose shares are so absurd that it would not then be valid keeps its own figures.
func (r *Region) Ruled(ruling Terms) *Region {
	if ruling.IsZero() || !r.TakesRulings() {
		return r
	}
	next := r.OnSchedules(ruling.Interchange)
	next.Stated, next.Firm = new(r.StatedOutside()), ruling.Firm
	if len(ruling.Interchange) == 0 {
		return next
	}
	next.partLoopFlow()
	if next.Validate() != nil {
		return r
	}
	return next
}

// OnSchedules returns a copy that has some schedules of the outside in place of its own, and their power at its buses.
func (r *Region) OnSchedules(schedules []Interchange) *Region {
	next := r.Clone()
	if len(schedules) == 0 {
		return next
	}
	trade := r.Trade().On(schedules)
	next.Outside, next.OutsideLinks = trade.Networks, trade.Links
	wasMW := r.outsideShunts()
	for bus, mw := range next.outsideShunts() {
		find(next.Buses, bus).ShuntMW += mw - wasMW[bus]
	}
	return next
}
