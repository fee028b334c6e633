package rounds

import (
	"fmt"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/signed"
)

func TestPreparingAReportChangesNoVerdict(t *testing.T) {
	b := newBench(t)
	opening := b.run.Reports[0]
	run := b.run.Finish()
	good, own, other := run.Reports[0], run.Topologies[0], run.Topologies[1]
	altered := func(change func(*signed.Report)) *signed.Report {
		run.Reports[0] = good
		return run.Alter(0, change)
	}
	forged := pooltest.Copy(good)
	forged.Incarnation++
	lie := b.p.Contradiction().Reports[0]
	for name, c := range map[string]struct {
		report        *signed.Report
		guessed, held signed.Topology
		spared        bool
	}{
		"good":               {good, own, own, true},
		"no guess":           {opening, signed.Topology{}, own, false},
		"unknown roster":     {altered(func(rep *signed.Report) { rep.Roster[0]++ }), own, own, false},
		"no lines":           {good, signed.Topology{Equivalent: own.Equivalent}, own, false},
		"wrong guess":        {good, other, own, false},
		"another's topology": {good, own, other, false},
		"forged":             {forged, own, own, false},
		"unfit":              {altered(func(rep *signed.Report) { rep.Equivalent[0]++ }), own, own, false},
		"garbled":            {altered(func(rep *signed.Report) { rep.Result.Boundary.Angles = nil }), own, own, false},
		"contradictory":      {lie, lie.Topology(), lie.Topology(), false},
	} {
		verdict := func(m *signed.Report) string {
			rep, proof, err := NewReports(b.roster).Admit(m, c.held, 0)
			return fmt.Sprint(rep != nil && rep.Topology() == c.held, proof != nil, err)
		}
		prepared := pooltest.Copy(c.report)
		prepared.Prepare(b.p.Pool, c.guessed)
		if spared := prepared.Prepared(c.held) != nil; spared != c.spared {
			t.Errorf("%s: spared its checks: %v", name, spared)
		}
		if got, want := verdict(prepared), verdict(pooltest.Copy(c.report)); got != want {
			t.Errorf("%s: %s when prepared, and otherwise %s", name, got, want)
		}
	}
}
