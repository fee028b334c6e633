package cgmes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// An equipment is an object that has terminals.
type equipment struct {
	*object
	role      role
	terminals []*terminal // in their sequence
	origin    *file       // which defines its terminals
	region    int
	inService bool
}

// A terminal joins some equipment to a node.
type terminal struct {
	*object
	node      *node
	connected bool
	rating    rating
}

// isLive reports whether the equipment is in service, and connected at every terminal.
func (e *equipment) isLive() bool {
	return e.inService && !slices.ContainsFunc(e.terminals, func(t *terminal) bool { return !t.connected })
}

func (b *builder) listEquipment() {
	if !slices.ContainsFunc(b.files, func(f *file) bool { return f.terminals > 0 }) {
		b.err = errors.New("no file of the model defines any equipment: add its EQ file")
		return
	}
	for _, o := range b.objects {
		b.checkDefined(o)
		if terminals := b.childrenBy(terminalEquipment, o); len(terminals) > 0 {
			b.equipment = append(b.equipment, b.newEquipment(o, terminals))
		} else if roles[o.class] > busbarRole {
			b.failUndefined(o, "it has no terminal")
		}
	}
	slices.SortFunc(b.equipment, func(x, y *equipment) int { return cmp.Or(byMRID(x.object, y.object), byID(x.object, y.object)) })
	for _, e := range b.equipment {
		b.checkModelled(e)
	}
	b.equipment = slices.DeleteFunc(b.equipment, func(e *equipment) bool { return e.role <= passiveRole })
	b.noteLacking()
}

// checkDefined sees that no part of the grid is passed over because its link to the rest is broken.
func (b *builder) checkDefined(o *object) {
	for _, p := range parentProperties {
		b.ref(o, p)
	}
	switch isTapChanger := strings.Contains(o.class, "TapChanger") && o.has(tapStep); {
	case o.class == "Terminal" && !o.has(terminalEquipment):
		b.failUndefined(o, "it has no equipment")
	case isTapChanger && !o.has(tapEnd):
		b.failUndefined(o, "it is on no transformer")
	case o.class == "TransformerMeshImpedance" || o.class == "TransformerStarImpedance" || o.class == "TransformerTank":
		b.refuse(o, otherTable, "only the impedances of PowerTransformerEnds are modelled", "leaves it out")
	}
}

func (b *builder) failUndefined(o *object, lack string) {
	if b.files[o.file].terminals == 0 {
		lack = "no EQ file defines it, so one is missing, or this file belongs to another version"
	}
	b.fail(o, "%s", lack)
}

func (b *builder) newEquipment(o *object, terminals []*object) *equipment {
	e := &equipment{object: o, role: roles[o.class], origin: b.files[terminals[0].first(terminalEquipment).file], inService: b.isInService(o)}
	slices.SortStableFunc(terminals, func(x, y *object) int {
		return cmp.Compare(b.number(x, sequenceNumber, 0), b.number(y, sequenceNumber, 0))
	})
	for _, t := range terminals {
		e.terminals = append(e.terminals, &terminal{object: t, connected: b.flag(t, connected, true)})
	}
	return e
}

func (b *builder) isInService(o *object) bool {
	return b.flag(o, inService, b.flag(o, normallyInService, true))
}

func (b *builder) checkModelled(e *equipment) {
	takesPart := e.inService && slices.ContainsFunc(e.terminals, func(t *terminal) bool { return t.connected })
	least, most := 1, 1
	switch e.role {
	case unknownRole:
		if takesPart {
			b.refuse(e.object, otherTable, "this class of equipment is not modelled", "leaves it out")
			b.remark("this equipment is left out", e.object)
		}
		return
	case passiveRole, busbarRole:
		return
	case converterRole:
		if takesPart {
			b.refuse(e.object, converterTable, "converters and their DC lines are not modelled", "holds each at the p that SSH gives it")
		}
	case switchRole, lineRole:
		least, most = 2, 2
	case transformerRole:
		least, most = 2, 3
	}
	if n := len(e.terminals); n < least || n > most {
		b.fail(e.object, "it has %d terminals, and is modelled only with %s", n, map[bool]string{true: fmt.Sprint(most), false: "2 or 3"}[least == most])
	}
}

// noteLacking is only a remark. A boundary set is reissued every month under a new identifier, and most of its points stay.
func (b *builder) noteLacking() {
	for _, f := range b.files {
		if lacking := b.lacks(f); len(lacking) > 0 && !f.isUnused() {
			b.remarks.Add("these files were made for others than those given, though they have all that is needed",
				fmt.Sprintf("%s (for %s)", f.name, lacking[0]))
		}
	}
}
