package casefile

import (
	"cmp"
	"fmt"
	"strings"

	"tieline.dev/tieline/internal/power/grid"
)

// RawOptions say how to read a PSS/E RAW file.
type RawOptions struct {
	// Normal and Emergency say which of a branch's ratings are its limit before and after a
	// contingency. They count from 1, which is RATEA in version 33. 0 means 1 and 3.
	Normal, Emergency int
	// Ignored names those of UnmodelledTables that the file may have.
	Ignored []string
}

// maxRawBus is the highest number that a bus may have in a RAW file.
const maxRawBus = 999_999

// A rawLayout says where those fields are that have moved between versions, counting from 0.
type rawLayout struct {
	ratings                  int // how many a branch has
	genStatus                int // RMPCT, PT and PB follow
	branchName, branchRating int // GI, BI, GJ, BJ and the status follow the ratings
	windingCode, windingTab  int
}

var rawLayouts = map[int]rawLayout{
	32: {ratings: 3, genStatus: 14, branchRating: 6, windingCode: 6, windingTab: 13},
	33: {ratings: 3, genStatus: 14, branchRating: 6, windingCode: 6, windingTab: 13},
	34: {ratings: 12, genStatus: 14, branchName: 6, branchRating: 7, windingCode: 15, windingTab: 22},
	35: {ratings: 12, genStatus: 15, branchName: 6, branchRating: 7, windingCode: 15, windingTab: 23},
}

// A rawParser reads the sections of a file in their fixed order.
type rawParser struct {
	rawScanner
	RawOptions
	rawLayout
	version int
	baseMVA float64

	buses          map[int]*rawBus
	references     []int
	gens           []rawItem[grid.Gen]
	branches       []rawItem[grid.CaseBranch]
	links          []rawItem[grid.CaseLink]
	demands        []rawDemand
	conductancesPU map[string][2]float64 // at the ends of those lines that have any
	transformers   []rawTransformer
	corrections    map[int]correctionTable
	lineOf         map[string]int // where each thing was first listed
	remarks        Remarks

	nodes    map[nodeKey]*rawNode
	switches []rawSwitch    // that are open, have a rating, or join two of the file's buses
	moved    map[rawEnd]int // to a new bus, or to 0 if it is cut off
}

func newRawParser(file string, opts RawOptions) *rawParser {
	return &rawParser{rawScanner: rawScanner{file: file}, RawOptions: opts, buses: map[int]*rawBus{}, corrections: map[int]correctionTable{},
		lineOf: map[string]int{}, remarks: Remarks{}, nodes: map[nodeKey]*rawNode{}, moved: map[rawEnd]int{},
		conductancesPU: map[string][2]float64{}}
}

type rawBus struct {
	grid.CaseBus
	name     string
	baseKV   float64
	loadOnly bool // its type is 1
}

// ParseRaw reads a PSS/E RAW file of version 32 to 35. Errors begin with file and a line
// number. Every region split from the result is valid. The format has no costs, so every
// generator is Unpriced. It has no row numbers either: see rawItem for those that it gets.
func ParseRaw(file string, data []byte, opts RawOptions) (*grid.Case, error) {
	p := newRawParser(file, opts)
	p.rest = string(data)
	p.readHeading()
	for _, s := range p.mainSections() {
		p.section(s.name, s.read)
	}
	p.readLaterSections()
	if p.err != nil {
		return nil, p.explainLacking(data, p.err)
	}
	return p.finish()
}

type sectionReader struct {
	name string
	read func(rawRecord)
}

// mainSections are those as far as the transformers, in order.
func (p *rawParser) mainSections() []sectionReader {
	list := []sectionReader{{"bus", p.addBus}, {"load", p.addLoad}, {"fixed shunt", p.addShunt}, {"generator", p.addGen}, {"branch", p.addLine}}
	if p.version >= 34 {
		list = append(list, sectionReader{"switching device", p.addSwitch})
	}
	return append(list, sectionReader{"transformer", p.readTransformer})
}

func (p *rawParser) readHeading() {
	r := p.record("heading")
	p.setHeading(r, r.whole(2, "REV", 0, 0, grid.MaxID))
	if p.err != nil {
		return
	}
	p.kinds = p.shapes(p.version)
	p.nextLine() // the title has two lines
	p.nextLine()
	if p.version >= 34 {
		p.skipSystemWideData()
	}
}

func (p *rawParser) setHeading(r rawRecord, version int) {
	if r.number(0, "IC", 0) != 0 {
		r.failf("IC is not 0, so the file holds only changes to another case: save the whole case")
	}
	p.baseMVA = r.number(1, "SBASE", 100)
	if !(p.baseMVA > 0 && p.baseMVA <= grid.MaxMW) {
		r.failf("SBASE is %g, but must be a positive number of MVA", p.baseMVA)
	}
	layout, known := rawLayouts[version]
	if version == 0 {
		r.failf("the file gives no version, REV, so it is PSS/E RAW 30 or older, but only 32 to 35 can be read: save the case as one of those")
	} else if !known {
		r.failf("this is PSS/E RAW %d, but only 32 to 35 can be read: save the case as one of those", version)
	}
	p.version, p.rawLayout, p.Normal, p.Emergency = version, layout, cmp.Or(p.Normal, 1), cmp.Or(p.Emergency, 3)
	if min(p.Normal, p.Emergency) < 1 || max(p.Normal, p.Emergency) > p.ratings {
		r.failf("version %d has ratings 1 to %d, so it cannot give ratings %d and %d", p.version, p.ratings, p.Normal, p.Emergency)
	}
}

// skipSystemWideData passes over the solver's settings, whose lines begin with a word. Some
// programs leave that section out, so it also ends where the buses begin.
func (p *rawParser) skipSystemWideData() {
	for p.err == nil {
		before := p.rawScanner
		text, found := p.nextLine()
		text = strings.TrimSpace(text)
		if !found || text != "" && text[0] >= '1' && text[0] <= '9' {
			p.rawScanner = before
			return
		}
		if strings.HasPrefix(text, "0") {
			return
		}
	}
}

// once fails if the file has listed the same thing before: nobody can tell if both were meant.
func (p *rawParser) once(r rawRecord, thing string) {
	if line, twice := p.lineOf[thing]; twice {
		r.failf("%s is listed twice, here and on line %d", thing, line)
	}
	p.lineOf[thing] = r.line
}

func (p *rawParser) addBus(r rawRecord) {
	b := &rawBus{name: r.text(1)}
	b.ID = r.whole(0, "the bus number", required, 1, maxRawBus)
	b.baseKV = r.number(2, "BASKV", 0)
	kind := r.whole(3, "IDE", 1, 1, isolatedBus)
	b.Isolated, b.loadOnly = kind == isolatedBus, kind == 1
	b.Area = r.whole(4, "AREA", 1, 0, grid.MaxID-1)
	p.once(r, fmt.Sprint("bus ", b.ID))
	p.buses[b.ID] = b
	if kind == referenceBus {
		p.references = append(p.references, b.ID)
	}
}

// bus returns the bus that a field refers to. A minus sign only marks a branch's metered end.
func (p *rawParser) bus(r rawRecord, i int) *rawBus {
	id := r.whole(i, "a bus number", required, -maxRawBus, maxRawBus)
	b := p.buses[max(id, -id)]
	if b == nil {
		r.failf("bus %d is not in the bus data", id)
		return new(rawBus)
	}
	return b
}

// addLoad takes the parts that depend on the voltage at 1 p.u., as the DC model does.
func (p *rawParser) addLoad(r rawRecord) {
	mw := r.number(5, "PL", 0) + r.number(7, "IP", 0) + r.number(9, "YP", 0)
	if p.version >= 34 && r.whole(16, "DGENF", 0, 0, 1) == 1 {
		mw -= r.number(14, "DGENP", 0)
	}
	p.addDemand(r, loadKind, rawDemand{loadMW: mw})
}

func (p *rawParser) addShunt(r rawRecord) {
	p.addDemand(r, shuntKind, rawDemand{shuntMW: r.number(3, "GL", 0)})
}

// addDemand adds a load or a shunt, whose records both begin with a bus, an identifier and a status.
func (p *rawParser) addDemand(r rawRecord, kind string, d rawDemand) {
	d.line, d.bus = r.line, p.bus(r, 0).ID
	d.thing = thingAt(kind, d.bus, r.id(1))
	p.once(r, d.thing)
	if r.inService(2) {
		p.demands = append(p.demands, d)
	}
}

func (p *rawParser) addGen(r rawRecord) {
	b, id := p.bus(r, 0), r.id(1)
	g := grid.Gen{Bus: b.ID, InService: r.inService(p.genStatus), Unpriced: true,
		MaxMW: min(r.number(p.genStatus+2, "PT", grid.PlaceholderMW), grid.MaxMW), MinMW: max(r.number(p.genStatus+3, "PB", -grid.PlaceholderMW), -grid.MaxMW)}
	key, thing := fmt.Sprintf("%d-%s", b.ID, id), thingAt(genKind, b.ID, id)
	p.once(r, thing)
	if g.InService && b.loadOnly {
		r.failf("machine %s is in service at a bus of type 1, so PSS/E has it off and other programs on: give it the status 0, or its bus the type 2", key)
	}
	if g.MinMW > g.MaxMW && (!g.InService || b.Isolated) {
		g.MinMW, g.MaxMW = 0, 0 // real cases retire a unit by zeroing pmax alone
	}
	p.gens = append(p.gens, rawItem[grid.Gen]{value: g, line: r.line, bus: b.ID, identity: id, thing: thing, name: KeyedName(b.name, key)})
}

// rated gives a branch the chosen two of the ratings that begin at a field. They are in MVA,
// or are currents stated as MVA at 1 p.u. The DC model takes either as MW.
// An emergency rating that is missing falls back on the ratings before it, as far as the normal one.
func (p *rawParser) rated(b grid.CaseBranch, r rawRecord, first int) grid.CaseBranch {
	rating := func(n int) float64 { return r.number(first+n-1, fmt.Sprint("rating ", n), 0) }
	var choicesMW []float64
	for n := p.Emergency; n > p.Normal || n == p.Emergency; n-- {
		choicesMW = append(choicesMW, rating(n))
	}
	b.LimitMW = firstRating(rating(p.Normal))
	b.EmergencyMW = firstRating(append(choicesMW, rating(p.Normal))...)
	return b
}

func (p *rawParser) addLine(r rawRecord) {
	from, to, shunts, name := p.bus(r, 0), p.bus(r, 1), p.branchRating+p.ratings, ""
	if p.branchName > 0 {
		name = r.text(p.branchName)
	}
	b := grid.CaseBranch{From: from.ID, To: to.ID, ReactancePU: r.number(4, "X", required), InService: r.inService(shunts + 4)}
	b.ResistancePU = r.number(3, "R", 0)
	thing := p.addBranch(r, p.rated(b, r, p.branchRating), r.id(2), name)
	if pu := [2]float64{r.number(shunts, "GI", 0), r.number(shunts+2, "GJ", 0)}; pu != [2]float64{} {
		p.conductancesPU[thing] = pu
	}
}

// addSwitch reads a breaker or a disconnector between two buses. It is a branch like any
// other, which an outage opens or closes.
func (p *rawParser) addSwitch(r rawRecord) {
	const reactance, firstRating, status, name = 3, 4, 16, 20
	b := r.switchingDevice(reactance, status)
	b.From, b.To = p.bus(r, 0).ID, p.bus(r, 1).ID
	p.addBranch(r, p.rated(b, r, firstRating), r.id(2), r.text(name))
}

// addBranch adds a branch between two of the file's buses.
func (p *rawParser) addBranch(r rawRecord, b grid.CaseBranch, circuit, name string) (thing string) {
	identity := identityBetween(circuit, b.From, b.To)
	thing = branchKind + " " + identity
	p.once(r, thing)
	p.branches = append(p.branches, rawItem[grid.CaseBranch]{value: b, line: r.line, bus: min(b.From, b.To), identity: identity, thing: thing,
		name: KeyedName(name, fmt.Sprintf("%d-%d-%s", b.From, b.To, circuit))})
	return thing
}
