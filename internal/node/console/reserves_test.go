package console

import (
	"net/http/httptest"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
)

func TestAShortfallOfReserveRaisesAnAlarm(t *testing.T) {
	b, p := newBrowser(t), pooltest.ShortOfReserve()
	p.Open().Save()
	server := httptest.NewServer(replicaAPI(1, apitest.NewReplica(p)))
	t.Cleanup(server.Close)
	b.open(server.URL + "/#/intervals/1")
	b.shows("#alarms", "Reserve is short", "20.00 MW of", "spinning", "$850/MWh")
	b.shows("#requirements tbody tr", "spinning", "20.00 MW short", "80.060.00.0$850.00")
}

func TestLossesThatGiveWayAreDrawnLikeAnyViolation(t *testing.T) {
	regions, _ := gridtest.Towers(200)
	b, p := newBrowser(t), pooltest.NewOn(regions, grid.Market{})
	p.AddLosses()
	p.SetMarket(grid.Market{Penalties: grid.Penalties{LossPriceCap: 1}}) // which is less than any offer
	p.Open().Save()
	server := httptest.NewServer(replicaAPI(1, apitest.NewReplica(p)))
	t.Cleanup(server.Close)
	b.open(server.URL + "/#/intervals/1")
	b.shows("#violations tbody tr", "Loss mismatch", "Island of Bus")
	b.shows(".keys", "Loss mismatch")
	b.shows(".strip", "MW of losses")
}
