// Package web has the manners that a replica's API and an agent's share.
package web

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// CheckQuery refuses a query unless each of its parameters is known, given once, and has a value.
// To pass over one would answer another question than the caller meant, as if it were that one.
func CheckQuery(req *http.Request, known ...string) error {
	query, err := url.ParseQuery(req.URL.RawQuery)
	if err != nil {
		return errors.New("the query is malformed")
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch {
		case len(known) == 0:
			return errors.New("this request takes no query")
		case !slices.Contains(known, name):
			return fmt.Errorf("there is no parameter %.40q; this request takes only: %s", name, strings.Join(known, ", "))
		case len(query[name]) > 1:
			return fmt.Errorf("give %s only once", name)
		case query.Get(name) == "":
			return fmt.Errorf("give %s a value, or leave it out", name)
		}
	}
	return nil
}

// Body returns a request's body, which fails with an *http.MaxBytesError once it passes a limit.
// If the request declares a greater length, Body fails with that error itself, and waits for no byte.
func Body(w http.ResponseWriter, req *http.Request, maxBytes int64) (io.Reader, error) {
	if req.ContentLength > maxBytes {
		w.Header().Set("Connection", "close") // or the server would read on before it answers
		return nil, &http.MaxBytesError{Limit: maxBytes}
	}
	return http.MaxBytesReader(w, req.Body, maxBytes), nil
}

// EventStream is the media type of server-sent events.
const EventStream = "text/event-stream"

// MarkStream sets the headers of a stream of server-sent events, and reports whether any are to follow.
// The answer to a HEAD ends with its headers, and the connection's next request waits until the handler returns.
func MarkStream(w http.ResponseWriter, req *http.Request) bool {
	w.Header().Set("Content-Type", EventStream)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back, and old ones then pass for new
	return req.Method != http.MethodHead
}
