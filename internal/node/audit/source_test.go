package audit

import (
	"net/http"
	"testing"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/api"
)

// An export takes the pool once, and prices violations by it. One without their roster would price them at nothing.
func TestASourceHasTheRosterOfEveryIntervalBeforeAnyIsRead(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p, sites := apitest.NewSites(t, 4, func(id int, r *apitest.Replica) http.Handler { return api.New(api.Config{Replica: r, ID: id}) })
		old := p.Pool
		p.SetMarket(pooltest.Market)
		o := p.SaveScarce()
		sites.Show(p)
		source := must(API(t.Context(), old, must(client.New(client.Config{Pool: old.Marshal(), HTTPClient: sites.Net().HTTP}))))
		if prices := o.Penalties(source.Pool()); prices != pooltest.Market.Penalties {
			t.Errorf("its shortages are priced at %v", prices.ShortagePrice)
		}
	})
}
