package gate

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type byToken struct{ http.HandlerFunc }

func (byToken) Holder(req *http.Request) string { return req.URL.Query().Get("token") }

// serveTLS returns a function that opens a connection and sends one request.
func serveTLS(t *testing.T, p *Port, h http.HandlerFunc) (ask func(path string) (net.Conn, error)) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := p.Serve(t.Context(), l, func() *tls.Certificate { return &certified.TLS.Certificates[0] }, byToken{h}, 0, log.New(io.Discard, "", 0)); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(serving.Wait)
	return func(path string) (net.Conn, error) {
		conn, err := tls.Dial("tcp", l.Addr().String(), &tls.Config{InsecureSkipVerify: true})
		if err == nil {
			t.Cleanup(func() { conn.NetConn().Close() })
			_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: pool\r\n\r\n", path)
		}
		return conn, err
	}
}

func TestRealTimeGuestsCannotDisplaceAMembersLongPoll(t *testing.T) {
	p, polling, committed := NewPort(4, nil), make(chan struct{}, 100), make(chan struct{})
	ask := serveTLS(t, p, func(w http.ResponseWriter, req *http.Request) {
		polling <- struct{}{}
		select {
		case <-committed:
		case <-req.Context().Done():
		}
	})
	member := must(ask("/?token=reader"))
	<-polling
	for range 50 {
		must(ask("/"))
		<-polling
	}
	if held, evicted := p.guests.connections.Use(); held != 4 || evicted != 46 {
		t.Errorf("guests hold %d places, and %d were evicted", held, evicted)
	}
	close(committed)
	must(http.ReadResponse(bufio.NewReader(member), nil))
}

// Each of the crowd has its answer, or waits for news, before the next one comes.
func TestRealTimeAnIdleCrowdCannotDisplaceARequestFromItsOwnAddress(t *testing.T) {
	for _, path := range []string{"/answered", "/poll"} {
		t.Run(path[1:], func(t *testing.T) {
			p, begun, ready := NewPort(4, nil), make(chan struct{}), make(chan struct{})
			p.guests.connections.grace = 0 // so the oldest would go first, and that is the honest one
			ask := serveTLS(t, p, func(w http.ResponseWriter, req *http.Request) {
				switch req.URL.Path {
				case "/honest":
					close(begun)
					select {
					case <-ready:
					case <-req.Context().Done():
					}
				case "/poll":
					defer Idle(req.Context())()
					<-req.Context().Done()
				}
			})
			honest := must(ask("/honest"))
			<-begun
			for range 20 {
				must(ask(path))
				awaitBusy(t, p.guests.connections, 1)
			}
			close(ready)
			if _, err := http.ReadResponse(bufio.NewReader(honest), nil); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// awaitBusy waits until exactly so many places of a room are not idle.
func awaitBusy(t *testing.T, r *Room, want int) {
	t.Helper()
	count := func() (busy int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, h := range r.heaviest {
			for _, p := range h.places {
				if !p.idle {
					busy++
				}
			}
		}
		return busy
	}
	for end := time.Now().Add(writeTimeout); count() != want; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%d places are busy, not %d", count(), want)
		}
	}
}

func TestRealTimeClientsThatDoNotReadHoldFewLargeAnswers(t *testing.T) {
	p, large := NewPort(64, nil), make([]byte, 16<<20)
	p.guests.answers = NewRoom(2, 20*time.Millisecond)
	var begun, ended atomic.Int32
	ask := serveTLS(t, p, func(w http.ResponseWriter, req *http.Request) {
		if body, err := Work(req.Context(), func() ([]byte, error) { return large, nil }); err == nil {
			begun.Add(1)
			defer ended.Add(1)
			w.Write(body)
		}
	})
	for range 20 {
		must(ask("/"))
	}
	for end := time.Now().Add(writeTimeout / 2); begun.Load() < 20 || ended.Load() < 18; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("%d answers were begun, and %d let go", begun.Load(), ended.Load())
		}
	}
	answer := must(http.ReadResponse(bufio.NewReader(must(ask("/"))), nil))
	if n := must(io.Copy(io.Discard, answer.Body)); n != int64(len(large)) {
		t.Fatalf("a client that reads got %d bytes", n)
	}
}

func TestRealTimeAnAnswerThatIsGivenUpDoesNotLookWholeToACallerOfHTTP10(t *testing.T) {
	l, p := must(net.Listen("tcp", "127.0.0.1:0")), NewPort(4, nil)
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = p.Serve(t.Context(), l, nil, byToken{func(w http.ResponseWriter, req *http.Request) {
			fmt.Fprintln(w, "the first row")
			_ = http.NewResponseController(w).Flush()
			switch req.URL.Path {
			case "/cut":
				panic(http.ErrAbortHandler)
			case "/killed": // all that the kernel does for a process that has died
				req.Context().Value(connKey{}).(*conn).Conn.Close()
			}
		}}, 0, log.New(io.Discard, "", 0))
	})
	t.Cleanup(serving.Wait)
	for path, whole := range map[string]bool{"/whole": true, "/cut": false, "/killed": false} {
		conn := must(net.Dial("tcp", l.Addr().String()))
		must(fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", path))
		if _, err := io.ReadAll(conn); (err == nil) != whole {
			t.Errorf("%s ends with the error %v", path, err)
		}
		conn.Close()
	}
}
