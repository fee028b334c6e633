package cgmestest

import "fmt"

// Is writes a property.
func Is(name string, value any) string { return fmt.Sprint(name, "=", value) }

func (m *Model) voltage(kV float64) string {
	id := fmt.Sprint(kV, "kV")
	m.Add("BaseVoltage", id, Is("BaseVoltage.nominalVoltage", kV))
	return "#" + id
}

func (m *Model) nodeClass() string {
	if m.Style == BusBranch {
		return "TopologicalNode"
	}
	return "ConnectivityNode"
}

// Nodes adds some nodes at one voltage.
func (m *Model) Nodes(kV float64, ids ...string) {
	level := fmt.Sprint(m.Name, "-level-", kV)
	m.Add("VoltageLevel", level, Is("VoltageLevel.BaseVoltage", m.voltage(kV)))
	for _, id := range ids {
		m.Add(m.nodeClass(), id, m.nodeClass()+".ConnectivityNodeContainer=#"+level)
	}
}

// Point adds a boundary point between two parties, with no voltage.
func (m *Model) Point(id, from, to string) {
	class, about := m.nodeClass(), id
	m.Add("Line", id+"-line")
	m.Add(class, id, class+".ConnectivityNodeContainer=#"+id+"-line")
	if m.Style == Version3 {
		class, about = "BoundaryPoint", id+"-point"
		m.Add(class, about, "BoundaryPoint.ConnectivityNode=#"+id)
	} else {
		m.Set(id, class+".boundaryPoint=true")
	}
	m.Set(about, Is(class+".fromEndNameTso", from), Is(class+".toEndNameTso", to))
}

// Equipment adds something with a terminal at each of some nodes. Those of "L" are "L-1" and "L-2".
func (m *Model) Equipment(class, id string, nodes []string, properties ...string) {
	m.Add(class, id, properties...)
	for i, node := range nodes {
		m.Add("Terminal", fmt.Sprint(id, "-", i+1), "Terminal.ConductingEquipment=#"+id, Is("ACDCTerminal.sequenceNumber", i+1),
			"Terminal."+m.nodeClass()+"=#"+node, "ACDCTerminal.connected=true")
	}
}

// Line adds an ACLineSegment.
func (m *Model) Line(id, from, to string, ohms float64) {
	m.Equipment("ACLineSegment", id, []string{from, to}, Is("ACLineSegment.x", ohms), Is("ACLineSegment.r", ohms/10))
}

// Switch adds a closed breaker.
func (m *Model) Switch(id, from, to string) {
	m.Equipment("Breaker", id, []string{from, to}, "Switch.open=false", "Switch.retained=false")
}

// Busbar adds a BusbarSection.
func (m *Model) Busbar(id, node string) { m.Equipment("BusbarSection", id, []string{node}) }

// Load adds a ConformLoad.
func (m *Model) Load(id, node string, mw float64) {
	m.Equipment("ConformLoad", id, []string{node}, Is("EnergyConsumer.p", mw))
}

// Injection adds an EquivalentInjection, which draws so much.
func (m *Model) Injection(id, node string, mw float64) {
	m.Equipment("EquivalentInjection", id, []string{node}, Is("EquivalentInjection.p", mw))
}

// Unit adds a SynchronousMachine. The GeneratingUnit of "G" is "G-unit".
func (m *Model) Unit(id, node string, leastMW, mostMW float64) {
	m.Add("ThermalGeneratingUnit", id+"-unit", Is("GeneratingUnit.minOperatingP", leastMW), Is("GeneratingUnit.maxOperatingP", mostMW))
	m.Equipment("SynchronousMachine", id, []string{node}, "RotatingMachine.GeneratingUnit=#"+id+"-unit", Is("RotatingMachine.p", -leastMW))
}

// An End is one winding of a transformer.
type End struct {
	Node          string
	RatedKV, Ohms float64
}

// Transformer adds a PowerTransformer. The ends of "T" are "T-end1" and so on.
func (m *Model) Transformer(id string, ends ...End) {
	var nodes []string
	for i, end := range ends {
		nodes = append(nodes, end.Node)
		m.Add("PowerTransformerEnd", fmt.Sprint(id, "-end", i+1), "PowerTransformerEnd.PowerTransformer=#"+id,
			fmt.Sprint("TransformerEnd.Terminal=#", id, "-", i+1), Is("TransformerEnd.endNumber", i+1),
			Is("PowerTransformerEnd.ratedU", end.RatedKV), Is("PowerTransformerEnd.x", end.Ohms))
	}
	m.Equipment("PowerTransformer", id, nodes)
}

// Taps adds a tap changer with steps 1 to 21, of which 11 is neutral. Its identifier is its end's, and its class.
func (m *Model) Taps(class, end string, step int, properties ...string) {
	link := "PhaseTapChanger"
	if class == "RatioTapChanger" {
		link = class
	}
	m.Add(class, end+"-"+class, append([]string{link + ".TransformerEnd=#" + end, Is("TapChanger.step", step),
		"TapChanger.lowStep=1", "TapChanger.highStep=21", "TapChanger.neutralStep=11", "TapChanger.normalStep=11"}, properties...)...)
}

// Limit adds one in a set of its own, whose identifier is the limit's and "-set". The kind is patl, tatl or the like.
func (m *Model) Limit(id, class, terminal, kind string, value float64) {
	kindName, valueName := "OperationalLimitType.limitType", class+".value"
	if m.Style == Version3 {
		kindName, valueName = "OperationalLimitType.kind", class+".normalValue"
	}
	m.Add("OperationalLimitType", "type-"+kind, kindName+"=http://entsoe.eu/CIM/SchemaExtension/3/1#LimitKind."+kind)
	m.Add("OperationalLimitSet", id+"-set", "OperationalLimitSet.Terminal=#"+terminal)
	m.Add(class, id, "OperationalLimit.OperationalLimitSet=#"+id+"-set", "OperationalLimit.OperationalLimitType=#type-"+kind, Is(valueName, value))
}
