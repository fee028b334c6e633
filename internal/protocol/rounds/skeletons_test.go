package rounds

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestALargeSurveyIsNotRepeatedWhileItIsOnItsWay(t *testing.T) {
	var ss Surveys
	for _, step := range []struct {
		what     string
		region   int
		newLink  bool
		skeleton byte
		at       time.Duration
		leftOut  bool
	}{
		{"the first", 1, false, 1, 0, false},
		{"a repeat", 1, false, 1, 9 * time.Second, true},
		{"another agent's", 2, false, 1, 9 * time.Second, false},
		{"one that must have been lost", 1, false, 1, 10 * time.Second, false},
		{"after a restart", 1, true, 1, 10 * time.Second, false},
		{"after switching", 1, false, 2, 10 * time.Second, false},
	} {
		if step.newLink {
			ss.Lost(step.region)
		}
		if got := ss.OnItsWay(step.region, pool.Hash{step.skeleton}, step.at, 10*time.Second); got != step.leftOut {
			t.Errorf("%s is left out: %v", step.what, got)
		}
	}
}

// Three replicas on 100 Mbit/s have 750 kB for each of 400 agents. Each line is shared evenly among what is on it.
func TestTheReplicasShareOutTheSurveysWhoeverWithholds(t *testing.T) {
	const agents, bytes, bytesPerTick, tick = 400, 750_000, 312_500, 25 * time.Millisecond
	timing := limits.Timing{Patience: 5 * time.Second, Turn: 10 * time.Second}
	for _, c := range []struct {
		what           string
		senders, mutes int
		within         time.Duration
		mostSent       int
	}{
		{"all honest", 3, 0, 8500 * time.Millisecond, agents},
		{"an agent never says that it has its copy", 3, 1, 8800 * time.Millisecond, agents + 1},
		{"a replica withholds", 2, 0, 14500 * time.Millisecond, agents},
		{"some agents never say so", 3, 5, 14 * time.Second, agents + 15},
	} {
		replicas, lines, has := make([]Surveys, c.senders), []map[int]int{{}, {}, {}}, map[int]bool{}
		sent, now := 0, time.Duration(0)
		for awaited := true; awaited && now < time.Minute; now += tick {
			awaited = false
			for r := range replicas {
				var lacks []Lack
				for i := range agents {
					if !has[i] || i < c.mutes {
						lacks = append(lacks, Lack{Region: i, Bytes: bytes, Rank: RankOf(r, []bool{true, true, true}, i)})
					}
				}
				replicas[r].Begin(pool.Hash{1}, 1)
				for _, region := range replicas[r].Step(lacks, now, timing) {
					lines[r][region], sent = bytes, sent+1
				}
				if len(lines[r]) > limits.SurveyWindowBytes/bytes+1 {
					t.Fatalf("%s: %d are on a line at once", c.what, len(lines[r]))
				}
				each := bytesPerTick / max(len(lines[r]), 1)
				for region := range lines[r] {
					if lines[r][region] -= each; lines[r][region] <= 0 {
						has[region] = true
						delete(lines[r], region)
					}
				}
				awaited = awaited || replicas[r].Awaited()
			}
		}
		if len(has) < agents-limits.PartiesInTheSum || now > c.within || sent > c.mostSent {
			t.Errorf("%s: the wait ends after %v, when %d were sent and %d have arrived", c.what, now, sent, len(has))
		}
	}
}

// Once a pool of 4,000 hurried, its leader encoded the whole skeleton into a thousand updates.
func TestNoUpdateBringsASkeletonThatWaitsForTheWindowOrForAnotherReplica(t *testing.T) {
	var ss Surveys
	timing, skeleton := limits.Timing{Patience: 5 * time.Second, AllowedDelay: time.Second, Turn: 10 * time.Second}, pool.Hash{1}
	ss.Begin(skeleton, 1)
	lacks := []Lack{{1, limits.SurveyWindowBytes, 0}, {2, 1000, 0}, {3, 1 << 20, 1}, {4, 1000, 1}}
	if due := ss.Step(lacks, 0, timing); len(due) != 1 {
		t.Fatalf("regions %v are sent it", due)
	}
	for region, leftOut := range map[int]bool{2: true, 3: true, 4: false} { // a second copy of a small one does no harm
		if ss.OnItsWay(region, skeleton, 0, timing.Turn) != leftOut || ss.OnItsWay(region, pool.Hash{2}, 0, timing.Turn) {
			t.Errorf("region %d's update goes without the wrong skeleton", region)
		}
	}
}
