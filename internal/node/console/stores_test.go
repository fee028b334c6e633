package console

import (
	"net/http/httptest"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/message"
)

func TestAStoreIsShownToItsOperatorAndItsEnergyToAll(t *testing.T) {
	b, p, own := newBrowser(t), pooltest.WithAStore(), inputstest.New(t)
	o := p.Open().Save()
	own.Expect(own.StartOn(p.Regions[0], own.Rules), nil)
	state := &operator.State{
		Status: agent.Status{Rejoined: true, Committed: 1, Decision: &message.Decision{Latest: o.Summary(), Part: &o.Parts[0]}},
		Roster: p.Pool.Current(), Data: p.Regions[0], BidKnown: true,
	}
	server := httptest.NewServer(operator.Handler(map[int]operator.Region{1: {
		Tokens: rights.NewTokens(rights.Grants{token: rights.Read}), Inputs: own.Store,
		State: func() *operator.State { return state }, Console: replicaAPI(1, apitest.NewReplica(p)),
	}}, nil))
	t.Cleanup(server.Close)
	console := strings.Replace(server.URL, "://", "://desk:"+token+"@", 1) + "/console/1/"
	b.open(console + "#/region")
	b.shows("#stores:not([hidden]) tbody tr", "Generator 2", "+50.0Discharging25.010.050.0")
	b.counts("#stores tbody tr", 1)
	b.open(console + "#/intervals/1")
	b.shows("#stores:not([hidden])", "25.0 MWh", "Stored, MWh")
}
