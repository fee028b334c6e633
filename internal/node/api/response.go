package api

import (
	"compress/gzip"
	"net/http"
	"strconv"
	"strings"
)

// A response compresses /v1 answers for clients that ask. A compressor takes a
// megabyte and a core, so while all are in use an answer goes out as it is.
type response struct {
	http.ResponseWriter
	compress bool
	started  bool
	zippers  semaphore
	zipper   *gzip.Writer
}

func newResponse(w http.ResponseWriter, req *http.Request, zippers semaphore) *response {
	accepted := strings.ReplaceAll(req.Header.Get("Accept-Encoding"), " ", "") + ","
	asked := strings.Contains(accepted, "gzip") && !strings.Contains(accepted, "gzip;q=0,")
	return &response{ResponseWriter: w, zippers: zippers, compress: asked && strings.HasPrefix(req.URL.Path, "/v1/")}
}

func (r *response) WriteHeader(status int) {
	if r.started {
		return
	}
	r.started = true
	h := r.Header()
	length, err := strconv.Atoi(h.Get("Content-Length"))
	small := err == nil && length < 4096
	if r.compress && !small && status == http.StatusOK && h.Get("Content-Type") != eventStream && r.zippers.try() {
		h.Del("Content-Length")
		h.Set("Content-Encoding", "gzip")
		r.zipper, _ = gzip.NewWriterLevel(r.ResponseWriter, gzip.BestSpeed) // the level is valid
	}
	r.ResponseWriter.WriteHeader(status)
}

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	if r.zipper != nil {
		return r.zipper.Write(data)
	}
	return r.ResponseWriter.Write(data)
}

// Unwrap lets an http.ResponseController flush.
func (r *response) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *response) finish() {
	if r.zipper != nil {
		r.zipper.Close()
	}
}

func (r *response) release() {
	if r.zipper != nil {
		r.zippers.release()
	}
}

// writeBody sends a whole answer. If the client has gone there is nobody to tell.
func writeBody(w http.ResponseWriter, status int, contentType string, body []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	w.Write(body)
}

// abort breaks the connection in the middle of an answer, so that the client
// cannot take what it has for the whole.
func (s *Server) abort(req *http.Request, err error) {
	s.log.Debug("an answer was cut short", "path", req.URL.Path, "error", err)
	panic(http.ErrAbortHandler)
}
