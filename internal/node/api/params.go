package api

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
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

// timeParam reads an interval's number, or a time as one of the pool's readers takes it. No text gives 0.
func timeParam(name, text string, read func(string) (uint64, error)) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	n, err := read(text)
	if err != nil {
		return 0, badRequest("%s: %v", name, err)
	}
	return parseInterval(name, strconv.FormatUint(n, 10))
}

func (s *Server) settings() pool.Settings { return s.replica.Pool().Current().Settings }

// rangeParams reads from and to, each of which is 0 if it is left out.
func (s *Server) rangeParams(req *http.Request) (from, to uint64, err error) {
	from, errFrom := timeParam("from", req.URL.Query().Get("from"), s.settings().IntervalFrom)
	to, errTo := timeParam("to", req.URL.Query().Get("to"), s.settings().IntervalUntil)
	if to != 0 && to < from {
		return 0, 0, badRequest("to must not be before from")
	}
	return from, to, cmp.Or(errFrom, errTo)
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
	from, to, err := s.rangeParams(req)
	if err != nil {
		return span{}, err
	}
	to = cmp.Or(to, 1<<63)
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
