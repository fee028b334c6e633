package casefile

import "slices"

// The names by which UnmodelledTables knows the sections of a RAW file.
const (
	rawTwoTerminal, rawVSC, rawMultiTerminal = "two-terminal-dc", "vsc-dc", "multi-terminal-dc"
	rawFACTS, rawGNE, rawInduction           = "facts", "gne", "induction-machine"
	rawSubstation, rawCorrection             = "substation", "impedance-correction"
)

// readLaterSections reads all that follows the transformers. Most of it moves no real power.
// What does, and is not modelled, is refused if it is in service, since the answer would be for another grid.
func (p *rawParser) readLaterSections() {
	skip := func(rawRecord) {}
	p.section("area", skip)
	p.section("two-terminal DC", func(r rawRecord) { p.addTwoTerminal(r, p.record("DC rectifier"), p.record("DC inverter")) })
	p.section("VSC DC", func(r rawRecord) { p.addVSC(r, p.record("VSC converter"), p.record("VSC converter")) })
	p.section("impedance correction", p.readCorrection)
	p.section("multi-terminal DC", func(r rawRecord) {
		const most = 1 << 16
		p.refuseMultiTerminal(r)
		left := r.whole(1, "NCONV", 0, 0, most) + r.whole(2, "NDCBS", 0, 0, most) + r.whole(3, "NDCLN", 0, 0, most)
		for ; left > 0 && p.err == nil; left-- {
			p.record(rawMultiTerminal)
		}
	})
	for _, what := range []string{"multi-section line", "zone", "inter-area transfer", "owner"} {
		p.section(what, skip)
	}
	p.section("FACTS device", p.refuseSeriesDevice)
	p.section("switched shunt", skip)
	// Many programs end the file here, and with no Q.
	if !p.atEnd() {
		p.section("GNE device", p.refuseGNE)
	}
	if !p.atEnd() {
		p.section("induction machine", p.refuseInduction)
	}
	if !p.atEnd() && p.version >= 34 {
		p.section("substation", p.readSubstation)
	}
	for !p.atEnd() {
		p.section("last", func(r rawRecord) {
			r.failf("version %d has no more sections, so this record would not be read: is REV right?", p.version)
		})
	}
}

func (p *rawParser) refuseIf(matters bool, r rawRecord, table string) {
	if matters && !slices.Contains(p.Ignored, table) {
		r.fail(&UnmodelledError{table})
	}
}

// refuseMultiTerminal lets a DC grid pass if it is blocked.
func (p *rawParser) refuseMultiTerminal(r rawRecord) {
	p.refuseIf(r.number(4, "MDC", 0) != 0, r, rawMultiTerminal)
}

func (p *rawParser) refuseInduction(r rawRecord) { p.refuseIf(r.inService(2), r, rawInduction) }

// refuseSeriesDevice lets a FACTS device pass if it has one bus, and so gives only reactive power.
func (p *rawParser) refuseSeriesDevice(r rawRecord) {
	p.refuseIf(r.number(2, "J", 0) != 0 && r.number(3, "MODE", 1) != 0, r, rawFACTS)
}

// refuseGNE reads a device whose model is the user's own. Its values come ten to a line.
func (p *rawParser) refuseGNE(r rawRecord) {
	const most, perLine = 1000, 10
	counts := 3 + r.whole(2, "NTERM", 1, 1, most)
	p.refuseIf(p.record(rawGNE).inService(0), r, rawGNE)
	for i, name := range []string{"NREAL", "NINTG", "NCHAR"} {
		for left := r.whole(counts+i, name, 0, 0, most); left > 0; left -= perLine {
			p.record(rawGNE)
		}
	}
}
