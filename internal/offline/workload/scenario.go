package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tieline.dev/tieline/internal/strictjson"
)

// A Scenario is scenario.json: the cluster, its network and what goes wrong.
type Scenario struct {
	Intervals        int     `json:"intervals"`
	DeadlineS        float64 `json:"deadline_s"`
	Replicas         int     `json:"replicas"`
	AgentsPerProcess int     `json:"agents_per_process"`
	Seed             int64   `json:"seed"`
	// PeriodS, unless it is 0, has the pool's own clocks open the intervals, as in production.
	PeriodS float64 `json:"period_s,omitempty"`
	// Outlook is the pool setting of that name, which needs a period. Every region then shares its plans and its offers,
	// and is given its inputs so many intervals ahead.
	Outlook int `json:"outlook,omitempty"`
	// MinRounds keeps the optimisation going even after it has converged.
	//
	// The comments in pool.Settings say what this and Method gain, why they are off and when to turn them on.
	MinRounds int `json:"min_rounds,omitempty"`
	// Quorum is how many agents a certificate needs; 0 means just over two thirds.
	Quorum int `json:"quorum,omitempty"`
	// Undispatched lets the pool go on without a region that no dispatch has covered, and declares its ties open.
	// Otherwise it begins together, since a result's absent regions must have last outputs.
	//
	// It lets a drill lose a founder in interval 1, a gain that was not measured. It is off because the judge fails
	// such a dispatch. Turn it on for workloads that check/run judges. See journal/decisions/undispatched.md.
	Undispatched bool `json:"undispatched,omitempty"`
	// Method is how the pool finds its dispatch: ADMM, or empty for bids.
	Method string `json:"method,omitempty"`
	// WindowCents is the pool setting of that name.
	WindowCents int     `json:"window_cents,omitempty"`
	Network     Network `json:"network,omitzero"`
	Faults      []Fault `json:"faults,omitempty"`
}

// ADMM is the method that needs no bids.
const ADMM = "admm"

// bids is the name that people know the default method by.
const bids = "bids"

// A Network is the delay and the capacity of the cluster's links.
type Network struct {
	AgentRTTMS   float64 `json:"agent_rtt_ms"`
	ReplicaRTTMS float64 `json:"replica_rtt_ms"`
	JitterMS     float64 `json:"jitter_ms"` // a uniform extra of up to this much on each round trip
	// These cap each party's whole link, each way. 0 means no cap.
	AgentMbitS   float64 `json:"agent_mbit_s,omitempty"`
	ReplicaMbitS float64 `json:"replica_mbit_s,omitempty"`
}

// Bounds that keep a mistyped scenario from asking for an endless run.
const (
	maxIntervals       = 10_000_000
	maxReplicas        = 15
	maxRounds          = 100_000
	maxSeconds         = 86_400
	minMbitS, maxMbitS = 0.001, 1e6
)

// DefaultScenario runs that many intervals with no delay and no faults.
func DefaultScenario(intervals int) Scenario {
	return Scenario{Intervals: intervals, DeadlineS: 60, Replicas: 3, AgentsPerProcess: 10, Seed: 1}
}

// Deadline is how long an interval may take.
func (s Scenario) Deadline() time.Duration { return duration(s.DeadlineS, time.Second) }

// Period is the time from one opening to the next, or 0 if intervals run back to back.
func (s Scenario) Period() time.Duration { return duration(s.PeriodS, time.Second) }

// AgentRTT is the round trip between an agent and a replica.
func (n Network) AgentRTT() time.Duration { return duration(n.AgentRTTMS, time.Millisecond) }

// ReplicaRTT is the round trip between two replicas.
func (n Network) ReplicaRTT() time.Duration { return duration(n.ReplicaRTTMS, time.Millisecond) }

// Jitter is the most that is added to a round trip at random.
func (n Network) Jitter() time.Duration { return duration(n.JitterMS, time.Millisecond) }

func duration(v float64, unit time.Duration) time.Duration { return time.Duration(v * float64(unit)) }

// Validate checks everything but what depends on the regions: that those of the
// faults exist, and that the quorum suits their number.
func (s Scenario) Validate() error {
	for _, f := range []struct {
		name         string
		v, low, high float64
	}{
		{"intervals", float64(s.Intervals), 1, maxIntervals},
		{"deadline_s", s.DeadlineS, 0.001, maxSeconds},
		{"period_s", cmp.Or(s.PeriodS, s.DeadlineS), s.DeadlineS, maxSeconds},
		{"replicas", float64(s.Replicas), 1, maxReplicas},
		{"agents_per_process", float64(s.AgentsPerProcess), 1, 1e6},
		{"window_cents", float64(s.WindowCents), 0, 1e6},
		{"min_rounds", float64(s.MinRounds), 0, maxRounds},
		{"agent_rtt_ms", s.Network.AgentRTTMS, 0, 1000 * maxSeconds},
		{"replica_rtt_ms", s.Network.ReplicaRTTMS, 0, 1000 * maxSeconds},
		{"jitter_ms", s.Network.JitterMS, 0, 1000 * maxSeconds},
		{"quorum", float64(s.Quorum), 0, 1e6},
		{"agent_mbit_s", cmp.Or(s.Network.AgentMbitS, maxMbitS), minMbitS, maxMbitS},
		{"replica_mbit_s", cmp.Or(s.Network.ReplicaMbitS, maxMbitS), minMbitS, maxMbitS},
	} {
		if !(f.v >= f.low && f.v <= f.high) {
			return &fieldError{f.name, fmt.Errorf("%s is %.10g, but must be from %g to %.10g", f.name, f.v, f.low, f.high)}
		}
	}
	if s.Method != "" && s.Method != ADMM {
		return &fieldError{"method", fmt.Errorf("there is no method called %.40q, only %q and %q", s.Method, bids, ADMM)}
	}
	for i, f := range s.Faults {
		if err := f.validate(s); err != nil {
			return fmt.Errorf("fault %d: %w", i+1, err)
		}
	}
	return nil
}

// A fieldError lets parseScenario point at the line of the field at fault.
type fieldError struct {
	field string
	error
}

// parseScenario refuses keys that it does not know: a run that ignored one
// would pass for a test of something that it never played. isRegion tells which
// agents a fault may name.
func parseScenario(path string, data []byte, isRegion func(int) bool) (Scenario, error) {
	fail := func(offset int64, err error) (Scenario, error) { return Scenario{}, errorAt(path, data, offset, err) }
	file := struct {
		Scenario
		Faults []json.RawMessage `json:"faults"`
	}{Scenario: DefaultScenario(0)}
	if offset, err := decodeStrictly(data, &file); err != nil {
		return fail(offset, err)
	}
	s := file.Scenario
	if s.Method == bids {
		s.Method = ""
	}
	if bad, ok := errors.AsType[*fieldError](s.Validate()); ok {
		return fail(int64(bytes.Index(data, []byte(`"`+bad.field+`"`))), bad)
	}
	offset := 0
	for i, text := range file.Faults {
		offset += max(0, bytes.Index(data[offset:], text))
		f, err := parseFault(text, s, isRegion)
		if err != nil {
			return fail(int64(offset), fmt.Errorf("fault %d: %w", i+1, err))
		}
		s.Faults = append(s.Faults, f)
	}
	return s, nil
}

// errorAt names the file and the line that hold an offset.
func errorAt(path string, data []byte, offset int64, err error) error {
	line := 1 + bytes.Count(data[:min(max(offset, 0), int64(len(data)))], []byte("\n"))
	return fmt.Errorf("%s:%d: %w", path, line, err)
}

// decodeStrictly says where the text is wrong, if it is.
func decodeStrictly(data []byte, v any) (offset int64, err error) {
	err = strictjson.Unmarshal(data, v)
	if e, ok := errors.AsType[*strictjson.Error](err); ok {
		offset = e.Offset
	}
	if key, ok := errors.AsType[strictjson.UnknownKey](err); ok {
		err = fmt.Errorf("there is no key called %.40q", string(key))
	}
	return offset, err
}
