package docs_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestEveryReaderTakesUnpairedLinksOnlyAsTheyWereSealed(t *testing.T) {
	regions := pooltest.Regions(4, 2)
	from, to := regions[0], regions[1]
	unpaired := grid.CaseLink{ID: 1, From: from.Buses[0].ID, To: 99, InService: true, MaxMW: 1}.Between(from.ID, 9)
	paired := grid.CaseLink{ID: 2, From: from.Buses[0].ID, To: to.Buses[0].ID, InService: true, MaxMW: 1}.Between(from.ID, to.ID)
	from.Links, to.Links = []grid.Link{unpaired, paired}, []grid.Link{paired}
	eachFigureIsSealed(t, pooltest.NewOn(regions, grid.DefaultMarket()), `"unpaired_links":[^}]*"link":`, `"only_in":`)
}
