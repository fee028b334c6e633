package main

import (
	"net/http/httptest"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAReplicaThatEnrolsABadURLDoesNotStopItsOwnReplacement(t *testing.T) {
	servers := []*httptest.Server{httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)}
	p := pooltest.New(4, 2, func(m *pool.Member) {
		if m.Party.IsReplica() {
			m.API = []string{"http://" + servers[0].Listener.Addr().String(), "http://" + servers[1].Listener.Addr().String(), "nonsense"}[m.Party.ID-1]
		}
	})
	for i, server := range servers {
		server.Config.Handler = api.New(api.Config{Replica: apitest.NewReplica(p), ID: i + 1})
		server.Start()
		defer server.Close()
	}
	a := p.Rotate(pool.Replica(3))
	if err := submitAmendment(t.Context(), p.Pool, a, readingFlags{}); err != nil {
		t.Error(err)
	}
}
