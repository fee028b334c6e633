package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/statement"
)

func TestReservesAndLostUnitsAreReadSettledAndRerunInARealPool(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	d := newTradingDay(t, synth.Options{Reserves: true, Towers: 20, LostUnits: 10})
	var outcomes []*client.Outcome
	for n := 1; n <= 5; n++ {
		if n == 4 {
			d.Kill(pool.Agent(2))
		}
		if n == 5 {
			d.check(d.Start(pool.Agent(2)))
			d.check(d.AwaitReady(d.ctx, pool.Agent(2)))
		}
		o, _ := d.play(n)
		outcomes = append(outcomes, o)
	}
	last := outcomes[4].Reserves
	region, owed := last.Awards[0].Region, 0.0
	for _, o := range outcomes {
		owed += o.Reserves.SettlementsPerH[region] / 12
	}
	told, err := d.Operator(region).Dispatch(d.ctx)
	d.check(err)
	excerpts, err := d.reader.Excerpts(d.ctx, region, 5, 5)
	d.check(err)
	own := slices.DeleteFunc(slices.Clone(last.Awards), func(a client.Award) bool { return a.Region != region })
	if !slices.Equal(excerpts[0].Reserves.Awards, own) || client.Award(told.InForce.Awards[0]) != own[0] {
		t.Fatalf("the awards are %v, but %v in an excerpt and %v at the agent", own, excerpts[0].Reserves.Awards, told.InForce.Awards)
	}
	if told.InForce.ReserveSettlementPerH != last.SettlementsPerH[region] {
		t.Errorf("the agent says that it owes %v", told.InForce.ReserveSettlementPerH)
	}

	account := d.statement(append(d.urls(), "--region", fmt.Sprint(region))...).Regions[0]
	total := account.Totals[slices.IndexFunc(account.Totals, func(x statement.Total) bool { return x.Kind == statement.Reserve })]
	if math.Abs(owed) < 1 || math.Abs(statement.Float(total.Dollars)-owed) > 0.1 {
		t.Errorf("the statement has %v for reserve, and the dispatches %v", total.Dollars, owed)
	}
	a, o, q := last.Awards[0], last.Obligations[0], last.Requirements[0]
	for table, row := range map[string]string{
		"reserves":     fmt.Sprintf(",%d,%d,%v,%v,%d,5,", a.Gen, a.Product, a.MW, a.Price, a.Region),
		"obligations":  fmt.Sprintf(",0,1,%v,1,5,", o.MW),
		"requirements": fmt.Sprintf(",0,1,%v,%v,0,%v,%v,,5,", q.RequiredMW, q.MW, q.ShortMW, q.ShadowPrice),
	} {
		if out := d.run(append([]string{"export", table, "--pool", d.Dir}, d.urls()...)...); !strings.Contains(out, row) {
			t.Errorf("%s lacks %s:\n%s", table, row, out)
		}
	}
	for _, o := range outcomes[2:] {
		d.run(d.solve(d.exports(o), d.urls()...)...)
	}
}

func TestARunningPoolTakesAndDropsALostUnitByAmendment(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	d := newTradingDay(t, synth.Options{})
	for i, file := range []string{"", d.write("unit.json", `[{"name": "first unit", "gens": [1]}]`), "", "none"} {
		if file != "" {
			d.files = t.TempDir()
			d.amend("--named-contingencies", file, "--first-interval", fmt.Sprint(i+1))
		}
		o, _ := d.play(i + 1)
		if priced := o.Generators[0].LMP != nil; priced != (i == 1 || i == 2) || len(o.Absent) > 0 {
			t.Errorf("in interval %d, the unit has its own price: %v, and %v are absent", i+1, priced, o.Absent)
		}
	}
}
