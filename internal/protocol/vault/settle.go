package vault

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A settler lists a replica's notes when a writer asks, and finds out when a quorum of the agents have marked that
// inventory. All the regions that ask share one, so the work does not grow with the number of writes.
type settler struct {
	cfg   *Config
	out   *Output
	desks *desks
	self  int // its place in Ticks

	// caughtUp is the version of a roster. The replica holds whatever was settled under those before it.
	// It is 0 while the replica is refilling.
	caughtUp int
	// informed says that a replica which is refilling has heard enough to take part: see refiller.compareNotes.
	informed bool
	// hasSettled says that it has settled an inventory since its start, and so holds every note that was settled before.
	hasSettled bool

	inventories [pool.MaxReplicas]Inventory // of each replica, the newest whose notes this one has
	unsettled   []Inventory                 // its own, oldest first
	wanted      bool                        // a writer waits for a note that is in none of those
	news        bool                        // there is an echo or an inventory that count has not seen
	urged       bool                        // a peer waits for echoes

	told                        Ticks // to the agents
	listed, moved, calm, spoken pace
	repeat                      backoff
}

// echoes are one agent's. The one that waits stays until the replica holds all that it names. If it
// gave way to the newest, a liar that kept signing inventories could keep any from counting.
type echoes struct {
	waiting, newest Marks
	counted         uint64 // the replica's own tick, in the last echo that counted
}

const (
	caughtUpKey  = "vault/caught-up"
	maxUnsettled = 16
	// overdueBeats is far longer than settling takes.
	overdueBeats = 2 * retryBeats
)

func inventoryKey(replica int) string { return fmt.Sprint("vault/inventory/", replica) }

// MarkFounded is for the store of a replica whose pool is new, and so has nothing to be refilled with.
func MarkFounded(stored map[string][]byte) { MarkBegun(stored, 1) }

// MarkBegun is MarkFounded for a pool whose vaults begin with some version of its roster.
func MarkBegun(stored map[string][]byte, version int) {
	stored[caughtUpKey] = wire.Encode(&Marks{Version: version})
}

// MarkRestored is for a replica's store that comes from a backup.
func MarkRestored(stored map[string][]byte) { delete(stored, caughtUpKey) }

func newSettler(cfg *Config, out *Output, desks *desks, replica int, stored map[string][]byte) *settler {
	var caughtUp Marks
	_ = wire.Decode(stored[caughtUpKey], &caughtUp) // an empty disk has none
	s := &settler{cfg: cfg, out: out, desks: desks, self: replica - 1, caughtUp: min(caughtUp.Version, cfg.Version)}
	for _, id := range cfg.Replicas {
		if v := new(Inventory); wire.Decode(stored[inventoryKey(id)], v) == nil {
			s.hold(v)
		}
	}
	return s
}

func (s *settler) refilling() bool { return s.caughtUp == 0 }

// catchUp notes that the replica holds whatever was settled under earlier rosters.
func (s *settler) catchUp() {
	if s.caughtUp != s.cfg.Version {
		s.caughtUp = s.cfg.Version
		s.out.put(caughtUpKey, &Marks{Version: s.caughtUp})
	}
}

// amend starts over, since an inventory is settled only by echoes under its own roster.
func (s *settler) amend() {
	s.wanted = s.wanted || len(s.unsettled) > 0
	s.unsettled = nil
	for _, d := range s.desks.all {
		d.listed, d.echoes = d.settled, echoes{newest: d.echoes.newest}
		d.standbyEchoes = echoes{newest: d.standbyEchoes.newest}
	}
}

func (s *settler) held() (t Ticks) {
	for i := range t {
		t[i] = s.inventories[i].Tick
	}
	return t
}

func (s *settler) want(d *desk) { s.wanted = s.wanted || d.listed.Before(d.row().top()) }

func (s *settler) onEcho(e *echoes, m *Marks) { e.newest, s.news = *m, true }

// hold keeps an inventory, if the replica has all its notes or later ones. Any replica that
// is given those can then hold it too, under this roster or any later one.
func (s *settler) hold(v *Inventory) bool {
	switch {
	case !slices.Contains(s.cfg.Replicas, v.Replica):
		return false
	case v.Tick <= s.inventories[v.Replica-1].Tick:
		return false
	case v.Version > s.cfg.Version: // it may list a region that has yet to join
		return false
	case !s.desks.cover(v.Rows, v.Version):
		return false
	case !s.cfg.Verify(pool.Replica(v.Replica), v.Tick>>pool.EraShift, v.digest(s.cfg.Pool), v.Signature):
		return false
	}
	s.inventories[v.Replica-1], s.news = *v, true
	s.out.put(inventoryKey(v.Replica), v)
	return true
}

func (s *settler) step(now time.Time) {
	// The agents may have marked an inventory that every replica has lost. So a later one is signed after each start,
	// with the first thing that is stored.
	if s.listed.last.IsZero() && len(s.out.Store) > 0 {
		s.wanted = true
	}
	if len(s.unsettled) == 0 {
		s.moved.last = now
	}
	// One inventory at a time lets a busy pool set its own pace.
	beats := time.Duration(1)
	if len(s.unsettled) > 0 {
		beats = urgentBeats
	}
	// An inventory that had to wait for its turn to be told would miss the notes that came meanwhile.
	toldSoon := s.spoken.over(now, s.gap()-s.cfg.Beat/2) || s.held() != s.told
	wanted := s.wanted && (s.informed || !s.refilling())
	if wanted && toldSoon && s.listed.due(now, beats*s.cfg.Beat) {
		s.list(now)
	}
	if s.news && len(s.unsettled) > 0 {
		s.count(now)
	}
	s.tell(now)
}

// waits reports whether an inventory should have been settled by now.
func (s *settler) waits(now time.Time) bool {
	return len(s.unsettled) > 0 && s.moved.over(now, overdueBeats*s.cfg.Beat)
}

// list signs an inventory. Its tick is the time, so that a disk which has gone back does not use one twice.
func (s *settler) list(now time.Time) {
	clock := s.cfg.Era<<pool.EraShift | uint64(max(now.UnixMilli(), 0))
	v := Inventory{Replica: s.self + 1, Version: s.cfg.Version, Rows: s.desks.rows()}
	v.Tick = max(s.inventories[s.self].Tick+1, clock)
	v.Signature = s.cfg.Sign(v)
	s.wanted = false
	if !s.hold(&v) { // the replica lacks its key
		return
	}
	for _, r := range v.Rows {
		s.desks.byRegion[r.Region].listed = r.top()
	}
	s.unsettled = append(s.unsettled[:min(len(s.unsettled), maxUnsettled-1)], v)
}

// count settles each inventory that enough agents have echoed.
func (s *settler) count(now time.Time) {
	s.news = false
	for tick := s.echoedTick(); len(s.unsettled) > 0 && s.unsettled[0].Tick <= tick; s.unsettled = s.unsettled[1:] {
		for _, r := range s.unsettled[0].Rows {
			if d := s.desks.byRegion[r.Region]; d.settled != r.top() {
				d.settled, d.owed = r.top(), true
				s.desks.stir(d)
			}
		}
		s.moved.last, s.hasSettled = now, true
		if !s.refilling() {
			s.catchUp()
		}
	}
}

// echoedTick is the replica's newest tick that a quorum have echoed. Two rosters' quorums need not share an agent,
// so it takes a quorum of each roster under which a peer may have settled something that this replica lacks.
func (s *settler) echoedTick() uint64 {
	held := s.held()
	for _, d := range s.desks.all {
		d.echoes.count(s.cfg.Version, held, s.self)
		d.standbyEchoes.count(s.cfg.Version, held, s.self)
	}
	since := s.caughtUp
	if s.refilling() { // it counts as faulty anyway
		since = s.cfg.Version
	}
	echoed := uint64(math.MaxUint64)
	for _, q := range s.cfg.Quorums(since) {
		if q.Needed > 0 {
			echoed = min(echoed, q.Reached(func(p pool.Party) uint64 { return s.desks.byRegion[p.ID].echoesOf(p).counted }))
		}
	}
	return echoed
}

// count counts an echo only if it is of the replica's own roster, and the replica holds all that it names.
func (e *echoes) count(version int, held Ticks, self int) {
	for range 2 {
		if e.waiting.Version == version {
			if !held.covers(e.waiting.ticks()) {
				return
			}
			e.counted = max(e.counted, e.waiting.ticks()[self])
		}
		e.waiting = e.newest
	}
}

// gap is the least time between two wakings of all the agents. It bounds that work for a pool of any size.
func (s *settler) gap() time.Duration {
	const agentsPerBeat = 400
	return s.cfg.Beat + s.cfg.Beat*time.Duration(len(s.cfg.Regions))/agentsPerBeat
}

// tell tells the agents which inventories the replica holds. It first waits half a beat for those of the peers,
// which the same writers have asked, so that each agent stores its marks once for all.
func (s *settler) tell(now time.Time) {
	held, beat := s.held(), s.cfg.Beat
	if held == s.told {
		s.calm.last = now
	}
	var needs func(echo Marks) bool
	switch {
	case s.calm.over(now, beat/2) && s.spoken.due(now, s.gap()):
		s.repeat.reset(now)
		s.told, needs = held, func(Marks) bool { return true }
	case (s.urged || s.waits(now)) && s.repeat.due(now, max(beat, s.gap()/2), retryBeats): // a claim must be settled within the patience
		needs = func(echo Marks) bool { return echo.Version != s.cfg.Version || !echo.ticks().covers(s.told) }
	default:
		return
	}
	s.urged = false
	marks := marksOf(s.cfg.Version, s.told)
	for _, region := range s.cfg.Regions {
		d := s.desks.byRegion[region]
		for _, to := range d.copies() {
			if needs(d.echoesOf(to).newest) {
				s.out.post(to, &marks)
			}
		}
	}
}
