package drill

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// A stage watches the links (tap.go), decides from what it sees when each of
// the scenario's faults starts and ends (this file), and has them take effect
// (fault.go).
type stage struct {
	*cluster
	attacked atomic.Bool // there are attackers on the links
	ending   sync.WaitGroup
	notices  sync.Map // the last frame with a notice, by its sender and its recipient
	finals   sync.Map // likewise with a final round

	mu         sync.Mutex
	faults     []*fault
	attackers  []*fault
	tamperOnce map[pool.Party]bool // agents whose next update is to be spoiled
	interval   int                 // the newest opened
	lastSaved  int
	sights     map[uint64]*sight // by interval
	turn       uint64            // the newest that a replica has said to have begun
	claims     map[pool.Party]claim
}

func newStage(c *cluster) *stage {
	s := &stage{cluster: c, tamperOnce: map[pool.Party]bool{}, sights: map[uint64]*sight{}, claims: map[pool.Party]claim{}}
	for i, f := range c.scenario.Faults {
		staged := &fault{Fault: f, number: i + 1}
		if needsAttacker(f.Kind) {
			staged.attacker, _ = attack.New(f, s.loot()) // checkPlayable has passed it
		}
		s.faults = append(s.faults, staged)
	}
	return s
}

// open puts the interval's attackers on the links, and starts the faults that
// start with it. One that needs a leader while there is none waits for round 1.
func (s *stage) open(interval int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.interval, s.attackers = interval, nil
	delete(s.sights, uint64(interval-sightsKept))
	s.sight(uint64(interval - 1)).rounds.forgetCopies()
	clear(s.tamperOnce)
	leader := s.claimant()
	for _, f := range s.faults {
		if f.attacker != nil && f.state != over && (f.Interval <= interval || f.Kind == workload.Replay) {
			s.attackers = append(s.attackers, f)
		}
		switch {
		case f.Interval != interval || f.Round > 1 || f.Round < 0 || leader == 0 && f.needsLeader():
		case f.Kind == workload.Censor:
			f.attacker.Open(leader)
			s.begin(f, []pool.Party{pool.Replica(leader)}, 0)
		case f.attacker == nil && f.Kind != workload.Tamper:
			s.begin(f, s.targets(f, leader), 0)
		}
	}
	s.attacked.Store(len(s.attackers) > 0)
}

// sightsKept is how many intervals are remembered, so that a proof that comes
// late can still be given the round in which it was first seen.
const sightsKept = 64

// reach notes that an interval's n-th round has begun, with this number in its
// header, and starts the faults that were waiting for it or for an earlier one.
// Attackers start by themselves.
func (s *stage) reach(interval int, n int, number uint64, final bool, leader int) {
	for _, f := range s.faults {
		if f.state != waiting || f.attacker != nil || f.Interval > s.interval {
			continue
		}
		due := interval > f.Interval || interval == f.Interval && f.Round != workload.Confirm &&
			(final || f.Round != workload.Final && n >= max(1, int(f.Round)))
		if due && (leader != 0 || !f.needsLeader()) {
			s.begin(f, s.targets(f, leader), number)
		}
	}
}

// reachLock starts the faults that wait for the confirming round, if the frame,
// which holds a lock, begins that round of the open interval.
func (s *stage) reachLock(frame proxy.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.faults {
		if f.state != waiting || f.Round != workload.Confirm || f.Interval != s.interval {
			continue
		}
		if lock, ok := decode(frame).(*signed.Lock); ok && int(lock.Certificate.Header.Interval) == s.interval {
			s.begin(f, s.targets(f, lock.Certificate.Header.Leader), lock.Certificate.Header.Round)
		}
	}
}

// reachEnd starts the faults whose round an interval will never get to.
func (s *stage) reachEnd(interval, leader int) {
	seen := s.sight(uint64(interval))
	s.reach(interval, seen.rounds.begun()+1, seen.newest+1, true, leader)
}

// close ends the faults that end with an interval, and returns the processes
// that it has restarted. It may be called more than once.
func (s *stage) close(interval int, saved bool) []*process {
	s.mu.Lock()
	if saved {
		s.lastSaved = interval
	}
	s.reachEnd(interval, s.claimant())
	s.mu.Unlock()
	return s.end(func(f *fault) bool { return f.ForS == 0 && f.LastInterval() <= interval })
}

// finish ends the run: no fault starts or ends after it.
func (s *stage) finish() {
	s.mu.Lock()
	for _, f := range s.faults {
		f.state = over
		if f.timer != nil && f.timer.Stop() {
			s.ending.Done()
		}
	}
	s.mu.Unlock()
	s.ending.Wait()
}

// timed reports whether a fault in force will end by the clock.
func (s *stage) timed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.faults, func(f *fault) bool { return f.state == active && f.ForS > 0 })
}

// hampers reports whether a fault in force has this party as its target.
func (s *stage) hampers(party pool.Party) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.targeted(party)
}

func (s *stage) targeted(party pool.Party) bool {
	return slices.ContainsFunc(s.faults, func(f *fault) bool { return f.state == active && slices.Contains(f.targets, party) })
}

// copyDisks runs before an interval opens, and copies the disks that a fault
// will soon roll back. At the founding, "before interval 0", it copies those
// that any fault will, so that there is always a copy to go back to.
func (s *stage) copyDisks(before int) error {
	const soon = 3 // leaves room for two refusals in between
	var wanted []*process
	for _, f := range s.faults {
		if f.Disk != workload.DiskOld || before > 0 && (f.Interval <= before || f.Interval > before+soon) {
			continue
		}
		if f.Replica != 0 {
			wanted = append(wanted, s.replicas()...)
		}
		for _, region := range f.Agents {
			wanted = append(wanted, s.hosts[pool.Agent(region)])
		}
	}
	for _, p := range s.processes {
		if slices.Contains(wanted, p) {
			if err := p.copyDisk(filepath.Join(s.dir, "old-disks"), before); err != nil {
				return err
			}
		}
	}
	return nil
}
