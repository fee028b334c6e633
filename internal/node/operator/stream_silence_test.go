package operator

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/protocol/agent"
)

// A timedReader notes when a stream speaks.
type timedReader struct {
	*httptest.ResponseRecorder
	began time.Time
	spoke []time.Duration
}

func (r *timedReader) Write(text []byte) (int, error) {
	r.spoke = append(r.spoke, time.Since(r.began))
	return len(text), nil
}

func TestReplicasThatDoNotAnswerHoldBackNeitherNewsNorSignsOfLife(t *testing.T) {
	const patience, newsAt, end = 5 * time.Second, 63 * time.Second, 3 * time.Minute
	store := newFixture(t).Store
	synctest.Test(t, func(t *testing.T) {
		reader, news := &timedReader{ResponseRecorder: httptest.NewRecorder(), began: time.Now()}, make(chan struct{})
		time.AfterFunc(newsAt, func() { close(news) })
		state := func() *State {
			s := &State{Status: agent.Status{Rejoined: true}}
			if time.Since(reader.began) < newsAt {
				s.News = news
			}
			return s
		}
		unanswered := func(ctx context.Context) *State {
			select {
			case <-time.After(patience):
			case <-ctx.Done():
			}
			s := state()
			s.Behind = true
			return s
		}
		ctx, cancel := context.WithTimeout(t.Context(), end)
		defer cancel()
		getStream(reader, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), Region{Inputs: store, State: state, Confirm: unanswered})

		if !slices.Contains(reader.spoke, newsAt) {
			t.Errorf("there was news at %v, and the stream spoke at %v", newsAt, reader.spoke)
		}
		last := time.Duration(0)
		for _, at := range append(reader.spoke, end) {
			if at-last > keepAlive {
				t.Errorf("the stream was silent from %v to %v", last, at)
			}
			last = at
		}
	})
}
