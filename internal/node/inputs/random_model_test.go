package inputs_test

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// The model is a list of what the operator has said about things.

// A layout is what one roster gives the region.
type layout struct {
	version int
	from    uint64
	plants  [2]bool   // each is a bus with a unit and a line, and is otherwise the neighbour's
	since   [2]uint64 // the interval from which each plant's inputs count
	spare   bool      // line 8, which nobody else ever has
	unitAt  int       // the bus of generator 7, or 0
	product bool      // reserve product 2
	cap     float64   // on offers, or 0
}

// A thing is what an input is about.
type thing struct {
	list  string
	id    int
	plant int // from 1, or 0
}

func (t thing) key() string { return fmt.Sprint(t.list, " ", t.id) }

func (l layout) things() []thing {
	all := []thing{{list: "loads", id: 1}, {list: "loads", id: 2}, {list: "offers", id: 1}, {list: "ratings", id: 1}, {list: "obligations", id: 1}}
	for i, owned := range l.plants {
		if owned {
			all = append(all, thing{"loads", 50 + i, i + 1}, thing{"offers", 5 + i, i + 1}, thing{"ratings", 9 + i, i + 1})
		}
	}
	if l.spare {
		all = append(all, thing{list: "ratings", id: 8})
	}
	if l.unitAt != 0 {
		all = append(all, thing{list: "offers", id: 7})
	}
	if l.product {
		all = append(all, thing{list: "obligations", id: 2})
	}
	return all
}

func (l layout) has(t thing) bool { return slices.Contains(l.things(), t) }

// counts is the rule, as an operator would put it. A figure for a product that the pool lacks is bid, and buys nothing.
func (l layout) counts(w word) bool {
	return w.list == "obligations" || l.has(w.thing) && (w.plant == 0 || w.interval >= l.since[w.plant-1])
}

func (l layout) region() *grid.Region {
	r := TwoBuses()
	if l.spare {
		newLine(r)
	}
	for i, owned := range l.plants {
		if owned {
			r.Buses = append(r.Buses, grid.Bus{ID: 50 + i})
			r.Gens = append(r.Gens, grid.Gen{ID: 5 + i, Bus: 50 + i, InService: true, MaxMW: 100, C1: 20})
			r.Lines = append(r.Lines, grid.Branch{ID: 9 + i, From: 2, To: 50 + i, InService: true, MWPerRad: 100})
		}
	}
	if l.unitAt != 0 {
		r.Gens = append(r.Gens, grid.Gen{ID: 7, Bus: l.unitAt, InService: true, MaxMW: 9, C1: 5})
	}
	record := func(k grid.Kind, e grid.Entry) {
		if !r.Has(k, e.ID) {
			e.Retired = new(grid.Retired)
		}
		*r.Register.Of(k) = append(*r.Register.Of(k), e)
	}
	r.Register.Edition = "any"
	record(grid.BranchKind, grid.Entry{ID: 8})
	for i, since := range l.since {
		record(grid.BusKind, grid.Entry{ID: 50 + i, InputsFrom: since, Transferred: true})
		record(grid.GenKind, grid.Entry{ID: 5 + i, InputsFrom: since, Transferred: true})
		record(grid.BranchKind, grid.Entry{ID: 9 + i, InputsFrom: since})
	}
	record(grid.GenKind, grid.Entry{ID: 7})
	return r
}

// A word is one figure that the operator has given.
type word struct {
	thing
	interval uint64
	filed    bool
	mw       float64
}

// A model is what the region must bid.
type model struct {
	layouts []layout // the one in force, and those to come
	words   []word
	bidOn   layout // that of the last bid
	lost    bool   // all lists must be given again
}

func (m *model) at(interval uint64) (l layout) {
	for i, coming := range m.layouts {
		if i == 0 || coming.from <= interval {
			l = coming
		}
	}
	return l
}

// replace puts some words in place of those that are chosen.
func (m *model) replace(chosen func(word) bool, words ...word) {
	m.words = append(slices.DeleteFunc(slices.Clone(m.words), chosen), words...)
}

// figures are those of some inputs, by their things' keys.
type figures map[string]float64

func (m *model) inForce(interval uint64) figures {
	newest := map[thing]word{}
	for _, w := range m.words {
		old := newest[w.thing]
		overrules := w.interval > old.interval || w.interval == old.interval && !w.filed
		if overrules && w.interval <= interval && m.layouts[0].counts(w) {
			newest[w.thing] = w
		}
	}
	all := figures{}
	for t, w := range newest {
		all[t.key()] = w.mw
	}
	return all
}

// foreseen returns the model as it will be in an interval, if nothing is changed until then.
func (m model) foreseen(interval uint64) *model {
	for len(m.layouts) > 1 && m.layouts[1].from <= interval {
		m.layouts = m.layouts[1:]
	}
	return &m
}

func newWord(t thing, interval uint64, filed bool, mw float64) word {
	return word{t, interval, filed, mw}
}

// passedOver lists the words that do not count though the region has their things, which have had no word since.
func (m *model) passedOver() []word {
	l := m.layouts[0]
	return slices.DeleteFunc(slices.Clone(m.words), func(w word) bool {
		mends := func(v word) bool { return v.thing == w.thing && l.counts(v) }
		return !l.has(w.thing) || slices.ContainsFunc(m.words, mends)
	})
}

// unnamed lists the loads and offers that the plants lack in an interval.
func (m *model) unnamed(interval uint64) []thing {
	inForce := m.inForce(interval)
	return slices.DeleteFunc(m.layouts[0].things(), func(t thing) bool {
		return t.plant == 0 || t.list == "ratings" || inForce[t.key()] != 0
	})
}

// needed lists those of them whose plants have come since the region last bid, and that it must not bid without.
func (m *model) needed(interval uint64) []thing {
	return slices.DeleteFunc(m.unnamed(interval), func(t thing) bool {
		return m.bidOn.has(t) && m.bidOn.since[t.plant-1] == m.layouts[0].since[t.plant-1]
	})
}

// inputsOf states some lists, with some words in them.
func inputsOf(words []word, names ...string) (in grid.Inputs) {
	for _, name := range names {
		switch name {
		case "loads":
			in.Loads = []grid.Load{}
		case "offers":
			in.Offers = []grid.Offer{}
		case "ratings":
			in.Ratings = []grid.Rating{}
		case "obligations":
			in.Obligations = []grid.ObligationSetting{}
		}
	}
	for _, w := range words {
		switch w.list {
		case "loads":
			in.Loads = append(in.Loads, grid.Load{Bus: w.id, MW: w.mw})
		case "offers":
			in.Offers = append(in.Offers, grid.Offer{Gen: w.id, Limits: &grid.Limits{MaxMW: w.mw}})
		case "ratings":
			in.Ratings = append(in.Ratings, grid.Rating{Branch: w.id, RateA: &w.mw})
		case "obligations":
			o := grid.ObligationSetting{Region: randomRegion}
			o.Product, o.MW = w.id, w.mw
			in.Obligations = append(in.Obligations, o)
		}
	}
	return in
}

func figuresOf(in grid.Inputs) figures {
	all := figures{}
	for _, l := range in.Loads {
		all[fmt.Sprint("loads ", l.Bus)] = l.MW
	}
	for _, o := range in.Offers {
		all[fmt.Sprint("offers ", o.Gen)] = o.MaxMW
	}
	for _, r := range in.Ratings {
		all[fmt.Sprint("ratings ", r.Branch)] = *r.RateA
	}
	for _, o := range in.Obligations {
		all[fmt.Sprint("obligations ", o.Product)] = o.MW
	}
	return all
}

// fileForms has the header of each list's file, and the form of a row.
var fileForms = map[string][2]string{
	"loads":       {"interval,bus,mw", "%d,%d,%g"},
	"offers":      {"interval,gen,pmin,pmax", "%d,%d,0,%g"},
	"ratings":     {"interval,branch,rate_a", "%d,%d,%g"},
	"obligations": {"interval,region,zone,product,mw", "%d,7,0,%d,%g"},
}

var modelLists = slices.Sorted(maps.Keys(fileForms))
