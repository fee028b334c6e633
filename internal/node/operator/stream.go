package operator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"tieline.dev/tieline/internal/node/web"
)

// getStream sends the region's Dispatch as a server-sent event: at once, and then
// whenever an outcome or notice arrives or the agent has caught up. A set point replaces the
// one before, so a reader that is slow gets the newest and misses those between.
func getStream(w http.ResponseWriter, r *http.Request, region Region) {
	if !web.MarkStream(w, r) {
		return
	}
	fmt.Fprint(w, "retry: 1000\n\n")
	for {
		s := region.State()
		data, err := json.Marshal(describe(region.Inputs, s, time.Now()))
		if err != nil {
			return // not reached: every figure is finite
		}
		fmt.Fprintf(w, "event: dispatch\ndata: %s\n\n", data)
		if !awaitNews(w, r, s.News) {
			return
		}
	}
}

// awaitNews keeps a stream alive until there is news, and reports whether there is.
func awaitNews(w http.ResponseWriter, r *http.Request, news <-chan struct{}) bool {
	for http.NewResponseController(w).Flush() == nil {
		select {
		case <-news:
			return true
		case <-r.Context().Done():
			return false
		case <-time.After(keepAlive):
			fmt.Fprint(w, ": nothing new\n\n")
		}
	}
	return false
}
