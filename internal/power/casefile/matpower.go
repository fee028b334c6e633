package casefile

import (
	"cmp"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/power/grid"
)

// Columns of MATPOWER's tables, counted from 0.
const (
	busID, busType, busPD, busGS, busArea           = 0, 1, 2, 4, 6
	genBus, genStatus, genPMax, genPMin, genRampAGC = 0, 7, 8, 9, 16
	brR                                             = 2

	brFrom, brTo, brX, brRateA, brTap, brShift, brStatus = 0, 1, 3, 5, 8, 9, 10
	brRateB, brRateC, brAngleMin, brAngleMax             = 6, 7, 11, 12
	costModel, costCount, costFirst                      = 0, 3, 4
	loadBus, generatorBus, referenceBus, isolatedBus     = 1, 2, 3, 4
	piecewiseLinearModel, polynomialModel                = 1, 2
)

// ParseCase reads a MATPOWER version 2 case. Errors begin with file and a
// line number. Every region split from the result is valid. A table that is not
// modelled is an error, unless it is empty or named in ignored, which has some of UnmodelledTables.
func ParseCase(file string, data []byte, ignored ...string) (*grid.Case, error) {
	p := &parser{scanner: newScanner(data), file: file, result: "mpc", tables: map[string]*table{}, names: map[string][]string{}, ignored: ignored}
	if err := p.parse(); err != nil {
		return nil, err
	}
	if err := p.checkAllowed(data); err != nil {
		return nil, err
	}
	base := p.tables["baseMVA"]
	if len(base.rows) != 1 || len(base.rows[0].values) != 1 || !(base.rows[0].values[0] > 0 && base.rows[0].values[0] <= grid.MaxMW) {
		return nil, p.errorAt(base.line, "baseMVA must be one positive number")
	}
	b := &caseBuilder{Case: grid.Case{BaseMVA: base.rows[0].values[0]}, live: map[int]bool{}}
	if err := p.eachRow("bus", busArea+1, b.addBus); err != nil {
		return nil, err
	}
	if b.liveBuses == 0 {
		return nil, p.errorAt(p.tables["bus"].line, "the case has no bus that takes part")
	}
	if err := p.eachRow("gen", genPMin+1, b.addGen); err != nil {
		return nil, err
	}
	if err := p.eachRow("branch", brStatus+1, b.addBranch); err != nil {
		return nil, err
	}
	if err := p.readCosts(b.Gens); err != nil {
		return nil, err
	}
	if err := p.readLinks(b); err != nil {
		return nil, err
	}
	if err := cmp.Or(p.readInterfaces(&b.Case), p.readReserves(&b.Case)); err != nil {
		return nil, err
	}

	grid.DropPlaceholders(b.Gens)
	b.Names = p.namesOf(&b.Case)
	return &b.Case, nil
}

// eachRow insists on equal rows, because a value missing from one would shift
// the others into the wrong columns.
func (p *parser) eachRow(field string, columns int, add func([]float64) error) error {
	rows := p.tables[field].rows
	for _, r := range rows {
		if len(r.values) < columns {
			return p.errorAt(r.line, "this row of %s.%s has %d columns, but needs at least %d", p.result, field, len(r.values), columns)
		}
		if first := rows[0]; len(r.values) != len(first.values) {
			return p.errorAt(r.line, "this row of %s.%s has %d columns, but the one on line %d has %d",
				p.result, field, len(r.values), first.line, len(first.values))
		}
		if err := add(r.values); err != nil {
			return p.errorAt(r.line, "%w", err)
		}
	}
	return nil
}

type caseBuilder struct {
	grid.Case
	live      map[int]bool // by bus number; false if isolated
	liveBuses int
}

func isWhole(v, low, high float64) bool { return v >= low && v <= high && v == math.Trunc(v) }

func (c *caseBuilder) addBus(v []float64) error {
	if !isWhole(v[busID], 1, grid.MaxID) {
		return fmt.Errorf("the bus number %g must be a whole number from 1 to %d", v[busID], grid.MaxID)
	}
	b := grid.CaseBus{Bus: grid.Bus{ID: int(v[busID]), LoadMW: v[busPD], ShuntMW: v[busGS]}, Isolated: v[busType] == isolatedBus}
	if _, seen := c.live[b.ID]; seen {
		return fmt.Errorf("bus %d is listed twice", b.ID)
	}
	if !isWhole(v[busType], 1, isolatedBus) {
		return fmt.Errorf("bus %d: the type is %g, but must be 1, 2, 3 or 4", b.ID, v[busType])
	}
	if !isWhole(v[busArea], 0, grid.MaxID-1) {
		return fmt.Errorf("bus %d: the area is %g, but must be a whole number, 0 or more", b.ID, v[busArea])
	}
	b.Area, c.live[b.ID] = int(v[busArea]), !b.Isolated
	if !b.Isolated {
		c.liveBuses++
	}
	if v[busType] == referenceBus {
		c.References = append(c.References, b.ID)
	}
	c.Buses = append(c.Buses, b)
	return b.Validate()
}

func (c *caseBuilder) checkBus(v float64) error {
	if isWhole(v, 1, grid.MaxID) {
		if _, known := c.live[int(v)]; known {
			return nil
		}
	}
	return fmt.Errorf("bus %.10g is not in the bus table", v)
}

func (c *caseBuilder) addGen(v []float64) error {
	id := len(c.Gens) + 1
	if err := cmp.Or(c.checkBus(v[genBus]), grid.Within("the status", v[genStatus], grid.MaxID)); err != nil {
		return grid.About("generator", id, err)
	}
	// Cases write "no limit" as Inf or as some huge number. MaxMW is as good.
	g := grid.Gen{ID: id, Bus: int(v[genBus]), InService: v[genStatus] > 0,
		MinMW: max(v[genPMin], -grid.MaxMW), MaxMW: min(v[genPMax], grid.MaxMW)}
	if g.MinMW > g.MaxMW && !(g.InService && c.live[g.Bus]) {
		g.MinMW, g.MaxMW = 0, 0 // real cases retire a unit by zeroing pmax alone
	}
	if len(v) > genRampAGC && !(v[genRampAGC] > grid.MaxMW) {
		g.RampUp, g.RampDown = v[genRampAGC], v[genRampAGC]
	}
	c.Gens = append(c.Gens, g)
	return g.Validate()
}

func (c *caseBuilder) addBranch(v []float64) error {
	id := len(c.Branches) + 1
	err := cmp.Or(c.checkBus(v[brFrom]), c.checkBus(v[brTo]), grid.Within("the status", v[brStatus], grid.MaxID),
		grid.Within("the resistance", v[brR], math.MaxFloat32),
		grid.Within("the reactance", v[brX], math.MaxFloat32), grid.Within("the tap ratio", v[brTap], math.MaxFloat32),
		grid.Within("the phase shift", v[brShift], 360))
	if err != nil {
		return grid.About("branch", id, err)
	}
	row := grid.CaseBranch{ID: id, From: int(v[brFrom]), To: int(v[brTo]), InService: v[brStatus] > 0,
		ReactancePU: v[brX], ResistancePU: v[brR], Tap: v[brTap], ShiftDeg: v[brShift], LimitMW: v[brRateA],
		EmergencyMW: firstRating(v[brRateC], v[brRateB], v[brRateA])}
	if row.LimitMW > grid.MaxMW {
		row.LimitMW = 0
	}
	if len(v) > brAngleMax && (math.Abs(v[brAngleMin]) < fullTurnDeg || math.Abs(v[brAngleMax]) < fullTurnDeg) {
		row.AngleMinDeg, row.AngleMaxDeg = angleLimit(v[brAngleMin], -fullTurnDeg), angleLimit(v[brAngleMax], fullTurnDeg)
	}
	c.Branches = append(c.Branches, row)
	b := row.Branch(c.BaseMVA)
	b.InService = b.InService && c.live[b.From] && c.live[b.To]
	return b.Validate()
}

// fullTurnDeg is how a case writes that an angle has no limit on one side.
const fullTurnDeg = 360

func angleLimit(deg, none float64) float64 {
	if math.Abs(deg) < fullTurnDeg {
		return deg
	}
	return none
}

// firstRating is the first of a case's ratings that is not missing, which a case writes as 0.
// A vast one is no limit, which a Branch writes as 0.
func firstRating(choicesMW ...float64) float64 {
	if mw := cmp.Or(choicesMW...); !(mw > grid.MaxMW) {
		return mw
	}
	return 0
}
