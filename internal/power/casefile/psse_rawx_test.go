package casefile_test

import (
	"reflect"
	"strings"
	"testing"
	"unicode/utf16"

	"tieline.dev/tieline/internal/power/casefile"
)

const rawxFile = `{"general": {}, "network": {
"caseid": {"fields": ["rev"], "data": [35]},
"bus": {"fields": ["name", "ibus", "baskv", "ide", "area"], "data": [["North", 1, 230, 3, 1], ["A/B, C", 2, 115, 2, 2], [null, 3, 13.8, null, null]]},
"load": {"fields": ["ibus", "loadid", "pl", "dgenp", "dgenm"], "data": [[2, "1", 50, 5, 1],
	[2, "2", 7, 0, 0]]},
"fixshunt": {"fields": ["ibus", "gl"], "data": [[1, 1.5]]},
"generator": {"fields": ["ibus", "machid", "pb", "pt"], "data": [[2, "1", 0, 80]]},
"acline": {"fields": ["ibus", "jbus", "xpu", "rate1", "rate3", "gj", "name", "bp"], "data": [[1, 2, 0.1, 100, 120, 0.01, "Coast line", 0]]},
"sysswd": {"fields": ["ibus", "jbus", "ckt", "stat"], "data": [[1, 3, "@1", 0]]},
"transformer": {"fields": ["ibus", "jbus", "kbus", "name", "x1_2", "x2_3", "x3_1", "windv1", "ang1", "wdg1rate1", "tab1", "windv2"],
	"data": [[2, 3, 0, "T2", 0.1, null, null, 1.05, 3, 100, 7, 0.96], [1, 2, 3, "T3", 0.1, 0.2, 0.35, 1, 0, 0, 0, 1]]},
"impcor": {"fields": ["itable", "tap", "refact", "imfact"], "data": [[7, 0.9, 1, 0], [7, 1.1, 3, 0]]},
"twotermdc": {"fields": ["name", "mdc", "rdc", "setvl", "vschd", "ipr", "ipi"], "data": [["L", 1, 10, 510, 500, 1, 2]]},
"vscdc": {"fields": ["name", "rdc", "ibus1", "type1", "dcset1", "ibus2", "type2", "dcset2", "aloss2"], "data": [["V", 10, 1, 1, 300, 3, 2, 288, 500]]},
"subnode": {"fields": ["isub", "inode", "ibus"], "data": [[7, 1, 2], [7, 2, 2]]},
"subswd": {"fields": ["isub", "inode", "jnode", "stat"], "data": [[7, 1, 2, 0]]},
"subterm": {"fields": ["isub", "inode", "type", "eqid", "ibus", "jbus"], "data": [[7, 1, "B", "1", 2, 1], [7, 2, "L", "2", 2, 0]]},
"facts": {"fields": ["jbus"], "data": [[0]]},
"zone": {"fields": ["izone"], "data": [[1]]}
}}`

func TestRawxGivesTheGridOfItsRawTwin(t *testing.T) {
	want := parseRaw(t, 35, map[string]string{
		"load": "2,'1',1,,,50,,,,,,,,,5,0,1\n2,'2',1,,,7", "shunt": "1,'1',1,1.5", "gen": "2,'1',<G>,1,,80,0",
		"branch": "1,2,'1',0,0.1,0,<N><R>,,,0.01", "switch": "1,3,'@1',,,,,,,,,,,,,,0", "correction": "7, 0.9,1,0, 1.1,3,0",
		"transformer": "2,3,0,'1',,,,,,,'T2'\n0,0.1\n1.05,,3,100,,,,,,,,,,,,0,<W>,7\n0.96\n1,2,3,'1',,,,,,,'T3'\n0,0.1,,0,0.2,,0,0.35\n1\n1\n1",
		"dc":          "'L',1,10,510,500\n1\n2", "vsc": "'V',1,10\n1,1,1,300\n3,2,1,288,1,500",
		"substation": "7,'S'\n1,'',2\n2,'',2\n0\n1,2,'1','',2,0\n0\n2,1,'B',1,'1'\n2,2,'L','2'\n0",
	})
	if got, err := casefile.Parse("Case.RAWX", []byte(rawxFile), casefile.RawOptions{}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v and\n%+v, want\n%+v", err, got, want)
	}
}

func TestBadRawxFilesNameTheirLine(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"[35]", "[36]", "2: this is PSS/E RAWX 36"},
		{`"2", 7,`, `"2", "7",`, `5: the field "pl" is "7"`},
		{`"2", 7,`, `"2", 7,5,`, "5: this row has 6 values"},
		{`"2", 7,`, `"2", [7],`, "a value must be a number"},
		{`"pb", "pt"`, `"pt", "pt"`, `7: the table generator has the field "pt" twice`},
		{`"xpu", "rate1"`, `"xpu", "xpu", "rate1"`, `8: the table acline has the field "xpu" twice`},
		{`"fixshunt"`, `"fixshunts"`, `6: the table "fixshunts" is unknown`},
		{`"fixshunt"`, `"load"`, "6: this is not the JSON of a whole RAWX file: duplicate"},
		{`"Coast line", 0`, `"Coast line", 1`, "8: bp is set"},
		{"[[0]]", "[[2]]", "18: the case has a facts table"},
		{"\n}}", "", "19: this is not the JSON of a whole RAWX file"},
		{`"network"`, `"net"`, "1: this is not RAWX"},
	} {
		_, err := casefile.ParseRawx("case.rawx", []byte(strings.Replace(rawxFile, c.old, c.new, 1)), casefile.RawOptions{})
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzParseRawx(f *testing.F) {
	f.Add([]byte(rawxFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := casefile.ParseRawx("case.raw", data, casefile.RawOptions{}); err == nil {
			checkRegions(t, c)
		} else if !rawErrorPlace.MatchString(err.Error()) {
			t.Fatalf("the error has no place: %v", err)
		}
	})
}

func TestANameIsReadHoweverItIsQuoted(t *testing.T) {
	for written, want := range map[string]string{
		`'O''Hare'`: "O'Hare", `'O'Hare'`: "O'Hare", `"O'Hare"`: "O'Hare", `'26' pole '`: "26' pole", `'1'' drop'`: "1' drop", `'Pier 5''`: "Pier 5'",
		`'Pier 5'''`: "Pier 5'", `'Dan's o'er'`: "Dan's o'er", `'"A"'`: `"A"`, `Bare`: "Bare", `''`: "", `'O'Hare/North'`: "O'Hare/North",
	} {
		for _, record := range []string{"4," + written + ",230,1,7 / it's", "4 " + written + " 230 1 7"} {
			if strings.Contains(record, " 230 ") && (want == "26' pole" || want == "Pier 5'") {
				continue // with no comma, nothing shows where these end
			}
			if c := parseRaw(t, 33, map[string]string{"bus": record}); c.Names.Buses.Of(4) != want || c.Buses[3].Area != 7 {
				t.Errorf("%s is called %q: %+v", record, c.Names.Buses.Of(4), c.Buses[3])
			}
		}
	}
}

func TestACaseIsReadInUTF16AndWithAnyLineEnds(t *testing.T) {
	text, wide := string(rehearsalRaw(t)), []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(text)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	want, _ := casefile.ParseRaw("case.raw", []byte(text), casefile.RawOptions{})
	for _, data := range [][]byte{wide, []byte(strings.ReplaceAll(text, "\n", "\r"))} {
		if got, err := casefile.Parse("case.raw", data, casefile.RawOptions{}); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.20q: %v", data, err)
		}
	}
}

func TestAFormatThatIsNotReadIsRefusedByName(t *testing.T) {
	for file, want := range map[string]string{"a.SAV": "saved case", "a.epc": "PSLF", "a.uct": "UCTE", "a.json": "pandapower"} {
		if _, err := casefile.Parse(file, []byte("{}"), casefile.RawOptions{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", file, err)
		}
	}
}
