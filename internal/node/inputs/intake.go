package inputs

import (
	"strings"
	"time"
)

// An Intake is how inputs have fared since the agent started.
type Intake struct {
	Accepted   time.Time   `json:"inputs_accepted,omitzero"` // when any last were
	TurnedAway []Rejection `json:"inputs_turned_away"`       // the last few, oldest first
}

// A Rejection is inputs that were turned away.
type Rejection struct {
	At       time.Time `json:"at"`
	Source   string    `json:"source"`             // "api" or "files"
	Interval uint64    `json:"interval,omitempty"` // that they were put for
	Reason   string    `json:"reason"`
	Times    int       `json:"times"` // in a row, of which At is the last
}

// Intake says how inputs have fared. It is for people, and is not kept on disk.
func (s *Store) Intake() Intake {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Intake{s.intake.Accepted, append([]Rejection{}, s.intake.TurnedAway...)}
}

// turnAway notes a rejection. A feed that retries cannot push out the earlier ones.
func (t *Intake) turnAway(source string, interval uint64, err error) {
	reason := err.Error()
	r := Rejection{time.Now().UTC(), source, interval, strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], ""), 1}
	if n := len(t.TurnedAway); n > 0 && t.TurnedAway[n-1].Reason == r.Reason && t.TurnedAway[n-1].Interval == interval {
		r.Times, t.TurnedAway = t.TurnedAway[n-1].Times+1, t.TurnedAway[:n-1]
	}
	t.TurnedAway = append(t.TurnedAway[max(0, len(t.TurnedAway)+1-KeptRejections):], r)
}

// TurnAway notes why a request for an interval was rejected.
func (s *Store) TurnAway(interval uint64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.intake.turnAway("api", interval, err)
}
