package cgmes

import "strings"

// A property is one of those that the DC model uses. No other is kept.
type property uint8

type form uint8

const (
	numberForm form = iota
	flagForm
	textForm
	referenceForm
)

type definition struct {
	name string
	form form
}

var (
	definitions []definition
	properties  = map[string]property{} // by the names of their elements
)

// define adds a property. Several names are those of different classes or versions for the same thing.
func define(f form, names ...string) property {
	p := property(len(definitions))
	label := names[0]
	if len(names) > 1 {
		label = label[strings.IndexByte(label, '.')+1:]
	}
	definitions = append(definitions, definition{label, f})
	for _, name := range names {
		properties[name] = p
	}
	return p
}

func number(names ...string) property    { return define(numberForm, names...) }
func flag(names ...string) property      { return define(flagForm, names...) }
func text(names ...string) property      { return define(textForm, names...) }
func reference(names ...string) property { return define(referenceForm, names...) }

func (p property) String() string { return definitions[p].name }
func (p property) form() form     { return definitions[p].form }

// Headers, and names.
var (
	profile     = text("Model.profile", "keyword")
	authority   = text("Model.modelingAuthoritySet")
	dependentOn = reference("Model.DependentOn", "requires")

	objectName  = text("IdentifiedObject.name")
	objectMRID  = text("IdentifiedObject.mRID")
	description = text("IdentifiedObject.description")
)

func isHeader(class string) bool { return class == "FullModel" || class == "Dataset" }

// Topology.
var (
	terminalEquipment = reference("Terminal.ConductingEquipment")
	terminalNode      = reference("Terminal.ConnectivityNode")
	terminalBus       = reference("Terminal.TopologicalNode")
	sequenceNumber    = number("ACDCTerminal.sequenceNumber", "Terminal.sequenceNumber")
	connected         = flag("ACDCTerminal.connected", "Terminal.connected")
	inService         = flag("Equipment.inService")
	normallyInService = flag("Equipment.normallyInService")
	switchOpen        = flag("Switch.open")
	normalOpen        = flag("Switch.normalOpen")
	retained          = flag("Switch.retained")

	nodeBus        = reference("ConnectivityNode.TopologicalNode")
	nodeContainer  = reference("ConnectivityNode.ConnectivityNodeContainer", "TopologicalNode.ConnectivityNodeContainer")
	bayLevel       = reference("Bay.VoltageLevel")
	nominalVoltage = number("BaseVoltage.nominalVoltage")
	baseVoltage    = reference("VoltageLevel.BaseVoltage", "TopologicalNode.BaseVoltage",
		"ConductingEquipment.BaseVoltage", "TransformerEnd.BaseVoltage")
)

// The boundary.
var (
	isBoundary    = flag("ConnectivityNode.boundaryPoint", "TopologicalNode.boundaryPoint")
	pointNode     = reference("BoundaryPoint.ConnectivityNode", "CommonResponsibilityPoint.ConnectivityNode")
	pointBorder   = reference("BoundaryPoint.BoundaryPointBorder")
	directCurrent = flag("BoundaryPoint.isDirectCurrent")
	// party has several values.
	party = text("BoundaryPointBorder.partyOneName", "BoundaryPointBorder.partyTwoName",
		"BoundaryPoint.fromEndNameTso", "BoundaryPoint.toEndNameTso",
		"ConnectivityNode.fromEndNameTso", "ConnectivityNode.toEndNameTso",
		"TopologicalNode.fromEndNameTso", "TopologicalNode.toEndNameTso")
)

// Branches.
var (
	reactance        = number("ACLineSegment.x", "SeriesCompensator.x", "EquivalentBranch.x", "PowerTransformerEnd.x")
	resistance       = number("ACLineSegment.r", "SeriesCompensator.r", "EquivalentBranch.r", "PowerTransformerEnd.r")
	reverseReactance = number("EquivalentBranch.x21")
	leakage          = number("ACLineSegment.gch", "PowerTransformerEnd.g")

	endTransformer = reference("PowerTransformerEnd.PowerTransformer")
	endTerminal    = reference("TransformerEnd.Terminal")
	endNumber      = number("TransformerEnd.endNumber")
	ratedU         = number("PowerTransformerEnd.ratedU")
	phaseClock     = number("PowerTransformerEnd.phaseAngleClock")

	tapEnd          = reference("RatioTapChanger.TransformerEnd", "PhaseTapChanger.TransformerEnd")
	tapStep         = number("TapChanger.step")
	lowStep         = number("TapChanger.lowStep")
	highStep        = number("TapChanger.highStep")
	neutralStep     = number("TapChanger.neutralStep")
	tapControlled   = flag("TapChanger.controlEnabled")
	ratioIncrement  = number("RatioTapChanger.stepVoltageIncrement")
	boostIncrement  = number("PhaseTapChangerNonLinear.voltageStepIncrement")
	angleIncrement  = number("PhaseTapChangerLinear.stepPhaseShiftIncrement")
	connectionAngle = number("PhaseTapChangerAsymmetrical.windingConnectionAngle")
	leastReactance  = number("PhaseTapChangerLinear.xMin", "PhaseTapChangerNonLinear.xMin")
	mostReactance   = number("PhaseTapChangerLinear.xMax", "PhaseTapChangerNonLinear.xMax")
	tapTable        = reference("RatioTapChanger.RatioTapChangerTable", "PhaseTapChangerTabular.PhaseTapChangerTable")
	rowTable        = reference("RatioTapChangerTablePoint.RatioTapChangerTable", "PhaseTapChangerTablePoint.PhaseTapChangerTable")
	rowStep         = number("TapChangerTablePoint.step")
	rowRatio        = number("TapChangerTablePoint.ratio")
	rowReactance    = number("TapChangerTablePoint.x")
	rowResistance   = number("TapChangerTablePoint.r")
	rowAngle        = number("PhaseTapChangerTablePoint.angle")
)

// Limits.
var (
	setTerminal      = reference("OperationalLimitSet.Terminal")
	setEquipment     = reference("OperationalLimitSet.Equipment")
	limitSet         = reference("OperationalLimit.OperationalLimitSet")
	limitType        = reference("OperationalLimit.OperationalLimitType")
	limitValue       = number("CurrentLimit.value", "ApparentPowerLimit.value", "ActivePowerLimit.value")
	limitNormalValue = number("CurrentLimit.normalValue", "ApparentPowerLimit.normalValue", "ActivePowerLimit.normalValue")
	limitKind        = text("OperationalLimitType.kind", "OperationalLimitType.limitType")
	limitDirection   = text("OperationalLimitType.direction")
	limitSeconds     = number("OperationalLimitType.acceptableDuration")
	limitEndless     = flag("OperationalLimitType.isInfiniteDuration")
)

// Injections. Whatever takes power from the grid has a positive p.
var (
	drawnMW = number("EnergyConsumer.p", "RotatingMachine.p", "EquivalentInjection.p", "ExternalNetworkInjection.p",
		"PowerElectronicsConnection.p", "EnergySource.activePower", "ACDCConverter.p")
	machineUnit    = reference("RotatingMachine.GeneratingUnit")
	machineType    = text("SynchronousMachine.type")
	machineMode    = text("SynchronousMachine.operatingMode")
	ratedS         = number("RotatingMachine.ratedS")
	leastMW        = number("GeneratingUnit.minOperatingP", "ExternalNetworkInjection.minP", "PowerElectronicsUnit.minP")
	mostMW         = number("GeneratingUnit.maxOperatingP", "ExternalNetworkInjection.maxP", "PowerElectronicsUnit.maxP")
	unitConnection = reference("PowerElectronicsUnit.PowerElectronicsConnection")
	connectionUnit = reference("PowerElectronicsConnection.PowerElectronicsUnit")

	sections         = number("ShuntCompensator.sections")
	normalSections   = number("ShuntCompensator.normalSections")
	shuntConductance = number("LinearShuntCompensator.gPerSection", "NonlinearShuntCompensatorPoint.g", "EquivalentShunt.g")
	sectionShunt     = reference("NonlinearShuntCompensatorPoint.NonlinearShuntCompensator")
	sectionNumber    = number("NonlinearShuntCompensatorPoint.sectionNumber")
)

// A role is what a class of equipment is to the DC model.
type role uint8

const (
	unknownRole role = iota
	passiveRole      // it takes no active power, and joins no nodes
	busbarRole
	shuntRole
	loadRole
	machineRole
	converterRole
	switchRole
	lineRole
	transformerRole
)

var roles = func() map[string]role {
	all := map[string]role{}
	for r, classes := range map[role]string{
		passiveRole:     "Junction Ground GroundDisconnector GroundingImpedance PetersenCoil StaticVarCompensator",
		busbarRole:      "BusbarSection",
		shuntRole:       "LinearShuntCompensator NonlinearShuntCompensator EquivalentShunt",
		loadRole:        "EnergyConsumer ConformLoad NonConformLoad StationSupply EnergySource EquivalentInjection",
		machineRole:     "SynchronousMachine AsynchronousMachine ExternalNetworkInjection PowerElectronicsConnection",
		converterRole:   "CsConverter VsConverter ACDCConverter",
		switchRole:      "Switch ProtectedSwitch Breaker Disconnector LoadBreakSwitch DisconnectingCircuitBreaker Fuse Jumper Recloser Sectionaliser",
		lineRole:        "ACLineSegment SeriesCompensator EquivalentBranch",
		transformerRole: "PowerTransformer",
	} {
		for _, class := range strings.Fields(classes) {
			all[class] = r
		}
	}
	return all
}()
