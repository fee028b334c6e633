package web

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestAQueryThatWouldBePassedOverIsRefused(t *testing.T) {
	for query, complaint := range map[string]string{
		"": "<nil>", "from=1&to=2": "<nil>",
		"interval=7": `no parameter "interval"`, "From=1": `no parameter "From"`,
		"from=1&from=2": "only once", "from=": "a value", "to": "a value", "from=1;to=2": "malformed", "from=%zz": "malformed",
	} {
		err := CheckQuery(httptest.NewRequest(http.MethodGet, "/?"+query, nil), "from", "to")
		if !strings.Contains(fmt.Sprint(err), complaint) {
			t.Errorf("%q: %v", query, err)
		}
	}
}

func TestABodyPastItsLimitIsRefusedWithoutWaitingForIt(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		body, err := Body(w, req, 4)
		if err == nil {
			_, err = io.ReadAll(body)
		}
		if err != nil {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	defer server.Close()
	for rest, want := range map[string]int{
		"Content-Length: 4\r\n\r\nabcd":                             200,
		"Content-Length: 5\r\n\r\n":                                 413,
		"Content-Length: 100000000000\r\n\r\n":                      413,
		"Transfer-Encoding: chunked\r\n\r\n5\r\nabcde\r\n0\r\n\r\n": 413,
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: a\r\n", rest)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != want {
			t.Errorf("%q: %v, %v", rest, answer, err)
		}
		conn.Close()
	}
}
