package operator

import (
	"net/http"
	"testing"
)

func TestTheHeadOfAStreamLeavesItsConnectionFree(t *testing.T) {
	s := newStaged(t)
	probe := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}, Timeout: keepAlive} // which only ends a test that would hang
	defer probe.CloseIdleConnections()
	for range 2 {
		req, _ := http.NewRequest(http.MethodHead, s.url+"/v1/regions/7/stream", nil)
		req.Header.Set("Authorization", "Bearer ours")
		answer, err := probe.Do(req)
		if err != nil || answer.StatusCode != http.StatusOK {
			t.Fatalf("got %v and %v", answer, err)
		}
		answer.Body.Close()
	}
}
