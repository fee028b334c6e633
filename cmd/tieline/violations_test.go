package main

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAHeldExchangeIsShownApartUnderItsRegionsHarmlessName(t *testing.T) {
	p := pooltest.New(4, 2, func(m *pool.Member) { m.Name = "North\x1b[2J" })
	own := dispatch.Violation{Kind: dispatch.Shortage, Bus: 2, MW: 7, Price: 5000, Region: 2}
	held := own
	held.MW, held.Held = 1.5, true
	got := (&marketLimits{Violations: []dispatch.Violation{own, held}}).lines(p.Pool.Current())
	want := []labelled{
		{"SHORTAGE", "region 2 “North\ufffd[2J”: 1.5 MW of its held exchange gave way at bus 2, at $5000.00/MWh"},
		{"SHORTAGE", "region 2 “North\ufffd[2J”: 7 MW at bus 2, at $5000.00/MWh"},
		{"penalty", "$42500.00/h"},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
