package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tieline.dev/tieline/internal/node/gate"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// missedInterval5 is an agent that made no bid in interval 5.
func missedInterval5(t *testing.T) *fixture {
	f, _ := dieAfterRejoining(t, 4, true)
	f.Passed(8, 0)
	f.Restart()
	f.Flush()
	return f
}

// A stalledLedger says when it is asked, and answers nobody until it is released.
type stalledLedger struct {
	http.Handler
	asked, released chan struct{}
}

func (l stalledLedger) Excerpts(context.Context, int, uint64, uint64) ([]*document.Excerpt, error) {
	l.asked <- struct{}{}
	<-l.released
	return nil, context.DeadlineExceeded
}

func TestRealTimeAReadThatWaitsForTheReplicasHoldsNoneOfThePortsWorkers(t *testing.T) {
	for _, path := range []string{"/v1/regions/7/inputs/5", "/v1/regions/7/exports/5"} {
		screens := gate.Workers() + 1
		replicas := stalledLedger{asked: make(chan struct{}, screens), released: make(chan struct{})}
		reading := missedInterval5(t).crowd(Region{Console: replicas}, path, screens)
		for i := range screens {
			select {
			case <-replicas.asked:
			case <-time.After(time.Minute): // which only ends a test that would hang
				t.Fatalf("%s: %d reads wait for a replica, and no other gets a worker", path, i)
			}
		}
		close(replicas.released)
		reading.Wait()
	}
}

func TestACommitmentThatOpensNothingDoesNotShowThatABidWasLost(t *testing.T) {
	path := "/v1/regions/7/inputs/5?commitment=" + pool.Hash{1}.String()
	w := missedInterval5(t).answer(httptest.NewRequest(http.MethodGet, path, nil), "Bearer ours")
	var read inputs.Interval
	if err := json.Unmarshal(w.Body.Bytes(), &read); err != nil || read.Interval != 5 || read.BidLost {
		t.Error(w.Code, w.Body)
	}
}
