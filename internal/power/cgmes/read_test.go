package cgmes_test

import (
	"math"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
	"tieline.dev/tieline/internal/power/grid"
)

type (
	model = cgmestest.Model
	end   = cgmestest.End
)

func save(t testing.TB, files cgmestest.Files) string {
	t.Helper()
	dir := t.TempDir()
	if err := files.Write(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

// A result is a case whose equipment is found by name.
type result struct {
	*grid.Case
	t *testing.T
}

func readFiles(t *testing.T, o cgmes.Options, files cgmestest.Files) result {
	t.Helper()
	c, err := cgmes.Read([]string{save(t, files)}, o)
	if err != nil {
		t.Fatal(err)
	}
	r := result{c, t}
	for _, region := range r.regions() {
		for _, err := range []error{region.Validate(), region.CheckNames(), region.CheckRegister()} {
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return r
}

func read(t *testing.T, models ...*model) result {
	t.Helper()
	return readFiles(t, cgmes.Options{}, cgmestest.Together(models...))
}

func refused(t *testing.T, o cgmes.Options, files cgmestest.Files, want ...string) {
	t.Helper()
	_, err := cgmes.Read([]string{save(t, files)}, o)
	for _, text := range want {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("want an error with %q, got %v", text, err)
		}
	}
}

func (r result) regions() []*grid.Region {
	regionOf := map[int]int{}
	for _, b := range r.Buses {
		regionOf[b.ID] = b.Area
	}
	return r.Split(regionOf)
}

func (r result) find(x grid.Index, name string) int {
	r.t.Helper()
	id, err := x.Find(name)
	if err != nil {
		r.t.Fatal(err)
	}
	return id
}

func (r result) branch(name string) grid.Branch {
	r.t.Helper()
	return r.Branch(r.find(r.Names.Directory().Branch, name)).Branch(r.BaseMVA)
}

func (r result) bus(name string) (found grid.Bus) {
	r.t.Helper()
	id := r.find(r.Names.Directory().Bus, name)
	for _, b := range r.Buses {
		if b.ID == id {
			found = b.Bus
		}
	}
	return found
}

func (r result) unit(name string) grid.Gen {
	r.t.Helper()
	return *(&grid.Region{Gens: r.Gens}).Gen(r.find(r.Names.Directory().Gen, name))
}

func (r result) loadMW() (sum float64) {
	for _, b := range r.Buses {
		sum += b.LoadMW
	}
	return sum
}

func (r result) remarks(want string) {
	r.t.Helper()
	if !strings.Contains(strings.Join(r.Remarks, "\n"), want) {
		r.t.Errorf("no remark has %q: %q", want, r.Remarks)
	}
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if !(math.Abs(got-want) <= 1e-5*math.Abs(want)) {
		t.Errorf("%s is %.8g, want %.8g", what, got, want)
	}
}

// small has a unit at A and 100 MW of load at B, both at 400 kV, and a line L of 40 Ω between them.
func small(style cgmestest.Style) *model {
	m := cgmestest.New(style, "small")
	m.Nodes(400, "A", "B")
	m.Unit("G", "A", 10, 300)
	m.Line("L", "A", "B", 40)
	m.Load("D", "B", 100)
	return m
}

func TestEachStyleGivesTheSameGridInMWAndRadians(t *testing.T) {
	for _, style := range cgmestest.Styles {
		r := read(t, small(style))
		line, unit := r.branch("L"), r.unit("G")
		near(t, "the susceptance", line.MWPerRad, 4000) // 400² / 40
		near(t, "the loss for 1 MW", line.Resistance, 4.0/160_000)
		if line.From != r.bus("A").ID || line.To != r.bus("B").ID || !line.InService || r.bus("B").LoadMW != 100 || len(r.Remarks) > 0 {
			t.Errorf("%s: got %+v", style, r.Case)
		}
		if want := (grid.Gen{ID: unit.ID, Bus: line.From, InService: true, MinMW: 10, MaxMW: 300, Unpriced: true}); !sameGen(unit, want) {
			t.Errorf("%s: the unit is %+v", style, unit)
		}
	}
}

func sameGen(a, b grid.Gen) bool {
	return a.Bus == b.Bus && a.InService == b.InService && a.MinMW == b.MinMW && a.MaxMW == b.MaxMW && a.Unpriced == b.Unpriced
}

func TestWhatIsNotModelledOrNotWholeIsRefusedByNameAndMRID(t *testing.T) {
	for name, c := range map[string]struct {
		change func(m *model)
		want   string
	}{
		"a converter": {func(m *model) { m.Equipment("VsConverter", "C", []string{"B"}, "IdentifiedObject.name=Cable") },
			"VsConverter “Cable” (C): converters and their DC lines are not modelled"},
		"an unknown class": {func(m *model) { m.Equipment("FrequencyConverter", "F", []string{"A", "B"}) }, "FrequencyConverter “F” (F)"},
		"a clamp":          {func(m *model) { m.Equipment("Clamp", "K", []string{"B"}) }, "Clamp “K” (K)"},
		"a mesh impedance": {func(m *model) { m.Add("TransformerMeshImpedance", "Z") }, "TransformerMeshImpedance “Z” (Z)"},
		"no reactance":     {func(m *model) { m.Set("L", "ACLineSegment.x=") }, "ACLineSegment “L” (L): it has no x"},
		"NaN":              {func(m *model) { m.Set("L", "ACLineSegment.x=NaN") }, "(L): it has no x"},
		"infinity":         {func(m *model) { m.Set("L", "ACLineSegment.x=INF") }, "(L): the reactance is +Inf"},
		"a decimal comma":  {func(m *model) { m.Set("L", "ACLineSegment.x=40,5") }, `x is "40,5"`},
		"no state":         {func(m *model) { m.Set("D", "EnergyConsumer.p=") }, "(D): no file gives its p: add the SSH file"},
		"no node":          {func(m *model) { m.Set("L-2", "Terminal.ConnectivityNode=#Q") }, "(L): its Terminal.ConnectivityNode is Q, which no file defines"},
		"a wrong node":     {func(m *model) { m.Set("L-2", "Terminal.ConnectivityNode=#D") }, "(L): its Terminal.ConnectivityNode is ConformLoad"},
		"no equipment":     {func(m *model) { m.Set("L-2", "Terminal.ConductingEquipment=#Q") }, "is Q, which no file defines"},
		"no unit":          {func(m *model) { m.Set("G", "RotatingMachine.GeneratingUnit=#Q") }, "(G): its RotatingMachine.GeneratingUnit is Q"},
		"no terminal":      {func(m *model) { m.Add("ACLineSegment", "M") }, "(M): it has no terminal"},
		"one terminal":     {func(m *model) { m.Equipment("ACLineSegment", "M", []string{"A"}) }, "(M): it has 1 terminals"},
		"no voltage":       {func(m *model) { m.Set("400kV", "BaseVoltage.nominalVoltage=") }, "it has no BaseVoltage.nominalVoltage"},
		"two voltages":     {func(m *model) { m.Nodes(110, "C"); m.Line("M", "B", "C", 1) }, "(M): it runs from 400 to 110 kV"},
		"one mRID for two": {func(m *model) { m.Line("M", "A", "B", 1); m.Set("M", "IdentifiedObject.mRID=L") }, "the same mRID as ACLineSegment “L”"},
		"a range reversed": {func(m *model) { m.Unit("H", "A", 50, 20) }, "(H): pmin 50 is above pmax 20"},
		"four windings": {func(m *model) {
			m.Transformer("T", end{Node: "A"}, end{Node: "B"}, end{Node: "A"}, end{Node: "B"})
		}, "(T): it has 4 terminals"},
		"two reactances": {func(m *model) {
			m.Equipment("EquivalentBranch", "E", []string{"A", "B"}, "EquivalentBranch.x=5", "EquivalentBranch.x21=7")
		}, "(E): its x is 5 and its x21 is 7"},
	} {
		t.Run(name, func(t *testing.T) {
			m := small(cgmestest.Version3)
			c.change(m)
			refused(t, cgmes.Options{}, m.Files(), "small_EQ.xml:", c.want)
		})
	}
}

func TestWhatIsNotModelledPassesIfItIsOffOrIgnored(t *testing.T) {
	m := small(cgmestest.Version3)
	m.Equipment("CsConverter", "C", []string{"B"}, "ACDCConverter.p=30", "Equipment.inService=false")
	m.Equipment("Clamp", "K", []string{"B"})
	m.Set("K-1", "ACDCTerminal.connected=false")
	near(t, "the load", read(t, m).loadMW(), 100)
	m.Set("C", "Equipment.inService=true")
	m.Set("K-1", "ACDCTerminal.connected=true")
	r := readFiles(t, cgmes.Options{Ignored: []string{"converter", "other-equipment"}}, m.Files())
	near(t, "the load", r.loadMW(), 130)
	r.remarks("left out: Clamp “K”")
}

func TestEachClassOfInjectionHasItsSignAndRange(t *testing.T) {
	m := small(cgmestest.Version3)
	at := []string{"B"}
	m.Injection("import", "B", -30)
	m.Equipment("AsynchronousMachine", "motor", at, "RotatingMachine.p=4")
	m.Equipment("ExternalNetworkInjection", "feeder", at, "ExternalNetworkInjection.minP=-80", "ExternalNetworkInjection.maxP=90")
	m.Equipment("PowerElectronicsConnection", "park", at, "PowerElectronicsConnection.p=-7")
	m.Add("PhotoVoltaicUnit", "panels", "PowerElectronicsUnit.PowerElectronicsConnection=#park", "PowerElectronicsUnit.maxP=20")
	m.Add("BatteryUnit", "cells", "PowerElectronicsUnit.PowerElectronicsConnection=#park", "PowerElectronicsUnit.minP=-5", "PowerElectronicsUnit.maxP=5")
	m.Unit("big", "B", 40, 400)
	m.Set("big", "RotatingMachine.ratedS=300")
	m.Equipment("SynchronousMachine", "little", at, "RotatingMachine.GeneratingUnit=#big-unit", "RotatingMachine.ratedS=100")
	m.Unit("pump", "B", 20, 60)
	m.Set("pump", "RotatingMachine.p=50", "SynchronousMachine.operatingMode=http://iec.ch/TC57/CIM100#SynchronousMachineOperatingMode.motor")
	m.Unit("modeless", "B", 20, 60)
	m.Set("modeless", "RotatingMachine.p=11")
	m.Unit("idle", "B", 20, 60)
	m.Set("idle-unit", "Equipment.inService=false")
	m.Equipment("SynchronousMachine", "unrated", at)
	m.Equipment("LinearShuntCompensator", "bank", at, "LinearShuntCompensator.gPerSection=1e-5", "ShuntCompensator.sections=2")
	m.Set("L", "ACLineSegment.gch=1e-4")
	r := read(t, m)
	near(t, "the load", r.bus("B").LoadMW, 100-30+4+50+11)
	near(t, "the shunt", r.bus("B").ShuntMW, 3.2)
	r.remarks("it would draw 16 MW")
	for name, want := range map[string][3]float64{"feeder": {-80, 90, 1}, "park": {-5, 25, 1}, "big": {30, 300, 1}, "little": {10, 100, 1},
		"pump": {20, 60, 0}, "idle": {20, 60, 0}, "unrated": {0, 0, 1}} {
		if g := r.unit(name); g.MinMW != want[0] || g.MaxMW != want[1] || g.InService != (want[2] == 1) || g.Unrated != (name == "unrated") {
			t.Errorf("%s is %+v", name, g)
		}
	}
}

func TestLimitsAreTheLowestAtEachTerminalsOwnVoltage(t *testing.T) {
	for _, style := range cgmestest.Styles {
		m := small(style)
		m.Nodes(110, "C")
		m.Transformer("T", end{Node: "B", RatedKV: 400, Ohms: 50}, end{Node: "C", RatedKV: 110})
		m.Limit("high", "CurrentLimit", "T-1", "patl", 500) // 346.41 MW
		m.Limit("low", "CurrentLimit", "T-2", "patl", 1500) // 285.79 MW
		m.Limit("low-15", "CurrentLimit", "T-2", "tatl", 1600)
		m.Limit("low-1", "CurrentLimit", "T-2", "tatl", 1700)
		m.Limit("winter", "ApparentPowerLimit", "L-1", "patl", 900)
		m.Limit("summer", "ApparentPowerLimit", "L-1", "patl", 700)
		m.Limit("volts", "VoltageLimit", "L-1", "highVoltage", 420)
		m.Line("M", "A", "B", 40)
		m.Limit("brief", "ActivePowerLimit", "M-2", "tatl", 800)
		m.Line("N", "A", "B", 40)
		m.Limit("whole", "CurrentLimit", "N-1", "patl", 1000)
		m.Set("whole-set", "OperationalLimitSet.Terminal=", "OperationalLimitSet.Equipment=#N")
		r := read(t, m)
		for name, want := range map[string][2]float64{"T": {285.788, 304.841}, "L": {700, 700}, "M": {800, 800}, "N": {692.820, 692.820}} {
			near(t, name+"'s limit", r.branch(name).LimitMW, want[0])
			near(t, name+"'s emergency limit", r.branch(name).EmergencyMW, want[1])
		}
		r.remarks("the lowest counts: ACLineSegment “L”")
		r.remarks("always holds: ACLineSegment “M”")

		m.Set("whole", "CurrentLimit.value=500") // as SSH gives it in 3.0
		near(t, "a limit that is not the normal one", read(t, m).branch("N").LimitMW, 346.410)
		m.Set("whole-set", "OperationalLimitSet.Equipment=#T")
		refused(t, cgmes.Options{}, m.Files(), "(T): its CurrentLimit “whole” (whole) is on none of its terminals")
	}
}
