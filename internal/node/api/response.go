package api

import (
	"cmp"
	"mime"
	"net/http"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/node/web"
)

const binaryType = "application/octet-stream"

// A response compresses /v1 answers for clients that ask.
type response struct {
	http.ResponseWriter
	compress bool
	started  bool
	zippers  compressors
	zipper   *zipper
}

func newResponse(w http.ResponseWriter, req *http.Request, zippers compressors) *response {
	return &response{ResponseWriter: w, zippers: zippers, compress: acceptsGzip(req) && strings.HasPrefix(req.URL.Path, "/v1/")}
}

func acceptsGzip(req *http.Request) bool {
	for entry := range strings.SplitSeq(req.Header.Get("Accept-Encoding"), ",") {
		coding, parameters, _ := mime.ParseMediaType(entry) // an entry that is garbled names no coding
		if coding == "gzip" {
			weight, _ := strconv.ParseFloat(cmp.Or(parameters["q"], "1"), 64)
			return weight > 0
		}
	}
	return false
}

func (r *response) WriteHeader(status int) {
	if r.started {
		return
	}
	r.started = true
	h := r.Header()
	length, err := strconv.Atoi(h.Get("Content-Length"))
	small := err == nil && length < 4096
	gains := !small && h.Get("Content-Type") != web.EventStream && h.Get("Content-Type") != binaryType
	if r.compress && gains && status == http.StatusOK {
		h.Del("Content-Length")
		h.Set("Content-Encoding", "gzip")
		r.zipper = newZipper(r.ResponseWriter, r.zippers)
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
		r.zipper.finish()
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
