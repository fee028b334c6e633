package console

import (
	"net/http/httptest"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/message"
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

// The agent's real API serves one dispatch, which never changes. All 60 MW that are offered clear at $850.
// Region 1 has 15 of them, and 50 of the 80 MW of obligations, so it owes for 60 × 50/80 − 15 = 22.5 MW.
func TestMyRegionShowsItsAwardsAndWhatItOwesForReserve(t *testing.T) {
	b, p, own := newBrowser(t), pooltest.ShortOfReserve(), inputstest.New(t)
	o, roster := p.Open().Save(), p.Pool.Current()
	own.Expect(own.StartOn(p.Regions[0], own.Rules), nil)
	state := &operator.State{
		Status: agent.Status{Rejoined: true, Committed: 1, Decision: &message.Decision{Latest: o.Summary(), Part: &o.Parts[0]}},
		Roster: roster, Reserves: roster.Settings.Market.ReserveRules,
	}
	server := httptest.NewServer(operator.Handler(map[int]operator.Region{1: {
		Tokens: rights.NewTokens(rights.Grants{token: rights.Read}), Inputs: own.Store,
		State: func() *operator.State { return state }, Console: replicaAPI(1, apitest.NewReplica(p)),
	}}, nil))
	t.Cleanup(server.Close)
	b.open(strings.Replace(server.URL, "://", "://desk:"+token+"@", 1) + "/console/1/#/region")
	b.shows("#awards:not([hidden])", "Reserve awards", "the region owes $19,125.00/h")
	b.shows("#awards tbody tr", "Generator 1", "spinning", "15.0$850.00")
	b.counts("#awards tbody tr", 1)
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

func TestTheAlarmOnReserveCountsTheShortfallsThatItDoesNotName(t *testing.T) {
	b, server := newBrowser(t), httptest.NewServer(Handler())
	t.Cleanup(server.Close)
	b.open(server.URL)
	got := evaluate[string](b, `Promise.all([import('/troubles.js'), import('/dom.js')]).then(([{troublesIn}, {h}]) => {
		const requirements = [1, 2, 3, 4, 5].map((zone) => ({zone, product: 1, short_mw: zone, shadow_price: 850}));
		return h('p', troublesIn({requirements}, [])[0].content).textContent;
	})`)
	if !strings.HasSuffix(got, "And 2 more shortfalls.") {
		t.Errorf("the alarm says %q", got)
	}
}
