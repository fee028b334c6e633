package coordinator

import (
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// A Snapshot is one replica's own, unsigned account of the pool, for people.
type Snapshot struct {
	Replica  int    `json:"replica"`
	Version  int    `json:"version"`
	HeldBack bool   `json:"held_back"` // catching up after a start, barred, or without its key
	Term     uint64 `json:"term"`
	Leader   int    `json:"leader"` // 0 if none
	Settled  uint64 `json:"settled"`
	InForce  uint64 `json:"in_force"`
	Peers    []Peer `json:"peers"`

	Interval uint64     `json:"interval"` // the oldest that is not settled
	Phase    Phase      `json:"phase"`
	Opened   time.Time  `json:"opened,omitzero"` // in the future while it is idle
	Round    uint64     `json:"round"`           // the last certified
	Progress []Progress `json:"progress"`
	// LastProgress is that of the interval just settled, if this replica saw it.
	LastProgress []Progress `json:"last_progress"`

	Reported     int          `json:"reported"` // agents that have opened the interval
	Late         []int        `json:"late"`
	Absent       []int        `json:"absent"`
	Disconnected []int        `json:"disconnected"`
	Barred       []pool.Party `json:"barred"`
}

// A Peer is another replica, as this one hears it.
type Peer struct {
	Replica  int    `json:"replica"`
	Up       bool   `json:"up"`
	HeldBack bool   `json:"held_back"`
	Settled  uint64 `json:"settled"`
}

// A Phase is how far an interval has got.
type Phase string

const (
	Idle       Phase = "idle"
	Collecting Phase = "collecting"
	Optimising Phase = "optimising"
	Sealing    Phase = "sealing"
	Refusing   Phase = "refusing"
)

// Progress is how far from the optimum the reports behind one round were.
type Progress struct {
	Round      uint64  `json:"round"`
	MismatchMW float64 `json:"mismatch_mw"`
	Price      float64 `json:"price"`
	OverloadMW float64 `json:"overload_mw"`
}

func (it *interval) noteProgress(round uint64, p problem) {
	point, answered := Progress{Round: round}, false
	for _, rep := range p.materials.Reports {
		if res := rep.Values.Residuals; res != nil {
			point.MismatchMW += res.MismatchMW
			point.Price, point.OverloadMW = max(point.Price, res.Price), max(point.OverloadMW, res.OverloadMW)
			answered = true
		}
	}
	if answered && len(it.trace) < protocol.MaxRounds {
		it.trace = append(it.trace, point)
	}
}

// HeldBack is that field of the snapshot, which costs nothing to ask for.
func (r *Replica) HeldBack() bool { return !r.active() }

// Snapshot says where the replica stands. The result shares nothing with it.
func (r *Replica) Snapshot() Snapshot {
	it := r.interval
	s := Snapshot{
		Replica: r.self.ID, Version: it.roster.Version, HeldBack: r.HeldBack(), Term: r.log.State().Term, Leader: r.leader,
		Settled: r.latest.Last(), Interval: it.number, Phase: r.phase(), Opened: it.opened, Round: it.floor,
		Progress: append([]Progress{}, it.trace...), Peers: []Peer{}, Late: []int{}, Absent: []int{}, Disconnected: []int{},
		Barred: append([]pool.Party{}, slices.SortedFunc(maps.Keys(r.barred), pool.Party.Compare)...),
	}
	s.InForce, _ = r.latest.InForce()
	s.LastProgress = append([]Progress{}, r.lastTrace...)
	for _, p := range r.peers {
		if p != nil {
			s.Peers = append(s.Peers, Peer{p.party.ID, r.hears(p) && !r.barred[p.party], p.status.HeldBack, p.status.Settled})
		}
	}
	for _, seat := range it.seats {
		if seat.newest() != nil {
			s.Reported++
		}
		if seat.absent {
			s.Absent = append(s.Absent, seat.region)
		} else if !seat.keepingUp || seat.silence > protocol.LongGrace {
			s.Late = append(s.Late, seat.region)
		}
		if !r.link(seat.region).connected {
			s.Disconnected = append(s.Disconnected, seat.region)
		}
	}
	return s
}

func (r *Replica) phase() Phase {
	switch it := r.interval; {
	case it.refusal != nil:
		return Refusing
	case it.proposal != nil:
		return Sealing
	case len(it.rounds) > 0:
		return Optimising
	case it.open:
		return Collecting
	}
	return Idle
}
