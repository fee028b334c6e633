package casefile

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A rawTransformer is a transformer's records. They can be understood only when the impedance
// correction tables have been read, which come later in the file.
type rawTransformer struct {
	head, impedances rawRecord
	windings         []rawRecord // two or three
}

// Fields of a transformer's first record.
const (
	xfThirdBus, xfCircuit, xfRatioUnits, xfImpedanceUnits = 2, 3, 4, 5
	xfName, xfStatus, xfCorrectionCode                    = 10, 11, 21
)

func (p *rawParser) readTransformer(head rawRecord) {
	kinds := []string{"two-winding impedance", "transformer winding", "second winding"}
	if windingCount(head) == 3 {
		kinds = []string{"transformer impedance", "transformer winding", "transformer winding", "transformer winding"}
	}
	t := rawTransformer{head: head, impedances: p.record(kinds[0])}
	for _, kind := range kinds[1:] {
		t.windings = append(t.windings, p.record(kind))
	}
	p.transformers = append(p.transformers, t)
}

func windingCount(head rawRecord) int {
	if head.number(xfThirdBus, "K", 0) == 0 {
		return 2
	}
	return 3
}

// addTransformer leaves out the magnetising branch, whose only real power is a loss.
func (p *rawParser) addTransformer(t rawTransformer) {
	if len(t.windings) == 3 {
		p.addThreeWindings(t)
		return
	}
	// The impedance lies between two ideal transformers, so the flow is divided by both ratios.
	// A branch's resistance is on its To bus's side, where the second ratio scales it.
	b, correction := p.winding(t, 0)
	b.To, b.InService = p.bus(t.head, 1).ID, t.head.inService(xfStatus)
	impedance, second := p.impedance(t, 0)*correction, p.ratio(t, 1)
	b.ResistancePU, b.ReactancePU, b.Tap = real(impedance)*second*second, imag(impedance), b.Tap*second
	p.addBranch(t.head, b, t.head.id(xfCircuit), t.head.text(xfName))
}

// addThreeWindings adds the transformer's star equivalent: a branch from each of its
// buses to a new one. One of the three reactances is often negative.
func (p *rawParser) addThreeWindings(t rawTransformer) {
	var windings [3]grid.CaseBranch
	var between, correction [3]complex128 // between[w] is from winding w to the next
	for w := range windings {
		windings[w], correction[w] = p.winding(t, w)
		between[w] = p.impedance(t, w)
	}
	if p.version >= 34 && t.head.whole(xfCorrectionCode, "ZCOD", 0, 0, 1) == 1 {
		for w := range between {
			between[w], correction[w] = between[w]*correction[w], 1
		}
	}
	buses, circuit, name := []int{windings[0].From, windings[1].From, windings[2].From}, t.head.id(xfCircuit), t.head.text(xfName)
	key := fmt.Sprintf("%d-%d-%d-%s", buses[0], buses[1], buses[2], circuit)
	slices.Sort(buses)
	identity := identityBetween(circuit, buses...)
	thing := threeWindingsKind + " " + identity
	if buses[0] == buses[1] || buses[1] == buses[2] {
		t.head.failf("transformer %s has two windings at one bus", key)
	}
	p.once(t.head, thing)

	star := &starPoint{name: KeyedName(name, key), first: p.bus(t.head, 0)}
	status, aloneOut := t.head.whole(xfStatus, "the status", 1, 0, 4), [3]int{4, 2, 3}
	for w, b := range windings {
		impedance := (between[w] + between[(w+2)%3] - between[(w+1)%3]) / 2 * correction[w]
		b.ResistancePU, b.ReactancePU = real(impedance), imag(impedance)
		b.InService = status != 0 && status != aloneOut[w]
		p.branches = append(p.branches, rawItem[grid.CaseBranch]{value: b, line: t.head.line, bus: b.From, identity: identity, thing: thing,
			name: KeyedName(name, fmt.Sprintf("%s/%d", key, w+1)), star: star})
	}
}

// winding returns a branch with the bus, ratio, shift and ratings of winding w, counted from 0,
// and the factor by which its table corrects the impedance at that ratio or shift.
func (p *rawParser) winding(t rawTransformer, w int) (b grid.CaseBranch, correction complex128) {
	const firstRating, shifter, asymmetricShifter = 3, 3, 5
	r := t.windings[w]
	b = p.rated(grid.CaseBranch{From: p.bus(t.head, w).ID, Tap: p.ratio(t, w), ShiftDeg: r.number(2, "ANG", 0)}, r, firstRating)
	number := r.whole(p.windingTab, "TAB", 0, 0, grid.MaxID)
	if number == 0 || slices.Contains(p.Ignored, rawCorrection) {
		return b, 1
	}
	table := p.corrections[number]
	if len(table) == 0 {
		r.failf("impedance correction table %d is not in the file", number)
		return b, 1
	}
	// A table's range mostly leaves no doubt what it is of. Otherwise the mode of control must say.
	control := math.Abs(r.number(p.windingCode, "COD", 0))
	ofShift := control == shifter || control == asymmetricShifter
	switch {
	case table[0].setting <= 0 || table[0].setting > 1.5:
		ofShift = true
	case table.couldBeOfRatios():
		ofShift = false
	case control == 0 && table.at(b.ShiftDeg) != table.at(b.Tap):
		r.failf("COD is 0, so impedance correction table %d could be of ratios or of degrees; give COD as -1 for the first, or -3 for the second", number)
	}
	if ofShift {
		return b, table.at(b.ShiftDeg)
	}
	return b, table.at(b.Tap)
}

// ratio returns a winding's turns ratio, per unit of its bus's base voltage.
func (p *rawParser) ratio(t rawTransformer, w int) (pu float64) {
	const ofBus, inKV, ofWinding = 1, 2, 3
	r, baseKV := t.windings[w], p.bus(t.head, w).baseKV
	switch t.head.whole(xfRatioUnits, "CW", ofBus, ofBus, ofWinding) {
	case ofBus:
		pu = cmp.Or(r.number(0, "WINDV", 1), 1) // MATPOWER writes its own 0 for 1
	case inKV:
		pu = r.number(0, "WINDV", baseKV) / baseKV
	case ofWinding:
		pu = r.number(0, "WINDV", 1)
		if nominalKV := r.number(1, "NOMV", 0); nominalKV != 0 {
			pu *= nominalKV / baseKV
		}
	}
	if !(pu > 0 && pu <= math.MaxFloat32) {
		r.failf("the turns ratio is %g p.u., but must be positive: see WINDV, NOMV and the bus's BASKV", pu)
	}
	return pu
}

// impedance returns that between winding w and the next, per unit of the case's base.
func (p *rawParser) impedance(t rawTransformer, w int) complex128 {
	const onCaseBase, asLoss, wattsPerMW = 1, 3, 1e6
	r := t.impedances
	resistance, reactance := r.number(3*w, "R", 0), r.number(3*w+1, "X", required)
	units := t.head.whole(xfImpedanceUnits, "CZ", onCaseBase, onCaseBase, asLoss)
	if units == onCaseBase {
		return complex(resistance, reactance)
	}
	ownMVA := r.number(3*w+2, "SBASE", p.baseMVA)
	if !(ownMVA > 0) {
		r.failf("the windings' base is %g MVA, but must be positive", ownMVA)
	}
	if units == asLoss { // R is the load loss in watts, and X is the impedance's magnitude
		resistance /= wattsPerMW * ownMVA
		if math.Abs(resistance) > reactance {
			r.failf("the load loss needs a resistance of %g p.u., which is more than the impedance of %g", resistance, reactance)
		}
		reactance = math.Sqrt((reactance - resistance) * (reactance + resistance))
	}
	return complex(resistance*p.baseMVA/ownMVA, reactance*p.baseMVA/ownMVA)
}

// A correctionTable scales a transformer's impedance with its turns ratio or its phase shift.
type correctionTable []correctionPoint

type correctionPoint struct {
	setting float64
	factor  complex128
}

// readCorrection reads one table. In version 33 it is one line of real factors. Later they
// are complex, and go on, six to a line, until one is 0.
func (p *rawParser) readCorrection(r rawRecord) {
	const pointsPerLine = 6
	number := r.whole(0, "the table's number", required, 1, grid.MaxID)
	p.once(r, fmt.Sprint("impedance correction table ", number))
	for at := 1; p.err == nil; {
		point := correctionPoint{r.number(at, "T", 0), complex(r.number(at+1, "F", 0), 0)}
		at += 2
		if p.version >= 34 {
			point.factor += complex(0, r.number(at, "Im(F)", 0))
			at++
		}
		if point.factor == 0 {
			break
		}
		p.addCorrection(r, number, point)
		if p.version >= 34 && len(p.corrections[number])%pointsPerLine == 0 && at >= len(r.fields) {
			r, at = p.record("impedance correction"), 0
		}
	}
}

func (p *rawParser) addCorrection(r rawRecord, number int, point correctionPoint) {
	table := p.corrections[number]
	if len(table) > 0 && point.setting <= table[len(table)-1].setting {
		r.failf("the settings of impedance correction table %d must rise", number)
	}
	p.corrections[number] = append(table, point)
}

// couldBeOfRatios reports whether the table keeps to the range in which PSS/E takes its settings for turns ratios.
func (t correctionTable) couldBeOfRatios() bool {
	return t[0].setting >= 0.5 && t[len(t)-1].setting <= 1.5
}

// at interpolates between the table's points, and is flat beyond them.
func (t correctionTable) at(setting float64) complex128 {
	i, _ := slices.BinarySearchFunc(t, setting, func(p correctionPoint, s float64) int { return cmp.Compare(p.setting, s) })
	if i == 0 || i == len(t) {
		return t[min(i, len(t)-1)].factor
	}
	low, high := t[i-1], t[i]
	return low.factor + (high.factor-low.factor)*complex((setting-low.setting)/(high.setting-low.setting), 0)
}
