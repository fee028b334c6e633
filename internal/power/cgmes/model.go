package cgmes

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/power/casefile"
)

// A model is all that some files say. Each profile says something else of the same objects, and the files may come in any order.
type model struct {
	files   []*file
	objects []*object // as they were first mentioned
	byID    map[string]*object
	words   map[string]*object // the texts that values have, and classes, each once
	remarks casefile.Remarks
	err     error // the first
}

// parentProperties are those that are followed backwards.
var parentProperties = []property{terminalEquipment, endTransformer, tapEnd, rowTable, limitSet, sectionShunt, unitConnection, machineUnit}

// A file is what is known of a source from its header and its contents.
type file struct {
	name, id  string
	authority string
	profiles  []string
	needs     []string // the identifiers of other files
	// terminals counts those that it was the first to define, and repeats those that each earlier file had defined.
	terminals int
	repeats   map[*file]int
}

func load(paths []string) (*model, error) {
	var l listing
	defer l.close()
	for _, path := range paths {
		if err := l.addPath(path, 0); err != nil {
			return nil, err
		}
	}
	m := &model{byID: map[string]*object{}, words: map[string]*object{}, remarks: casefile.Remarks{}}
	for _, s := range l.sources {
		if err := m.readFile(s); errors.Is(err, errNotRDF) {
			m.remarks.Add("these files are not CIM/XML, and were passed over", s.name)
		} else if err != nil {
			return nil, err
		}
	}
	if len(m.files) == 0 {
		return nil, fmt.Errorf("%s has no CIM/XML file of a network, so it is no CGMES model", strings.Join(paths, ", "))
	}
	m.link()
	return m, m.err
}

func (m *model) readFile(s source) error {
	r, err := s.open()
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	defer r.Close()
	text, err := asUTF8(r)
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	f, c := &file{name: s.name, repeats: map[*file]int{}}, &cutter{Reader: text}
	next, err := parsePieces(f.name, c, 1) // which has the header
	if err != nil {
		return err
	}
	m.files = append(m.files, f)
	m.addAll(f, next)
	const piecesAtOnce = 16
	for next = nil; m.err == nil && !f.isUnused() && (next != nil || !c.done); {
		parsed := next
		parallel.Do(func() { m.addAll(f, parsed) }, func() { next, err = parsePieces(f.name, c, piecesAtOnce) })
		m.err = cmp.Or(m.err, err)
	}
	return cmp.Or(m.err, f.checkRepeats())
}

// parsePieces returns the records of each of a file's next pieces, or nil at its end.
func parsePieces(name string, c *cutter, most int) ([][]record, error) {
	var pieces []piece
	var records [][]record
	for len(pieces) < most && !c.done {
		p, err := c.next()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		pieces, records = append(pieces, p), append(records, nil)
	}
	err := parallel.Each(len(pieces), runtime.GOMAXPROCS(0), func(i int) (err error) {
		records[i], err = pieces[i].parse()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s:%w", name, err)
	}
	return records, nil
}

func (m *model) addAll(f *file, pieces [][]record) {
	for _, records := range pieces {
		for _, r := range records {
			if !isHeader(r.class) {
				m.add(f, r)
				continue
			}
			f.readHeader(r)
			if f.isUnused() {
				return
			}
		}
	}
	if len(m.objects) > maxObjects {
		m.err = fmt.Errorf("%s: a model may have %d objects", f.name, maxObjects)
	}
}

func (f *file) readHeader(r record) {
	f.id = r.id
	for _, field := range r.fields {
		switch field.property {
		case profile:
			f.profiles = append(f.profiles, field.text)
		case authority:
			f.authority = field.text
		case dependentOn:
			f.needs = append(f.needs, field.text)
		}
	}
}

// isUnused reports whether the file's header says that it has only results, drawings, places or dynamics.
func (f *file) isUnused() bool {
	isUsed := func(profile string) bool {
		return !slices.ContainsFunc([]string{"/StateVariables", "/DiagramLayout", "/GeographicalLocation", "/Dynamics"},
			func(unused string) bool { return strings.Contains(profile, unused) })
	}
	return len(f.profiles) > 0 && !slices.ContainsFunc(f.profiles, isUsed)
}

// checkRepeats allows a second copy of a file. Two versions of one would add up to a grid that neither has.
func (f *file) checkRepeats() error {
	for earlier, count := range f.repeats {
		if f.terminals > 0 || count != earlier.terminals {
			return fmt.Errorf("%s and %s define some of the same equipment, but are not copies: give only one version", earlier.name, f.name)
		}
	}
	return nil
}

func (m *model) object(id string) *object {
	o := m.byID[id]
	if o == nil {
		o = &object{id: id, mrid: id}
		m.byID[id], m.objects = o, append(m.objects, o)
	}
	return o
}

func (m *model) word(text string) *object {
	if m.words[text] == nil {
		m.words[text] = &object{id: text}
	}
	return m.words[text]
}

// generalClasses are those under which SSH may describe what EQ defines more exactly.
var generalClasses = []string{"Description", "IdentifiedObject", "Equipment", "ConductingEquipment", "ACDCTerminal",
	"Switch", "ProtectedSwitch", "EnergyConsumer", "GeneratingUnit", "RotatingMachine", "RegulatingCondEq", "ShuntCompensator",
	"TapChanger", "PhaseTapChanger", "RegulatingControl", "ACDCConverter", "PowerElectronicsUnit"}

func (m *model) add(f *file, r record) {
	o, at := m.object(r.id), place{uint16(len(m.files) - 1), uint32(r.line)}
	switch known := o.class; {
	case known == r.class:
	case known == "" || generality(r.class) > generality(known):
		o.class, o.place = m.word(r.class).id, at
	case generality(r.class) == generality(known):
		m.fail(o, "%s gives the same mRID to a %s", m.where(at), r.class)
	}
	for _, field := range r.fields {
		v := value{property: field.property, place: place{at.file, uint32(field.line)}, number: field.number}
		switch {
		case v.property == objectName:
			if o.name == "" && o.class != "Terminal" {
				o.name, o.place = field.text, at
			}
			continue
		case v.property == objectMRID:
			m.setMRID(o, identifier(field.text))
			continue
		case v.form() == textForm:
			v.to = m.word(field.text)
		case v.form() == referenceForm:
			v.to = m.object(field.text)
		}
		if v.property == terminalEquipment {
			m.countTerminal(f, o)
		}
		o.add(v)
	}
}

func (m *model) setMRID(o *object, mrid string) {
	if mrid == o.id || mrid == "" {
		return
	}
	if o.mrid != o.id && o.mrid != mrid {
		m.fail(o, "it is also given the mRID %s", mrid)
	}
	o.mrid = mrid
}

// generality rises as a class says more.
func generality(class string) int {
	if at := slices.Index(generalClasses, class); at >= 0 {
		return at
	}
	return len(generalClasses)
}

func (m *model) countTerminal(f *file, terminal *object) {
	if first := terminal.first(terminalEquipment); first == nil {
		f.terminals++
	} else if earlier := m.files[first.file]; earlier != f {
		f.repeats[earlier]++
	}
}

func (m *model) link() {
	for _, o := range m.objects {
		for _, v := range o.values {
			if slices.Contains(parentProperties, v.property) {
				v.to.children = append(v.to.children, o)
			}
		}
	}
	for _, o := range m.objects {
		slices.SortFunc(o.children, byID)
	}
}

func byID(a, b *object) int { return strings.Compare(a.id, b.id) }

// childrenBy lists the objects that point to one by a property.
func (m *model) childrenBy(p property, parent *object) (all []*object) {
	for _, child := range parent.children {
		if m.ref(child, p) == parent {
			all = append(all, child)
		}
	}
	return slices.Compact(all)
}

// lacks lists the files that one says it depends on, and that are not there.
func (m *model) lacks(f *file) []string {
	return slices.DeleteFunc(slices.Clone(f.needs), func(id string) bool {
		return slices.ContainsFunc(m.files, func(other *file) bool { return other.id == id })
	})
}
