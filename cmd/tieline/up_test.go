package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

// An upTrial is a small pool on a fast clock, with a client.
type upTrial struct {
	*testing.T
	ctx       context.Context
	dir       string
	addresses []string // three replicas' APIs, their links, and the agents' API
	client    *client.Client
}

func newUpTrial(t *testing.T) *upTrial {
	if runtime.GOOS != "linux" {
		t.Skip("it finds processes in /proc")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	u := &upTrial{T: t, ctx: ctx, dir: t.TempDir()}
	w, err := workload.Load("../../deploy/rehearsal.m", workload.Options{})
	u.check(err)
	ports, err := launch.FreePorts(7)
	u.check(err)
	t.Cleanup(ports.Release)
	at := ports.Addresses
	p, err := folder.Init(u.dir, folder.InitOptions{
		Name: "trial", Regions: w.Base(), Replicas: 3,
		Settings:  pool.Settings{StartMs: time.Now().UnixMilli(), PeriodMs: 1500, DeadlineMs: 1500},
		Addresses: func(n int) (listen, public, api string) { return at[n+2], at[n+2], at[n-1] },
		AgentAPI:  func(int) string { return at[6] },
	})
	u.check(err)
	u.addresses = at
	u.client, err = client.New(client.Config{Pool: p.Marshal()})
	u.check(err)
	t.Cleanup(u.client.Close)
	return u
}

func (u *upTrial) check(err error) {
	if u.Helper(); err != nil {
		u.Fatal(err)
	}
}

func (u *upTrial) start() *launch.Process {
	up, err := launch.Start(launch.Spec{Binary: "tieline", Args: []string{"up", u.dir}})
	u.check(err)
	u.Cleanup(func() { up.Stop(time.Minute) })
	return up
}

func (u *upTrial) firstSaved() *client.Outcome {
	for o, err := range u.client.Watch(u.ctx, 1) {
		if u.check(err); o.Saved {
			return o
		}
	}
	return nil
}

// children lists the processes that serve a party whose name begins so.
func (u *upTrial) children(party string) (pids []int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if line, _ := os.ReadFile(path); bytes.Contains(line, []byte(u.dir+"/"+party)) {
			pid, _ := strconv.Atoi(strings.Split(path, "/")[2])
			pids = append(pids, pid)
		}
	}
	return pids
}

func (u *upTrial) await(what string, holds func() bool) {
	for u.Helper(); !holds(); time.Sleep(20 * time.Millisecond) {
		if u.ctx.Err() != nil {
			u.Fatal("never happened:", what)
		}
	}
}

func TestUpRestartsChildrenLeavesNoneAndResumes(t *testing.T) {
	u := newUpTrial(t)
	up := u.start()
	first := u.firstSaved()
	if said, err := exec.CommandContext(u.ctx, "tieline", "up", u.dir).CombinedOutput(); err == nil || !bytes.Contains(said, []byte("up already")) {
		t.Errorf("a second 'up' said: %s", said)
	}
	u.await("replica 2 runs", func() bool { return len(u.children("replica-2")) == 1 })
	victim := u.children("replica-2")[0]
	u.check(syscall.Kill(victim, syscall.SIGKILL))
	u.await("replica 2 runs again", func() bool { pids := u.children("replica-2"); return len(pids) == 1 && pids[0] != victim })
	up.Kill()
	u.await("no child is left", func() bool { return len(u.children("")) == 0 })

	said, err := exec.CommandContext(u.ctx, "tieline", "up", u.dir, "--intervals", "1").CombinedOutput()
	if err != nil || !bytes.Contains(said, []byte("saved")) || !bytes.Contains(said, []byte("Console: http://127.0.0.1:")) {
		t.Fatalf("%v after: %s", err, said)
	}
	up = u.start()
	if again := u.firstSaved(); again.Digest != first.Digest {
		t.Error("the history has changed")
	}
	if err := up.Stop(time.Minute); err != nil || len(u.children("")) > 0 {
		t.Errorf("a child is left, or: %v", err)
	}
}

func TestUpReadsItsOwnReplicasThoughTheyWantTokens(t *testing.T) {
	u := newUpTrial(t)
	for id := 1; id <= 3; id++ {
		replica, err := folder.OpenConfig(folder.Dir(u.dir, pool.Replica(id)))
		u.check(err)
		replica.Config.ReadTokens = "readers"
		u.check(os.WriteFile(replica.Path("readers"), nil, 0o600))
		u.check(replica.SaveConfig())
	}
	said, err := exec.CommandContext(u.ctx, "tieline", "up", u.dir, "--intervals", "1").CombinedOutput()
	if err != nil || !bytes.Contains(said, []byte("saved")) {
		t.Fatalf("%v after: %s", err, said)
	}
	if !bytes.Contains(said, []byte("Console: none")) {
		t.Errorf("a console shows the ledger to users who have no token: %s", said)
	}
}

// A rule whose metric has been renamed would stay silent for ever.
func TestAlertsUseRealMetricsAndEachHasARunbookSection(t *testing.T) {
	u := newUpTrial(t)
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	u.check(err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	u.check(err)
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !bytes.Contains(runbook, []byte("\n### "+alert[1]+"\n")) {
			t.Errorf("the runbook has no section on %s", alert[1])
		}
	}
	dashboard, err := os.ReadFile("../../deploy/grafana/tieline.json")
	u.check(err)
	u.start()
	u.firstSaved()
	for _, metric := range regexp.MustCompile(`tieline_\w+`).FindAllString(string(rules)+string(dashboard), -1) {
		u.await(metric+" is served", func() bool {
			return strings.Contains(scrapeMetrics(u.addresses[0])+scrapeMetrics(u.addresses[6]), "\n"+metric+"{")
		})
	}
}

func scrapeMetrics(address string) string {
	response, err := http.Get("http://" + address + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}
