package inputs_test

import (
	"fmt"
	"maps"
	"slices"

	"tieline.dev/tieline/internal/power/grid"

	. "tieline.dev/tieline/internal/lab/inputstest"
)

// The model is a list of what the operator has said about things, which keep their identity whatever their numbers.

// A layout is what one roster gives the region.
type layout struct {
	version int
	from    uint64
	plants  [2]bool // each is a bus with a unit and a line, and is otherwise the neighbour's
	spare   bool    // line 8, which nobody else ever has
	unit    string  // generator 7, or ""
	product string  // reserve product 2, or ""
	cap     float64 // on offers, or 0
}

// A thing is what an input is about.
type thing struct {
	list  string
	id    int
	name  string // tells it from others with its number
	plant int    // from 1, or 0
}

func (t thing) key() string { return fmt.Sprint(t.list, " ", t.id) }

func (l layout) things() []thing {
	all := []thing{{list: "loads", id: 1}, {list: "loads", id: 2}, {list: "offers", id: 1}, {list: "ratings", id: 1}, {list: "obligations", id: 1}}
	for i, owned := range l.plants {
		if owned {
			all = append(all, thing{"loads", 50 + i, "", i + 1}, thing{"offers", 5 + i, "", i + 1}, thing{"ratings", 9 + i, "", i + 1})
		}
	}
	if l.spare {
		all = append(all, thing{list: "ratings", id: 8})
	}
	if l.unit != "" {
		all = append(all, thing{list: "offers", id: 7, name: l.unit})
	}
	if l.product != "" {
		all = append(all, thing{list: "obligations", id: 2, name: l.product})
	}
	return all
}

func (l layout) has(t thing) bool { return slices.Contains(l.things(), t) }

// unitBuses has the units that generator 7 can be. If one directly follows another at its bus, it is that one renamed.
var unitBuses = map[string]int{"wind": 1, "solar": 1, "diesel": 2}

// keeps reports whether a layout has a thing, perhaps under another name.
func (l layout) keeps(t thing) bool {
	return l.has(t) || t.key() == "offers 7" && unitBuses[t.name] == unitBuses[l.unit]
}

func (l layout) hasNumberOf(t thing) bool {
	return slices.ContainsFunc(l.things(), func(other thing) bool { return other.key() == t.key() })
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
	if l.unit != "" {
		r.Gens = append(r.Gens, grid.Gen{ID: 7, Bus: unitBuses[l.unit], InService: true, MaxMW: 9, C1: 5})
		r.Names.Gens = grid.NameList{{ID: 7, Name: l.unit}}
	}
	return r
}

// A word is one figure that the operator has given.
type word struct {
	thing
	interval uint64
	filed    bool
	mw       float64
	waitsFor int  // the version that is to bring its thing, or 0
	away     bool // its thing has left since
}

// A model is what the region must bid.
type model struct {
	layouts []layout // the one in force, and those to come
	words   []word
	voided  []word  // those that amendments have made void
	unnamed [2]bool // the plant has come since the region last bid
	clashes bool    // a word's number has passed straight to something else
	fitted  int     // the last version under which none had
	lost    bool    // all lists must be given again
}

func (m *model) at(interval uint64) (l layout) {
	for i, coming := range m.layouts {
		if i == 0 || coming.from <= interval {
			l = coming
		}
	}
	return l
}

func (m *model) newWord(t thing, interval uint64, filed bool, mw float64) word {
	w := word{thing: t, interval: interval, filed: filed, mw: mw}
	for _, l := range m.layouts {
		if l.from <= interval && !l.keeps(t) {
			w.waitsFor = m.at(interval).version
		}
	}
	return w
}

// replace puts some words in place of those that are chosen.
func (m *model) replace(chosen func(word) bool, words ...word) {
	m.words = append(slices.DeleteFunc(slices.Clone(m.words), chosen), words...)
	m.voided = slices.DeleteFunc(slices.Clone(m.voided), chosen)
}

// enter brings a layout into force, from an interval on.
func (m *model) enter(is layout, first uint64, coming []layout) {
	for i, owned := range is.plants {
		m.unnamed[i] = m.unnamed[i] || owned && !m.layouts[0].plants[i]
	}
	if !m.clashes {
		m.fitted = m.layouts[0].version
	}
	displaced := func(w word) bool {
		return w.list == "offers" && w.waitsFor == 0 && !w.away && is.hasNumberOf(w.thing) && !is.keeps(w.thing)
	}
	m.clashes = slices.ContainsFunc(m.words, displaced) // the number may have been put back
	var words []word
	for _, w := range m.words {
		owned, void := is.has(w.thing), false
		switch {
		case w.waitsFor > 0:
			// A region that sits out notes no names, so it knows a unit only by the version for which that was offered.
			unknown := m.clashes && w.key() == "offers 7" && is.version != w.waitsFor
			if owned && is.version >= w.waitsFor && !unknown {
				w.waitsFor = 0
			}
		case owned:
			void = w.away && w.interval < first && (w.plant > 0 || w.list == "obligations")
			w.away = false
		case !w.away && is.keeps(w.thing):
			w.name = is.unit
		case !is.hasNumberOf(w.thing):
			w.away = true
		case !displaced(w):
			void = true
		}
		if !void {
			words = append(words, w)
		} else {
			m.voided = append(slices.Clip(m.voided), w)
		}
	}
	m.words, m.layouts = words, append([]layout{is}, coming...)
}

// figures are those of some inputs, by their things' keys.
type figures map[string]float64

func (m *model) inForce(interval uint64) figures {
	newest := map[thing]word{}
	for _, w := range m.words {
		old := newest[w.thing]
		overrules := w.interval > old.interval || w.interval == old.interval && !w.filed
		if overrules && w.interval <= interval && w.waitsFor == 0 && !w.away {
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
		m.enter(m.layouts[1], m.layouts[1].from, m.layouts[2:])
	}
	return &m
}

// passedOver lists the words that do not count though their number is in use, and has had no word since.
func (m *model) passedOver() []word {
	overtaken := slices.DeleteFunc(slices.Clone(m.words), func(w word) bool { return w.waitsFor == 0 })
	return slices.DeleteFunc(append(overtaken, m.voided...), func(w word) bool {
		mends := func(v word) bool { return v.key() == w.key() && v.waitsFor == 0 }
		return w.list == "loads" || !m.layouts[0].hasNumberOf(w.thing) || slices.ContainsFunc(m.words, mends)
	})
}

// needed lists what must be named before the region can bid in an interval.
func (m *model) needed(interval uint64) []thing {
	inForce := m.inForce(interval)
	return slices.DeleteFunc(m.layouts[0].things(), func(t thing) bool {
		return t.plant == 0 || !m.unnamed[t.plant-1] || t.list == "ratings" || inForce[t.key()] != 0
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
