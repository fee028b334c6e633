package spool_test

import "testing"

func TestASpreadsheetsFileIsBidOnlyIfItIsWhole(t *testing.T) {
	const rows = "MW;note;Interval;Bus\r11,5;;1;1\r12;hot;1;2\r"
	f := newFixture(t)
	f.Expect(f.WriteFile("loads.csv", rows+";;end"), nil)
	next := "MW;note;Interval;Bus\r13;;2;1\r;end of the day;2;2"
	for _, cut := range []int{len(next), len(next) - len(" of the day;2;2"), len(next) - len(";end of the day;2;2")} {
		if f.WriteFile("loads.csv", next[:cut]) == nil {
			t.Errorf("%q is taken", next[:cut])
		}
	}
	f.ExpectLoads(1, false, 11.5, 12)
}
