package grid

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A CaseLink is an HVDC link: a row of mpc.dcline, numbered from 1, or a two-terminal or VSC line of a
// PSS/E file. While it carries mw, its From bus gives mw, and its To bus gets mw - Loss0MW - Loss1*mw.
// One that has a Loss1 loses that share of what the To bus sends, if mw is negative: see cable.go.
type CaseLink struct {
	ID, From, To int
	Name         string
	InService    bool // as the case states it; a link at an isolated bus takes no part either
	// MinMW and MaxMW bound mw. A PSS/E file gives no range, so both are then ScheduledMW.
	MinMW, MaxMW float64
	// ScheduledMW is the mw in the case's own power flow, kept within the limits.
	ScheduledMW    float64
	Loss0MW, Loss1 float64
	// The cost of mw is stated like a Gen's.
	C2, C1, C0 float64
	Curve      Curve
}

// DeliveredMW is what the To bus gets while the From bus gives mw.
func (l CaseLink) DeliveredMW(mw float64) float64 {
	return float64(deliveredPerMW(l.Loss1, mw)*mw) - l.Loss0MW
}

// AsGen returns a generator with the link's limits and cost.
func (l CaseLink) AsGen() Gen {
	return Gen{ID: l.ID, MinMW: l.MinMW, MaxMW: l.MaxMW, C2: l.C2, C1: l.C1, C0: l.C0, Curve: l.Curve}
}

// Validate checks the figures of l by themselves.
func (l CaseLink) Validate() error {
	err := cmp.Or(Within("min_mw", l.MinMW, MaxMW), Within("max_mw", l.MaxMW, MaxMW), Within("the schedule", l.ScheduledMW, MaxMW),
		Within("LOSS0", l.Loss0MW, MaxMW), Within("c2", l.C2, maxC2), Within("c1", l.C1, maxC1), Within("c0", l.C0, maxC0), l.Curve.Validate())
	switch {
	case err != nil:
	case l.From == l.To:
		err = fmt.Errorf("both its ends are at bus %d", l.From)
	case l.MinMW > l.MaxMW:
		err = fmt.Errorf("min_mw %g is above max_mw %g", l.MinMW, l.MaxMW)
	case l.Loss0MW < 0:
		err = fmt.Errorf("LOSS0 is %g MW, but must be 0 or more", l.Loss0MW)
	case !(l.Loss1 >= 0 && l.Loss1 < 1):
		err = fmt.Errorf("LOSS1 is %g, but must be 0 or more, and below 1", l.Loss1)
	case l.Loss1 > mostCableLoss && l.MinMW < 0:
		err = fmt.Errorf("min_mw is %g, but a link whose LOSS1 is over %g may not run backwards", l.MinMW, mostCableLoss)
	case l.C2 < 0:
		err = fmt.Errorf("the cost is concave (c2 is %g), but c2 must be 0 or more", l.C2)
	}
	return About("link", l.ID, err)
}

// MaxLinks bounds the links that end in one region. Each end is one of its boundary buses.
const MaxLinks = 16

// A LinkOutline is what is public of a link, and the same at both its ends. No interval's inputs can change it.
type LinkOutline struct {
	ID         int     `json:"link"`
	From       int     `json:"from"`
	To         int     `json:"to"`
	FromRegion int     `json:"from_region"`
	ToRegion   int     `json:"to_region"`
	Loss0MW    float64 `json:"loss0_mw,omitempty"`
	Loss1      float64 `json:"loss1,omitempty"`
	// The cost of its MW is stated like a Gen's.
	C2    float64 `json:"c2,omitempty"`
	C1    float64 `json:"c1,omitempty"`
	C0    float64 `json:"c0,omitempty"`
	Curve Curve   `json:"curve,omitempty"`
}

// A Link is an HVDC link as one of its ends has it. Each end gives its own status, limits and ramp rate.
type Link struct {
	LinkOutline
	InService bool    `json:"in_service"`
	MinMW     float64 `json:"min_mw"`
	MaxMW     float64 `json:"max_mw"`
	Ramp      float64 `json:"ramp,omitempty"` // MW a minute; 0 means no limit
	// StartsBackward says that a cable at rest may run backwards in the first interval, and not forwards.
	StartsBackward bool `json:"starts_backward,omitempty"`

	// Reach is where its ramp rate can take it in this interval, limits aside. Only Region.Under sets it.
	Reach Reach `json:"-"`
	// InForceMW is what it carries as the interval opens, which Region.Under sets too.
	InForceMW float64 `json:"-"`
	// Interval tells which of two absent ends was there last: see Region.Date.
	Interval uint64 `json:"-"`
}

// A Reach is a range of MW. The zero value has no bounds.
type Reach struct {
	Bounded       bool
	LowMW, HighMW float64
}

// LinkStart is a link's key among the set points that Region.Under takes. No generator has that number.
func LinkStart(link int) int { return -link }

func (l LinkOutline) number() int { return l.ID }

// Buses are the link's From and To. Whatever has a figure for each end has them in this order.
func (l *LinkOutline) Buses() [2]int { return [2]int{l.From, l.To} }

// Regions are those of its Buses.
func (l *LinkOutline) Regions() [2]int { return [2]int{l.FromRegion, l.ToRegion} }

// Across is the region at the other end from one of its Regions. That is the same one if the link lies inside it.
func (l *LinkOutline) Across(region int) int { return l.FromRegion + l.ToRegion - region }

// InjectionsMW are what a link in service adds to its Buses while it carries mw.
func (l *LinkOutline) InjectionsMW(mw float64) [2]float64 {
	return [2]float64{-mw, float64(l.DeliveredPerMW(mw)*mw) - l.Loss0MW}
}

// CostPerH is that of a link in service that carries mw.
func (l *LinkOutline) CostPerH(mw float64) float64 {
	return (&Gen{C2: l.C2, C1: l.C1, C0: l.C0, Curve: l.Curve}).CostPerH(mw)
}

// Equal reports whether two outlines are the same in every figure.
func (l LinkOutline) Equal(m LinkOutline) bool {
	return l.ID == m.ID && l.Buses() == m.Buses() && l.Regions() == m.Regions() &&
		l.Loss0MW == m.Loss0MW && l.Loss1 == m.Loss1 &&
		l.C2 == m.C2 && l.C1 == m.C1 && l.C0 == m.C0 && slices.Equal(l.Curve, m.Curve)
}

// Equal reports whether two links are the same in every figure.
func (l Link) Equal(m Link) bool {
	return l.LinkOutline.Equal(m.LinkOutline) && l.InService == m.InService &&
		l.MinMW == m.MinMW && l.MaxMW == m.MaxMW && l.Ramp == m.Ramp && l.Reach == m.Reach &&
		l.InForceMW == m.InForceMW && l.Interval == m.Interval
}

// Validate checks the figures of l by themselves.
func (l Link) Validate() error {
	var err error
	numbers := []int{l.ID, l.From, l.To, l.FromRegion, l.ToRegion}
	switch {
	case slices.Min(numbers) < 1 || slices.Max(numbers) > MaxID:
		err = fmt.Errorf("it, its buses and their regions must be numbered from 1 to %d", MaxID)
	case !(l.Ramp >= 0 && l.Ramp <= MaxMW):
		err = fmt.Errorf("ramp is %g MW a minute, but must be from 0, for no limit, to %g", l.Ramp, MaxMW)
	case len(l.Curve) > 0 && (l.C2 != 0 || l.C1 != 0):
		err = errors.New("it has both a curve and c2 or c1")
	case !(-MaxMW <= l.Reach.LowMW && l.Reach.LowMW <= l.Reach.HighMW && l.Reach.HighMW <= MaxMW):
		err = errors.New("what its ramp rate can reach is out of range")
	}
	figures := CaseLink{ID: l.ID, From: l.From, To: l.To, MinMW: l.MinMW, MaxMW: l.MaxMW,
		Loss0MW: l.Loss0MW, Loss1: l.Loss1, C2: l.C2, C1: l.C1, C0: l.C0, Curve: l.Curve}
	return cmp.Or(About("link", l.ID, cmp.Or(err, Within("its mw in force", l.InForceMW, MaxMW))), figures.Validate())
}

// CheckLinks checks the links of a region, given which buses it has. Those need only include the links' ends.
func CheckLinks(links []Link, region int, hasBus func(bus int) bool) error {
	if len(links) > MaxLinks {
		return fmt.Errorf("at most %d links may end in one region", MaxLinks)
	}
	return checkList("link", links, func(l Link) error {
		here := [2]bool{l.FromRegion == region, l.ToRegion == region}
		if here == [2]bool{} || here != [2]bool{hasBus(l.From), hasBus(l.To)} {
			return fmt.Errorf("link %d must have an end in the region, and name the right regions for buses %d and %d", l.ID, l.From, l.To)
		}
		return l.Validate()
	})
}

// Link returns one of the region's links, or nil.
func (r *Region) Link(id int) *Link { return find(r.Links, id) }

// Terminals are the region's buses at which a link ends, in service or not, ascending.
func (r *Region) Terminals() (buses []int) {
	for _, l := range r.Links {
		for _, bus := range l.Buses() {
			if r.hasBus(bus) {
				buses = append(buses, bus)
			}
		}
	}
	slices.Sort(buses)
	return slices.Compact(buses)
}

// Between returns a case's link as the regions at its ends have it at first.
func (l CaseLink) Between(fromRegion, toRegion int) Link {
	outline := LinkOutline{l.ID, l.From, l.To, fromRegion, toRegion, l.Loss0MW, l.Loss1, l.C2, l.C1, l.C0, l.Curve}
	return Link{LinkOutline: outline, InService: l.InService, MinMW: l.MinMW, MaxMW: l.MaxMW,
		StartsBackward: l.Loss1 > 0 && l.ScheduledMW < 0}
}

// dealLinks gives each link to the regions at its ends. owner has the region of each bus that takes part.
func (c *Case) dealLinks(owner map[int]*Region) {
	for _, l := range c.Links {
		from, to := owner[l.From], owner[l.To]
		if from == nil || to == nil {
			continue
		}
		for _, r := range slices.Compact([]*Region{from, to}) {
			r.Links = append(r.Links, l.Between(from.ID, to.ID))
		}
	}
}

// reach turns a link's ramp rate into its Reach.
func (l *Link) reach(rampMinutes float64, inForceMW map[int]float64) {
	startMW, known := inForceMW[LinkStart(l.ID)]
	if mw := float64(l.Ramp * rampMinutes); known && mw > 0 {
		l.Reach = Reach{true, max(startMW-mw, -MaxMW), min(startMW+mw, MaxMW)}
	}
	l.Ramp, l.InForceMW = 0, startMW
}

// Date notes the interval for which the region states its links, and its figures for the outside.
// It follows Under, and decides which way each cable may run.
func (r *Region) Date(interval uint64) {
	r.Interval = interval
	for i := range r.Links {
		r.Links[i].Interval = interval
		r.Links[i].steer()
	}
}

// A LinkSetting replaces whichever it has of one end's status, limits and ramp rate for a link.
type LinkSetting struct {
	Link      int      `json:"link"`
	InService *bool    `json:"status,omitempty"`
	MinMW     *float64 `json:"min_mw,omitempty"`
	MaxMW     *float64 `json:"max_mw,omitempty"`
	Ramp      *float64 `json:"ramp,omitempty"`
}

// With returns l with a new setting, which it does not check.
func (l Link) With(s LinkSetting) Link {
	l.InService = *cmp.Or(s.InService, &l.InService)
	l.MinMW = *cmp.Or(s.MinMW, &l.MinMW)
	l.MaxMW = *cmp.Or(s.MaxMW, &l.MaxMW)
	l.Ramp = *cmp.Or(s.Ramp, &l.Ramp)
	return l
}

// Validate checks the setting by itself. Its limits may yet cross one that stays as it is.
func (s LinkSetting) Validate() error {
	widest := CaseLink{ID: s.Link, From: 1, To: 2, MinMW: -MaxMW, MaxMW: MaxMW}
	return widest.Between(1, 1).With(s).Validate()
}

func (r *Region) setLinks(settings []LinkSetting) error {
	for _, s := range settings {
		l := r.InputLink(s.Link)
		if l == nil {
			return fmt.Errorf("region %d has no link %d", r.ID, s.Link)
		}
		if err := cmp.Or(s.Validate(), l.CheckWay(s)); err != nil {
			return fmt.Errorf("region %d: %w", r.ID, err)
		}
	}
	for _, s := range settings {
		l := r.InputLink(s.Link)
		*l = l.With(s)
	}
	return nil
}
