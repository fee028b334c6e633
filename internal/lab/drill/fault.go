package drill

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A fault is one of the scenario's, as it is played.
type fault struct {
	workload.Fault
	number   int            // in the scenario, from 1
	attacker *attack.Attack // if it is dishonest and needs keys

	state   state
	targets []pool.Party // set once it has begun; for an attack, the first party to lie
	began   time.Time
	timer   *time.Timer // ends it, if it lasts for a set time
}

type state int

const (
	waiting state = iota
	active
	over
)

func (f *fault) needsLeader() bool {
	return f.Replica == workload.Leader || f.Replica == workload.Follower || f.Kind == workload.Censor
}

// targets resolves whom a fault hits, as of now.
func (s *stage) targets(f *fault, leader int) (targets []pool.Party) {
	for _, region := range f.Agents {
		if s.options.strikesStandbys {
			targets = append(targets, pool.Standby(region))
		} else {
			targets = append(targets, pool.Agent(region))
		}
	}
	switch {
	case len(targets) > 0 || f.Replica == 0:
		return targets
	case f.Replica == workload.Leader:
		return []pool.Party{pool.Replica(leader)}
	case f.Replica == workload.Follower:
		return []pool.Party{s.follower(leader)}
	case f.Replica == workload.AllReplicas:
		for _, p := range s.replicas() {
			targets = append(targets, p.party())
		}
		return targets
	}
	return []pool.Party{pool.Replica(int(f.Replica))}
}

// follower picks a witness, which scenarios call a follower. It prefers one that
// no other fault has hit: two such faults are meant to be worse than one.
func (s *stage) follower(leader int) (follower pool.Party) {
	for _, p := range slices.Backward(s.replicas()) {
		if party := p.party(); party.ID != leader && (follower.ID == 0 || !s.targeted(party)) {
			follower = party
		}
	}
	return follower
}

// hit lists the processes of a fault's targets, each once.
func (s *stage) hit(f *fault) (processes []*process) {
	for _, party := range f.targets {
		if p := s.hosts[party]; !slices.Contains(processes, p) {
			processes = append(processes, p)
		}
	}
	return processes
}

// begin puts a fault in force. Round 0 is the opening.
func (s *stage) begin(f *fault, targets []pool.Party, round uint64) {
	f.state, f.targets, f.began = active, targets, time.Now()
	s.record.write("fault", fields{"what": "started", "number": f.number, "fault": f.Fault, "targets": targets, "interval": s.interval, "round": round})
	switch f.Kind {
	case workload.Kill:
		for _, p := range s.hit(f) {
			p.kill(f.Disk, s.lastSaved)
		}
	case workload.Pause:
		for _, p := range s.hit(f) {
			p.pause(+1)
		}
	case workload.DiskFull:
		s.fillDisks(f, +1)
	case workload.Slow, workload.Cut, workload.Tamper, workload.Star:
		for _, party := range targets {
			s.tamperOnce[party] = s.tamperOnce[party] || f.StrikesOnce()
		}
		s.setConditions(s.conditions())
	}
	if f.ForS > 0 {
		s.ending.Add(1)
		f.timer = time.AfterFunc(f.For(), func() {
			defer s.ending.Done()
			s.end(func(g *fault) bool { return g == f })
		})
	}
}

// end ends the chosen faults, and returns the processes that it has restarted.
// It starts them without the lock, which frames wait for.
func (s *stage) end(chosen func(*fault) bool) (restarted []*process) {
	s.mu.Lock()
	for _, f := range s.faults {
		if f.state == over || !chosen(f) {
			continue
		}
		was := f.state
		f.state = over
		if was == active {
			restarted = append(restarted, s.lift(f)...)
		}
	}
	s.mu.Unlock()
	for _, p := range restarted {
		if err := p.start(); err != nil {
			s.fail(err)
		}
	}
	return restarted
}

// lift undoes a fault that is no longer active. It does not restart the
// processes that the fault killed, but returns them.
func (s *stage) lift(f *fault) (dead []*process) {
	s.record.write("fault", fields{"what": "ended", "number": f.number, "fault": f.Fault, "targets": f.targets, "interval": s.interval})
	switch f.Kind {
	case workload.Kill:
		dead = s.hit(f)
		for _, p := range dead {
			p.release()
		}
	case workload.Pause:
		for _, p := range s.hit(f) {
			p.pause(-1)
		}
	case workload.DiskFull:
		s.fillDisks(f, -1)
	case workload.Slow, workload.Cut, workload.Tamper, workload.Star:
		s.setConditions(s.conditions())
	default:
		f.attacker.Stop()
	}
	return dead
}

func (s *stage) fillDisks(f *fault, faults int) {
	for _, p := range s.hit(f) {
		if err := p.fillDisk(faults); err != nil {
			s.fail(err)
		}
	}
}

// conditions adds up the network's faults that are in force.
func (s *stage) conditions() *proxy.Conditions {
	c := &proxy.Conditions{Cut: map[pool.Party]bool{}, Late: map[pool.Party]time.Duration{}, Tampered: map[pool.Party]bool{}}
	for _, f := range s.faults {
		if f.state != active || f.StrikesOnce() {
			continue
		}
		if f.Share > 0 {
			c.Lapses = append(c.Lapses, proxy.Lapse{Share: f.Share, Delay: f.Delay()})
		}
		for _, party := range slices.Compact(slices.SortedFunc(slices.Values(f.targets), pool.Party.Compare)) {
			switch f.Kind {
			case workload.Slow:
				c.Late[party] += f.Delay()
			case workload.Cut:
				c.Cut[party] = true
			case workload.Star:
				c.Hubs = append(c.Hubs, party)
			case workload.Tamper:
				c.Tampered[party] = true
			}
		}
	}
	return c
}
