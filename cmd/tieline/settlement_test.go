package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/live"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/offline/rerun"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/statement"
)

// A tradingDay is a pool of real processes, with ramps and N-1, whose operators use the commands.
type tradingDay struct {
	*live.Pool
	t      *testing.T
	ctx    context.Context
	day    *workload.Workload
	reader *client.Client
	files  string
}

func (d *tradingDay) check(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func newTradingDay(t *testing.T, extras synth.Options) *tradingDay {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	d := &tradingDay{t: t, ctx: ctx, files: t.TempDir()}
	binary, err := exec.LookPath("tieline") // see TestMain
	d.check(err)
	extras.Buses, extras.Regions, extras.Intervals, extras.Seed, extras.Market = 200, 5, 5, 1, true
	d.day, err = synth.Generate(extras)
	d.check(err)
	d.Pool = live.New(live.Options{Binary: binary, Dir: t.TempDir(), Regions: d.day.Base(), Replicas: 3, AgentsPerProcess: 1,
		Settings: pool.Settings{DeadlineMs: 60_000, PatienceMs: 2000, MaxAbsent: 1, Market: d.day.Market}})
	t.Cleanup(d.Close)
	d.check(d.Launch(ctx))
	file, err := os.ReadFile(poolFileAt(d.Dir))
	d.check(err)
	var urls []string
	for id := 1; id <= 3; id++ {
		party, err := folder.OpenConfig(folder.Dir(d.Dir, pool.Replica(id)))
		d.check(err)
		urls = append(urls, "http://"+party.Config.API)
	}
	d.reader, err = client.New(client.Config{Pool: file, URLs: urls})
	d.check(err)
	return d
}

func (d *tradingDay) try(args ...string) (string, error) {
	var out bytes.Buffer
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(new(bytes.Buffer))
	err := root.ExecuteContext(d.ctx)
	return out.String(), err
}

func (d *tradingDay) run(args ...string) string {
	d.t.Helper()
	out, err := d.try(args...)
	if err != nil {
		d.t.Fatalf("%v: %v\n%s", args, err, out)
	}
	return out
}

func (d *tradingDay) fails(want string, args ...string) {
	d.t.Helper()
	if out, err := d.try(args...); err == nil || !strings.Contains(out+err.Error(), want) {
		d.t.Errorf("%v: got %v, want %q\n%s", args, err, want, out)
	}
}

func (d *tradingDay) write(name, text string) string {
	d.check(os.WriteFile(filepath.Join(d.files, name), []byte(text), 0o600))
	return filepath.Join(d.files, name)
}

func (d *tradingDay) agent(region int) string { return folder.Dir(d.Dir, pool.Agent(region)) }

func (d *tradingDay) logged(region int, text string) bool {
	log, err := os.ReadFile(filepath.Join(d.Dir, "logs", pool.Agent(region).String()+".log"))
	d.check(err)
	return strings.Contains(string(log), text)
}

// play feeds every running agent, and returns the file of the dispatch.
func (d *tradingDay) play(n int) (*client.Outcome, string) {
	fed := make(chan error)
	running := slices.DeleteFunc(d.day.Regions(n), func(r *grid.Region) bool { return d.Process(pool.Agent(r.ID)) == nil })
	for _, r := range running {
		go func() {
			err := d.Operator(r.ID).PutInputs(d.ctx, uint64(n), r.Restated())
			for ; err != nil && d.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				err = d.Operator(r.ID).PutInputs(d.ctx, uint64(n), r.Restated())
			}
			fed <- err
		}()
	}
	for range running {
		d.check(<-fed)
	}
	o, err := d.reader.Await(d.ctx, uint64(n))
	d.check(err)
	if !o.Saved {
		d.t.Fatalf("interval %d: %s", n, o.Reason)
	}
	d.awaitEverywhere(n, running)
	return o, d.write(fmt.Sprint("dispatch-", n), string(o.Raw))
}

// awaitEverywhere waits until each replica and agent has an interval. A client has it as soon as one replica does.
func (d *tradingDay) awaitEverywhere(n int, running []*grid.Region) {
	for id := 1; id <= d.Replicas; id++ {
		_, err := d.Get(d.ctx, pool.Replica(id), fmt.Sprintf("/v1/intervals/%d?wait=60", n))
		d.check(err)
	}
	for _, r := range running {
		for ; ; time.Sleep(10 * time.Millisecond) {
			told, err := d.Operator(r.ID).Dispatch(d.ctx)
			d.check(err)
			if told.InForce != nil && told.InForce.Interval == uint64(n) {
				break
			}
		}
	}
}

func (d *tradingDay) amend(flags ...string) {
	file := filepath.Join(d.files, "amendment")
	d.run(append([]string{"pool", "propose", poolFileAt(d.Dir), "--reason", "a test", "--out", file}, flags...)...)
	data, err := os.ReadFile(file)
	d.check(err)
	p, err := folder.OpenPool(d.Dir)
	d.check(err)
	var a pool.Amendment
	d.check(json.Unmarshal(data, &a))
	args := []string{"pool", "amend", poolFileAt(d.Dir), file}
	for _, m := range p.Current().Agents {
		consent := filepath.Join(d.files, m.Party.String()+".consent")
		d.run("pool", "consent", d.agent(m.Party.ID), file, "--digest", a.Digest().String(), "--out", consent)
		args = append(args, consent)
	}
	d.run(append(args, d.urls()...)...)
}

func (d *tradingDay) urls() (flags []string) {
	for _, s := range d.reader.Sources() {
		flags = append(flags, "--url", s.URL())
	}
	return flags
}

// exports are those of the bids that a dispatch rests on.
func (d *tradingDay) exports(o *client.Outcome) (files []string) {
	for _, r := range d.Regions {
		n := o.Interval
		if slices.Contains(o.Held.Regions, r.ID) {
			n -= o.Held.Intervals
		}
		text := d.run("export", "inputs", fmt.Sprint(n), "--agent", d.agent(r.ID))
		files = append(files, d.write(fmt.Sprintf("export-%d-%d", n, r.ID), text))
	}
	return files
}

func (d *tradingDay) solve(files []string, flags ...string) []string {
	return slices.Concat([]string{"solve", "--pool", d.Dir, "--out", d.files}, files, flags)
}

func (d *tradingDay) statement(flags ...string) (s statement.Statement) {
	args := slices.Concat([]string{"statement", "--pool", d.Dir, "--from", "1", "--to", "5", "--json"}, flags)
	d.check(json.Unmarshal([]byte(d.run(args...)), &s))
	return s
}

func TestARealPoolIsSettledAndItsDisputesToo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	d := newTradingDay(t, synth.Options{})
	var outcomes []*client.Outcome
	var dispatches []string
	for n := 1; n <= 5; n++ {
		switch n {
		case 3:
			d.Kill(pool.Agent(2))
		case 5: // it comes back on a file of other bytes, and the market has other rules
			path := filepath.Join(d.agent(2), folder.RegionFile)
			file, err := os.ReadFile(path)
			d.check(err)
			d.check(os.WriteFile(path, append(file, '\n'), 0o600))
			d.check(d.Start(pool.Agent(2)))
			d.check(d.AwaitReady(d.ctx, pool.Agent(2)))
			d.amend("--ramp-minutes", "0.5", "--shortage-price", "3000")
		}
		o, file := d.play(n)
		outcomes, dispatches = append(outcomes, o), append(dispatches, file)
	}
	if !slices.Equal(outcomes[3].Held.Regions, []int{2}) || outcomes[4].Version != 2 {
		t.Fatalf("the day went otherwise: %v were held, and it ended in version %d", outcomes[3].Held, outcomes[4].Version)
	}
	if d.logged(2, "was an old copy") {
		t.Error("agent 2 took an edit for an old copy")
	}
	for _, o := range outcomes {
		t.Log(d.run(d.solve(d.exports(o), d.urls()...)...))
	}
	d.settlesADispute(outcomes[1], dispatches[:2])
	d.fails("took no part", d.solve(slices.Concat(d.exports(outcomes[3]), dispatches), "--correct", "2="+dispatches[0])...)
	d.fails("has not opened", "export", "inputs", "9", "--agent", d.agent(1))
	d.settlesTheDay(outcomes)
}

func (d *tradingDay) settlesADispute(o *client.Outcome, dispatches []string) {
	exports := d.exports(o)
	d.run(slices.Concat([]string{"verify", "--pool", d.Dir, dispatches[1]}, exports)...)
	d.fails("together with a genuine dispatch", "verify", "--pool", d.Dir, dispatches[0], exports[0])
	d.fails("exports are missing: region 1's of interval 2", d.solve(slices.Concat(exports[1:], dispatches))...)
	genuine, err := os.ReadFile(exports[0])
	d.check(err)
	if region, n, err := d.reader.VerifyInputs(d.ctx, genuine); region != 1 || n != 2 || err != nil {
		d.t.Error(region, n, err)
	}
	altered := d.write("altered", strings.Replace(string(genuine), `\"pmax\":`, `\"pmax\":1`, 1))
	d.fails("not what region 1 committed to", "verify", "--pool", d.Dir, dispatches[1], altered)
	d.fails("not what region 1 committed to", d.solve(slices.Concat([]string{altered}, exports[1:], dispatches))...)

	files := slices.Concat(exports, dispatches)
	bus := slices.MaxFunc(d.day.Regions(2)[0].Buses, func(a, b grid.Bus) int { return int(a.LoadMW - b.LoadMW) })
	report := d.correct(files, fmt.Sprintf(`{"loads": [{"bus": %d, "mw": %v}]}`, bus.ID, bus.LoadMW-12))
	i := slices.IndexFunc(report.Changes, func(c rerun.Change) bool { return c.Kind == statement.Bus && c.Bus == bus.ID })
	if c := report.Changes[i]; math.Abs(c.MWh-1) > 0.002 || c.Dollars <= 0 || report.Gains[0].Loads <= 0 {
		d.t.Errorf("12 MW less for five minutes gives %+v and %+v", c, report.Gains[0])
	}

	unit := slices.MaxFunc(d.day.Regions(2)[0].Gens, func(a, b grid.Gen) int { return int(a.MaxMW - b.MaxMW) })
	wrong, none := fmt.Sprintf(`{"telemetry": [{"gen": %d, "mw": 0}]}`, unit.ID), `{"telemetry": []}`
	kept, undone := d.correct(files, wrong), d.correct(files, wrong, none)
	if slices.Equal(undone.Gains, kept.Gains) || !slices.Equal(undone.Gains, d.correct(files, none).Gains) {
		d.t.Errorf("a wrong reading gives %+v, and %+v once it is taken back", kept.Gains, undone.Gains)
	}
	d.fails("an empty list of outages", d.solve(files, "--correct", "1="+d.write("none", `{"outages": []}`))...)
	out := d.run(d.solve(files, "--verbose", "--correct", "1="+d.write("wrong", wrong))...)
	if !strings.Contains(out, "as bid  round 1 ") || !strings.Contains(out, "corrected  round 1 ") {
		d.t.Errorf("a rerun does not show the rounds of both its solves:\n%s", out)
	}
}

// correct reruns an interval with corrections for region 1.
func (d *tradingDay) correct(files []string, bodies ...string) (report rerun.Report) {
	var flags []string
	for i, body := range bodies {
		flags = append(flags, "--correct", "1="+d.write(fmt.Sprint("correction-", i), body))
	}
	d.t.Log(d.run(d.solve(files, flags...)...))
	data, err := os.ReadFile(filepath.Join(d.files, "rerun-report.json"))
	d.check(err)
	d.check(json.Unmarshal(data, &report))
	return report
}

func (d *tradingDay) settlesTheDay(outcomes []*client.Outcome) {
	all := d.statement("--folder", folder.Dir(d.Dir, pool.Replica(1)))
	own := d.statement(append(d.urls(), "--agent", d.agent(2))...)
	owed := 0.0
	for _, o := range outcomes {
		owed += o.SettlementPerH(2) / 12
	}
	total := func(totals []statement.Total, kind statement.Kind) float64 {
		return statement.Float(totals[slices.IndexFunc(totals, func(t statement.Total) bool { return t.Kind == kind })].Dollars)
	}
	public := all.Regions[1]
	cancel := total(all.Totals, statement.Tie) == 0 && total(all.Totals, statement.Exchange) == 0
	if !cancel || math.Abs(total(public.Totals, statement.Tie)-owed) > 0.1 || public.Held != 2 {
		d.t.Errorf("region 2 owes %v, and the totals are %+v and %+v", owed, public.Totals, all.Totals)
	}
	a := own.Regions[0]
	if a.Itemised != 5 || math.Abs(total(a.Totals, statement.Load)) > 0.5 || total(a.Totals, statement.Rent) != total(public.Totals, statement.Rent) {
		d.t.Errorf("with its buses' loads in %d intervals, region 2 has %+v, and without them %+v", a.Itemised, a.Totals, public.Totals)
	}
	same := func(how string, got any, want statement.Account) {
		if g, w := fmt.Sprint(got), fmt.Sprint(want); g != w {
			d.t.Errorf("%s gives %.300s, want %.300s", how, g, w)
		}
	}
	read, err := d.reader.Statement(d.ctx, 2, 1, 5)
	d.check(err)
	same("the client", read.Regions[0], public)
	served := func(party pool.Party, path string) (s statement.Statement) {
		body, err := d.Get(d.ctx, party, path)
		d.check(err)
		d.check(json.Unmarshal(body, &s))
		return s
	}
	same("a replica", served(pool.Replica(2), "/v1/statement?from=1&to=5&region=2").Regions[0], public)
	same("the agent", served(pool.Agent(2), "/v1/regions/2/statement?from=1&to=5").Regions[0], a)
}

func TestAPoolWithLinksIsRerunFromItsExports(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	d := newTradingDay(t, synth.Options{Links: 16})
	var outcomes []*client.Outcome
	for n := 1; n <= 3; n++ {
		if n == 2 {
			d.Kill(pool.Agent(2))
		}
		if n == 3 {
			d.check(d.Start(pool.Agent(2)))
			d.check(d.AwaitReady(d.ctx, pool.Agent(2)))
		}
		o, _ := d.play(n)
		outcomes = append(outcomes, o)
	}
	endsThere := func(l client.Link) bool { return l.MW != 0 && (l.FromRegion == 2 || l.ToRegion == 2) }
	if held := outcomes[1]; !slices.Equal(held.Held.Regions, []int{2}) || !slices.ContainsFunc(held.Links, endsThere) {
		t.Fatalf("no link was held with region 2: %+v", held.Links)
	}
	for _, o := range outcomes {
		t.Log(d.run(d.solve(d.exports(o), d.urls()...)...))
	}
}
