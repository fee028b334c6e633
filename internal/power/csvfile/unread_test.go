package csvfile_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/power/csvfile"
	"tieline.dev/tieline/internal/power/grid"
)

type reading struct {
	csvfile.Format
	text, want string
}

// expect takes a want that is no row for the start of an error.
func expect(t *testing.T, cases []reading) {
	t.Helper()
	for _, c := range cases {
		got := read(c.Format, c.text)
		if got != c.want && (c.want == "" || c.want[0] == '[' || !strings.HasPrefix(got, c.want)) {
			t.Errorf("%.80q gives %.200s, want %s", c.text, got, c.want)
		}
	}
}

func TestAnUnreadColumnIsRefusedIfItCouldBeOneThatIsLeftOut(t *testing.T) {
	const head, refusal = "interval,gen,pmin,pmax,running\n", `f:1: the column "running" would not be read: call it status`
	expect(t, []reading{
		{offers, head + "1,2,0,9,0\n1,3,0,9,1\n", refusal},
		{offers, head + "1,2,0,9,\n1,3,0,9,0.0\n", refusal},
		{offers, head + "1,2,0,9,FALSE\n", refusal},
		{offers, head + "1,2,0,9,Out of service\n1,3,0,9,yes\n", refusal},
		{offers, "interval,gen,pmin,pmax,In service?\n1,2,0,9,0\n", `f:1: the column "inservice?"`},
		{offers, head + "1,2,0,9,nein\n", refusal},
		{offers, "interval,gen,pmin,pmax,flag\n1,2,0,9,0\n1,3,0,9,\n1,4,0,9,Yes\n", `f:1: the column "flag"`},
		{offers, "interval,gen,pmin,pmax,mode\n1,2,0,9,Offline\n1,3,0,9,derated\n", `f:1: the column "mode"`},
		{offers, "interval,gen,pmin,pmax,No.,note\n1,2,0,0,7,maintenance\n", "[1 2 0 0 NaN]"},
		{offers, "interval,gen,status,cap\n1,2,1,80 MW\n", `f:1: the column "cap" would not be read: call it pmin`},
		{offers, "interval,gen,pmin,pmax,running,status\n1,2,0,9,0,\n", "[1 2 0 9 NaN]"},
		{offers, "interval,gen,pmin,pmax,zone,note\n1,2,0,9,1,\n1,3,0,9,2,\n", "[1 2 0 9 NaN][1 3 0 9 NaN]"},
		{offers, "interval,gen,pmin,pmax,station\n1,2,0,9,Ohio\n", "[1 2 0 9 NaN]"},
		{offers, "interval,gen,status,note\n1,2,0,Boiler 3 leaks\n", "[1 2 NaN NaN 0]"},
		{offers, "interval,gen,status,note\nend\n", ""},
	})
}

func TestCommentsAndTitlesAreNeverRead(t *testing.T) {
	const head, row, want = "interval,bus,mw\n", "1,7,5\n", "[1 7 5]"
	expect(t, []reading{
		{loads, "site," + head + "Mill," + row + "# Forge,1,2,100\n", want},
		{loads, "site," + head + "Mill," + row + "\"# Forge, east\",1,2,100\n", want},
		{loads, "site," + head + "Mill," + row + "#Forge,1,2,100\n", "f:3: this could be a row or a comment"},
		{loads, "site," + head + "#1," + row, want},
		{loads, "site," + head + "Mill," + row + "#N/A,1,2,3\n", want + "[1 2 3]"},
		{loads, "note," + head + "\"see\n# 4\"," + row, want},
		{loads, head + "# Monday, cold\n#\n # 5\" of snow\n" + row, want},
		{loads, "# Made on March 1, 2027\n# was: site,bus,interval,mw\n" + head + row, want},
		{loads, "Loads, March 1, 2027\n" + head + row, want},
		{loads, "March 1, 2027\nbus,interval,mw\n7,1,5\n", want},
		{loads, "Endicott,1,5\nbus,interval,mw\n", "f:1: this row comes before the header"},
		{offers, "Offers by interval, gen, pmin, pmax\ninterval,gen,pmin,pmax\n1,2,0,9\n", "[1 2 0 9 NaN]"},
		{regions, "# cut on March 1, 2027\nnode;part\n# 4;1\n5;2\n", "[5 2]"},
	})
	if text := head + row + "end\n# by Ann, March 1\n"; read(loads, text) != want || !loads.Ended([]byte(text)) {
		t.Error("a comment may not follow the end")
	}
}

func TestAPointCouldGroupThousandsUnlessCommasPartTheCells(t *testing.T) {
	expect(t, []reading{
		{loads, "interval\tbus\tmw\n1\t7\t850\n1\t8\t1.250\n", "f:3: mw is 1.250, which could mean 1250"},
		{loads, "interval|bus|mw\n1|8|1.250\n", "f:2: mw is 1.250"},
		{loads, "interval\tbus\tmw\n1\t7\t0.5\n1\t8\t1.250\n", "[1 7 0.5][1 8 1.25]"},
	})
}

func TestNoValueInAColumnOfTheUsersOwnHasAFileRefused(t *testing.T) {
	const want = "[1 2 0 9 NaN][1 3 0 9 NaN]"
	for _, column := range []string{
		"note offline wet", "note offline ", "ticket #4711 phone", "ticket #4711 ", "ticket #4711 #4712",
		"approved yes no", "shift 0 1", "code OUT ON", "comment out-of-service running",
	} {
		cells := strings.Split(column, " ")
		expect(t, []reading{
			{offers, fmt.Sprintf("%s,interval,gen,pmin,pmax\n%s,1,2,0,9\n%s,1,3,0,9\n", cells[0], cells[1], cells[2]), want},
			{offers, fmt.Sprintf("interval,gen,pmin,pmax,%s\n1,2,0,9,%s\n1,3,0,9,%s\n", cells[0], cells[1], cells[2]), want},
		})
	}
	expect(t, []reading{
		{offers, "interval,gen,status,ticket,generated_at,admin\n1,2,0,4711,2027-03-01,7\n", "[1 2 NaN NaN 0]"},
		{loads, "row,interval,bus,mw\n1,1,7,5\n#2,1,8,5\n", "f:3: this could be a row or a comment"},
		{loads, "note,interval,bus,mw\n,1,7,5\n#,1,8,5\n", "f:3: this could be a row or a comment"},
	})
}

func TestANameIsFoundOrItsEncodingIsBlamed(t *testing.T) {
	named := loads.Naming((&grid.Names{Buses: grid.NameList{{ID: 3, Name: "MÜHLE"}}}).Directory())
	expect(t, []reading{
		{named, "interval,bus,mw\n1,MÜHLE,5\n", "[1 3 5]"},
		{named, "interval,bus,mw\n1,M\xdcHLE,5\n", "f:2: this line has a byte that is not UTF-8"},
	})
}

func TestARowThatIsTooWideIsRefusedBeforeItIsSplit(t *testing.T) {
	const head = "interval,bus,mw\n"
	commas := strings.Repeat(",", 1<<20)
	for _, c := range []reading{
		{loads, commas + "x\n", "f:1: this row is longer than 64 KiB"},
		{regions, commas + "x\n", "f:1: this row is longer"},
		{loads, head + "1,7,5" + commas + "x", "f:2: this row is longer"},
		{loads, head + "1,7,5" + strings.Repeat(commas[:1000]+"\"\n\"", 1000), "f:2: this row is longer"},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		expect(t, []reading{c})
		c.Ended([]byte(c.text))
		runtime.ReadMemStats(&after)
		if spent := int(after.TotalAlloc - before.TotalAlloc); spent > 20*len(c.text) {
			t.Errorf("%.20q took %d MB", c.text, spent>>20)
		}
	}
}

func TestAStatusColumnIsNotDroppedForOneUnknownValue(t *testing.T) {
	for _, column := range []string{
		"state OUT ON ONREG", "state outage normal", "state Ohio", "stat 0 1 2", "staus 0 1 2", "service aus ein",
		"on 0 1 2", "in 0 1 2", "flag 0 1 n/a", "mode OUT ON ONREG", "mode O/S I/S",
		"unitstate OUT ON", "availability OUT IN", "outage 1 0", "commitment 0 1",
	} {
		cells := strings.Fields(column)
		text := "interval,gen,pmin,pmax," + cells[0] + "\n"
		for i, cell := range cells[1:] {
			text += fmt.Sprintf("1,%d,0,9,%s\n", i+1, cell)
		}
		expect(t, []reading{{offers, text, `f:1: the column "` + cells[0] + `" would not be read: call it status`}})
	}
}
