package cgmes

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// A branch is a line, a switch, a transformer of two windings, one winding of three, or a tie. Its CaseBranch has no numbers yet.
type branch struct {
	item
	grid.CaseBranch
	from, to *bus
	clock    int // the hours of 30° by which the voltage at to lags that at from
}

func (b *builder) addBranches() {
	for _, e := range b.equipment {
		switch e.role {
		case switchRole, lineRole:
			b.addLine(e)
		case transformerRole:
			b.addTransformer(e)
		}
	}
	if len(b.branches) > 0 && !slices.ContainsFunc(b.branches, func(line *branch) bool { return line.InService }) {
		b.remarks.Add("no branch is in service", "see to inService and connected in SSH")
	}
	if math.Abs(b.leakageMW) >= 1 {
		b.remarks.Add("the conductance of lines and transformers is left out", fmt.Sprintf("it would draw %.0f MW", b.leakageMW))
	}
}

// addLine takes a switch too.
func (b *builder) addLine(e *equipment) {
	from, fromLive := b.place(e, e.terminals[0])
	to, toLive := b.place(e, e.terminals[1])
	line := &branch{item: itemOf(e.object, e.region)}
	line.InService = fromLive && toLive && (e.role == lineRole || b.isClosed(e))
	// A boundary point takes the voltage of each half's other end, since two operators may call one voltage 380 and 400 kV.
	kV := [2]float64{cmp.Or(from.kV, to.kV), cmp.Or(to.kV, from.kV)}
	if kV[0] == 0 {
		kV[0] = cmp.Or(b.kV(e.object), b.nominalKV(from.object), b.nominalKV(to.object))
		kV[1] = kV[0]
	}
	if e.role == lineRole {
		ohmsPerUnit := b.squaredKV(e, kV) / baseMVA
		x := b.need(e.object, reactance)
		if back := b.number(e.object, reverseReactance, 0); back != 0 && math.Abs(back-x) > 1e-3*math.Abs(x) {
			b.fail(e.object, "its x is %g and its x21 is %g, but a branch is modelled only with one reactance both ways", x, back)
		}
		line.ReactancePU, line.ResistancePU = x/ohmsPerUnit, b.number(e.object, resistance, 0)/ohmsPerUnit
		if line.InService {
			b.leakageMW += b.number(e.object, leakage, 0) * ohmsPerUnit * baseMVA
		}
	}
	b.rate(line, e.terminals[0], kV[0])
	b.rate(line, e.terminals[1], kV[1])
	b.connect(line, from, to)
}

// squaredKV is what turns a line's ohms into radians for each MW.
func (b *builder) squaredKV(e *equipment, kV [2]float64) float64 {
	const sameLevel = 1.25 // 380 and 420 kV are, and 220 and 300 are not
	switch low, high := min(kV[0], kV[1]), max(kV[0], kV[1]); {
	case low == 0:
		b.fail(e.object, "neither it nor its nodes have a BaseVoltage")
	case low != high && e.class == "EquivalentBranch" && e.has(baseVoltage): // it may stand for a transformer
		return b.kV(e.object) * b.kV(e.object)
	case high > sameLevel*low:
		b.fail(e.object, "it runs from %g to %g kV, with no transformer", kV[0], kV[1])
	}
	return kV[0] * kV[1]
}

func (b *builder) connect(line *branch, from, to *node) {
	if from != to {
		line.from, line.to = b.busOf(from), b.busOf(to)
		b.branches = append(b.branches, line)
	} else if roles[line.object.class] != switchRole || line.LimitMW != 0 {
		b.remark("these have both ends at one bus, and are left out with their limits", line.object)
	}
}
