package operator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"tieline.dev/tieline/internal/node/web"
)

// getStream sends the region's Dispatch as a server-sent event: at once, and then
// whenever an outcome or notice arrives or CaughtUp or Connected changes. A set point replaces the
// one before, so a reader that is slow gets the newest and misses those between.
func getStream(w http.ResponseWriter, r *http.Request, region Region) {
	if !web.MarkStream(w, r) {
		return
	}
	fmt.Fprint(w, "retry: 1000\n\n")
	for {
		s := region.confirmed(r)
		data, err := json.Marshal(describe(region.Inputs, s, time.Now()))
		if err != nil {
			return // not reached: every figure is finite
		}
		fmt.Fprintf(w, "event: dispatch\ndata: %s\n\n", data)
		if !awaitNews(w, r, region, s) {
			return
		}
	}
}

// lookEvery is how often a stream looks for what the agent's loop does not announce, since that may be stuck.
const lookEvery = 250 * time.Millisecond

// askEvery is how often it has the replicas asked, since a link may have died in silence.
const askEvery = time.Second

// awaitNews keeps a stream alive until there is news since the state that it last sent, and reports whether there is.
func awaitNews(w http.ResponseWriter, r *http.Request, region Region, sent *State) bool {
	look, ask, speak := time.Tick(lookEvery), time.Tick(askEvery), time.Tick(keepAlive)
	differs := func(s *State) bool { return s.caughtUp() != sent.caughtUp() || s.connected() != sent.connected() }
	for http.NewResponseController(w).Flush() == nil {
		select {
		case <-sent.News:
			return true
		case <-r.Context().Done():
			return false
		case <-speak:
			fmt.Fprint(w, ": nothing new\n\n")
		case <-look:
			if differs(region.State()) && differs(region.confirmed(r)) {
				return true
			}
		case <-ask:
			if differs(region.confirmed(r)) {
				return true
			}
		}
	}
	return false
}
