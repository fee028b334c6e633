package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/inputstest"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/mirror"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

var _ ledger = (*mirror.Lazy)(nil)

type onePart struct {
	http.Handler
	part dispatch.Part
}

func (l onePart) Excerpts(context.Context, int, uint64, uint64) ([]*document.Excerpt, error) {
	return []*document.Excerpt{{Part: &l.part}}, nil
}

// comeBackUndispatched restarts the agent after interval 3, by when no dispatch covers its region.
func (f *fixture) comeBackUndispatched() {
	f.Flush()
	f.Restore(nil)
	f.Passed(3, 0)
	f.Restart()
}

func TestTheSavedBidOpensThoughItsAgentNeverSawTheOutcome(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	f.Expect(f.Put(2, 0, grid.Inputs{Curves: []grid.OfferCurve{{Gen: 1, Points: grid.Curve{{MW: 100, Price: 40}}}}}), nil)
	f.Seal(2)
	first := dispatch.Part{Covered: 2, Commitment: f.Commitment(2)}
	capped := inputstest.TermsOf(inputstest.TwoBuses(), 0)
	capped.Offers.Cap = new(25.0)
	f.Amend(inputs.Outlook{Present: capped})
	f.Seal(2)
	second := dispatch.Part{Covered: 2, Commitment: f.Commitment(2)}
	f.comeBackUndispatched()
	for n := uint64(4); n < 12; n++ { // until only the history has it
		for _, part := range []dispatch.Part{first, second} {
			f.Flush()
			read, err := Region{Inputs: f.Store, Console: onePart{part: part}}.read(t.Context(), 2, pool.Hash{})
			if err != nil || read.Opening == nil || read.Opening.Commitment != part.Commitment {
				t.Fatal("before interval", n, read, err)
			}
			// With no ledger, it guesses neither.
			for query, want := range map[string]int{"": 503, "?commitment=5": 400, "?commitment=" + part.Commitment.String(): 200} {
				for _, path := range []string{"inputs", "exports"} {
					w := f.answer(httptest.NewRequest(http.MethodGet, "/v1/regions/7/"+path+"/2"+query, nil), "Bearer ours")
					if w.Code != want || want == 200 && !strings.Contains(w.Body.String(), read.Opening.Salt.String()) {
						t.Fatal(path, query, w.Code, w.Body)
					}
					if want == 200 && path == "inputs" && !strings.Contains(w.Body.String(), part.Commitment.String()) {
						t.Fatal("it opens the other bid:", w.Body)
					}
				}
			}
		}
		f.Dispatch(n)
	}
}

func TestNoBidIsPresumedForAnIntervalThatWasSavedWithoutTheRegion(t *testing.T) {
	f := newFixture(t)
	f.Dispatch(1)
	f.comeBackUndispatched()
	read, err := Region{Inputs: f.Store, Console: onePart{part: dispatch.Part{Covered: 1}}}.read(t.Context(), 2, pool.Hash{})
	if err != nil || read.Opening != nil {
		t.Fatal(read, err)
	}
}
