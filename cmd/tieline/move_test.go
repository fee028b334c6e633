package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/folder"
)

// inNewPool makes a pool's folder, and returns what runs a command beside it.
func inNewPool(t *testing.T) (run func(args string)) {
	t.Chdir(t.TempDir())
	run = func(args string) {
		t.Helper()
		if out, err := exec.Command("tieline", strings.Fields(args)...).CombinedOutput(); err != nil {
			t.Fatalf("tieline %s: %s", args, out)
		}
	}
	run("synth --buses 40 --regions 4 --intervals 2 --out grid")
	run("pool init whole --from grid")
	return run
}

// amendWith has every operator consent to a party's newest enrolment.
func amendWith(t *testing.T, run func(string), party string) {
	run("pool propose whole/pool.json --reason change --out draft.json --enrol whole/" + party + "/enrolment.json")
	a, err := folder.ReadAmendment("draft.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range "1234" {
		run("pool consent whole/agent-" + string(n) + " draft.json --out " + string(n) + ".consent --digest " + a.Digest().String())
	}
	run("pool amend whole/pool.json draft.json 1.consent 2.consent 3.consent 4.consent --offline")
}

func TestAReplicaThatRestartsBeforeItsMoveIsAmendedListensWhereItIsLookedFor(t *testing.T) {
	run := inNewPool(t)
	places := func() string {
		party, err := new(nodeFlags).open("whole/replica-2")
		if err != nil {
			t.Fatal(err)
		}
		return party.Config.Listen + " " + party.Config.API
	}
	old := places()
	for _, flags := range []string{"--address 127.0.0.1:9001", "", "--address 127.0.0.1:9002 --url http://127.0.0.1:9003"} {
		run("pool rotate whole/replica-2 " + flags)
		if now := places(); now != old {
			t.Errorf("the roster says %s, and after a rotation with %q the replica would listen at %s", old, flags, now)
		}
	}
	amendWith(t, run, "replica-2")
	if now := places(); now != "127.0.0.1:9002 127.0.0.1:9003" {
		t.Errorf("after the amendment it would listen at %s", now)
	}
	run("pool rotate whole/replica-2 --listen 127.0.0.1:9004")
	if now := places(); now != "127.0.0.1:9004 127.0.0.1:9003" {
		t.Errorf("--listen needs no amendment, but it would listen at %s", now)
	}
}

// An agent whose file differs from its enrolment takes no part, and it may restart at any moment before the amendment.
func TestARegionEnrolsNewEquipmentWithoutTouchingTheFileThatItsAgentStartsFrom(t *testing.T) {
	run := inNewPool(t)
	listed := func() bool {
		party, p, err := admin.OpenMember("whole/agent-1")
		if err != nil {
			t.Fatal(err)
		}
		return len(p.Current().Member(party.Config.Party).Territory.Gens) == len(party.Region.Gens)
	}
	r, err := folder.ReadRegion("whole/agent-1/region.json")
	if err != nil {
		t.Fatal(err)
	}
	r.Gens = append(r.Gens, r.Gens[0])
	r.Gens[len(r.Gens)-1].ID = 999
	if err := folder.WriteRegion("new.json", r); err != nil {
		t.Fatal(err)
	}
	for _, other := range []string{"whole/agent-2", "whole/replica-1"} {
		if exec.Command("tieline", "pool", "rotate", other, "--region", "new.json").Run() == nil {
			t.Errorf("%s has enrolled region 1", other)
		}
	}
	run("pool rotate whole/agent-1 --region new.json")
	if !listed() {
		t.Error("a restart before the amendment would leave the region out")
	}
	amendWith(t, run, "agent-1")
	if err := os.Rename("new.json", "whole/agent-1/region.json"); err != nil || !listed() {
		t.Errorf("the amendment has not enrolled the new file: %v", err)
	}
}
