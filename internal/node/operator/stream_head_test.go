package operator

import (
	"net/http"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
)

func TestTheHeadOfAStreamLeavesItsConnectionFree(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := newStaged(t)
		single := s.network.Transport()
		single.MaxConnsPerHost = 1
		probe := &http.Client{Transport: single, Timeout: keepAlive} // which only ends a test that would hang
		for range 2 {
			req, _ := http.NewRequest(http.MethodHead, s.url+"/v1/regions/7/stream", nil)
			req.Header.Set("Authorization", "Bearer ours")
			answer, err := probe.Do(req)
			if err != nil || answer.StatusCode != http.StatusOK {
				t.Fatalf("got %v and %v", answer, err)
			}
			answer.Body.Close()
		}
	})
}
