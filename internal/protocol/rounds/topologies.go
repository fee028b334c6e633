package rounds

import (
	"maps"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/timer"
)

// Topologies holds the regions' equivalents and lines from interval to interval,
// and the reports that cannot be read until one of those arrives.
//
// Whoever sends a report can be asked for what it names. Each sender has its own
// slot for each region, so none can push out what another has sent.
type Topologies struct {
	regions map[int]*[pool.MaxReplicas + 1]*slot // the agent's own, then by replica
	// expected are by region, and the replica has worked them out for itself.
	expected map[int]signed.Topology
	asking   map[*slot]bool
	made     int
	fresh    []*slot     // those that have yet to ask for the first time
	again    timer.Timer // for the rest
}

type slot struct {
	signed.Topology
	from   pool.Party
	region int
	order  int // makes requests leave in the same order in every run

	report *signed.Report // its newest, if that cannot be read yet
	wanted pool.Hash
	ask    timer.Backoff

	switched timer.Timer // see Base

	// These are the agent's lines that the node is studying, and when they should be here: see Studying.
	coming   pool.Hash
	comingBy time.Duration
}

// NewTopologies starts from those that a replica has stored.
func NewTopologies(stored []signed.Topology) *Topologies {
	ts := &Topologies{regions: map[int]*[pool.MaxReplicas + 1]*slot{}, asking: map[*slot]bool{}}
	for _, t := range stored {
		ts.slot(pool.Agent(t.Lines.Region), t.Lines.Region).Topology = t
	}
	return ts
}

func place(from pool.Party) int {
	if from.IsReplica() {
		return from.ID
	}
	return 0
}

func (ts *Topologies) slot(from pool.Party, region int) *slot {
	if ts.regions[region] == nil {
		ts.regions[region] = new([pool.MaxReplicas + 1]*slot)
	}
	s := &ts.regions[region][place(from)]
	if *s == nil {
		ts.made++
		*s = &slot{from: from, region: region, order: ts.made}
	}
	return *s
}

// awaiting returns the sender's slot if it has been asked for this digest.
func (ts *Topologies) awaiting(from pool.Party, region int, digest pool.Hash) *slot {
	if slots := ts.regions[region]; slots != nil && (from.IsReplica() || from.ID == region) {
		if s := slots[place(from)]; s != nil && s.wanted == digest {
			return s
		}
	}
	return nil
}

// Expect keeps some verified topologies in place of the last such, so that nobody need send them.
func (ts *Topologies) Expect(list []signed.Topology) {
	ts.expected = map[int]signed.Topology{}
	for _, t := range list {
		ts.expected[t.Lines.Region] = t
	}
}

// Find returns as much as is held of the topology with this equivalent.
func (ts *Topologies) Find(region int, equivalent pool.Hash) (t signed.Topology) {
	held := append(make([]signed.Topology, 0, pool.MaxReplicas+2), ts.expected[region])
	if slots := ts.regions[region]; slots != nil {
		for _, s := range slots {
			if s != nil {
				held = append(held, s.Topology)
			}
		}
	}
	for _, h := range held {
		if t.Equivalent == nil && h.Equivalent != nil && h.Equivalent.Digest() == equivalent {
			t.Equivalent = h.Equivalent
		}
	}
	for _, h := range held {
		if t.Equivalent != nil && t.Lines == nil && h.Lines != nil && h.Lines.Digest() == t.Equivalent.Lines {
			t.Lines = h.Lines
		}
	}
	return t
}

// Base returns an equivalent of a region to which its agent has sent a difference, or nil. A few bytes can stand for
// a large one, so an agent has that done only so often. An honest one sends a difference for each interval at most.
func (ts *Topologies) Base(region int, digest pool.Hash, now time.Duration) *signed.Equivalent {
	if !ts.slot(pool.Agent(region), region).switched.Due(now, limits.Retry) {
		return nil
	}
	return ts.Find(region, digest).Equivalent
}

// For returns the topology of a report whose signature is good, and whether that is
// enough to read it. If not, the report waits in place of the sender's last.
func (ts *Topologies) For(from pool.Party, rep *signed.Report) (t signed.Topology, enough bool) {
	s := ts.slot(from, rep.Region)
	t = ts.Find(rep.Region, rep.Equivalent)
	enough = t.Equivalent != nil && (!rep.NeedsLines() || t.Lines != nil)
	s.report = nil
	if !enough {
		s.report = rep
	}
	var wanted pool.Hash
	if t.Equivalent == nil {
		wanted = rep.Equivalent
	} else if t.Lines == nil && (!enough || !from.IsReplica()) {
		wanted = t.Equivalent.Lines // an agent is asked from its opening on
	}
	ts.want(s, wanted)
	// A peer that passes a report on may withhold the lines, but the agent will not.
	if own := ts.regions[rep.Region][0]; own.names(rep) && t.Lines == nil && own.report == nil {
		ts.want(own, t.Equivalent.Lines)
	}
	return t, enough
}

// names reports whether a slot holds the equivalent that a report names.
func (s *slot) names(rep *signed.Report) bool {
	return s != nil && s.Equivalent != nil && s.Equivalent.Digest() == rep.Equivalent
}

func (ts *Topologies) want(s *slot, digest pool.Hash) {
	if digest != s.wanted {
		s.wanted, s.ask, ts.fresh = digest, timer.Backoff{}, append(ts.fresh, s)
	}
	if !digest.IsZero() {
		ts.asking[s] = true
	}
}

// PutEquivalent keeps a verified equivalent, if it is the sender's own or was asked for.
func (ts *Topologies) PutEquivalent(from pool.Party, e *signed.Equivalent) {
	region := e.Network.Region
	if from != pool.Agent(region) && ts.awaiting(from, region, e.Digest()) == nil {
		return
	}
	// Keeping the old pointer lets the solver see that nothing has changed.
	if s := ts.slot(from, region); s.Equivalent == nil || s.Equivalent.Digest() != e.Digest() {
		s.Equivalent = e
	}
}

// Studying notes that some lines of a region will come from its agent by a certain time. Until then, nobody is asked for them.
func (ts *Topologies) Studying(region int, lines pool.Hash, by time.Duration) {
	s := ts.slot(pool.Agent(region), region)
	s.coming, s.comingBy = lines, by
}

// isComing reports whether what a slot wants need not be asked for yet.
func (ts *Topologies) isComing(s *slot, now time.Duration) bool {
	own := ts.regions[s.region][0]
	return own != nil && own.coming == s.wanted && now < own.comingBy
}

// PutLines keeps verified lines if they are wanted or were being studied. It reports whether they are news to the other replicas too.
// Those that are wanted of the agent are as good from a replica.
func (ts *Topologies) PutLines(from pool.Party, l *signed.Lines) (news bool) {
	if slots := ts.regions[l.Region]; from == pool.Agent(l.Region) && slots != nil && slots[0] != nil && slots[0].coming == l.Digest() {
		slots[0].Lines, slots[0].coming = l, pool.Hash{}
		return false
	}
	senders := []pool.Party{from}
	if from.IsReplica() {
		senders = append(senders, pool.Agent(l.Region))
	}
	for _, sender := range senders {
		if s := ts.awaiting(sender, l.Region, l.Digest()); s != nil && !s.hasWanted() {
			s.Lines, news = l, true
		}
	}
	return news
}

func (s *slot) hasWanted() bool { return s.Lines != nil && s.Lines.Digest() == s.wanted }

// Retry calls take with each report of a region that is waiting, and its sender.
func (ts *Topologies) Retry(region int, take func(from pool.Party, rep *signed.Report)) {
	if slots := ts.regions[region]; slots != nil {
		for _, s := range slots {
			if s != nil && s.report != nil {
				take(s.from, s.report)
			}
		}
	}
}

// Waiting is a report of the region that cannot be read until its agent has sent more,
// or nil. One from a peer counts only if it names the agent's present equivalent, since
// a peer could replay an old report whose lines nobody has any more.
func (ts *Topologies) Waiting(region int) *signed.Report {
	if slots := ts.regions[region]; slots != nil {
		for i, s := range slots {
			if s != nil && s.report != nil && (i == 0 || slots[0].names(s.report)) {
				return s.report
			}
		}
	}
	return nil
}

// Overtaken lists, in no order, the regions whose report waits for its topology.
func (ts *Topologies) Overtaken() (regions []int) {
	for s := range ts.asking {
		if s.from.IsReplica() {
			continue
		}
		if rep := ts.Waiting(s.from.ID); rep != nil && rep.NeedsLines() {
			regions = append(regions, s.from.ID)
		}
	}
	return regions
}

// Ask calls ask for whatever is still lacking, and says whether that is a region's
// lines. It calls ever more seldom, unless ask answers that it has put the request off.
func (ts *Topologies) Ask(now time.Duration, ask func(from pool.Party, digest pool.Hash, lines bool) (sent bool)) {
	due := ts.fresh
	ts.fresh = nil
	if ts.again.Due(now, limits.Tick) {
		due = slices.SortedFunc(maps.Keys(ts.asking), func(a, b *slot) int { return a.order - b.order })
	}
	for _, s := range due {
		switch {
		case s.wanted.IsZero() || s.hasWanted():
			delete(ts.asking, s)
		case ts.isComing(s, now):
		case s.ask.Due(now, limits.Retry) && !ask(s.from, s.wanted, s.Equivalent != nil && s.Equivalent.Lines == s.wanted):
			s.ask = timer.Backoff{}
		}
	}
}

// Restart forgets the waiting reports, when an interval's rounds begin, and the
// regions that have left the pool. Lines that are on their way are still taken.
func (ts *Topologies) Restart(roster *pool.Roster) {
	for s := range ts.asking {
		s.report, s.ask = nil, timer.Backoff{}
	}
	clear(ts.asking)
	ts.fresh = nil
	maps.DeleteFunc(ts.regions, func(region int, _ *[pool.MaxReplicas + 1]*slot) bool { return roster.Member(pool.Agent(region)) == nil })
}
