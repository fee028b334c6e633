package spool_test

import (
	"strings"
	"testing"
)

func TestAStartLeavesALongFileThatItHasAlreadyToTheNextPoll(t *testing.T) {
	f := newFixture(t)
	f.Expect(f.WriteLoads("1,1,11\n"+strings.Repeat("# a comment\n", 100_000)), nil)
	f.PlaceFile("outages.csv", "interval,branch,status\n1,1,0\n")
	f.Restart()
	if data, _ := f.Open(1, false); data.Buses[0].LoadMW != 11 || data.Lines[0].InService {
		t.Fatalf("the bid is %+v", data)
	}
	for _, want := range []bool{true, false} {
		if read, err := f.Look(); read != want || err != nil {
			t.Fatalf("a poll reads the files: %t (%v), want %t", read, err, want)
		}
	}
}
