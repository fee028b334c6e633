package console

import (
	"net/http/httptest"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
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
