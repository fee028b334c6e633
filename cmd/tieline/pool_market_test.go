package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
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
		if s, err := flags.founding(time.Now(), marketFor("", new(workload.Workload)), new(grid.Directory)); err != nil || admin.DescribeMarket(s.Market) != want {
			t.Errorf("%q gives %s, and %v", args, admin.DescribeMarket(s.Market), err)
		}
	}
}

func TestAWorkloadFolderKeepsItsOwnMarket(t *testing.T) {
	hard := new(workload.Workload)
	if !marketFor(t.TempDir(), hard).Equal(hard.Market) || !marketFor("../../deploy/rehearsal.m", hard).Equal(grid.DefaultMarket()) {
		t.Error("a folder without market.json must keep hard limits, and a bare case get the default prices")
	}
}
