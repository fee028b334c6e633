package pool_test

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

func TestClockIgnoresLeapsAndTakesCorrections(t *testing.T) {
	const day, period = 24 * time.Hour, 5 * time.Minute
	start := time.UnixMilli(1_800_000_000_000)
	settings := pool.Settings{StartMs: start.UnixMilli(), PeriodMs: period.Milliseconds(), DeadlineMs: 60_000}
	type reading struct {
		at, wrongBy time.Duration // the true time since the pool began, and the system clock's error
		committed   uint64
		wantWrongBy time.Duration
	}
	for name, readings := range map[string][]reading{
		"a leap forward, until it has lasted a tenth of its length": {
			{0, 0, 0, 0}, {time.Second, day, 0, 0}, {2 * time.Second, day, 1, 0}, {day / 10, day, 29, 0}, {day/10 + time.Second, day, 29, day},
		},
		"a leap of twenty years that lasts for one": {
			{0, 0, 0, 0}, {time.Second, 7300 * day, 1, 0}, {365 * day, 7300 * day, 1, 0},
		},
		"short leaps do not add up": {
			{0, 0, 0, 0}, {time.Second, time.Hour, 1, 0}, {period, 0, 2, 0}, {2 * period, time.Hour, 3, 0}, {3 * period, time.Hour, 4, 0},
		},
		"a leap is dated from its first reading, and not from the one before": {
			{0, 0, 0, 0}, {time.Second, 0, 1, 0}, {2 * period, time.Hour, 1, 0},
		},
		"a small leap does not vouch for a large one": {
			{0, 0, 0, 0}, {time.Second, time.Hour, 1, 0}, {2 * period, day, 3, 0},
		},
		"nor does a millisecond, though the process is then stopped for long": {
			{0, 0, 0, 0}, {time.Second, time.Millisecond, 0, 0}, {2 * period, time.Hour, 0, 0},
		},
		"a leap back costs only its own time": {
			{0, 0, 0, 0}, {time.Second, -day, 1, -day}, {2 * period, 0, 1, 0},
		},
		"a step within the period is taken between intervals": {
			{0, 0, 0, 0}, {time.Second, 100 * time.Second, 0, 0}, {2 * time.Second, 100 * time.Second, 1, 100 * time.Second},
		},
		"a start after an outage": {
			{day, 0, 3, 0},
		},
		"a start that was ahead, and a leap after its correction": {
			{0, day, 0, day}, {time.Second, 0, 0, 0}, {2 * time.Second, 0, 1, 0}, {3 * time.Second, time.Hour, 1, 58 * time.Second},
		},
		"a start that was behind, mended between intervals": {
			{0, -day, 0, -day}, {6 * time.Second, -day, 1, -day}, {period, 0, 1, 0},
		},
		"a start that was behind, mended while the pool is stalled": {
			{0, -day, 1, -day}, {time.Hour, 0, 1, 0},
		},
		"a start that was behind, mended while the next interval is open": {
			{period, -time.Minute, 1, -time.Minute}, {period + time.Second, 0, 1, 0},
		},
		"the same step, once an outcome has borne the reckoning out": {
			{0, 0, 0, 0}, {time.Second, 0, 1, 0}, {period - time.Minute, time.Minute, 1, 0},
		},
		"a step back just as an outcome comes": {
			{0, 0, 0, 0}, {4 * time.Second, -2 * time.Second, 1, -2 * time.Second}, {period, 0, 1, 0},
		},
	} {
		var clock pool.Clock
		for _, r := range readings {
			truth := start.Add(r.at)
			if got := clock.Now(truth.Add(r.wrongBy), r.at+time.Hour, settings, r.committed).Sub(truth); got != r.wantWrongBy {
				t.Errorf("%s: at %v the clock is wrong by %v, not %v", name, r.at, got, r.wantWrongBy)
			}
		}
	}
}

func TestAnAgentFollowsTheReplicasOnlyUntilAnOutcomeHasBorneOutItsClock(t *testing.T) {
	start := time.UnixMilli(1767225600000)
	settings := pool.Settings{StartMs: start.UnixMilli(), PeriodMs: 300_000, DeadlineMs: 60_000}
	for committed, want := range []time.Duration{time.Hour, time.Second} {
		var clock pool.Clock
		clock.Now(start, 0, settings, 0)
		clock.Now(start.Add(time.Second), time.Second, settings, uint64(committed))
		system := start.Add(2 * time.Hour)
		clock.Told(start.Add(time.Hour), system, time.Second)
		if got := clock.Now(system, time.Second, settings, uint64(committed)).Sub(start); got != want {
			t.Errorf("with %d outcomes the clock shows %v, not %v", committed, got, want)
		}
	}
}
