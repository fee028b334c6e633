package client

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/publish/document"
)

func TestAnOutcomeComesInItsBinaryFormAndKeepsItsDocument(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		saved, refused := p.Save(), p.Refuse(1, "infeasible")
		var documents atomic.Int32
		counting := func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			if req.Header.Get("Accept") != binaryType {
				documents.Add(1)
			}
			honest.ServeHTTP(w, req)
		}
		c := newCluster(t, p)
		c.misbehave(counting, counting, counting)
		for n, want := range [][]byte{must(document.WriteOutcome(p.Pool, saved)), must(document.WriteOutcome(p.Pool, refused))} {
			if o := must(c.client().Await(c.ctx, uint64(n+1))); !bytes.Equal(o.Raw, want) {
				t.Errorf("interval %d is %s", n+1, o.Raw)
			}
		}
		if documents.Load() > 0 {
			t.Errorf("%d documents were asked for", documents.Load())
		}
	})
}

func TestNoByteOfTheBinaryFormCanBeChanged(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		want := p.Save(2).Digest().String()
		var at atomic.Int64
		flipping := func(w http.ResponseWriter, req *http.Request, honest http.Handler) {
			if req.Header.Get("Accept") != binaryType {
				crashed(w, req, honest)
			}
			answer := httptest.NewRecorder()
			honest.ServeHTTP(answer, req)
			body := answer.Body.Bytes()
			body[int(at.Load())%len(body)] ^= 1
			w.Header().Set("Content-Type", binaryType)
			w.Write(body)
		}
		c := newCluster(t, p)
		c.misbehave(flipping, flipping, flipping)
		for ; at.Load() < 2000; at.Add(61) {
			if o, err := c.client().Outcome(c.ctx, 2); err == nil {
				t.Errorf("with byte %d changed it took %s for %s", at.Load(), o.Digest, want)
			}
		}
	})
}
