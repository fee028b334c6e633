package gate

import (
	"bytes"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

// Metrics returns the handler of scrapes. A scrape is costly work like any other,
// but all that wait together share one reading, so a crowd costs no more than two.
func Metrics(from func() prometheus.Gatherer) http.Handler { return &scrapes{from: from} }

type scrapes struct {
	from  func() prometheus.Gatherer
	begun atomic.Uint64 // how many readings have begun

	mu     sync.Mutex
	text   []byte // the last reading that succeeded
	number uint64 // its number, from 1
}

func (s *scrapes) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	earlier := s.begun.Load()
	text, err := Work(req.Context(), func() ([]byte, error) { return s.readingAfter(earlier) })
	if err != nil {
		http.Error(w, "cannot read the metrics: "+err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	_, _ = w.Write(text) // only a client that has gone makes it fail
}

// readingAfter returns a reading that began after so many others. So no scrape
// gets figures that are older than its request.
func (s *scrapes) readingAfter(earlier uint64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.number > earlier {
		return s.text, nil
	}
	number := s.begun.Add(1)
	families, err := s.from().Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	s.text, s.number = text.Bytes(), number
	return s.text, nil
}
