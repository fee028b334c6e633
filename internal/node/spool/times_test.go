package spool_test

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestARowMayGiveItsIntervalAsATime(t *testing.T) {
	f := inputstest.New(t)
	timetable := pool.Settings{StartMs: time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), PeriodMs: 300_000}
	f.Amend(inputs.Outlook{Present: inputstest.TermsOf(f.Region(), 0), Settings: timetable})
	const rows = "1,1,11\n2027-02-28T19:05:00-05:00,1,12\n2027-03-01 00:10:00+00:00,1,13\n"
	f.Expect(f.WriteLoads(rows), nil)
	for row, says := range map[string]string{
		"2027-03-01T00:15:00,1,14\n":  "no offset",
		"2027-03-01T00:16:00Z,1,14\n": "give 2027-03-01T00:15:00Z or 2027-03-01T00:20:00Z",
		"2027-03-01T00:00:00Z,1,14\n": "given twice",
	} {
		_ = f.WriteLoads(rows + row)
		f.ExpectProblem("loads.csv:5")
		f.ExpectProblem(says)
	}
	for interval := range uint64(3) {
		f.ExpectLoads(interval+1, false, 11+float64(interval), 20)
	}
}
