package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

// A timed replica begins to answer after one time, and ends its document after another.
type timed struct {
	begins, takes time.Duration
	document      []byte
}

// A timetable plays replicas by their hosts' names, and notes which are asked for a document.
type timetable struct {
	replicas map[string]timed
	mu       sync.Mutex
	asked    []string
}

func (tt *timetable) RoundTrip(req *http.Request) (*http.Response, error) {
	r, answer := tt.replicas[req.URL.Host], &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	if req.Method != http.MethodHead {
		tt.mu.Lock()
		tt.asked = append(tt.asked, req.URL.Host)
		tt.mu.Unlock()
		answer.Body = io.NopCloser(io.MultiReader(pause{req.Context(), r.takes}, bytes.NewReader(r.document)))
	}
	if !sleep.For(req.Context(), r.begins) {
		return nil, req.Context().Err()
	}
	return answer, nil
}

type pause struct {
	ctx    context.Context
	length time.Duration
}

func (p pause) Read([]byte) (int, error) {
	if !sleep.For(p.ctx, p.length) {
		return 0, p.ctx.Err()
	}
	return 0, io.EOF
}

func TestOneReplicaSendsTheOutcomeAndABadOneCostsLittle(t *testing.T) {
	const ms = time.Millisecond
	p := pooltest.New(4, 2)
	good := must(document.WriteOutcome(p.Pool, p.Save()))
	near, far := timed{5 * ms, 20 * ms, good}, timed{10 * ms, 20 * ms, good}
	for name, c := range map[string]struct {
		a, b   timed
		within time.Duration
		asked  []string // if it is certain
	}{
		"all are honest":       {near, far, 25 * ms, []string{"a"}},
		"the first is silent":  {timed{time.Hour, 0, good}, near, 30 * ms, []string{"a", "b"}},
		"the first stalls":     {timed{0, time.Hour, good}, near, headStart + 8*headStartPerBus + 30*ms, nil},
		"the first lies":       {timed{ms, 0, []byte("{}")}, near, 35 * ms, nil},
		"another holds us off": {near, timed{0, time.Hour, good}, 25 * ms, []string{"a", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				tt := &timetable{replicas: map[string]timed{"a": c.a, "b": c.b, "c": far}}
				reader := must(New(Config{Pool: p.Pool.Marshal(), URLs: []string{"http://a", "http://b", "http://c"}, HTTPClient: &http.Client{Transport: tt}}))
				began := time.Now()
				o, took := must(reader.Await(t.Context(), 1)), time.Since(began)
				synctest.Wait()
				slices.Sort(tt.asked)
				if !o.Saved || took > c.within || c.asked != nil && !slices.Equal(tt.asked, c.asked) {
					t.Errorf("it took %v, and asked %v", took, tt.asked)
				}
			})
		})
	}
}

func TestACompressedAnswerIsBoundedAsSentAndAsUnpacked(t *testing.T) {
	const maxBytes = 1000
	packed := func(length, emptyBlocks int) *http.Response {
		w := httptest.NewRecorder()
		w.Header().Set("Content-Encoding", "gzip")
		zipper := gzip.NewWriter(w)
		for range emptyBlocks {
			zipper.Flush()
		}
		zipper.Write(make([]byte, length))
		zipper.Close()
		return w.Result()
	}
	if body, err := readBody(packed(maxBytes, 0), maxBytes); err != nil || len(body) != maxBytes {
		t.Errorf("the longest answer: %d bytes, %v", len(body), err)
	}
	if body, err := readBody(packed(100*maxBytes, 0), maxBytes); !errors.Is(err, errTooLong) {
		t.Errorf("a bomb: %d bytes, %v", len(body), err)
	}
	if _, err := readBody(packed(1, maxBytes), maxBytes); err == nil {
		t.Error("it read on through empty blocks")
	}
}
