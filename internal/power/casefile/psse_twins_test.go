package casefile_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/casefile"
)

// twelveRatings names a branch's ratings.
func twelveRatings(prefix string) (fields string) {
	for n := range 12 {
		fields += fmt.Sprint(" ", prefix, "rate", n+1, " ")
	}
	return fields
}

// numbered repeats some fields, with each of the suffixes in place of #.
func numbered(fields string, suffixes ...string) (all string) {
	for _, suffix := range suffixes {
		all += strings.ReplaceAll(fields, "#", suffix)
	}
	return all
}

// twins writes one grid as RAW 35 and as RAWX, with every field of each table that is read. A field that
// is given no value here gets one of its own, a little above 1. A semicolon ends a line of the RAW file.
func twins() (raw, rawx []byte) {
	const owners = " o1 f1 o2 f2 o3 f3 o4 f4 "
	winding := "; windv# nomv# ang#" + twelveRatings("wdg#") + "cod#=3 cont# node# rma# rmi# vma# vmi# ntp# tab#=7 cr# cx# cnxa#"
	line := "rpu xpu bpu name='Coast'" + twelveRatings("") + "gi bi gj bj stat=# met len" + owners
	machine := "ibus=2 machid='G#' pg qg qt qb vs ireg nreg mbase zr zx rt xt gtap stat=# rmpct pt=90 pb baslod" + owners + "wmod wpf"
	converter := "; ibus#=# type#=# mode# dcset#=10# acset# aloss# bloss# minloss#=9000 smax# imax# pwf# maxq# minq# vsreg# nreg# rmpct#"
	bridge := " nb# anmx# anmn# rc# xc# ebas# tr# tap# tmx# tmn# stp# ic# nd# if# it# id# xcap#"
	onAndOff := func(fields string) []string { return []string{numbered(fields, "1"), numbered(fields, "0")} }
	sections, count := map[string]string{"correction": "7, 0.3,1,0.1, 1.9,3,0.2"}, 0
	text := `{"network": {"caseid": {"fields": ["rev"], "data": [35]},
		"bus": {"fields": ["ibus", "name", "baskv", "ide", "area"], "data": [[1, "North", 230, 3, 1], [2, "A/B, C", 115, 2, 2], [3, "", 13.8, 1, 1]]},
		"impcor": {"fields": ["itable", "tap", "refact", "imfact"], "data": [[7, 0.3, 1, 0.1], [7, 1.9, 3, 0.2]]}`
	for _, table := range []struct {
		section, name string
		rows          []string
	}{
		{"load", "load", onAndOff("ibus=2 loadid='L#' stat=# area zone pl ql ip iq yp yq owner scale intrpt dgenp dgenq dgenm=1 loadtype")},
		{"shunt", "fixshunt", onAndOff("ibus=2 shntid='S#' stat=# gl bl")},
		{"gen", "generator", onAndOff(machine)},
		{"branch", "acline", onAndOff("ibus=1 jbus=2 ckt='C#' " + line)},
		{"switch", "sysswd", onAndOff("ibus=1 jbus=3 ckt='@#' xpu" + twelveRatings("") + "stat=# nstat met stype name='Tie'")},
		{"transformer", "transformer", []string{"ibus=1 jbus=2 kbus=3 ckt='T' cw=3 cz=2 cm mag1 mag2 nmet name='Bank' stat=2" + owners +
			"vecgrp zcod=1;" + numbered(" r# x# sbase#", "1_2", "2_3", "3_1") + " vmstar anstar" + numbered(winding, "1", "2", "3")}},
		{"dc", "twotermdc", []string{"name='L' mdc=1 rdc setvl=50 vschd=500 vcmod rcomp delti met dcvmin cccitmx cccacc; ipr=1" +
			numbered(bridge, "r") + "; ipi=2" + numbered(bridge, "i")}},
		{"vsc", "vscdc", onAndOff("name='V#' mdc=# rdc" + owners + numbered(converter, "1", "2"))},
	} {
		var names, rows []string
		for _, row := range table.rows {
			var values []string
			names = nil
			for record := range strings.SplitSeq(row, ";") {
				start := len(values)
				for field := range strings.FieldsSeq(record) {
					name, value, given := strings.Cut(field, "=")
					if count++; !given {
						value = fmt.Sprint(1 + float64(count)/1024)
					}
					names, values = append(names, `"`+name+`"`), append(values, value)
				}
				sections[table.section] += strings.Join(values[start:], ",") + "\n"
			}
			rows = append(rows, "["+strings.ReplaceAll(strings.Join(values, ","), "'", `"`)+"]")
		}
		text += fmt.Sprintf(",\n%q: {\"fields\": [%s], \"data\": [%s]}", table.name, strings.Join(names, ","), strings.Join(rows, ","))
	}
	return rawFile(35, sections), []byte(text + "}}")
}

func TestRawAndRawxGiveOneGridWhenNoFieldHasItsDefault(t *testing.T) {
	raw, rawx := twins()
	for rating := range 12 {
		opts := casefile.RawOptions{Normal: rating + 1, Emergency: 12 - rating}
		want, err := casefile.Parse("case.raw", raw, opts)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := casefile.Parse("case.rawx", rawx, opts); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v and\n%+v, want\n%+v", err, got, want)
		}
	}
}

func TestARawxFieldUnderAnotherNameIsNotDropped(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"rate1"`, `"ratea"`, `8: the table acline has the unknown field "ratea"`},
		{`"ckt", "stat"`, `"ckt", "status"`, `9: the table sysswd has the unknown field "status"`},
		{`["jbus"]`, `["j"]`, `18: the table facts has the unknown field "j"`},
		{`"gl"], "data"`, `"gl"], "rows"`, `6: "/network/fixshunt/rows" is not as RAWX has it`},
		{`"imfact"], "data": [[7, 0.9, 1, 0], [7, 1.1, 3, 0]]`, `"imfact", "by"], "data": [[7, 0.9, 1, 0, 1], [7, 1.1, 3, 0, 1]]`, "<nil>"},
		{`"Coast line", 0`, `"Coast line", 0.0`, "<nil>"},
	} {
		_, err := casefile.ParseRawx("case.rawx", []byte(strings.Replace(rawxFile, c.old, c.new, 1)), casefile.RawOptions{})
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("with %s: got %v, want %s", c.new, err, c.want)
		}
	}
}

func TestATransformerLosesAsMuchHoweverItsRatiosAreStated(t *testing.T) {
	read := func(lines string) (resistance, mwPerRad float64) {
		b := branchCalled(t, parseRaw(t, 33, map[string]string{"transformer": "1,2,0,'1'\n" + lines}), "1-2-1")
		return b.Resistance, b.MWPerRad
	}
	r, b := read("0.02,0.1\n1.1\n1.1")
	if wantR, wantB := read("0.0242,0.121\n1\n1"); !near(r, wantR) || !near(b, wantB) {
		t.Errorf("got %g and %g, want %g and %g", r, b, wantR, wantB)
	}
}

func TestAWholeRecordOfWholeNumbersHasNoDecimalComma(t *testing.T) {
	const head = "1,3,0,'1',1,1,1,0,0,2,'T',1,1,1,0,1,0,1,0,1,''\n"
	const winding33, winding35 = "1,0,0,80,0,0,0,0,1.1,0.9,1.1,0.9,33,0,0,0,0\n", "1,0,0,80,0,0,0,0,0,0,0,0,0,0,0,0,0,0,1.1,0.9,1.1,0.9,33,0,0,0,0\n"
	for _, c := range []struct {
		version          int
		section, records string
		whole            bool
	}{
		{33, "transformer", head + "0,0.1,100\n" + winding33 + "1,0", true},
		{35, "transformer", head + "0,0.1,100\n" + winding35 + "1,0", true},
		{34, "load", "2,'1',1,1,1,50,5,0,0,0,0,1,1,0,0,0,0", true},
		{34, "load", "2,'1',1,1,1,50,5,0,0,0,0,1,1,0,0,0,0\n3,'1',1,1,1,50,5,5,0,0,0,0,1,1,0,0,0,0", false},
		{33, "transformer", head + "0,0,1,100\n" + winding33 + "1,0", false},
		{33, "transformer", head + "0,0.1,100\n" + winding33 + "1,05,0", false},
		{33, "transformer", head + "0,0,1\n1\n1,05", false},
	} {
		file := rawFile(c.version, map[string]string{c.section: strings.ReplaceAll(c.records, ",", "·")})
		_, err := casefile.ParseRaw("case.raw", file, casefile.RawOptions{})
		if c.whole && err != nil || !c.whole && !strings.Contains(fmt.Sprint(err), "decimal comma") {
			t.Errorf("%q: %v", c.records, err)
		}
	}
}

func TestAStrayByteIsNamedByItsLineAndGarblesNoName(t *testing.T) {
	text := rawFile(33, map[string]string{"bus": "4,'MÜHLE'"})
	c, err := casefile.Parse("case.raw", append([]byte("\ufeff"), text...), casefile.RawOptions{})
	if err != nil || c.Names.Buses.Of(4) != "MÜHLE" {
		t.Errorf("got %+v and %v", c, err)
	}
	_, err = casefile.Parse("case.raw", bytes.Replace(text, []byte("title"), []byte("PSS\xaeE"), 1), casefile.RawOptions{})
	if !strings.HasPrefix(fmt.Sprint(err), "case.raw:2: this line has a byte that is not UTF-8") {
		t.Error(err)
	}
}

func TestASectionThatIsLeftOutIsNamed(t *testing.T) {
	whole := string(rehearsalRaw(t))
	for _, section := range []string{"LOAD", "FIXED SHUNT", "GENERATOR", "BRANCH"} {
		end := strings.Index(whole, "END OF "+section+" DATA")
		previous := strings.LastIndex(whole[:end], "END OF")
		afterLine := func(at int) int { return at + strings.Index(whole[at:], "\n") + 1 }
		_, err := casefile.ParseRaw("f", []byte(whole[:afterLine(previous)]+whole[afterLine(end):]), casefile.RawOptions{})
		if !strings.Contains(fmt.Sprint(err), "lack its "+strings.ToLower(section)+" data") {
			t.Errorf("%s: %v", section, err)
		}
	}
}

func TestARecordThatIsTooWideIsRefused(t *testing.T) {
	wide := strings.Repeat(",0", 1<<16)
	for file, data := range map[string]string{
		"case.raw":  string(rawFile(33, map[string]string{"switched": "1" + wide})),
		"case.rawx": strings.Replace(rawxFile, "[[1]]", "[[1"+wide+"]]", 1),
	} {
		if _, err := casefile.Parse(file, []byte(data), casefile.RawOptions{}); !strings.Contains(fmt.Sprint(err), "far more than any") {
			t.Errorf("%s: %v", file, err)
		}
	}
}
