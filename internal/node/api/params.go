package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"
)

// parseInterval reads an interval's number. 62 bits leave room to add to it.
func parseInterval(name, text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 62)
	if err != nil || n == 0 {
		return 0, badRequest("%s must be an interval's number, from 1", name)
	}
	return n, nil
}

// intervalParam reads an optional interval from the query; 0 if there is none.
func intervalParam(req *http.Request, name string) (uint64, error) {
	if text := req.URL.Query().Get(name); text != "" {
		return parseInterval(name, text)
	}
	return 0, nil
}

func flagParam(req *http.Request, name string) (bool, error) {
	set, err := strconv.ParseBool(cmp.Or(req.URL.Query().Get(name), "false"))
	if err != nil {
		return false, badRequest("%s must be true or false", name)
	}
	return set, nil
}

func waitParam(req *http.Request) (time.Duration, error) {
	text := req.URL.Query().Get("wait")
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(seconds >= 0) {
		return 0, badRequest("wait must be a number of seconds")
	}
	return time.Duration(min(seconds, maxWait.Seconds()) * float64(time.Second)), nil
}

// A span is the committed part of a range of intervals. It is empty if from > to.
type span struct {
	from, to uint64
	// confirmed is false if more of the range may be committed elsewhere.
	confirmed bool
}

// spanParams reads from and to. Without to, the range ends at the newest
// interval, and without from it is count long.
func (s *Server) spanParams(req *http.Request, count uint64) (span, error) {
	from, err := intervalParam(req, "from")
	if err != nil {
		return span{}, err
	}
	to, err := intervalParam(req, "to")
	switch {
	case err != nil:
		return span{}, err
	case to == 0:
		to = 1 << 63
	case to < from:
		return span{}, badRequest("to must not be before from")
	}
	latest, confirmed := s.reach(req.Context(), to)
	to = min(to, latest)
	if from == 0 {
		from = max(to, count) - count + 1
	}
	return span{from, to, confirmed}, nil
}

// bounded refuses a span that is too much for one answer.
func (r span) bounded() error {
	if r.to >= r.from+maxSpan {
		return badRequest("ask for at most %d intervals at a time", maxSpan)
	}
	return nil
}
