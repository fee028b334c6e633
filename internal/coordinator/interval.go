package coordinator

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/bls"
	"tieline.dev/tieline/internal/musig"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
)

// An interval is what a replica holds, in memory only, of the one under way.
// Leader and witnesses hold the same, so any of them can take over.
type interval struct {
	number uint64
	roster *pool.Roster
	opened time.Time // zero until an on-demand interval opens
	open   bool      // that time has come

	seats   []*seat                   // by position
	reports map[protocol.Hash]*report // those of the seats, and those lent by peers
	lent    int                       // how many of the latter

	rounds    []*round      // the newest few of each replica
	certified *round        // the newest with a certificate
	floor     uint64        // the newest round certified under any roster
	advanced  time.Duration // when it last got anywhere
	stalls    int           // leaders deposed for getting nowhere
	hurried   bool          // it has deposed one for being slow
	trace     []Progress

	attendance
	leading    *leading    // if this replica leads
	witnessing *witnessing // if it follows another
	logged
	sealing
	refusing
}

// A seat is what a replica holds of one agent in one interval.
type seat struct {
	region, position int

	reports []*report // of its present life, oldest first
	// lives counts how often it has opened the interval.
	lives   int
	byRound map[uint64]*report // the newest few of any life, to catch two for a round
	opened  time.Time          // when it opened the interval, by this replica's clock

	presence
	badShares int
	expelled  bool // one of its answers did not follow from its round

	nonce     *musig.PublicNonce // the newest that it offered, unless seen used
	approval  *protocol.Share    // its newest, to pass on
	sealShare *protocol.SealShare
	spoiled   bool // one of its seal shares was bad
	holdsOut  bool // the seal is waiting for it
	pledge    *protocol.Pledge
}

// A round is one header, and what has gathered around it.
type round struct {
	header protocol.Header
	digest protocol.Hash
	seen   time.Duration

	body    *protocol.Round // nil if the replica has only been shown the header
	checked bool            // this replica computed the body, or found it right
	cut     func(position int) protocol.Message
	// untraced says that the check of a final round lacked the update behind it,
	// so an agent that declines it may have good reason.
	untraced bool

	showing         roll // who has shown the header
	shares          map[int]bls.Share
	spoiled         map[int]bool // whose share was bad
	aggregate       *protocol.Aggregate
	approved        map[int]bool
	approvedAt      time.Duration // when a quorum had
	declined        bool          // by some agent
	witnesses       map[int]*protocol.Countersignature
	countersignedAt time.Duration // when the first of those came

	certificate *protocol.Certificate
	certifiedAt time.Duration
	announced   bool // by this replica
	answering   roll // who has reported on it
}

// nextInterval moves on to the oldest interval that is not settled.
func (r *Replica) nextInterval() {
	r.lastTrace = nil
	if it := r.interval; it != nil && it.number == r.latest.Last() {
		r.lastTrace = it.trace
	}
	r.interval = r.newInterval(r.latest.Last() + 1)
	r.interval.opened = r.openedOnDemand[r.interval.number]
	clear(r.openedOnDemand)
	r.seatEarlyComers()
}

// restartInterval drops the rounds of the open interval, for a new roster.
func (r *Replica) restartInterval() {
	old := r.interval
	it := r.newInterval(old.number)
	it.opened, it.floor, it.refusing = old.opened, max(old.floor, old.highestRound()), old.refusing
	r.interval = it
	r.seatEarlyComers()
}

func (r *Replica) newInterval(number uint64) *interval {
	it := &interval{number: number, roster: r.roster(), reports: map[protocol.Hash]*report{}}
	for i := range it.roster.Agents {
		s := &seat{region: it.roster.Region(i), position: i, byRound: map[uint64]*report{}}
		s.keepingUp = true
		if number <= r.link(s.region).suspended {
			s.witnessedAbsent, s.absent, s.suspended = true, true, true
		}
		it.seats = append(it.seats, s)
	}
	return it
}

// seat is the seat of a region, or nil if the roster has none.
func (it *interval) seat(region int) *seat {
	if i, ok := it.roster.Position(region); ok {
		return it.seats[i]
	}
	return nil
}

// Open starts the clock of an on-demand interval. Such an interval also opens
// by itself, once more than a third of the agents have opened it.
func (r *Replica) Open(now time.Time, number uint64) {
	r.setTime(now)
	switch it := r.interval; {
	case number == it.number && it.opened.IsZero():
		it.opened = now
	case number == it.number+1 && r.openedOnDemand[number].IsZero():
		r.openedOnDemand = map[uint64]time.Time{number: now}
	}
}

// findOpening sets the time at which the interval opened. On demand, that is
// when more than a third of the agents had opened it, and so an honest one.
func (r *Replica) findOpening() {
	it := r.interval
	if settings := it.roster.Settings; !settings.OnDemand() {
		it.opened = settings.Opening(it.number)
	} else {
		var times []time.Time
		for _, s := range it.seats {
			if !s.opened.IsZero() {
				times = append(times, s.opened)
			}
		}
		slices.SortFunc(times, time.Time.Compare)
		if third := len(it.seats) - it.roster.Quorum(); third < len(times) && (it.opened.IsZero() || times[third].Before(it.opened)) {
			it.opened = times[third]
		}
	}
	if !it.open && !it.opened.IsZero() && !r.now.Before(it.opened) {
		it.open, it.advanced = true, r.clock
		r.event(protocol.Event{Kind: protocol.Opened})
	}
}

// age is how long the interval has been open.
func (r *Replica) age() time.Duration {
	if !r.interval.open {
		return 0
	}
	return r.now.Sub(r.interval.opened)
}

// giveUp is the age at which an interval that is not saved is refused.
func (r *Replica) giveUp() time.Duration { return protocol.GiveUp(r.roster().Settings.Deadline()) }
