package register

import (
	"fmt"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// How is the way in which a piece of equipment differs between two files.
type How string

// These are in the order in which an operator should read them.
const (
	IsRetired     How = "retired"
	IsSplit       How = "split"
	IsMoved       How = "moved"
	IsNew         How = "new"
	IsTransferred How = "taken over"
	IsBack        How = "back"
	IsReset       How = "reset"
	IsChanged     How = "changed"
	IsRenamed     How = "renamed"
	IsTurnedBack  How = "turned back"
	IsRenumbered  How = "renumbered"
)

// Hows lists them in that order.
var Hows = []How{IsRetired, IsSplit, IsMoved, IsNew, IsTransferred, IsBack, IsReset,
	IsChanged, IsRenamed, IsTurnedBack, IsRenumbered}

// A Change is one thing that the next file does. One piece may have several.
type Change struct {
	How    How    `json:"how"`
	What   string `json:"what"` // such as: generator 5 “Harbour”
	Detail string `json:"detail,omitempty"`

	Kind grid.Kind `json:"-"`
	ID   int       `json:"-"` // 0 for an interface
}

func (m *matching) note(how How, k grid.Kind, id int, format string, args ...any) {
	m.Changes = append(m.Changes, Change{how, m.Region.Label(k, id), fmt.Sprintf(format, args...), k, id})
}

func (m *matching) listChanges(t *table) {
	k, r := t.kind, m.Region
	for _, p := range only(t.known, isListed) {
		if p.match == nil {
			m.note(IsRetired, k, p.id, "%s", describePlace(p.at))
		} else if p.match.far {
			m.note(IsRetired, k, p.id, "it passes to another region")
		}
	}
	for _, row := range only(t.rows, func(row *piece) bool { return !row.far }) {
		at := row.at
		if row.turned {
			at = [2]int{at[1], at[0]}
			m.note(IsTurnedBack, k, row.id, "flows still count %s", describePlace(at))
		}
		switch p, from := row.match, r.Register.Entry(k, row.id).InputsFrom; {
		case m.old.Has(k, row.id):
			m.listDifferences(k, p, at)
		case m.neverLeaves(k, row.id):
			m.note(IsBack, k, row.id, "it is no longer to go, and keeps its inputs")
		case m.comesFrom(row) != 0:
			m.note(IsTransferred, k, row.id, "region %d has had it", m.comesFrom(row))
		case m.IsAway(k, row.id) && from > 0:
			m.note(IsBack, k, row.id, "without its inputs from before interval %d", from)
		default:
			m.note(IsNew, k, row.id, "%s", describePlace(at))
		}
		if was := row.match; !m.Numbered && row.id != row.inCase && (was == nil || was.inCase != row.inCase) {
			m.note(IsRenumbered, k, row.id, "the case has it as %d", row.inCase)
		}
		if from := m.splitFrom(row.id); k == grid.BusKind && m.tookFrom(row.id, from) {
			m.note(IsSplit, k, from, "%s takes some of its equipment or its load", r.Label(k, row.id))
		}
	}
}

func (m *matching) listDifferences(k grid.Kind, p *piece, at [2]int) {
	was, is := m.old, m.Region
	if at != p.at {
		m.note(IsMoved, k, p.id, "it was %s, and is %s", describePlace(p.at), describePlace(at))
	}
	if name := is.Names.Of(k).Of(p.id); name != p.name && p.name != "" {
		m.note(IsRenamed, k, p.id, "it was “%s”", p.name)
	}
	from := is.Register.Entry(k, p.id).InputsFrom
	if from != was.Register.Entry(k, p.id).InputsFrom && !m.neverLeaves(k, p.id) {
		m.note(IsReset, k, p.id, "the model of the outside has changed, so its inputs from before interval %d do not count", from)
	}
	var d differences
	switch k {
	case grid.BusKind:
		a, b := was.Bus(p.id), is.Bus(p.id)
		d.of("load_mw", a.LoadMW, b.LoadMW).of("shunt_mw", a.ShuntMW, b.ShuntMW)
	case grid.GenKind:
		a, b := was.Gen(p.id), is.Gen(p.id)
		d.status(a.InService, b.InService).of("pmin", a.MinMW, b.MinMW).of("pmax", a.MaxMW, b.MaxMW)
		d.of("ramp_up", a.RampUp, b.RampUp).of("ramp_down", a.RampDown, b.RampDown)
		d.cost(costOf(a.C2, a.C1, a.C0, a.Curve), costOf(b.C2, b.C1, b.C0, b.Curve))
		d.say(!a.Unpriced && b.Unpriced, "it needs an offer, since the case has no cost")
		d.say(!slices.Equal(reservesOf(was, p.id), reservesOf(is, p.id)), "other offers of reserve")
	case grid.BranchKind:
		a, b := was.Branch(p.id), is.Branch(p.id)
		d.status(a.InService, b.InService).of("limit_mw", a.LimitMW, b.LimitMW).of("emergency_mw", a.EmergencyMW, b.EmergencyMW)
		d.of("mw_per_rad", a.MWPerRad, b.MWPerRad).of("shift_mw", a.ShiftMW, b.ShiftMW).of("resistance", a.Resistance, b.Resistance)
		d.of("angle_limit_mw", a.AngleLimitMW, b.AngleLimitMW).of("point_mw", a.PointMW, b.PointMW)
	case grid.LinkKind:
		a, b := was.InputLink(p.id), is.InputLink(p.id)
		d.status(a.InService, b.InService).of("min_mw", a.MinMW, b.MinMW).of("max_mw", a.MaxMW, b.MaxMW).of("ramp", a.Ramp, b.Ramp)
		d.of("loss0_mw", a.Loss0MW, b.Loss0MW).of("loss1", a.Loss1, b.Loss1)
		d.cost(costOf(a.C2, a.C1, a.C0, a.Curve), costOf(b.C2, b.C1, b.C0, b.Curve))
	}
	if len(d) > 0 {
		m.note(IsChanged, k, p.id, "%s", strings.Join(d, ", "))
	}
}

func reservesOf(r *grid.Region, gen int) []grid.ReserveOffer {
	first, _ := slices.BinarySearchFunc(r.Reserves, grid.ReserveOffer{Gen: gen}, grid.ReserveOffer.Compare)
	end, _ := slices.BinarySearchFunc(r.Reserves, grid.ReserveOffer{Gen: gen + 1}, grid.ReserveOffer.Compare)
	return r.Reserves[first:end]
}

// differences are the figures of one piece that have changed, by their keys in region.json.
type differences []string

func (d *differences) say(differs bool, text string) *differences {
	if differs {
		*d = append(*d, text)
	}
	return d
}

func (d *differences) of(key string, was, is float64) *differences {
	if float32(was) != float32(is) {
		*d = append(*d, fmt.Sprintf("%s %.7g → %.7g", key, was, is))
	}
	return d
}

func (d *differences) status(was, is bool) *differences {
	return d.say(!was && is, "put in service").say(was && !is, "taken out of service")
}

func (d *differences) cost(was, is []float64) { d.say(digest(was...) != digest(is...), "another cost") }

func (m *matching) listInterfaceChanges() {
	add := func(how How, id int, detail string) {
		m.Changes = append(m.Changes, Change{How: how, What: fmt.Sprint("interface ", id), Detail: detail})
	}
	for _, was := range m.old.Interfaces {
		if _, stays := interfaceIn(m.Region, was.ID); !stays {
			add(IsRetired, was.ID, "the file no longer limits it")
		}
	}
	for _, is := range m.Region.Interfaces {
		var d differences
		was, had := interfaceIn(m.old, is.ID)
		d.of("min_mw", float64(was.MinMW), float64(is.MinMW)).of("max_mw", float64(was.MaxMW), float64(is.MaxMW))
		d.say(!SameSum(was.Interface, is.Interface), fmt.Sprint("branches ", was.Branches, " → ", is.Branches))
		if !had {
			add(IsNew, is.ID, fmt.Sprintf("%g to %g MW over branches %v", is.MinMW, is.MaxMW, is.Branches))
		} else if len(d) > 0 {
			add(IsChanged, is.ID, strings.Join(d, ", "))
		}
	}
	if !slices.Equal(m.old.Obligations, m.Region.Obligations) {
		m.Changes = append(m.Changes, Change{How: IsChanged, What: "the obligations for reserve"})
	}
}

// splitFrom is the old bus to which a new one is most stiffly joined, or 0.
func (m *matching) splitFrom(bus int) int { return m.parents[bus] }

// findParents fills in what splitFrom returns, once the buses are known.
func (m *matching) findParents() {
	stiffest, id := map[int]float64{}, m.tables[grid.BusKind].idOf
	for _, l := range m.next.Lines {
		for _, ends := range [][2]int{{id(l.From), id(l.To)}, {id(l.To), id(l.From)}} {
			joinsNewToOld := !m.old.Has(grid.BusKind, ends[0]) && m.old.Has(grid.BusKind, ends[1])
			if joinsNewToOld && l.MWPerRad > stiffest[ends[0]] {
				stiffest[ends[0]], m.parents[ends[0]] = l.MWPerRad, ends[1]
			}
		}
	}
}

// tookFrom reports whether a new bus has equipment or load that an old one has lost.
func (m *matching) tookFrom(bus, from int) bool {
	if !m.Region.Has(grid.BusKind, from) {
		return false
	}
	moved := func(row *piece) bool {
		return row.match != nil && row.hasEnd(bus) && row.match.hasEnd(from) && !row.hasEnd(from)
	}
	if m.Region.Bus(bus).LoadMW > 0 && m.Region.Bus(from).LoadMW < m.old.Bus(from).LoadMW {
		return true
	}
	return slices.ContainsFunc(m.tables[grid.GenKind].rows, moved) || slices.ContainsFunc(m.tables[grid.BranchKind].rows, moved)
}
