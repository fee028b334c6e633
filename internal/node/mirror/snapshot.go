package mirror

import (
	"errors"
	"slices"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/node/api"
	"tieline.dev/tieline/internal/parallel"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/publish/document"
)

// A word is one replica's account of the running interval. Nothing signs it.
type word struct {
	from     *upstream // nil while no replica gives one
	snapshot replica.Snapshot

	next   int // the place of the replica to ask, which moves on when that one fails
	asking bool
	asked  time.Time
}

// Snapshot returns the last account that the mirror was given, and asks for the
// next. Whatever in it can be known from signed documents is taken from those.
func (m *Mirror) Snapshot() replica.Snapshot {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.askForWord()
	s := m.word.snapshot
	s.Version, s.Committed, s.Barred, s.Recovering = m.pool.Current().Version, m.committed(), m.barred(), false
	s.Format, s.InForce = max(m.pool.Current().Format, m.needsFormat), 0
	if m.inForce != nil {
		s.InForce = m.inForce.Outcome.Last()
	}
	s.Notice = nil
	if n := m.pending(); n != nil {
		s.Notice = &replica.Noticed{First: s.Committed + 1, Last: n.Last}
	}
	if m.word.from == nil {
		s.Interval, s.Phase = s.Committed+1, replica.Idle
	}
	s.Peers, s.Progress, s.LastProgress, s.LeftOut = list(s.Peers), list(s.Progress), list(s.LastProgress), list(s.LeftOut)
	s.Late, s.Absent, s.Disconnected = list(s.Late), list(s.Absent), list(s.Disconnected)
	s.Clocks = list(s.Clocks)
	return s
}

// list is never nil, so that it is written as [].
func list[T any](items []T) []T { return append([]T{}, items...) }

func (m *Mirror) askForWord() {
	w := &m.word
	if w.asking || time.Since(w.asked) < snapshotEvery {
		return
	}
	r := m.speaker()
	if r != w.from {
		w.from, w.snapshot = nil, replica.Snapshot{}
	}
	if r == nil {
		return
	}
	w.asking = true
	c, roster := m.client, m.pool.Current()
	go func() {
		snapshot, err := parallel.Contain(func() (replica.Snapshot, error) { return m.readWord(c, r.source, roster) })
		m.mu.Lock()
		defer m.mu.Unlock()
		w.asking, w.asked, w.from, w.snapshot = false, time.Now(), r, snapshot
		w.snapshot.Replica = r.number
		if err != nil {
			w.from, w.next = nil, w.next+1
		}
	}()
}

// readWord asks a replica for its account.
func (m *Mirror) readWord(c *client.Client, source client.Source, roster *pool.Roster) (replica.Snapshot, error) {
	status := source.Status(m.ctx)
	if status.Version > c.Version() && source.Refresh(m.ctx) == nil {
		_ = m.follow(c) // if this fails, so will the first read that needs the amendments
	}
	if status.Version > c.Version() { // or it could have a false list of them read ten times a second
		return replica.Snapshot{}, errors.New("it claims amendments that it does not show")
	}
	return readSnapshot(status.Raw, roster)
}

// speaker chooses whose word to show: a replica that has never been caught out,
// if there is one, and otherwise any that is answering rightly now.
func (m *Mirror) speaker() *upstream {
	barred := m.barred()
	for _, spotless := range []bool{true, false} {
		for i := range m.replicas {
			place := (m.word.next + i) % len(m.replicas)
			r := m.replicas[place]
			answers := r.view.State == api.Vouching || r.view.State == api.NoMajority
			if answers && (r.view.Wrong == nil || !spotless) && !slices.Contains(barred, pool.Replica(r.number)) {
				m.word.next = place
				return r
			}
		}
	}
	return nil
}

// readSnapshot turns away an account that is too long to be true, and cuts down the rest.
func readSnapshot(status []byte, r *pool.Roster) (none replica.Snapshot, err error) {
	const bytesEach, valuesEach = 512, 15 // for each region, and each round of two intervals
	entries := len(r.Agents) + 2*limits.MaxRounds
	if len(status) > bytesEach*entries {
		return none, errors.New("its status is too long")
	}
	var claim struct {
		Snapshot replica.Snapshot `json:"snapshot"`
	}
	if err := document.ParseToRepeat(status, valuesEach*entries, &claim); err != nil {
		return none, err
	}
	cutDown(&claim.Snapshot, r)
	return claim.Snapshot, nil
}

// cutDown holds each list and text of an account to what a pool of this size could have. The bound
// on the whole leaves room for one list to take it all, and a browser that tried to draw that
// would stop, with old prices on its screen.
func cutDown(s *replica.Snapshot, r *pool.Roster) {
	agents, members := len(r.Agents), len(r.Members())
	s.Progress, s.LastProgress = last(s.Progress, limits.MaxRounds), last(s.LastProgress, limits.MaxRounds)
	s.Late, s.Absent, s.Disconnected = last(s.Late, agents), last(s.Absent, agents), last(s.Disconnected, agents)
	s.Peers, s.Clocks = last(s.Peers, len(r.Replicas)), last(s.Clocks, members)
	s.LeftOut, s.Programs, s.Phase = last(s.LeftOut, agents), last(s.Programs, members), short(s.Phase)
	for i := range s.LeftOut {
		s.LeftOut[i].Reason = short(s.LeftOut[i].Reason)
	}
	for i, program := range s.Programs {
		s.Programs[i].Version, s.Programs[i].Parties = short(program.Version), list(last(program.Parties, members))
	}
}

func last[T any](items []T, most int) []T { return items[max(len(items)-most, 0):] }
