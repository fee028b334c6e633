// Package cgmestest writes CGMES models for tests. It shares no code with the reader.
package cgmestest

import (
	"archive/zip"
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A Style is a version of CGMES, and a way to state the topology.
type Style string

// The styles. Only BusBranch has a TP file.
const (
	BusBranch   Style = "2.4.15 bus-branch"
	NodeBreaker Style = "2.4.15 node-breaker"
	Version3    Style = "3.0"
)

// Styles lists them all.
var Styles = []Style{BusBranch, NodeBreaker, Version3}

// Files are texts by their names.
type Files map[string]string

// A Model is one operator's, or a boundary set. Each object's identifier is also its mRID, and its name unless it is given another.
//
// A property is written "Class.name=value", and the value of a reference begins with "#".
// Those that SSH has are put there. A later value of a property replaces an earlier one, and an empty one removes it.
type Model struct {
	Style
	Name    string
	objects []*object
	byID    map[string]*object
}

type object struct {
	class, id  string
	properties [][2]string
}

// New returns an empty model. Its name is that of its files, and of its modelling authority.
func New(style Style, name string) *Model {
	return &Model{Style: style, Name: name, byID: map[string]*object{}}
}

// Add adds an object, unless the model has it.
func (m *Model) Add(class, id string, properties ...string) {
	if m.byID[id] == nil {
		m.byID[id] = &object{class: class, id: id}
		m.objects = append(m.objects, m.byID[id])
		m.Set(id, append([]string{"IdentifiedObject.name=" + id}, properties...)...)
	}
}

// Set changes some properties of an object.
func (m *Model) Set(id string, properties ...string) {
	o := m.byID[id]
	for _, p := range properties {
		name, value, _ := strings.Cut(p, "=")
		o.properties = slices.DeleteFunc(o.properties, func(old [2]string) bool { return old[0] == name })
		if value != "" {
			o.properties = append(o.properties, [2]string{name, value})
		}
	}
}

// Shuffle puts the objects, and the properties of each, in another order.
func (m *Model) Shuffle(seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	r.Shuffle(len(m.objects), func(i, j int) { m.objects[i], m.objects[j] = m.objects[j], m.objects[i] })
	for _, o := range m.objects {
		r.Shuffle(len(o.properties), func(i, j int) { o.properties[i], o.properties[j] = o.properties[j], o.properties[i] })
	}
}

func profileOf(class, property string) string {
	_, name, _ := strings.Cut(property, ".")
	switch name {
	case "p", "open", "connected", "inService", "sections", "operatingMode", "controlEnabled":
		return "SSH"
	case "step":
		if !strings.HasSuffix(class, "Point") {
			return "SSH"
		}
	case "TopologicalNode":
		return "TP"
	}
	return homeOf(class)
}

func homeOf(class string) string {
	if class == "TopologicalNode" {
		return "TP"
	}
	return "EQ"
}

// Files has one for each profile of which there is something to say, such as "north_EQ.xml".
func (m *Model) Files() Files {
	files := Files{}
	for _, profile := range []string{"EQ", "SSH", "TP"} {
		var text strings.Builder
		m.writeHeader(&text, profile)
		empty := text.Len()
		for _, o := range m.objects {
			o.write(&text, profile)
		}
		if text.Len() > empty {
			text.WriteString("</rdf:RDF>\n")
			files[m.Name+"_"+profile+".xml"] = text.String()
		}
	}
	return files
}

func (m *Model) writeHeader(text *strings.Builder, profile string) {
	space := "http://iec.ch/TC57/2013/CIM-schema-cim16#"
	if m.Style == Version3 {
		space = "http://iec.ch/TC57/CIM100#"
	}
	fmt.Fprintf(text, `<?xml version="1.0" encoding="UTF-8"?>
<rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:cim="%s" xmlns:md="http://iec.ch/TC57/61970-552/ModelDescription/1#">
  <md:FullModel rdf:about="urn:uuid:%s-%s">
    <md:Model.modelingAuthoritySet>http://%[2]s.example/CGMES</md:Model.modelingAuthoritySet>
  </md:FullModel>
`, space, m.Name, profile)
}

func (o *object) write(text *strings.Builder, profile string) {
	begun := false
	for _, p := range o.properties {
		if profileOf(o.class, p[0]) != profile {
			continue
		}
		if !begun && profile == homeOf(o.class) {
			fmt.Fprintf(text, "  <cim:%s rdf:ID=\"_%s\">\n", o.class, o.id)
		} else if !begun {
			fmt.Fprintf(text, "  <cim:%s rdf:about=\"#_%s\">\n", o.class, o.id)
		}
		begun = true
		if id, isReference := strings.CutPrefix(p[1], "#"); isReference {
			fmt.Fprintf(text, "    <cim:%s rdf:resource=\"#_%s\"/>\n", p[0], id)
		} else if strings.HasPrefix(p[1], "http://") {
			fmt.Fprintf(text, "    <cim:%s rdf:resource=\"%s\"/>\n", p[0], p[1])
		} else {
			fmt.Fprintf(text, "    <cim:%s>%s</cim:%[1]s>\n", p[0], p[1])
		}
	}
	if begun {
		fmt.Fprintf(text, "  </cim:%s>\n", o.class)
	}
}

// Together has the files of several models.
func Together(models ...*Model) Files {
	all := Files{}
	for _, m := range models {
		maps.Copy(all, m.Files())
	}
	return all
}

// Write puts the files in a folder, which it makes if need be.
func (f Files) Write(dir string) error {
	for name, text := range f {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
			return err
		}
	}
	return nil
}

// Zip packs the files.
func (f Files) Zip() string {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for _, name := range slices.Sorted(maps.Keys(f)) {
		entry, _ := archive.Create(name) // nothing fails in memory
		_, _ = entry.Write([]byte(f[name]))
	}
	archive.Close()
	return packed.String()
}
