package operator

import (
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"tieline.dev/tieline/internal/node/rights"
)

// The handler is called without its guard, whose cancelling of the request may come at any later time.
func TestAChangeThatWaitsForTheVaultIsNotMadeOnceItsTokenIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		region := Region{Tokens: ourTokens(), Inputs: f.Store, names: new(directories)}
		f.Flush()
		f.Restore(nil)
		r := httptest.NewRequest(http.MethodPut, "/", strings.NewReader(`{"loads": [{"bus": 1, "mw": 99}]}`))
		r.SetPathValue("interval", "5")
		r.Header.Set("Authorization", "Bearer feed")
		w, answered := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(answered)
			putInputs(w, r, region)
		}()
		synctest.Wait()
		if w.Body.Len() > 0 {
			t.Fatal("the request did not wait:", w.Body)
		}

		f.Restore(f.Vault.Map())
		region.Tokens.Replace(rights.Grants{})
		f.NoteVault(f.Vault.Status())
		if !f.CaughtUp() {
			t.Fatal(f.Status().Problem)
		}
		f.Expect(f.Poll(), nil)
		f.Confirm(math.MaxUint64)
		<-answered
		f.ExpectLoads(5, true)
	})
}
