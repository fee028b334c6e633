package console

import (
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestTheVerifiedConsoleWarnsOfAShortageToCome(t *testing.T) {
	b := newBrowser(t)
	p, sites := apitest.NewSites(t, 4, replicaAPI, func(m *pool.Member) { m.Name = "North" + hostile })
	p.AskForOutlook(2)
	binding := p.Save()
	advice := p.Advise(pooltest.Calm, pooltest.Short)
	sites.Show(p)
	sites[2].Advise(advice...)
	sites[3].Advise(advice...) // replica 1 keeps them back

	b.open(serveMirror(t, p.Pool))
	b.shows("#standing", "Interval 1", meanPrice(binding.Parts...))
	b.shows("#forewarning", "A shortage is expected", "in 1 interval")
	b.click("#forewarning a")
	b.shows("#ahead", "2 intervalsAdvisory", "Worst shortage", "4 of 4")
	b.shows("#advice", meanPrice(advice[0].Outcome.Parts...))
	b.shows("#loads", "Region 3 · North")
	b.counts("#prices path.line.advised", 1)
	b.counts("#prices path.band.violated", 1)
	if rows := b.download(`#advice a[href*="violations"]`); !strings.Contains(rows, ",shortage,") || !strings.Contains(rows, ",advisory,") {
		t.Errorf("the table is %s", rows)
	}

	p.Refuse(2, "infeasible")
	sites.Show(p)
	b.shows("#ahead", "No interval to come has advice")
	b.counts("#forewarning .alarm", 0)
}
