package waits

import (
	"reflect"
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

var self = pool.Replica(1)

func nobody(pool.Party) bool { return false }

// waitFor has a tally count some time in which it lacks the same.
func waitFor(t *Tally, d time.Duration, step Step, lacks ...Lack) {
	t.Wait(step)
	for _, l := range lacks {
		t.Lack(l)
	}
	for range d / (10 * time.Millisecond) {
		t.Count(t.at.Add(10*time.Millisecond), self)
	}
}

func TestAPartysWaitsAddUpUnderTheLongest(t *testing.T) {
	var tally Tally
	tally.Begin(time.Unix(0, 0), time.Minute)
	waitFor(&tally, time.Second, Answer, Lack{pool.Agent(2), Answer, false}, Lack{pool.Agent(3), Answer, false})
	waitFor(&tally, 2*time.Second, Seal, Lack{pool.Agent(3), Seal, true})
	tally.Count(tally.at.Add(5*time.Second), self) // the replica stood still, so agent 3 may have answered long ago
	tally.Count(tally.at.Add(-time.Hour), self)    // its clock is set back
	want := &Account{
		ElapsedMs: 68000,
		Steps:     []Spent{{Unseen, 60000}, {Pause, 5000}, {Seal, 2000}, {Answer, 1000}},
		Awaited:   []Wait{{self, 5000, Pause, 0, false}, {pool.Agent(3), 3000, Seal, 2000, false}, {pool.Agent(2), 1000, Answer, 0, false}},
	}
	if got := tally.Account(false, nobody); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestALostSiteDoesNotLengthenAnAccountOrCrowdOutAReplica(t *testing.T) {
	var tally Tally
	tally.Begin(time.Unix(0, 0), 0)
	var site []Lack
	for region := 1; region <= 133; region++ {
		site = append(site, Lack{pool.Agent(region), Answer, true})
	}
	waitFor(&tally, time.Second, Answer, site...)
	waitFor(&tally, 50*time.Millisecond, Check, Lack{pool.Replica(2), Check, false}, Lack{pool.Agent(200), Answer, true})
	a := tally.Account(true, nobody)
	if len(a.Awaited) != MostAgents+1 || a.Awaited[MostAgents].Party != pool.Replica(2) || a.MoreLate != 133-MostAgents || a.Check() != nil {
		t.Errorf("got %+v", a)
	}
}
