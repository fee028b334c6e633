package cgmes_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"tieline.dev/tieline/internal/lab/cgmestest"
	"tieline.dev/tieline/internal/power/cgmes"
)

type files = cgmestest.Files

const eq, ssh, tp = "small_EQ.xml", "small_SSH.xml", "small_TP.xml"

// saved is a small model with a name that is not ASCII.
func saved() files {
	m := small(cgmestest.BusBranch)
	m.Set("L", "IdentifiedObject.name=Köln &amp; Bonn")
	return m.Files()
}

func replace(name, old, new string) func(files) files {
	return func(f files) files {
		f[name] = strings.ReplaceAll(f[name], old, new)
		return f
	}
}

func everywhere(old, new string) func(files) files {
	return func(f files) files { return replace(eq, old, new)(replace(ssh, old, new)(replace(tp, old, new)(f))) }
}

func add(name, text string) func(files) files {
	return func(f files) files {
		f[name] = text
		return f
	}
}

// inEQ puts some text at the end of the EQ file's objects.
func inEQ(text string) func(files) files { return replace(eq, "</rdf:RDF>", text+"</rdf:RDF>") }

func TestFilesAsPeopleSaveThemGiveTheCleanResult(t *testing.T) {
	clean := readFiles(t, cgmes.Options{}, saved())
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.Replace(saved()[eq], "UTF-8", "UTF-16", 1))
	latin, _ := charmap.Windows1252.NewEncoder().String(strings.Replace(saved()[eq], "UTF-8", "windows-1252", 1))
	ghost := `<cim:ACLineSegment rdf:ID="_ghost"></cim:ACLineSegment>` + "\n"
	for name, change := range map[string]func(files) files{
		"a zip": func(f files) files { return files{"model.ZIP": f.Zip()} },
		"zips in a zip": func(f files) files {
			return files{"all.zip": files{"a/eq.zip": files{eq: f[eq]}.Zip(), "rest.zip": files{"1.XML": f[ssh], "2.rdf": f[tp]}.Zip()}.Zip()}
		},
		"folders":                    func(f files) files { return files{"z/EQ.xml": f[eq], "a/b/SSH.xml": f[ssh], tp: f[tp]} },
		"a zip beside what it holds": add("copy.zip", everywhere("\n", "\r\n")(saved()).Zip()),
		"a desktop's litter":         add("mac.zip", files{"__MACOSX/._EQ.xml": "\x00\x05", "notes.docx": "PK", "a/.DS_Store": ""}.Zip()),
		"a byte order mark":          add(eq, "\ufeff"+saved()[eq]),
		"UTF-16":                     add(eq, utf16),
		"a declared encoding":        add(eq, latin),
		"one line":                   everywhere("\n", ""),
		"other prefixes":             func(f files) files { return everywhere("cim:", "c:")(everywhere(":cim=", ":c=")(f)) },
		"URNs": func(f files) files {
			return everywhere(`ID="_`, `about="urn:uuid:`)(everywhere(`"#_`, `"urn:uuid:`)(f))
		},
		"rdf:ID in SSH":               replace(ssh, `about="#_`, `ID="_`),
		"a general class in SSH":      replace(ssh, "ConformLoad", "EnergyConsumer"),
		"a dcat header":               everywhere("md:FullModel", "dcat:Dataset"),
		"padded values":               replace(eq, ".x>40<", ".x>\n  4.0E+001\n<"),
		"objects that are commented":  inEQ("<!--" + strings.Repeat(ghost, 10_000) + "-->"),
		"a description like a header": inEQ(strings.Repeat(`<cim:Line rdf:ID="_a"><cim:IdentifiedObject.description> rdf:ID="b"</cim:IdentifiedObject.description></cim:Line>`, 5000)),
		"results that are broken": add("SV.xml", strings.Replace(everywhere("_D", "_stranger")(saved())[ssh], "</md:FullModel>",
			"<md:Model.profile>http://entsoe.eu/CIM/StateVariables/4/1</md:Model.profile></md:FullModel>", 1)),
	} {
		t.Run(name, func(t *testing.T) {
			if r := readFiles(t, cgmes.Options{}, change(saved())); !reflect.DeepEqual(r.Case, clean.Case) {
				t.Errorf("got %+v, want %+v", r.Case, clean.Case)
			}
		})
	}
	readFiles(t, cgmes.Options{}, add("manifest.xml", "<list/>")(saved())).remarks("passed over")
	readFiles(t, cgmes.Options{}, add("people.rdf", "<rdf:RDF><foaf:Person/></rdf:RDF>")(saved())).remarks("passed over")
	clean.branch("köln & bonn")
}

func without(name string) func(files) files {
	return func(f files) files {
		delete(f, name)
		return f
	}
}

func TestFilesThatAreWrongOrMissingAreNamed(t *testing.T) {
	later := small(cgmestest.BusBranch)
	later.Line("M", "A", "B", 1)
	later.Load("E", "B", 1)
	later.Set("D", "EnergyConsumer.p=120")
	for name, c := range map[string]struct {
		change func(files) files
		want   string
	}{
		"nothing":             {func(files) files { return files{"notes.txt": ""} }, "has no CIM/XML file"},
		"no EQ":               {without(eq), "add its EQ file"},
		"no SSH":              {without(ssh), "add the SSH file"},
		"no TP":               {without(tp), "needs its TP file"},
		"two times":           {add("later.xml", replace(ssh, ">100<", ">120<")(saved())[ssh]), "its p is 120 at .*later.xml:\\d+, and 100 at .*small_SSH.xml"},
		"two versions":        {add("later.xml", later.Files()[eq]), "later.xml and .*small_EQ.xml define some of the same equipment"},
		"another EQ's SSH":    {add(ssh, later.Files()[ssh]), "small_SSH.xml:.*no EQ file defines it"},
		"one ID, two classes": {inEQ(`<cim:Breaker rdf:ID="_L"/>`), "gives the same mRID to a Breaker"},
		"one ID, two lines":   {inEQ(`<cim:ACLineSegment rdf:ID="_L"><cim:ACLineSegment.x>7</cim:ACLineSegment.x></cim:ACLineSegment>`), "its x is 40 at .*, and 7 at"},
		"cut in a tag":        {add(eq, saved()[eq][:900]), "small_EQ.xml:\\d+: .*cut short"},
		"cut between objects": {replace(eq, "</rdf:RDF>", ""), "cut short"},
		"empty":               {add("more.xml", ""), "more.xml:1: .*cut short"},
		"two files in one":    {add(eq, saved()[eq]+saved()[ssh]), "goes on after the end"},
		"a wrong end tag":     {replace(eq, "</cim:ConformLoad>", "</cim:Load>"), "not well-formed"},
		"a bare ampersand":    {replace(eq, "&amp;", "&"), "small_EQ.xml:\\d+: this is not well-formed"},
		"a stray byte":        {replace(eq, "ö", "\xf6"), "small_EQ.xml:\\d+: a byte here is not UTF-8"},
		"a false encoding":    {replace(eq, "UTF-8", "utf-16"), `declares the encoding "UTF-16"`},
		"a yes":               {replace(ssh, ">true<", ">yes<"), `"yes", but must be true or false`},
		"CIM 14":              {replace(eq, "2013/CIM-schema-cim16", "2009/CIM-schema-cim14"), "its version of CIM is .*cim14"},
		"CIM 14 on an object": {add("old.xml", `<rdf:RDF><cim:Bay xmlns:cim="CIM-schema-cim14#" rdf:ID="_a"/></rdf:RDF>`), "its version of CIM is .*cim14"},
		"differences":         {inEQ(`<dm:DifferenceModel rdf:about="urn:uuid:d"/>`), "export the full model"},
		"nested objects":      {inEQ(`<cim:Bay rdf:ID="_a"><cim:Bay.x><cim:Breaker rdf:ID="_b"/></cim:Bay.x></cim:Bay>`), "inside another"},
		"entities":            {replace(eq, "<rdf:RDF", `<!DOCTYPE a [<!ENTITY b "c">]><rdf:RDF`), "defines entities"},
		"half a zip":          {add("more.zip", saved().Zip()[:500]), "more.zip is not a whole zip"},
		"another archive":     {add("south.7z", ""), "south.7z may hold a part of the model"},
		"a late error's line": {replace(eq, "</rdf:RDF>", strings.Repeat("<cim:Bay rdf:ID=\"_a\"/>\n", 30_000)+"<a"),
			fmt.Sprintf("small_EQ.xml:%d: ", strings.Count(saved()[eq], "\n")+30_001)},

		"deep XML":      {inEQ(`<a rdf:ID="a">` + strings.Repeat("<a>", 7)), "nested 8 deep"},
		"a long value":  {replace(eq, "Bonn", strings.Repeat("n", 1024)), "may have 1024 bytes"},
		"a huge object": {inEQ(strings.Repeat(" ", 5<<20)), "may have 4 MiB"},
		"deep folders":  {add(strings.Repeat("a/", 8)+"b.xml", ""), "nested 8 deep"},
		"deep zips":     {add("1.zip", files{"2.zip": files{"3.zip": files{"4.zip": saved().Zip()}.Zip()}.Zip()}.Zip()), "4.zip: zips may be nested 3 deep"},
		"a bomb":        {add("bomb.zip", claiming(zip.FileHeader{UncompressedSize64: 1 << 30}, 1)), "may unpack to 200 times its size"},
		"a lying size":  {add("bomb.zip", claiming(zip.FileHeader{UncompressedSize64: 1}, 1)), "bomb.zip/0.xml: zip: not a valid zip file"},
		"many entries":  {add("many.zip", claiming(zip.FileHeader{}, 10_001)), "may have 10000 entries"},
		"a long list":   {add("long.zip", claiming(zip.FileHeader{Comment: strings.Repeat("c", 60_000)}, 150)), "list of entries may have 8 MiB"},
		"shared bytes":  {add("twice.zip", overlapping()), "twice.zip is not a whole zip: its entries overlap"},
		"a password":    {add("secret.zip", claiming(zip.FileHeader{Flags: 1}, 1)), "has a password"},
		"Deflate64":     {add("big.zip", claiming(zip.FileHeader{Method: 9}, 1)), "only Deflate is read"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := cgmes.Read([]string{save(t, c.change(saved()))}, cgmes.Options{})
			if !regexp.MustCompile(c.want).MatchString(fmt.Sprint(err)) {
				t.Errorf("got %v, want %s", err, c.want)
			}
		})
	}
}

// overlapping returns a zip of two entries, each of which claims two thirds of its bytes.
func overlapping() string {
	packed := []byte(claiming(zip.FileHeader{}, 2))
	for _, entry := range bytes.Split(packed, []byte("PK\x01\x02"))[1:] {
		binary.LittleEndian.PutUint32(entry[16:], uint32(len(packed)*2/3))
	}
	return string(packed)
}

// claiming returns a zip whose entries have four bytes each, whatever their header says.
func claiming(header zip.FileHeader, entries int) string {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for i := range entries {
		header := header
		header.Name, header.CompressedSize64 = fmt.Sprint(i, ".xml"), 4
		entry, _ := archive.CreateRaw(&header)
		fmt.Fprint(entry, "<a/>")
	}
	archive.Close()
	return packed.String()
}
