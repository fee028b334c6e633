package console

import (
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
)

// Each site's stand-in for a replica calls itself replica 1.
func TestEachAccountOfTheWaitsStandsUnderTheNameOfWhoGaveIt(t *testing.T) {
	b := newBrowser(t)
	p, sites := apitest.NewSites(t, 4, replicaAPI)
	p.Save()
	sites.Show(p)
	sites[1].Change(func(s *apitest.State) { s.Account = apitest.Stalled(3) })
	sites[2].Change(func(s *apitest.State) { s.Account = apitest.Stalled(4) })
	b.open(serveMirror(t, p.Pool) + "/#/intervals/1")
	b.shows("#waits .heading", "each replica’s own word")
	b.shows(".words > :nth-child(1)", "Replica 1 says", "Region 3", "4.05", "seal")
	b.shows(".words > :nth-child(2)", "Replica 2 says", "Region 4")
	b.shows(".words > :nth-child(3)", "Replica 3", "No account")
}
