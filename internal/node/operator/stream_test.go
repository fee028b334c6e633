package operator

import (
	"bufio"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/testnet"
	"tieline.dev/tieline/internal/protocol/agent"
)

func TestTheStreamTellsWhenTheAgentFallsBehind(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var behind atomic.Bool
		region := Region{Inputs: newFixture(t).Store, State: func() *State {
			return &State{Status: agent.Status{Rejoined: true}, Behind: behind.Load()}
		}}
		n := testnet.New(t)
		url := n.Serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { getStream(w, r, region) }))
		stream, err := (&http.Client{Transport: n.Transport(), Timeout: time.Minute}).Get(url) // which only ends a test that would hang
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Body.Close()
		for lines := bufio.NewScanner(stream.Body); lines.Scan(); {
			if behind.Load() && strings.Contains(lines.Text(), `"caught_up":false`) {
				return
			}
			behind.CompareAndSwap(false, strings.Contains(lines.Text(), `"caught_up":true`))
		}
		t.Error("its last word is that the agent has caught up")
	})
}
