package cgmes_test

import (
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
)

// A rewrite gives a file's text another form.
type rewrite func(string) string

func sub(pattern, with string) rewrite {
	re := regexp.MustCompile(pattern)
	return func(text string) string { return re.ReplaceAllString(text, with) }
}

func swap(pairs ...string) rewrite { return strings.NewReplacer(pairs...).Replace }

func chain(steps ...rewrite) rewrite {
	return func(text string) string {
		for _, step := range steps {
			text = step(text)
		}
		return text
	}
}

// described writes some classes as a general RDF library does.
func described(classes string) rewrite {
	return chain(sub(`<cim:(`+classes+`) (rdf:(?:ID|about)="[^"]*")>`, `<rdf:Description $2><rdf:type rdf:resource="http://iec.ch/TC57/CIM100#$1"/>`),
		sub(`</cim:(`+classes+`)>`, `</rdf:Description>`))
}

func inUTF16(text string) string {
	text, _ = unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(swap("UTF-8", "UTF-16")(text))
	return text
}

func capitalUUIDs(text string) string {
	return regexp.MustCompile(`"#?_[0-9a-f-]{36}"`).ReplaceAllStringFunc(text, strings.ToUpper)
}

func TestFilesThatAreCutIntoPiecesGiveTheCleanResultInAnyForm(t *testing.T) {
	m := cgmestest.Large(cgmestest.Version3, "big", 30)
	m.Set(firstOf("ACLineSegment", m), "Equipment.inService=false")
	clean, original := read(t, m), m.Files()
	if size := len(original["big_EQ.xml"]); size < 256<<10 {
		t.Fatalf("the EQ file has only %d bytes, and is not cut", size)
	}
	const name, space = "<cim:IdentifiedObject.name>", ` xmlns:cim="http://iec.ch/TC57/CIM100#"`
	ghost := `<cim:Breaker rdf:ID="_ghost"/>`
	about := func(text string) rewrite {
		return swap(name, "<cim:IdentifiedObject.description>"+text+"</cim:IdentifiedObject.description>"+name)
	}
	// bulky makes a file longer than one object may be, so that it must be cut.
	bulky := swap("</cim:Terminal>", "</cim:Terminal>"+strings.Repeat(" ", 8<<10))
	for name, change := range map[string]rewrite{
		"one line":                   swap("\n", ""),
		"a mark and CRLF":            swap("<?xml", "\ufeff<?xml", "\n", "\r\n"),
		"UTF-16":                     inUTF16,
		"single quotes":              swap(`"`, `'`, " rdf:ID=", "\n\trdf:ID = "),
		"other prefixes":             swap("cim:", "ns0:", ":cim=", ":ns0=", "rdf:", "ns1:", ":rdf=", ":ns1="),
		"a default namespace":        swap("cim:", "", ":cim=", "="),
		"RDF as default namespace":   chain(bulky, swap("rdf:", "", ":rdf=", "=")),
		"a namespace on each object": chain(bulky, swap(" rdf:ID=", space+" rdf:ID=")),
		"no namespace on the root":   swap(space, "", " rdf:ID=", space+" rdf:ID=", ` rdf:about="#`, space+` rdf:about="#`),
		"URNs":                       swap(`ID="_`, `about="urn:uuid:`),
		"URNs in capitals":           swap(`ID="_`, `about="URN:UUID:`),
		"UUIDs in capitals":          capitalUUIDs,
		"objects in comments":        swap("\n  <cim:", "\n<!-- "+ghost+" --><cim:", name, "<!-- "+ghost+" -->"+name),
		"objects in CDATA":           about("<![CDATA[" + strings.Repeat(ghost, 9) + "]]>"),
		"half a comment in CDATA":    chain(bulky, about("<![CDATA[<!--]]>")),
		"half a CDATA in comments":   chain(bulky, swap(name, "<!-- <![CDATA[ -->"+name)),
		"values in CDATA":            sub(`\.x>([\d.]+)<`, ".x><![CDATA[$1]]><"),
		"all as descriptions":        described(`\w+`),
		"limits as descriptions":     described("CurrentLimit"),
		"values as attributes":       sub(`>\s*<(cim:Equipment.inService)>false</[^>]*>`, ` $1="false">`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			changed := files{}
			for file, text := range original {
				changed[file] = change(text)
			}
			if reflect.DeepEqual(changed, original) {
				t.Fatal("nothing was changed")
			}
			if r := readFiles(t, cgmes.Options{}, changed); !reflect.DeepEqual(r.Case, clean.Case) {
				t.Errorf("this is another case, with the remarks %q", r.Remarks)
			}
		})
	}
}

func TestALimitWithNoClassIsNotDropped(t *testing.T) {
	m := small(cgmestest.Version3)
	m.Limit("rating", "CurrentLimit", "L-1", "patl", 1000)
	refused(t, cgmes.Options{}, replace(eq, "CurrentLimit>", "Description>")(replace(eq, "CurrentLimit ", "Description ")(m.Files())), "rating", "in which unit")
}

// firstOf returns the identifier of a model's first object of a class.
func firstOf(class string, m *model) string {
	return regexp.MustCompile(`<cim:` + class + ` rdf:ID="_([^"]*)`).FindStringSubmatch(m.Files()[m.Name+"_EQ.xml"])[1]
}
