package rounds

import (
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A new pool of 400 agents and 70,000 buses needs 300 MB of surveys, which is 24 s on one line of 100 Mbit/s. So the replicas
// share out the large ones, and send them before any round needs them. They do not confer. Each agent has an order of the
// replicas, and says what it holds to all. A replica first serves the agents that have it first. Once it has been idle for a
// pause, it serves those that have it second and still lack theirs, and so on. So one that withholds costs only that pause.

// Surveys paces the large surveys that one replica sends. The zero value is ready.
type Surveys struct {
	skeleton pool.Hash
	interval uint64
	sent     map[int]sending // by region, while it may be on its way
	told     map[int]bool    // the regions to which the skeleton has been forecast, over their present links

	putOff  map[int]bool  // the regions whose surveys wait for the window, or are left for now to other replicas
	rank    int           // the furthest place in an agent's order for which this replica acts
	busyAt  time.Duration // when it last sent one, or one of those arrived
	lacking int           // how many agents did at the last step
	movedAt time.Duration // when that was last fewer than ever
	over    bool          // the rounds wait no longer
}

type sending struct {
	skeleton pool.Hash
	at       time.Duration
}

// A Lack is an agent that needs a large survey.
type Lack struct {
	Region, Bytes int
	Rank          int // this replica's place in the agent's order: see RankOf
}

// RankOf counts the replicas that are up, and come before one of them in the order of the agent at an index.
// The share of a replica that fails is split evenly among the others, and no other share changes.
func RankOf(replica int, up []bool, index int) (rank int) {
	for other, isUp := range up {
		if isUp && placeOf(other, len(up), index) < placeOf(replica, len(up), index) {
			rank++
		}
	}
	return rank
}

func placeOf(replica, replicas, index int) int {
	after := (replica + replicas - index%replicas) % replicas
	if after == 0 {
		return 0
	}
	return 1 + (after-1+index/replicas)%(replicas-1)
}

// Begin says which skeleton the agents need in an interval. A change of either starts afresh, but for what is on its way.
func (ss *Surveys) Begin(skeleton pool.Hash, interval uint64) {
	if ss.skeleton != skeleton || ss.interval != interval {
		*ss = Surveys{skeleton: skeleton, interval: interval, sent: ss.sent, told: map[int]bool{}}
	}
}

// Step takes the agents that lack that skeleton, ascending by region, and returns the regions to send it now.
func (ss *Surveys) Step(lacks []Lack, now time.Duration, t limits.Timing) (due []int) {
	if ss.lacking == 0 {
		ss.over = ss.over || len(lacks) <= limits.PartiesInTheSum
		ss.rank, ss.busyAt, ss.movedAt, ss.lacking = 0, now, now, len(lacks)
	}
	if len(lacks) < ss.lacking {
		ss.movedAt, ss.lacking = now, len(lacks)
	}
	wait := t.Patience
	if len(lacks) <= limits.PartiesInTheSum {
		wait = limits.LongGrace
	}
	ss.over = ss.over || len(lacks) == 0 || now-ss.movedAt > wait
	flying, flyingBytes := ss.settle(lacks, now, t)
	waiting, largest := false, 0
	ss.putOff = map[int]bool{}
	for _, l := range lacks {
		largest = max(largest, l.Bytes)
		if l.Rank > ss.rank && limits.TransferTime(l.Bytes) > t.AllowedDelay {
			ss.putOff[l.Region] = true
		}
		if ss.sent[l.Region].skeleton == ss.skeleton || l.Rank > ss.rank {
			continue
		}
		if flyingBytes >= limits.SurveyWindowBytes {
			waiting, ss.putOff[l.Region] = true, true
			continue
		}
		due, flyingBytes = append(due, l.Region), flyingBytes+l.Bytes
		ss.note(l.Region, ss.skeleton, now)
		ss.busyAt = now
	}
	idle := !waiting && flying <= limits.PartiesInTheSum && now-ss.busyAt > t.SurveyPause(largest, ss.rank)
	if idle && ss.rank < pool.MaxReplicas {
		ss.rank, ss.busyAt = ss.rank+1, now
	}
	return due
}

// settle forgets the surveys that have arrived or must have been lost. It counts the others, but not those so
// old that they have left this replica's line: an agent that never answers must not fill the window.
func (ss *Surveys) settle(lacks []Lack, now time.Duration, t limits.Timing) (flying, bytes int) {
	for region, last := range ss.sent {
		i, lacking := slices.BinarySearchFunc(lacks, region, func(l Lack, region int) int { return l.Region - region })
		switch {
		case now-last.at >= t.Turn:
			delete(ss.sent, region)
		case last.skeleton != ss.skeleton:
		case !lacking:
			ss.busyAt = now
			delete(ss.sent, region)
		case now-last.at < t.Patience:
			flying, bytes = flying+1, bytes+lacks[i].Bytes
		}
	}
	return flying, bytes
}

// Awaited reports whether the rounds should wait for the surveys. Agents would otherwise be late for the replicas' own
// lines. The wait ends once none has arrived for the patience. So few agents as may be faulty start no wait, and prolong one only by a grace.
func (ss *Surveys) Awaited() bool { return ss.lacking > 0 && !ss.over }

// OnItsWay reports whether an update can go without its large survey, because the agent was sent that less
// than wait ago, or Step has put it off. If not, it notes that the survey is now being sent.
func (ss *Surveys) OnItsWay(region int, skeleton pool.Hash, now, wait time.Duration) bool {
	if ss.putOff[region] && ss.skeleton == skeleton {
		return true
	}
	if last := ss.sent[region]; last.skeleton == skeleton && now-last.at < wait {
		return true
	}
	ss.note(region, skeleton, now)
	return false
}

func (ss *Surveys) note(region int, skeleton pool.Hash, now time.Duration) {
	if ss.sent == nil {
		ss.sent = map[int]sending{}
	}
	ss.sent[region] = sending{skeleton, now}
}

// Lost is called when an agent has a new link. Whatever was still on the old one will never arrive.
func (ss *Surveys) Lost(region int) {
	delete(ss.sent, region)
	delete(ss.told, region)
}

// Forecast reports whether a region has yet to be told which skeleton Begin has named, and notes that it now is.
func (ss *Surveys) Forecast(region int) (due bool) {
	due, ss.told[region] = !ss.told[region], true
	return due
}
