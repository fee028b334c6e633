package operator

import (
	"context"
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
	for s := region.confirmed(r.Context()); s != nil; s = awaitNews(w, r, region, s) {
		data, err := json.Marshal(describe(region.Inputs, s, time.Now()))
		if err != nil {
			return // not reached: every figure is finite
		}
		fmt.Fprintf(w, "event: dispatch\ndata: %s\n\n", data)
	}
}

// lookEvery is how often a stream looks for what the agent's loop does not announce, since that may be stuck.
const lookEvery = 250 * time.Millisecond

// askEvery is how often it has the replicas asked, since a link may have died in silence.
const askEvery = time.Second

// awaitNews keeps a stream alive until there is a state to follow the one that it last sent. That is nil if the reader has gone.
func awaitNews(w http.ResponseWriter, r *http.Request, region Region, sent *State) *State {
	next, speak := make(chan *State, 1), time.Tick(keepAlive)
	go func() { next <- region.stateAfter(r.Context(), sent) }() // which can wait long for the replicas
	for http.NewResponseController(w).Flush() == nil {
		select {
		case s := <-next:
			return s
		case <-speak:
			fmt.Fprint(w, ": nothing new\n\n")
		}
	}
	return nil
}

// stateAfter waits for a state that has news for a reader who was sent another, or gives nil when ctx ends.
func (region Region) stateAfter(ctx context.Context, sent *State) *State {
	asking, stopAsking := context.WithCancel(ctx)
	defer stopAsking()
	if sent.Behind { // the reader doubts already, so news need not wait for the replicas
		go func() {
			select {
			case <-sent.News:
				stopAsking()
			case <-asking.Done():
			}
		}()
	}
	look, ask := time.Tick(lookEvery), time.Tick(askEvery)
	differs := func(s *State) bool { return s.caughtUp() != sent.caughtUp() || s.connected() != sent.connected() }
	for {
		select {
		case <-sent.News:
			return region.confirmed(asking)
		case <-ctx.Done():
			return nil
		case <-look:
			if !differs(region.State()) {
				continue
			}
		case <-ask:
		}
		if s := region.confirmed(asking); differs(s) {
			return s
		}
	}
}
