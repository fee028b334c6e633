package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/live"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/node/correcting"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
)

// spikingPool runs on a timetable. It returns a dispatch in which region 1's telemetry gave five times its load.
func spikingPool(t *testing.T) (*tradingDay, *client.Outcome) {
	const periodMs = 4000
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	d := &tradingDay{t: t, ctx: ctx, files: t.TempDir()}
	binary, err := exec.LookPath("tieline") // see TestMain
	d.check(err)
	d.day, err = synth.Generate(synth.Options{Buses: 120, Regions: 4, Intervals: 1, Seed: 1, Market: true})
	d.check(err)
	d.Pool = live.New(live.Options{Binary: binary, Dir: t.TempDir(), Regions: d.day.Base(), Replicas: 3, AgentsPerProcess: 1,
		Settings: pool.Settings{StartMs: time.Now().UnixMilli(), PeriodMs: periodMs, DeadlineMs: periodMs, Market: d.day.Market}})
	t.Cleanup(d.Close)
	d.check(d.Launch(ctx))
	file, err := os.ReadFile(poolFileAt(d.Dir))
	d.check(err)
	d.reader, err = client.New(client.Config{Pool: file})
	d.check(err)
	bad, err := d.reader.IntervalAt(time.Now().Add(periodMs * 3 / 2 * time.Millisecond))
	d.check(err)
	for _, r := range d.day.Regions(1) {
		inputs := r.Restated()
		inputs.Telemetry = nil
		for i := range inputs.Loads {
			if r.ID == 1 {
				inputs.Loads[i].MW *= 5
			}
		}
		d.check(d.Operator(r.ID).PutInputs(ctx, bad, inputs))
	}
	o, err := d.reader.Await(ctx, bad)
	d.check(err)
	d.awaitEverywhere(int(bad), d.Regions)
	return d, o
}

func TestRealTimeAPriceFromWrongTelemetryIsCorrectedInAVerifiedStatement(t *testing.T) {
	longtest.Only(t)
	d, spike := spikingPool(t)
	n, at := fmt.Sprint(spike.Interval), func(name string) string { return filepath.Join(d.files, name) }
	span := []string{"statement", "--pool", d.Dir, "--from", n, "--to", n}
	before := d.run(span...)

	propose := func(interval, body string) []string {
		return []string{"correction", "propose", d.agent(1), interval, d.write("true.json", body), "--reason", "bad telemetry", "--out", at("spike")}
	}
	d.fails("nothing to correct", propose(n, `{}`)...)
	d.fails("no bus 9999", propose(n, `{"loads": [{"bus": 9999, "mw": 1}]}`)...)
	d.fails("has not opened", propose("9999", `{"telemetry": []}`)...)
	d.fails("takes nothing back", propose(n, `{"loads": []}`)...)
	loads, err := json.Marshal(grid.Inputs{Loads: d.day.Regions(1)[0].Restated().Loads})
	d.check(err)
	d.run(propose(n, string(loads))...)
	d.fails("is a replica's folder", "correction", "allow", filepath.Join(d.Dir, "replica-1"), at("spike"), "--out", at("leave"))
	d.run("correction", "allow", d.agent(2), at("spike"), "--out", at("2.leave"))
	d.run("correction", "allow", d.agent(3), at("spike"), "--out", at("3.leave"))
	d.fails("leave of 2 operators and needs 3", "correction", "solve", "--pool", d.Dir, at("2.leave"), "--out", at("draft"))
	var moves correcting.Moves
	d.check(json.Unmarshal([]byte(d.run("correction", "solve", "--pool", d.Dir, at("2.leave"), at("3.leave"), "--out", at("draft"), "--json")), &moves))
	if own := moves.Regions[0]; own.FirstPrice < 1000 || own.FinalPrice > 200 {
		t.Errorf("the price goes from $%.2f to $%.2f", own.FirstPrice, own.FinalPrice)
	}

	d.fails("not the draft with that digest", "correction", "consent", d.agent(2), at("draft"), "--digest", spike.Digest, "--out", at("consent"))
	save := []string{"correction", "save", "--pool", d.Dir, at("draft")}
	for region := 2; region <= 4; region++ {
		if region > 2 {
			d.fails("needs 3", save...)
		}
		save = append(save, at(fmt.Sprint(region, ".consent")))
		d.run("correction", "consent", d.agent(region), at("draft"), "--digest", moves.Digest.String(), "--out", save[len(save)-1])
	}
	d.Kill(pool.Replica(3))
	words := strings.Fields(d.run(save...))

	var s statement.Revised
	d.check(json.Unmarshal([]byte(d.run(append(span, "--revised", "--json", "--agent", d.agent(1))...)), &s))
	line := s.Regions[0].Lines[slices.IndexFunc(s.Regions[0].Lines, func(l statement.RevisedLine) bool {
		return l.Kind == statement.Bus && l.Bus == moves.Regions[0].Bus
	})]
	if statement.Float(line.Final.MeanPrice) != moves.Regions[0].FinalPrice || s.Regions[0].Itemised != 1 || d.run(span...) != before {
		t.Errorf("the revised statement has %+v, or the first has changed", line)
	}

	revision, err := d.Get(d.ctx, pool.Replica(1), words[len(words)-1])
	d.check(err)
	truth, err := filepath.Glob(filepath.Join(d.agent(1), "corrections", "*"))
	d.check(err)
	exports, signedFiles := d.exports(spike), []string{d.write("first", string(spike.Raw)), d.write("revision", string(revision))}
	if out := d.run(slices.Concat([]string{"verify", "--pool", d.Dir}, signedFiles, exports, truth)...); !strings.Contains(out, "changes   bus ") {
		t.Errorf("an audit does not show what was changed:\n%s", out)
	}
	d.run(d.solve(slices.Concat(signedFiles, truth, exports[1:]))...)
}

// exportOf gives region 2 a bid that bears out its part of interval 1.
func exportOf(p *pooltest.Pool) (export []byte, bearOut func([]dispatch.Part)) {
	region := p.Regions[1]
	file, _ := json.Marshal(region)
	text, _ := json.Marshal(document.BidText{Region: 2, Interval: 1, RegionFile: sha256.Sum256(file)})
	export, _ = json.Marshal(document.Inputs{Kind: document.KindInputs, Text: string(text), RegionFile: file})
	return export, func(parts []dispatch.Part) {
		out := &parts[1].Outputs
		out.Gens[0].MW = 10 * float64(len(region.Buses))
		out.CostPerH = region.Gens[0].CostPerH(out.Gens[0].MW)
		pooltest.AddUp(out, &p.Pool.Current().Agents[1].Territory)
		parts[1].Commitment = dispatch.Commit(pool.Hash{}, text)
	}
}

// TestRevisionScripts runs testdata/revisions/*.txtar on a pool that has revised interval 1 after interval 2, and has saved 3 since.
func TestRevisionScripts(t *testing.T) {
	var replicas []*apitest.Corrector
	p, sites := apitest.NewSites(t, 4, func(id int, r *apitest.Replica) http.Handler {
		replicas = append(replicas, r.Correcting(t))
		return api.New(api.Config{Replica: replicas[len(replicas)-1], ID: id})
	})
	export, bearOut := exportOf(p)
	files, errs := map[string][]byte{"pool.json": p.Pool.Marshal(), "2.export": export}, make([]error, 1)
	keep := func(name string, v *signed.Revision) {
		data, err := document.WriteRevision(p.Pool, v)
		files[name], errs = data, append(errs, err)
	}
	files["1.json"], errs[0] = document.WriteOutcome(p.Pool, p.SaveAltered(bearOut))
	early := p.DraftOf(1)
	p.Save()
	saved := p.Agree(p.DraftOf(1, func(_ *dispatch.Head, parts []dispatch.Part) { bearOut(parts) }), 1, 2, 3)
	p.Save()
	late := p.DraftOf(1) // in which region 2 has signed for another load than that of its bid
	keep("early.draft", early)
	keep("held.draft", p.DraftWithout(1, []int{2}))
	keep("late.draft", late)
	keep("saved.json", saved)
	keep("late.json", p.Agree(late, 1, 2, 3))
	for ending, draft := range map[string]*signed.Revision{".consent": late, ".early": early} {
		for _, c := range p.Agree(draft, 1, 2, 3).Consents {
			files[fmt.Sprint(c.Region, ending)], _ = json.Marshal(correcting.Consent{Revision: draft.Digest(), Consent: c})
		}
	}
	sites.Show(p)
	for _, r := range replicas {
		errs = append(errs, r.Revisions().Add(saved))
	}
	testscript.Run(t, testscript.Params{Dir: "testdata/revisions", RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		env.Setenv("SAVED", saved.Digest().String())
		env.Setenv("LATE", late.Digest().String())
		err := errors.Join(errs...)
		for name, data := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(env.WorkDir, name), data, 0o600))
		}
		return err
	}})
}
