package cgmes

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// A rating has the lowest limits of all the sets at one terminal. Amperes wait until the terminal's voltage is known.
type rating struct{ permanent, temporary limit }

// A limit is 0 in a unit in which none is given.
type limit struct{ amperes, mw float64 }

func (r rating) isGiven() bool { return r != rating{} }

// lower takes 0 for no limit.
func lower(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (l limit) at(kV float64) float64 {
	if mw := lower(l.mw, math.Sqrt(3)*kV*l.amperes/1000); mw <= grid.MaxMW {
		return mw
	}
	return 0
}

func (b *builder) readRatings() {
	holders, terminals := map[*object]*equipment{}, map[*object]*terminal{}
	for _, e := range b.equipment {
		if e.role >= switchRole {
			holders[e.object] = e
			for _, t := range e.terminals {
				holders[t.object], terminals[t.object] = e, t
			}
		}
	}
	sets := slices.DeleteFunc(slices.Clone(b.objects), func(o *object) bool { return !o.has(setTerminal) && !o.has(setEquipment) })
	slices.SortFunc(sets, byID)
	for _, set := range sets {
		holder := cmp.Or(b.ref(set, setTerminal), b.ref(set, setEquipment))
		for _, o := range b.childrenBy(limitSet, set) {
			switch e := holders[holder]; {
			case o.class != "CurrentLimit" && o.class != "ApparentPowerLimit" && o.class != "ActivePowerLimit":
				if o.has(limitValue) || o.has(limitNormalValue) {
					b.fail(o, "it has a limit's value, but its class does not say in which unit")
				}
			case e == nil:
				b.remark("these limits are on no branch, and are left out", o)
			case terminals[holder] != nil:
				b.addLimit(e, terminals[holder], o)
			case e.role == transformerRole && o.class == "CurrentLimit":
				b.fail(e.object, "its %s is on none of its terminals, and amperes differ between a transformer's ends", o)
			default:
				for _, t := range e.terminals {
					b.addLimit(e, t, o)
				}
			}
		}
	}
}

func (b *builder) addLimit(e *equipment, t *terminal, o *object) {
	kind := b.ref(o, limitType)
	value := b.number(o, limitValue, b.number(o, limitNormalValue, 0))
	if !(value > 0) || kind != nil && b.choice(kind, limitDirection) == "low" {
		b.remark("limits from below, and those with no value above 0, are left out", e.object)
		return
	}
	l := &t.rating.permanent
	if kind != nil && b.isTemporary(kind) {
		l = &t.rating.temporary
	} else if kind != nil && b.choice(kind, limitKind) == "patlt" { // only the level at which a timer starts
		return
	}
	figure := &l.mw
	if o.class == "CurrentLimit" {
		figure = &l.amperes
	}
	if l == &t.rating.permanent && *figure != 0 && *figure != value {
		b.remark("these have several permanent limits at one terminal, such as one for each season, and the lowest counts", e.object)
	}
	*figure = lower(*figure, value)
}

func (b *builder) isTemporary(kind *object) bool {
	switch cmp.Or(b.choice(kind, limitKind), strings.ToLower(kind.name)) {
	case "patl", "patlt":
		return false
	case "tatl", "tc", "tct":
		return true
	}
	return !b.flag(kind, limitEndless, !kind.has(limitSeconds))
}

// rate narrows a branch's limits to those at one of its terminals. Where one of the two kinds is missing, the other stands in.
func (b *builder) rate(line *branch, t *terminal, kV float64) {
	if kV == 0 && max(t.rating.permanent.amperes, t.rating.temporary.amperes) > 0 {
		b.fail(line.object, "it has a limit in amperes, but neither it nor its nodes have a BaseVoltage")
	}
	permanent, temporary := t.rating.permanent.at(kV), t.rating.temporary.at(kV)
	if t.rating.permanent == (limit{}) && temporary != 0 {
		b.remark("these have a terminal with no permanent limit, so its lowest temporary one always holds", line.object)
	}
	line.LimitMW = lower(line.LimitMW, cmp.Or(permanent, temporary))
	line.EmergencyMW = lower(line.EmergencyMW, cmp.Or(temporary, permanent))
}
