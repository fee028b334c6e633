package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/lab/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestANewPoolHasPenaltyPricesUnlessItAsksForHardLimits(t *testing.T) {
	for args, want := range map[string]string{
		"":              "ramps of 5 min, shortage at $5000/MWh, surplus at $1000/MWh, overload at $7000/MWh",
		"--hard-limits": "ramps of 5 min, hard limits",
		"--hard-limits --contingencies 9,3,9 --interface 5=12,-14 --interface 2=1 --interface 5=none": "ramps of 5 min, hard limits; secure against the loss of any of branches 3,9 as a hard limit; interface 2 over branches 1",
		"--hard-limits --contingencies all --contingency-price-cap 50":                                "ramps of 5 min, no shortage allowed, no surplus allowed, no overload allowed; secure against the loss of any branch up to $50/MWh",
		"--hard-limits --surplus-price 250":                                                           "ramps of 5 min, no shortage allowed, surplus at $250/MWh, no overload allowed",
		"--ramp-minutes 0 --line-price-cap 0 --shortage-price 9e3":                                    "no ramp limits, shortage at $9000/MWh, surplus at $1000/MWh, no overload allowed",
	} {
		var flags settingsFlags
		set := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.addAll(set, "now")
		if err := set.Parse(strings.Fields(args)); err != nil {
			t.Fatal(err)
		}
		if s, err := flags.founding(time.Now(), marketFor("", new(workload.Workload)), grid.Index{}); err != nil || describeMarket(s.Market) != want {
			t.Errorf("%q gives %s, and %v", args, describeMarket(s.Market), err)
		}
	}
}

func TestAWorkloadFolderKeepsItsOwnMarket(t *testing.T) {
	hard := new(workload.Workload)
	if !marketFor(t.TempDir(), hard).Equal(hard.Market) || !marketFor("../../deploy/rehearsal.m", hard).Equal(grid.DefaultMarket()) {
		t.Error("a folder without market.json must keep hard limits, and a bare case get the default prices")
	}
}

func TestFlagsTakeBranchesByTheirNewestNames(t *testing.T) {
	called := func(region int, names ...grid.Name) *pool.Member {
		return &pool.Member{Party: pool.Agent(region), Names: grid.Names{Branches: names}}
	}
	names := branchNames(called(1, grid.Name{ID: 7, Name: "Old"}), called(2, grid.Name{ID: 9, Name: "Coast (1-2-1)"}), called(1, grid.Name{ID: 7, Name: "New"}))
	if got, err := parseBranches("new, -1-2-1,-4", names); err != nil || !slices.Equal(got, []int{7, -9, -4}) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, bad := range []contingenciesFlag{"old", "", "0", "-7", "7,", "--7"} {
		if _, err := bad.parse(names); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
