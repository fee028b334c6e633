package api

import (
	"context"

	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/explain"
)

// A Mirror is a Replica that takes no part in the pool. It runs on a reader's own
// machine, and holds only what it has read from the true replicas and verified.
type Mirror interface {
	Replica
	Findings() Findings
	// SyncIncidents returns once a majority of replicas have lately listed their proofs.
	SyncIncidents(ctx context.Context) error
	// Excerpts covers a committed range, without reading its whole records.
	Excerpts(ctx context.Context, region int, from, to uint64) ([]*document.Excerpt, error)
	// Recipients lists the regions that any replica shows to have signed each header that a proof has.
	Recipients(ctx context.Context, proof *signed.Proof) ([2][]int, error)
	// Factors are those of a price, as a majority of replicas give them.
	Factors(ctx context.Context, e *explain.Explanation) (*explain.Factors, error)
}

// Findings are what a mirror has seen of the replicas for itself.
type Findings struct {
	Sources  []Source `json:"sources"`
	Majority int      `json:"majority"` // how many must vouch
	// WordOf is the URL of the replica whose snapshot is shown, or empty if none gives one.
	WordOf string `json:"word_of"`
	Proofs int    `json:"proofs"` // how many lies are known
	// Forked says how two fully signed outcomes contradict each other, if they do.
	Forked string `json:"forked,omitempty"`
	// NeedsFormat is the format that the pool has switched to, if this program does not know it.
	NeedsFormat int `json:"needs_format,omitempty"`
}

// A Source is one replica, as a mirror finds it.
type Source struct {
	Replica   int         `json:"replica"` // 0 if the roster lists none at this URL
	URL       string      `json:"url"`
	State     SourceState `json:"state"`
	Detail    string      `json:"detail,omitempty"` // why it is silent
	Committed uint64      `json:"committed"`        // the newest outcome that it has shown
	// Wrong is its last wrong answer. It stays when the replica mends its ways.
	Wrong *WrongAnswer `json:"wrong,omitempty"`
}

// A SourceState is how a replica answered when it was last asked what is in force.
type SourceState string

const (
	Asking       SourceState = "asking" // for the first time
	Vouching     SourceState = "vouching"
	Wrong        SourceState = "wrong"
	Silent       SourceState = "silent"
	Recovering   SourceState = "recovering" // this and the rest are the replica's own error codes
	NoMajority   SourceState = "no_majority"
	Unauthorized SourceState = "unauthorized"
)

// A WrongAnswer is one that no honest replica gives. Unlike a proof it convinces
// nobody else, since a replica does not sign its answers.
type WrongAnswer struct {
	Kind   Fault  `json:"kind"`
	Detail string `json:"detail"`
	AtMs   int64  `json:"at_ms"`
}

// A Fault is a kind of wrong answer.
type Fault string

const (
	Altered Fault = "altered" // a document did not verify
	Old     Fault = "old"     // it called an outcome the newest, after a later one was committed
)

// findings is nil at a true replica.
func (s *Server) findings() *Findings {
	if m, ok := s.replica.(Mirror); ok {
		return new(m.Findings())
	}
	return nil
}
