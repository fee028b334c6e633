package drill

import (
	"bytes"
	"encoding/json"
	"slices"
)

// These checks read the record as an outsider would, from check/README.md alone.

type line struct {
	Type, What, Name, Kind, From, To, Fate, Event, Self, Party, Path, Digest string

	TimeUs           int64 `json:"time_us"`
	StartUs          int64 `json:"start_us"`
	Interval, Round  int
	Number, Before   int
	Status           int
	Forged, Tampered bool
	Targets          []string
	Header           struct {
		Interval, Round int
		Digest          string
	}
	Body   json.RawMessage
	Latest struct{ Last int }
}

func (r result) record() (lines []line) {
	r.t.Helper()
	for text := range bytes.Lines(r.file(recordFile)) {
		var l line
		if err := json.Unmarshal(text, &l); err != nil {
			r.t.Fatalf("%s: %v", text, err)
		}
		lines = append(lines, l)
	}
	if lines[len(lines)-1].Type != "end" {
		r.t.Fatal("the record is cut short")
	}
	slices.SortStableFunc(lines, func(a, b line) int { return int(a.TimeUs - b.TimeUs) })
	return lines
}

func filter(lines []line, keep func(line) bool) []line {
	return slices.DeleteFunc(slices.Clone(lines), func(l line) bool { return !keep(l) })
}

// checkPromises holds the record to promises 1 to 3, and returns it.
func (r result) checkPromises() []line {
	r.t.Helper()
	lines := r.record()
	certified, genuine, saved := map[string]bool{}, map[string]bool{}, map[int]string{}
	for _, l := range lines {
		switch {
		case l.Kind == "Certificate":
			certified[l.Header.Digest] = true
		case !l.Forged && (l.Kind == "Update" || l.Kind == "Round"):
			genuine[l.Header.Digest] = true // an honest core made it, though an attacker may delay or replay it
		case l.Type == "outcome":
			saved[l.Interval] = l.Digest
		}
	}
	acted := filter(lines, func(l line) bool { return l.Event == "acted" })
	for _, l := range acted {
		if !certified[l.Digest] || !genuine[l.Digest] {
			r.t.Errorf("%s acted on a forged or uncertified update in round %d of interval %d", l.Self, l.Round, l.Interval)
		}
	}
	for _, l := range lines {
		if l.Event == "saved" && l.Digest != saved[l.Interval] {
			r.t.Errorf("%s saved another dispatch for interval %d", l.Self, l.Interval)
		}
	}
	reads := filter(lines, func(l line) bool { return l.Type == "read" && l.Path == "/v1/dispatch" && l.Status == 200 })
	if len(acted) == 0 || len(reads) == 0 {
		r.t.Error("the record has no updates acted on, or no reads")
	}
	r.checkReadsMoveForward(reads)
	return lines
}

func (r result) checkReadsMoveForward(reads []line) {
	latest := make([]int, len(reads))
	for i, l := range reads {
		var body struct{ Latest int }
		if err := json.Unmarshal(l.Body, &body); err != nil {
			r.t.Fatal(err)
		}
		latest[i] = body.Latest
		for j, earlier := range reads[:i] {
			if earlier.TimeUs < l.StartUs && latest[j] > latest[i] {
				r.t.Fatalf("%s answered interval %d after %s had answered %d", l.Party, latest[i], earlier.Party, latest[j])
			}
		}
	}
}

// checkStruck sees that no fault was skipped.
func (r result) checkStruck(lines []line, faults int) {
	r.t.Helper()
	for number := 1; number <= faults; number++ {
		if !slices.ContainsFunc(lines, func(l line) bool { return l.Type == "fault" && l.What == "started" && l.Number == number }) {
			r.t.Errorf("fault %d never started", number)
		}
	}
}
