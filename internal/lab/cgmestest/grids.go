package cgmestest

import (
	"crypto/sha256"
	"fmt"
	"math"
)

// Pair returns two operators at 400 kV, and their boundary set. They share the points X1 and X2, and the north has X3 to a third.
//
//	GN ─ N1 ─ 10 Ω ─ X1 ─ 30 Ω ─ S1 ─ GS, and a load of 400 MW
//	     │                       │
//	    20 Ω                    20 Ω
//	     │                       │
//	     N2 ─ 25 Ω ─ X2 ─ 15 Ω ─ S2
//	     └─── 50 Ω ─ X3, where 60 MW leave
func Pair(style Style) (north, south, boundary *Model) {
	north, south, boundary = New(style, "north"), New(style, "south"), New(style, "boundary")
	boundary.Point("X1", "TSO-North", "TSO-South")
	boundary.Point("X2", "TSO-South", "TSO-North")
	boundary.Point("X3", "TSO-North", "TSO-Far")
	north.Nodes(400, "N1", "N2")
	north.Unit("GN", "N1", 0, 1000)
	north.Line("N1-N2", "N1", "N2", 20)
	north.Line("N1-X1", "N1", "X1", 10)
	north.Line("N2-X2", "N2", "X2", 25)
	north.Line("N2-X3", "N2", "X3", 50)
	north.Injection("north-X1", "X1", 111)
	north.Injection("north-X2", "X2", 22)
	north.Injection("north-X3", "X3", 60)
	south.Nodes(400, "S1", "S2")
	south.Unit("GS", "S1", 0, 500)
	south.Load("town", "S1", 400)
	south.Line("S1-S2", "S1", "S2", 20)
	south.Line("X1-S1", "X1", "S1", 30)
	south.Line("X2-S2", "X2", "S2", 15)
	south.Injection("south-X1", "X1", -100)
	south.Injection("south-X2", "X2", -20)
	return north, south, boundary
}

// Large returns a square mesh with so many buses, 1.5 lines and a load for each, and a unit for every tenth. Its identifiers are UUIDs.
// Unless the style is BusBranch, each end of everything has a breaker and a disconnector, which makes eight switches to a bus.
func Large(style Style, name string, buses int) *Model {
	m, side := New(style, name), int(math.Sqrt(float64(buses)))
	id := func(parts ...any) string {
		sum := sha256.Sum256(fmt.Append(nil, name, parts))
		return fmt.Sprintf("%x-%x-%x-%x-%x", sum[:4], sum[4:6], sum[6:8], sum[8:10], sum[10:16])
	}
	bay := func(bus int, of string) string {
		if style == BusBranch {
			return id("bus", bus)
		}
		inner, outer := id("inner", bus, of), id("outer", bus, of)
		m.Nodes(220, inner, outer)
		m.Switch(id("disconnector", bus, of), id("bus", bus), inner)
		m.Switch(id("breaker", bus, of), inner, outer)
		return outer
	}
	line := func(from, to int) {
		line := id("line", from, to)
		m.Line(line, bay(from, line), bay(to, line), float64(5+from%7))
		m.Limit(line+"-patl", "CurrentLimit", line+"-1", "patl", 2000)
		m.Limit(line+"-tatl", "CurrentLimit", line+"-1", "tatl", 2400)
	}
	for bus := range buses {
		m.Nodes(220, id("bus", bus))
		m.Busbar(id("busbar", bus), id("bus", bus))
		m.Load(id("load", bus), bay(bus, "load"), float64(5+bus%11))
		if bus%10 == 0 {
			m.Unit(id("unit", bus), bay(bus, "unit"), 0, 200)
		}
		if bus > 0 {
			line(bus-1, bus)
		}
		if bus >= side && bus%2 == 0 {
			line(bus-side, bus)
		}
	}
	return m
}
