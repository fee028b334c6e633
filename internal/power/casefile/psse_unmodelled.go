package casefile

import "slices"

// The names by which UnmodelledTables knows the sections of a RAW file.
const (
	rawTwoTerminal, rawVSC, rawMultiTerminal = "two-terminal-dc", "vsc-dc", "multi-terminal-dc"
	rawFACTS, rawGNE, rawInduction           = "facts", "gne", "induction-machine"
	rawSubstation                            = "substation"
	rawCorrection                            = "impedance-correction" // which is modelled, unless it is ignored
)

// readLaterSections reads all that follows the transformers. Most of it moves no real power.
// What does is refused if it is in service, since the answer would be for another grid.
func (p *rawParser) readLaterSections() {
	skip := func(rawRecord) {}
	p.section("area", skip)
	p.section("two-terminal DC", func(r rawRecord) { p.refuseLink(r, rawTwoTerminal, 1, 2) })
	p.section("VSC DC", func(r rawRecord) { p.refuseLink(r, rawVSC, 1, 2) })
	p.section("impedance correction", p.readCorrection)
	p.section("multi-terminal DC", func(r rawRecord) {
		const most = 1 << 16
		p.refuseLink(r, rawMultiTerminal, 4, r.whole(1, "NCONV", 0, 0, most)+r.whole(2, "NDCBS", 0, 0, most)+r.whole(3, "NDCLN", 0, 0, most))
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
		p.section("induction machine", func(r rawRecord) { p.refuseIf(r.inService(2), r, rawInduction) })
	}
	if !p.atEnd() && p.version >= 34 {
		p.section("substation", p.refuseOtherTopology)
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

// refuseLink lets a DC link pass if it is blocked, and passes over its further lines.
func (p *rawParser) refuseLink(r rawRecord, table string, modeField, furtherLines int) {
	byDefault := 0.0
	if table == rawVSC {
		byDefault = 1
	}
	p.refuseIf(r.number(modeField, "MDC", byDefault) != 0, r, table)
	for i := 0; i < furtherLines && p.err == nil; i++ {
		p.record(table)
	}
}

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

// refuseOtherTopology reads one substation's nodes, switches and terminals. We take its buses as the rest
// of the file states them. But an open switch or a dead node may split a bus, and a closed switch may join two.
func (p *rawParser) refuseOtherTopology(rawRecord) {
	const nodeBus, nodeStatus = 2, 3
	const status, open, stuckClosed = 5, 0, 2
	busOf := map[float64]*rawBus{} // by node
	p.section("substation node", func(r rawRecord) {
		bus := p.bus(r, nodeBus)
		busOf[r.number(0, "NI", required)] = bus
		p.refuseIf(!r.inService(nodeStatus) && !bus.Isolated, r, rawSubstation)
	})
	p.section("substation switching device", func(r rawRecord) {
		from, to := busOf[r.number(0, "NI", required)], busOf[r.number(1, "NJ", 0)]
		joinsTwo := from != nil && to != nil && from != to
		p.refuseIf(joinsTwo || r.whole(status, "the status", 1, open, stuckClosed) == open, r, rawSubstation)
	})
	p.section("substation terminal", func(rawRecord) {})
}
