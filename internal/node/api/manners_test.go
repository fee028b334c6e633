package api

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/apitest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
)

// ask makes a request that openapi.yaml need not allow. header has pairs of a name and a value.
func (c *caller) ask(method, path string, header ...string) *http.Response {
	req := must(http.NewRequestWithContext(c.t.Context(), method, c.url+path, nil))
	for pair := range slices.Chunk(header, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	resp := must(c.network.HTTP.Do(req))
	c.t.Cleanup(func() { resp.Body.Close() })
	return resp
}

func TestEachOperationTakesJustTheParametersThatItsDocumentLists(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		_, s, c := staged(t, p)
		c.token = "own"
		fill := strings.NewReplacer("{n}", "1", "{table}", "prices", "{digest}", strings.Repeat("0", 64), "{region}", "1")
		for _, r := range s.routes() {
			method, path, _ := strings.Cut(r.pattern, " ")
			var listed []string
			for _, parameter := range spec().Paths.Value(path).GetOperation(method).Parameters {
				if parameter.Value.In == "query" {
					listed = append(listed, parameter.Value.Name)
				}
			}
			if strings.Join(listed, " ") != r.query {
				t.Errorf("%s takes %q, and openapi.yaml lists %q", r.pattern, r.query, listed)
			}
			if strings.HasPrefix(path, "/v1/") {
				c.call(400, method, fill.Replace(path)+"?interval=1", nil)
			}
		}
		c.expect(400, "/v1/market/prices?from=", "a value")
	})
}

func TestAWrongMethodIsToldFromAWrongPath(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, _, c := staged(t, pooltest.New(4, 2))
		for request, want := range map[string]string{
			"POST /v1/dispatch": "405 GET, HEAD", "PUT /v1/amendments": "405 GET, HEAD, POST", "GET /v1/intervals/1/open": "405 POST",
			"POST /metrics": "405 GET, HEAD", "POST /v1/nothing": "404 ",
		} {
			method, path, _ := strings.Cut(request, " ")
			resp := c.ask(method, path)
			if got := fmt.Sprint(resp.StatusCode, " ", resp.Header.Get("Allow")); got != want {
				t.Errorf("%s: %s", request, got)
			}
		}
	})
}

func TestAnAmendmentThatDeclaresTooGreatALengthIsRefusedBeforeItComes(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, _, c := staged(t, pooltest.New(4, 2))
		conn := must(c.network.Dial(t.Context(), strings.TrimPrefix(c.url, "http://")))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		fmt.Fprint(conn, "POST /v1/amendments HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100000000000\r\n\r\n")
		if resp := must(http.ReadResponse(bufio.NewReader(conn), nil)); resp.StatusCode != 400 {
			t.Error(resp.Status)
		}
	})
}

func TestAStreamTellsAProxyNotToHoldItBack(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, _, c := staged(t, pooltest.New(4, 2))
		if header := c.ask("GET", "/v1/stream").Header; header.Get("X-Accel-Buffering") != "no" {
			t.Error(header)
		}
	})
}

func TestAnEventSourceIsNotDrivenAwayByARecoveringReplica(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		replica, _, c := staged(t, p)
		replica.Change(func(s *apitest.State) { s.Recovering = true })
		for _, resp := range []*http.Response{
			c.ask("GET", "/v1/stream", "Last-Event-ID", "0"), c.ask("GET", "/v1/stream?from=1", "Accept", "text/event-stream"),
		} {
			if body := must(io.ReadAll(resp.Body)); resp.StatusCode != 200 || string(body) != "retry: 1000\n\n" {
				t.Errorf("%s: %q", resp.Status, body)
			}
		}
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestAnAnswerHoldsNoCompressorWhileItIsSentAndUnzipsWithOrWithoutOne(t *testing.T) {
	for _, size := range []int{0, 1, pieceBytes - 1, pieceBytes, pieceBytes + 1, 7 * pieceBytes} {
		plain := bytes.Repeat([]byte("0123456789,"), size)[:size]
		var sent bytes.Buffer
		free, lent := newCompressors(1), make(compressors, 1)
		z := newZipper(writerFunc(func(data []byte) (int, error) {
			select { // another answer has the compressor for every other piece
			case c := <-free:
				lent <- c
			case c := <-lent:
				free <- c
			default:
				t.Error("the answer holds the compressor")
			}
			return sent.Write(data)
		}), free)
		for part := range slices.Chunk(plain, 100_000) {
			must(z.Write(part))
		}
		z.finish()
		if sent.Len() > size/2+100 {
			t.Errorf("%d bytes took %d", size, sent.Len())
		}
		if !bytes.Equal(must(io.ReadAll(must(gzip.NewReader(&sent)))), plain) {
			t.Errorf("%d bytes do not come back", size)
		}
	}
}

func TestThereIsNoSeriesOfWhatThePoolNeverHad(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 2)
		p.Save()
		_, _, c := staged(t, p)
		c.get("/v1/regions/1/series?bus=1")
		for _, path := range []string{"9/series", "1/series?bus=9999", "2/series?bus=1"} {
			c.expect(404, "/v1/regions/"+path, `"not_found"`)
		}
	})
}

func TestTheHeadOfAStreamLeavesItsConnectionFree(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		_, _, c := staged(t, pooltest.New(4, 2))
		single := c.network.Transport()
		single.MaxConnsPerHost = 1
		probe := &http.Client{Transport: single, Timeout: keepAlive} // which only ends a test that would hang
		for range 2 {
			if answer, err := probe.Head(c.url + "/v1/stream"); err != nil || answer.StatusCode != http.StatusOK {
				t.Fatalf("got %v and %v", answer, err)
			}
		}
	})
}
