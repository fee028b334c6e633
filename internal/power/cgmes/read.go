// Package cgmes reads a grid from the CIM/XML files of CGMES 2.4.15 or 3.0. docs/cgmes.md says what becomes of each class.
//
// In reading order:
//
//	bounds.go      every limit on size and nesting
//	files.go       the XML files among some folders and zips, and text.go: each as pieces of UTF-8
//	rdf.go         a piece as records, with schema.go: the properties and classes that count
//	model.go       all files' records as one set of objects, and object.go: reading their properties
//	equipment.go   what has terminals, and what is refused
//	boundary.go    the operators, and the points at which they meet
//	topology.go    nodes and switches as buses
//	branches.go    lines and switches; transformers.go, with taps.go and clocks.go; and ratings.go: their limits
//	injections.go  loads and units, and islands.go: those that are cut off
//	numbers.go     all of that under numbers that follow from its mRIDs
package cgmes

import (
	"slices"

	"tieline.dev/tieline/internal/power/casefile"
	"tieline.dev/tieline/internal/power/grid"
)

// Options say how a model fits into a pool. Any may be left out.
type Options struct {
	// Region is that of the model's operator, if it has only one. 0 means 1.
	Region int
	// Neighbours are other members. At a boundary point that is shared with one, a tie takes the place of the fixed injection.
	Neighbours []Neighbour
	// Last is the region's file from its last model. A point that had a tie then keeps it, unless Neighbours mention the point.
	Last *grid.Region
	// Ignored names those of casefile.UnmodelledTables that the model may have.
	Ignored []string
}

// A Neighbour gives a region to a party of the boundary set, to one boundary point, or to a modelling authority.
type Neighbour struct {
	Region int // 0 says that it is no member
	Name   string
}

// baseMVA is the base of the case's figures. CGMES has none, since it gives ohms.
const baseMVA = 100

// A builder makes a case out of a model, in stages.
type builder struct {
	*model
	Options
	equipment []*equipment // ascending by mRID, as is all that is made from it. So no figure depends on the files' order.
	regions   []int        // whose equipment the files have
	nodes     []*node
	points    []*point
	buses     []*bus
	branches  []*branch
	units     []*unit
	demands   []demand
	banks     []bank
	leakageMW float64
}

// Read reads one model from some files, folders and zips. Each bus's Area is its operator's region, and every
// region split from the result is valid. The format has no costs, so every generator is Unpriced.
// A neighbour whose files are not there has only the far ends of its ties.
func Read(paths []string, o Options) (*grid.Case, error) {
	m, err := load(paths)
	if err != nil {
		return nil, err
	}
	b := &builder{model: m, Options: o}
	return b.build()
}

func (b *builder) build() (*grid.Case, error) {
	c := &grid.Case{BaseMVA: baseMVA}
	for _, stage := range []func(){
		b.listEquipment, b.assignRegions, b.listNodes, b.findPoints, b.readRatings, b.joinNodes,
		b.addBranches, b.checkClocks, b.addInjections, b.restIslands, b.addTies, func() { b.fill(c) },
	} {
		stage()
		if b.err != nil {
			return nil, b.err
		}
	}
	b.compareWithLast(c)
	c.Remarks = b.remarks.List()
	return c, nil
}

// compareWithLast warns of a model that would retire all that the region has.
func (b *builder) compareWithLast(c *grid.Case) {
	if b.Last == nil {
		return
	}
	had := map[string]bool{}
	for _, e := range slices.Concat(b.Last.Register.Gens, b.Last.Register.Branches) {
		had[e.MRID] = true
	}
	isKept := func(n grid.Name) bool { return n.ID < grid.FirstAddedBus && had[n.Name] }
	if !slices.ContainsFunc(slices.Concat(c.MRIDs.Gens, c.MRIDs.Branches), isKept) {
		b.remarks.Add("no unit or line has an mRID of the last model's", "these may be another operator's files, or their exporter keeps no mRIDs")
	}
}

func (b *builder) ignores(table string) bool { return slices.Contains(b.Ignored, table) }

// refuse fails for something that is not modelled, unless its table is to be ignored.
func (b *builder) refuse(o *object, table, why, otherwise string) {
	if !b.ignores(table) {
		b.fail(o, "%s, so the answer would be for another grid: --ignore-table %s %s", why, table, otherwise)
	}
}

// These name what a model may be read without.
const (
	converterTable = casefile.CGMESConverter
	otherTable     = casefile.CGMESOther
	clockTable     = casefile.CGMESClock
	ratingTable    = casefile.SwitchRating
)
