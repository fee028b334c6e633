package grid

import (
	"maps"
	"math"
	"slices"
)

// A Trade has the schedules of the outside networks and links, and where in one region their power appears.
// A stand-in keeps it, since the outside goes on trading while the region is absent.
type Trade struct {
	Networks []Outside
	Links    []OutsideLink
	// Unserved is only in a stand-in. It has the shortage at each of its Loads that has one, and each surplus as a negative one.
	Unserved []Load
}

// IsZero reports whether the trade has no schedule.
func (t Trade) IsZero() bool { return len(t.Networks)+len(t.Links) == 0 }

// Trade is zero unless the region TakesRulings.
func (r *Region) Trade() Trade {
	if !r.TakesRulings() {
		return Trade{}
	}
	return Trade{Networks: r.Outside, Links: r.OutsideLinks}
}

// Figures lists each network's export, and then what each link carries.
func (t Trade) Figures() (list []Interchange) {
	for _, o := range t.Networks {
		list = append(list, Interchange{o.ID, o.ExportMW})
	}
	for _, l := range t.Links {
		if l.ID <= MaxID-LinkFigures {
			list = append(list, Interchange{LinkFigures + l.ID, l.HeldMW()})
		}
	}
	return list
}

// Stated is what a region with this trade states of the schedules.
func (t Trade) Stated() OutsideFigures {
	f := OutsideFigures{Interchange: t.Figures()}
	for _, l := range t.Links {
		for side, region := range l.Regions() {
			if len(t.Networks) > 0 && l.Ends[side].Network == 0 && l.Ends[1-side].Network != 0 {
				f.Ends = append(f.Ends, LinkEnd{l.ID, region})
			}
			if o := find(t.Networks, l.Ends[side].Network); o != nil && !o.Scheduled {
				f.Followed = append(f.Followed, l.followedAt(side))
			}
		}
	}
	return f
}

func (l *OutsideLink) followedAt(side int) Followed {
	f := Followed{Network: l.Ends[side].Network, Link: l.ID, PerMW: 1}
	if side == 1 {
		f.PerMW = l.Loss1 - 1
		if !l.InService || l.HeldMW() != 0 { // or else it has that loss whatever is ruled
			f.FixedMW = l.Loss0MW
		}
	}
	return f
}

// On returns the trade with some other figures. What a bus then no longer asks for comes first off what it was refused.
func (t Trade) On(figures []Interchange) Trade {
	wasMW := t.takenMW()
	t = Trade{slices.Clone(t.Networks), slices.Clone(t.Links), slices.Clone(t.Unserved)}
	for _, x := range figures {
		if o := find(t.Networks, x.Network); o != nil {
			o.ExportMW = x.ExportMW
		} else if l := find(t.Links, x.Network-LinkFigures); l != nil && l.HeldMW() != x.ExportMW {
			l.InService, l.MinMW, l.MaxMW = x.ExportMW != 0, x.ExportMW, x.ExportMW
		}
	}
	takenMW := t.takenMW()
	for i, l := range t.Unserved {
		t.Unserved[i].MW = cuttableMW(l.MW+(takenMW[l.Bus]-wasMW[l.Bus]), l.MW)
	}
	return t
}

func (t Trade) takenMW() map[int]float64 {
	return (&Region{Outside: t.Networks, OutsideLinks: t.Links}).outsideShunts()
}

// Unlike lists those of the trade's figures that are not among some.
func (t Trade) Unlike(figures []Interchange) (list []Interchange) {
	for _, x := range t.Figures() {
		if !slices.Contains(figures, x) {
			list = append(list, x)
		}
	}
	return list
}

// Loads lists what each bus takes for the trade, ascending. No figure changes which buses those are.
func (t Trade) Loads() (loads []Load) {
	takenMW := t.takenMW()
	for _, bus := range slices.Sorted(maps.Keys(takenMW)) {
		loads = append(loads, Load{bus, takenMW[bus]})
	}
	return loads
}

// LoadMW is the sum of those.
func (t Trade) LoadMW() (mw float64) {
	for _, l := range t.Loads() {
		mw += l.MW
	}
	return mw
}

// mostShares bounds the sizes of a list of shares, summed. Without series capacitors those come to at most 2.
const mostShares = 10

// Plausible reports whether a trade, which may be hostile, moves no more than a network could.
func (t Trade) Plausible() bool {
	sane := func(shares []Gateway) bool {
		sum := 0.0
		for _, g := range shares {
			sum += math.Abs(g.Share)
		}
		return sum <= mostShares
	}
	oddNetwork := func(o Outside) bool { return !sane(o.Gateways) }
	oddLink := func(l OutsideLink) bool {
		return l.Validate() != nil || !sane(l.Ends[0].Shares) || !sane(l.Ends[1].Shares)
	}
	oddFigure := func(x Interchange) bool { return x.Validate() != nil }
	return !slices.ContainsFunc(t.Networks, oddNetwork) && !slices.ContainsFunc(t.Links, oddLink) && !slices.ContainsFunc(t.Figures(), oddFigure)
}
