package csvfile_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode/utf16"

	"tieline.dev/tieline/internal/lab/fieldfuzz"
	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

var (
	names   = (&grid.Names{Buses: grid.NameList{{ID: 7, Name: "Endicott"}, {ID: 8, Name: "End"}}}).Directory()
	loads   = csvfile.Format{Name: "f", Header: "interval,bus,mw", Whole: 2}.Naming(names)
	offers  = csvfile.Format{Name: "f", Header: "interval,gen,pmin,pmax,status", Whole: 2, Sparse: true, Optional: true}
	regions = csvfile.Format{Name: "f", Header: "bus,region", Whole: 2, AnyHeader: true}
)

// read returns a file's rows, or its error.
func read(f csvfile.Format, text string) (rows string) {
	err := f.Parse("f", []byte(text), func(row []float64) error {
		rows += fmt.Sprint(row)
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return rows
}

func wide(text string) string {
	data := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(text)) {
		data = append(data, byte(unit), byte(unit>>8))
	}
	return string(data)
}

const clean = "interval,bus,mw\n1,7,50.5\n2,8,-3\nend\n"

var savedForms = []string{
	clean, "\ufeff" + clean, wide(clean), strings.TrimSpace(clean),
	strings.ReplaceAll(clean, "\n", "\r"), strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", ",,\n"),
	strings.ReplaceAll(clean, ",", ";"), wide(strings.ReplaceAll(clean, ",", "\t")), strings.ReplaceAll(clean, ",", " | "),
	"interval,bus,mw\n1,7,50.5,\n,,\n2,8,-3,\nEND,,\n,,\n,,\n",
	"sep=;\ninterval;bus;mw\n1;7;50,5\n2;8;\u22123\nend;;\n",
	"Loads by bus, 8 January\n\n\"Interval\",\"Bus\",\"MW\"\n# a comment\n\"1\",\"7\",\"50,5\"\n2,8,-3\n\"end\"\n",
	"bus,note,mw,interval\nEndicott,\"end\nend\nof it\",50.5,1\nEnd,,-3,2\nend\n",
	"interval,bus,mw,by\n1,7,50.5,Ann\n2,8,-3,Ann\nend,,,Ann\n",
	",interval,bus,mw\n0,1,7,50.5\n1,2,8,-3\n,end\n",
}

func TestAFileIsReadAsASpreadsheetSavesIt(t *testing.T) {
	for _, text := range savedForms {
		if got := read(loads, text); got != "[1 7 50.5][2 8 -3]" || !loads.Ended([]byte(text)) || loads.CheckWhole([]byte(text)) != nil {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

func TestNoFileThatIsCutShortPassesForAWholeOne(t *testing.T) {
	for _, text := range savedForms {
		for n := range len(text) {
			got := read(loads, text[:n])
			if loads.Ended([]byte(text[:n])) && got != read(loads, text) && !strings.HasPrefix(got, "f:") {
				t.Errorf("%q has ended, with %s", text[:n], got)
			}
			if loads.CheckWhole([]byte(text[:n])) == nil && !strings.HasPrefix(read(loads, text), got) && !strings.HasPrefix(got, "f:") {
				t.Errorf("%q has whole rows, which are %s", text[:n], got)
			}
		}
	}
}

func TestWhatCouldBeReadInTwoWaysIsNamed(t *testing.T) {
	for _, c := range []struct {
		csvfile.Format
		text, want string
	}{
		{loads, "interval,bus,mw\n1,7,50,5", `f:2: value 4, "5", is under no heading`},
		{loads, "interval,bus,mw,\n1,7,50,5", `f:2: value 4, "5", is under no heading`},
		{loads, "interval,bus,mw,note\n1,7,50,5,", "f:2: this line has 5 values, but the header has 4, so 50,5 may have a decimal comma"},
		{loads, "interval,bus,mw,note\n1,7,50", "f:2: this line has 3 values"},
		{loads, "interval;bus;mw\n1;7;1,234", "f:2: mw is 1,234, which could mean 1234"},
		{loads, "interval;bus;mw\n1;7;1.234", "f:2: mw is 1.234, which could mean 1234"},
		{loads, "interval;bus;mw\n1;7;1.234\n2;7;1,5", "f:2: mw is 1.234"},
		{loads, "interval;bus;mw\n1;7;1,234\n2;7;1,5", "[1 7 1.234][2 7 1.5]"},
		{loads, "interval;bus;mw\n1;7;1.234\n2;7;1.5", "[1 7 1.234][2 7 1.5]"},
		{loads, "interval;bus;mw\n1;7;1.234,5", "[1 7 1234.5]"},
		{loads, "interval,bus,mw\n1,7,\"1,234.5\"\n2,7,1.234", "[1 7 1234.5][2 7 1.234]"},
		{loads, "interval,bus,mw\n1,7,\"1,234\"\n2,7,1.5", "f:2: mw is 1,234"},
		{loads, "interval,bus,mw\n1,7,\"1,2.5\"", `f:2: mw is "1,2.5"`},
		{loads, "interval,bus,mw\n#N/A,,", `f:2: interval is "#N/A"`},
		{loads, "1,7,5\ninterval,bus,mw\n", "f:1: this row comes before the header"},
		{loads, "1,7,5\n", "f:1: the file must begin with the header"},
		{loads, "interval,bus,mw,MW\n", "f:1: the header has mw twice"},
		{loads, "Title\ninterval,bus,kw\n", "f:2: the header lacks the column mw"},
		{loads, "PK\x03\x04\x00", "f:1: this is not plain text"},
		{loads, ",,\r\n,,\r\n", "f is empty"},
		{loads, "interval,bus,mw\nend\n1,7,5", `f:3: nothing may follow`},
		{loads, "interval,bus,mw\n1,7,5\n1,endicott,5", "f:3: bus 7 is given twice, here and on line 2"},
		{offers, "interval;gen;pmin;pmax\n1;2;1.200;x", "f:2: pmin is 1.200, which could mean 1200"},
		{offers, "interval,gen,pmin,pmax,status\n1,2,0,50,1,", "f:2: this line has 6 values"},
		{offers, "interval\tgen\tpmin\tpmax\tstatus\n1\t2\t\t\t0", "[1 2 NaN NaN 0]"},
		{offers, "gen,interval,status\n2,1,0", "[1 2 NaN NaN 0]"},
		{offers, "interval,gen,P min,P_max,station\n1,2,0,9,Dam", "[1 2 0 9 NaN]"},
		{offers, "interval,gen,pmin,pmax,stauts\n1,2,0,9,0", `f:1: the column "stauts" would not be read: call it status`},
		{offers, "interval,gen,pmin,pmax,GEN_STATUS\n", `f:1: the column "genstatus" would not be read`},
		{offers, "interval,gen,pmin,pmax,in service\n1,2,0,9,0", `f:1: the column "inservice" would not be read`},
		{offers, "interval,gen,low,high,status\n1,2,0,9,1", `f:1: the column "low" would not be read: call it pmin`},
		{offers, "interval,gen\n", "f:1: the header lacks the column pmin"},
		{regions, "5;2\n", "[5 2]"},
		{regions, "node,part\n5,2\n", "[5 2]"},
		{regions, "region,bus\n2,5\n", "[5 2]"},
		{regions, "area,bus\n2,5\n", "f:1: bus is not column 1"},
	} {
		if got := read(c.Format, c.text); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q gives %s, want %s", c.text, got, c.want)
		}
	}
}

func TestWordsAreTurnedToNumbersBeforeRowsAreCompared(t *testing.T) {
	timed := csvfile.WithWords(loads, "interval", func(text string) (uint64, error) {
		if text != "noon" {
			return 0, errors.New("no such time")
		}
		return 144, nil
	})
	for rows, want := range map[string]string{"noon,7,1": "[144 7 1]", "noon,7,1\n144,7,2": "f:3: bus 7 is given twice", "dusk,7,1": "f:2: no such time"} {
		if got := read(timed, "interval,bus,mw\n"+rows); !strings.HasPrefix(got, want) {
			t.Errorf("%q gives %s, want %s", rows, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range append(savedForms, "interval,gen,pmin,pmax,status\n1,2,0,50,1,", "5;2\n") {
		f.Add(text)
	}
	f.Fuzz(expectRowsOrError)
}

var rowsOrError = regexp.MustCompile(`^(\[|$|f:[1-9]\d*: |f is empty)`)

func expectRowsOrError(t *testing.T, text string) {
	for _, format := range []csvfile.Format{loads, offers, regions} {
		if got := read(format, text); !rowsOrError.MatchString(got) {
			t.Errorf("the error has no place: %s", got)
		}
		_ = format.CheckWhole([]byte(text))
	}
}

func FuzzFields(f *testing.F) {
	samples := append([]string{"note,interval,gen,pmin,pmax\n# a, b\nDam,1,2,0,50.5\n,2,2,,\nend\n", "5;2\n6;1\n"}, savedForms...)
	fieldfuzz.Run(f, 200, func(t *testing.T, rng *rand.Rand) {
		expectRowsOrError(t, fieldfuzz.Text(rng, samples[rng.IntN(len(samples))]))
	})
}
