package pool_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestATimeNamesOneIntervalOrIsRefused(t *testing.T) {
	s := pool.Settings{StartMs: time.Date(2027, 11, 7, 0, 0, 0, 0, time.UTC).UnixMilli(), PeriodMs: 300_000}
	same := func(want string) [3]string { return [3]string{want, want, want} }
	for text, want := range map[string][3]string{ // from, until and during
		"17":                        same("=17"),
		"2027-11-07T00:00:00Z":      {"=1", "no interval ends then", "=1"},
		"2027-11-07T00:05:00.000Z":  {"=2", "=1", "=2"},
		"2027-11-07t00:05:00z":      {"=2", "=1", "=2"},
		"2027-11-07 05:50:00+05:45": {"=2", "=1", "=2"},
		// New York has this hour twice.
		"2027-11-07T01:30:00-04:00": {"=67", "=66", "=67"},
		"2027-11-07T01:30:00-05:00": {"=79", "=78", "=79"},
		"2027-11-07T01:30:00":       same("no offset"),

		"2027-11-07T01:32:00-05:00":   {"give 2027-11-07T01:30:00-05:00 or 2027-11-07T01:35:00-05:00", "not when", "=79"},
		"2027-11-07T00:05:00.000001Z": {"not when", "not when", "=2"},
		"2027-11-06T23:59:59.9999Z":   same("before the pool began, at 2027-11-07T00:00:00Z"),
		"2027-11-07T01:05:00 01:00":   same("%2B"),
		"2027-11-07":                  same("neither"),
		"11/07/2027 01:30":            same("neither"),
		"2027-11-07T24:00:00Z":        same("neither"),
		"-3":                          same("neither"),
		"":                            same("neither"),
	} {
		for i, read := range []func(string) (uint64, error){s.IntervalFrom, s.IntervalUntil, s.IntervalDuring} {
			n, err := read(text)
			if err == nil && fmt.Sprint("=", n) != want[i] || err != nil && !strings.Contains(err.Error(), want[i]) {
				t.Errorf("reading %d of %q gives %d, %v; want %s", i, text, n, err, want[i])
			}
		}
	}
	if n, err := (pool.Settings{}).IntervalDuring("2027-11-07T00:00:00Z"); err == nil || !strings.Contains(err.Error(), "no timetable") {
		t.Errorf("a pool on demand gives %d, %v", n, err)
	}
}
