package referee

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

type hash = protocol.Hash

// A table holds a set of values for each key.
type table[K, V comparable] map[K]map[V]bool

// add reports whether the pair is new.
func (t table[K, V]) add(key K, value V) bool {
	if t[key][value] {
		return false
	}
	if t[key] == nil {
		t[key] = map[V]bool{}
	}
	t[key][value] = true
	return true
}

// facts are what several checkers need: who has signed what, and what honest
// parties call settled. Only honest signers are listed.
type facts struct {
	Config
	now time.Duration

	headers  map[hash]*protocol.Header // that their leaders really signed
	attested table[hash, pool.Party]   // by header: its leader, witnesses and agents
	rounds   table[uint64, uint64]     // by interval, as sent to agents

	named map[pool.Party]bool // by an honest party, with proof

	heads    map[hash]*protocol.Head
	parts    map[hash][]protocol.Part
	sealers  table[hash, pool.Party] // by dispatch
	receipts table[hash, pool.Party] // by outcome
	pledgers table[hash, pool.Party] // by pledge digest

	history map[uint64]*protocol.Outcome // the first that an honest party called settled
	settled uint64
	held    ledgers
}

func newFacts(cfg Config) *facts {
	return &facts{
		Config: cfg, headers: map[hash]*protocol.Header{}, attested: table[hash, pool.Party]{}, rounds: table[uint64, uint64]{},
		named: map[pool.Party]bool{}, heads: map[hash]*protocol.Head{}, parts: map[hash][]protocol.Part{},
		sealers: table[hash, pool.Party]{}, receipts: table[hash, pool.Party]{}, pledgers: table[hash, pool.Party]{},
		history: map[uint64]*protocol.Outcome{}, held: ledgers{},
	}
}

func (f *facts) take(at time.Duration, observation any) {
	f.now = at
	switch o := observation.(type) {
	case Said:
		f.takeContent(o.Message)
		if f.honest(o.From) {
			f.takeSignature(o.From, o.Message)
		}
	case Logged:
		if o.Event.Kind == protocol.Proved && f.honest(o.Party) {
			f.named[o.Event.Party] = true
		}
	case Served:
		f.held[o.Replica] = max(f.held[o.Replica], o.Record.Outcome.Last())
	case Heard:
		f.takeContent(o.Message)
		if h := offered(o.Message); h != nil && f.headers[h.Digest()] != nil {
			f.rounds.add(h.Interval, h.Round)
		}
	}
	for _, outcome := range f.vouchedFor(observation) {
		for _, rc := range outcome.Receipts {
			f.receipts.add(outcome.Digest(), pool.Replica(rc.Replica))
		}
	}
	if outcome := f.calledSettled(observation); outcome != nil {
		f.takeParts(outcome.Head, outcome.Parts)
		first, last := outcome.Span()
		for n := first; n <= last; n++ {
			if f.history[n] == nil {
				f.history[n] = outcome
			}
		}
		f.settled = max(f.settled, last)
	}
}

func (f *facts) takeContent(m protocol.Message) {
	if h := headerOf(m); h != nil && f.headers[h.Digest()] == nil {
		if r, err := f.Pool().Roster(h.Roster); err == nil && h.Verify(r) == nil {
			f.headers[h.Digest()] = h
			f.attested.add(h.Digest(), pool.Replica(h.Leader))
		}
	}
	switch m := m.(type) {
	case *protocol.Final:
		f.heads[m.Head.Digest()] = &m.Head
	case *protocol.Round:
		if m.Draft != nil {
			f.takeParts(&m.Draft.Head, m.Draft.Parts)
		}
	}
}

func (f *facts) takeParts(head *protocol.Head, parts []protocol.Part) {
	if head == nil {
		return
	}
	digest := head.Digest()
	f.heads[digest] = head
	if f.parts[digest] == nil && protocol.PartsTree(parts).Root() == head.Parts {
		f.parts[digest] = parts
	}
}

func (f *facts) takeSignature(from pool.Party, m protocol.Message) {
	switch m := m.(type) {
	case *protocol.Share:
		if m.Signed {
			f.attested.add(m.Header.Digest(), from)
		}
	case *protocol.Countersignature:
		f.attested.add(m.Header, pool.Replica(m.Witness))
	case *protocol.Certificate:
		for _, s := range m.Witnesses {
			if s.Witness == from.ID {
				f.attested.add(s.Header, from)
			}
		}
	case *protocol.SealShare:
		f.sealers.add(m.Dispatch, from)
	case *protocol.Pledge:
		f.pledgers.add(m.Digest, from)
	}
}

func (f *facts) honest(p pool.Party) bool { return !f.Dishonest[p] }

// roster is the version that a header or an outcome which passed its checks names.
func (f *facts) roster(h hash) *pool.Roster {
	r, _ := f.Pool().Roster(h)
	return r
}

// count is how many of the members have signed, or would if it did harm.
func (f *facts) count(members []*pool.Member, signers map[pool.Party]bool) (n int) {
	for _, m := range members {
		if signers[m.Party] || !f.honest(m.Party) {
			n++
		}
	}
	return n
}

func (f *facts) majority(r *pool.Roster, signers map[pool.Party]bool) bool {
	return 2*f.count(r.Replicas, signers) > len(r.Replicas)
}

func (f *facts) quorum(r *pool.Roster, signers map[pool.Party]bool) bool {
	if chosen := r.Settings.Quorum; chosen > 0 {
		return f.count(r.Agents, signers) >= chosen
	}
	return 3*f.count(r.Agents, signers) > 2*len(r.Agents)
}

// overrun reports whether most replicas lie. All that is promised then is that
// no skewed dispatch is sealed, nor two for one interval.
func (f *facts) overrun() bool { return f.majority(f.Pool().Current(), nil) }

// certifiable reports whether anyone could make a certificate for a header.
func (f *facts) certifiable(header hash) bool {
	h := f.headers[header]
	return h != nil && f.quorum(f.roster(h.Roster), f.attested[header]) && f.majority(f.roster(h.Roster), f.attested[header])
}

// sealable reports whether every honest agent that a dispatch covers has given
// a share of its seal.
func (f *facts) sealable(dispatch hash) bool {
	head := f.heads[dispatch]
	if head == nil || f.sealers[dispatch] == nil {
		return false
	}
	for _, m := range f.roster(head.Roster).Agents {
		if head.Covers(m.Party.ID) && f.honest(m.Party) && !f.sealers[dispatch][m.Party] {
			return false
		}
	}
	return true
}

// ledgers are the newest interval that each replica has ever served.
type ledgers map[pool.Party]uint64

// common is the newest interval that a majority held without counting on any
// replica that has lied, then or since.
func (f *facts) common(held ledgers) uint64 {
	var newest []uint64
	for _, m := range f.Pool().Current().Replicas {
		newest = append(newest, 0)
		if f.honest(m.Party) {
			newest[len(newest)-1] = held[m.Party]
		}
	}
	slices.Sort(newest)
	return newest[len(newest)/2]
}
