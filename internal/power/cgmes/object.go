package cgmes

import (
	"fmt"
	"strings"
)

// An object is what all files say of one identifier. It has no class if they only point to it.
type object struct {
	id, class, name string
	// mrid is its lasting key. CGMES has that equal to the identifier, but some exporters make those anew each time.
	mrid string
	place
	values   []value
	children []*object // which point to it by any of parentProperties
}

// A place is a line of one of the model's files.
type place struct {
	file uint16
	line uint32
}

// A value is a number, or else points to an object. That of a text has it as its id.
type value struct {
	property
	place
	number float64
	to     *object
}

func (v value) String() string {
	if v.to != nil {
		return v.to.id
	}
	return fmt.Sprint(v.number)
}

// add keeps a few different values of one property. They are an error only if the property is used: see model.value.
func (o *object) add(v value) {
	rivals := 0
	for _, old := range o.values {
		if old.property != v.property {
			continue
		}
		rivals++
		if rivals == maxSharers || old.number == v.number && old.to == v.to {
			return
		}
	}
	o.values = append(o.values, v)
}

func (o *object) first(p property) *value {
	for i := range o.values {
		if o.values[i].property == p {
			return &o.values[i]
		}
	}
	return nil
}

func (o *object) has(p property) bool { return o.first(p) != nil }

// all is for a property that may have several values.
func (o *object) all(p property) (all []*object) {
	for _, v := range o.values {
		if v.property == p {
			all = append(all, v.to)
		}
	}
	return all
}

func byMRID(a, b *object) int { return strings.Compare(a.mrid, b.mrid) }

// String is how a message speaks of an object.
func (o *object) String() string {
	if o.name == "" {
		return fmt.Sprintf("%s %s", o.class, o.mrid)
	}
	return fmt.Sprintf("%s “%s” (%s)", o.class, o.name, o.mrid)
}

func (m *model) where(at place) string { return fmt.Sprintf("%s:%d", m.files[at.file].name, at.line) }

// fail keeps the first error. Whoever reads a property that fails gets a zero, and goes on until the stage ends.
func (m *model) fail(o *object, format string, args ...any) {
	if m.err == nil {
		m.err = fmt.Errorf("%s: %s: %s", m.where(o.place), o, fmt.Sprintf(format, args...))
	}
}

func (m *model) remark(how string, o *object) { m.remarks.Add(how, o.String()) }

// value returns the one value that a property has, or nil.
func (m *model) value(o *object, p property) (first *value) {
	for i, v := range o.values {
		switch {
		case v.property != p:
		case first == nil:
			first = &o.values[i]
		case m.err == nil:
			m.fail(o, "its %s is %s at %s, and %s at %s: give one version of each file, for one time",
				p, first, m.where(first.place), v, m.where(v.place))
		}
	}
	return first
}

func (m *model) number(o *object, p property, otherwise float64) float64 {
	if v := m.value(o, p); v != nil {
		return v.number
	}
	return otherwise
}

func (m *model) flag(o *object, p property, otherwise bool) bool {
	if v := m.value(o, p); v != nil {
		return v.number != 0
	}
	return otherwise
}

// need returns a number that EQ must give.
func (m *model) need(o *object, p property) float64 {
	if !o.has(p) {
		m.fail(o, "it has no %s", p)
	}
	return m.number(o, p, 0)
}

// state returns a number that SSH must give.
func (m *model) state(o *object, p property) float64 {
	if !o.has(p) {
		m.fail(o, "no file gives its %s: add the SSH file that belongs to this EQ file", p)
	}
	return m.number(o, p, 0)
}

// choice returns the last word of a value such as "http://iec.ch/TC57/CIM100-European#LimitKind.patl", or "".
func (m *model) choice(o *object, p property) string {
	if v := m.value(o, p); v != nil {
		return v.to.id[strings.LastIndexByte(v.to.id, '.')+1:]
	}
	return ""
}

// ref returns the object that a property points to, or nil. One that no file has is an error.
func (m *model) ref(o *object, p property) *object {
	v := m.value(o, p)
	if v == nil {
		return nil
	}
	if v.to.class == "" {
		m.failDangling(o, v)
		return nil
	}
	return v.to
}

func (m *model) failDangling(o *object, v *value) {
	if m.err != nil {
		return
	}
	hint := "a file is missing, such as the boundary set, or is of another version"
	if lacking := m.lacks(m.files[v.file]); len(lacking) > 0 {
		hint += fmt.Sprintf(". The header asks for the models %s, which are not here", strings.Join(lacking[:min(len(lacking), 5)], ", "))
	}
	// The name of a terminal or of a set of limits tells nobody anything.
	if owner := o.first(terminalEquipment); owner != nil && owner.to.class != "" {
		o = owner.to
	}
	m.err = fmt.Errorf("%s: %s: its %s is %s, which no file defines: %s", m.where(v.place), o, v.property, v.to.id, hint)
}

// kV is the nominal voltage of what has a BaseVoltage, or 0.
func (m *model) kV(o *object) float64 {
	base := m.ref(o, baseVoltage)
	if base == nil {
		return 0
	}
	return max(0, m.need(base, nominalVoltage))
}
