package main

import (
	"context"
	"encoding/json"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/live"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/waits"
)

func TestExplainNamesAnAgentThatWasStalled(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	check := (&upTrial{T: t}).check
	w, err := synth.Generate(synth.Options{Buses: 80, Regions: 4, Intervals: 1, Seed: 1})
	check(err)
	p := live.New(live.Options{
		Binary: "tieline", Dir: t.TempDir(), Regions: w.Base(), Replicas: 3, AgentsPerProcess: 1,
		Settings: pool.Settings{DeadlineMs: 120_000, PatienceMs: 30_000, MaxAbsent: 1},
	})
	defer p.Close()
	check(p.Launch(ctx))
	give := func(interval uint64, regions ...int) {
		for _, region := range regions {
			check(p.Operator(region).PutInputs(ctx, interval, grid.Inputs{}))
		}
	}
	await := func(interval string) {
		for id := 1; id <= 3; id++ {
			_, err := p.Get(ctx, pool.Replica(id), "/v1/intervals/"+interval+"?wait=60")
			check(err)
		}
	}
	explain := func(args ...string) (string, error) {
		said, err := exec.CommandContext(ctx, "tieline", slices.Concat([]string{"explain", "--pool", p.Dir}, args)...).CombinedOutput()
		return string(said), err
	}
	give(1, 1, 2, 3, 4)
	await("1")
	give(2, 3)
	stalled := p.Process(pool.Agent(3))
	check(stalled.Signal(syscall.SIGSTOP))
	give(2, 1, 2, 4)
	time.Sleep(4 * time.Second)
	check(stalled.Signal(syscall.SIGCONT))
	await("2")

	p.Kill(pool.Replica(3))
	said, err := explain("latest")
	t.Log("\n" + said)
	named := regexp.MustCompile(`replica-[12] says .*\n.*\n.*awaited.*\n  agent-3 `)
	if err != nil || len(named.FindAllString(said, -1)) != 2 || !strings.Contains(said, "replica-3 has no account") {
		t.Errorf("explain does not put agent 3 first by both words: %v", err)
	}
	check(p.Start(pool.Replica(3)))
	check(p.AwaitReady(ctx, pool.Replica(3)))
	said, err = explain("2", "--json")
	check(err)
	var words waits.Words
	check(json.Unmarshal([]byte(said), &words))
	if w := words.Words[2]; w.Replica != 3 || w.Account == nil || w.Account.Awaited[0].Party != pool.Agent(3) {
		t.Errorf("after its restart, replica 3 says %s", said)
	}

	for arg, want := range map[string]string{"3": "not committed yet", "0": "numbered from 1", "soon": "neither an interval's number"} {
		if said, err := explain(arg); err == nil || !strings.Contains(said, want) {
			t.Errorf("explain %s says %q, and not %q", arg, said, want)
		}
	}
}
