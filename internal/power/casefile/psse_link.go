package casefile

import (
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A PSS/E file gives a DC link one schedule, and no range. Here voltages are in kV, currents in kA
// and resistances in ohms, so that powers come out in MW.

const (
	ampsPerKA = 1000
	kWPerMW   = 1000
)

// currentKA solves mw = (kV + ohms*I) * I for the smaller current. It is NaN if there is none.
func currentKA(mw, kV, ohms float64) float64 {
	if mw == 0 {
		return 0
	}
	return 2 * mw / (kV + math.Sqrt(kV*kV+4*ohms*mw))
}

// addTwoTerminal reads a line-commutated link, which runs from its rectifier to its inverter.
// Its loss is that in the line's resistance.
func (p *rawParser) addTwoTerminal(head, rectifier, inverter rawRecord) {
	const blocked, byPower, byCurrent = 0, 1, 2
	if slices.Contains(p.Ignored, rawTwoTerminal) {
		return
	}
	mode := head.whole(1, "MDC", blocked, blocked, byCurrent)
	l := grid.CaseLink{From: p.bus(rectifier, 0).ID, To: p.bus(inverter, 0).ID, InService: mode != blocked}
	if l.InService {
		ohms, setting := head.number(2, "RDC", required), head.number(3, "SETVL", required)
		// VSCHD is held at the point that is RCOMP ohms from the inverter.
		kV, compounding := head.number(4, "VSCHD", required), head.number(6, "RCOMP", 0)
		lossMW := func(kA float64) float64 {
			if ohms == 0 { // the voltage is then of no account, and some programs write 0 for it
				return 0
			}
			return ohms * kA * kA
		}
		switch {
		case mode == byCurrent:
			kA := math.Abs(setting) / ampsPerKA
			l.ScheduledMW, l.Loss0MW = (kV+(ohms-compounding)*kA)*kA, lossMW(kA)
		case setting >= 0: // what the rectifier takes
			l.ScheduledMW, l.Loss0MW = setting, lossMW(currentKA(setting, kV, ohms-compounding))
		default: // what the inverter delivers
			l.Loss0MW = lossMW(currentKA(-setting, kV, -compounding))
			l.ScheduledMW = l.Loss0MW - setting
		}
	}
	p.addLink(head, twoTerminalKind, l)
}

// addVSC reads a voltage-source link, which runs from its first converter to its second.
// Its loss is that of both converters and of the line.
func (p *rawParser) addVSC(head, first, second rawRecord) {
	const out, holdsVoltage, holdsPower = 0, 1, 2
	if slices.Contains(p.Ignored, rawVSC) {
		return
	}
	firstType, secondType := first.whole(1, "TYPE", out, out, holdsPower), second.whole(1, "TYPE", out, out, holdsPower)
	l := grid.CaseLink{From: p.bus(first, 0).ID, To: p.bus(second, 0).ID}
	l.InService = head.whole(1, "MDC", 1, 0, 1) == 1 && firstType != out && secondType != out
	switch {
	case !l.InService:
	case firstType == holdsPower && secondType == holdsPower: // as PowSyBl writes it
		l.ScheduledMW = -first.number(3, "DCSET", required)
		l.Loss0MW = l.ScheduledMW - second.number(3, "DCSET", required)
		if l.Loss0MW < 0 {
			head.failf("both converters hold the power, and together would make %g MW: give one of them the TYPE 1", -l.Loss0MW)
		}
	case firstType == secondType:
		head.failf("both converters hold the voltage, so the link has no schedule: give one of them the TYPE 2")
	case firstType == holdsVoltage:
		fedMW, lossMW := vscSchedule(head, first, second)
		l.ScheduledMW, l.Loss0MW = fedMW+lossMW, lossMW
	default:
		fedMW, lossMW := vscSchedule(head, second, first)
		l.ScheduledMW, l.Loss0MW = -fedMW, lossMW
	}
	p.addLink(head, vscKind, l)
}

// vscSchedule returns what the converter that holds the power feeds into its bus, and the whole link's loss.
func vscSchedule(head, holdsVoltage, holdsPower rawRecord) (fedMW, lossMW float64) {
	converterMW := func(r rawRecord, kA float64) float64 {
		return max(r.number(5, "ALOSS", 0)+r.number(6, "BLOSS", 0)*math.Abs(kA)*ampsPerKA, r.number(7, "MINLOSS", 0)) / kWPerMW
	}
	ohms, kV := head.number(2, "RDC", required), holdsVoltage.number(3, "DCSET", required)
	fedMW = holdsPower.number(3, "DCSET", required)
	// The current carries a loss that depends on it. That is a few percent, so each pass gains a digit or two.
	const passes = 20
	kA := 0.0
	for range passes {
		kA = currentKA(fedMW+converterMW(holdsPower, kA), kV, -ohms)
	}
	return fedMW, converterMW(holdsPower, kA) + ohms*kA*kA + converterMW(holdsVoltage, kA)
}

func (p *rawParser) addLink(head rawRecord, kind string, l grid.CaseLink) {
	if math.IsNaN(l.Loss0MW) || math.IsInf(l.Loss0MW, 0) {
		head.failf("the DC line cannot carry its schedule at its voltage and resistance")
	}
	l.Name, l.MinMW, l.MaxMW = head.text(0), l.ScheduledMW, l.ScheduledMW
	thing := kind + " " + l.Name
	identity := kind + " " + identityBetween(l.Name, l.From, l.To) // some programs leave the name blank
	p.once(head, identity)
	p.lineOf[thing] = head.line
	p.links = append(p.links, rawItem[grid.CaseLink]{value: l, line: head.line, bus: min(l.From, l.To), identity: identity, thing: thing, name: identity})
}
