package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// ladders is a ring of four regions with twenty generators each, on lines of their own. Their
// offers are flat, a dollar apart, and the same in every region, so four equal ones are marginal.
func ladders(interval uint64) []*grid.Region {
	regions := meshed(4)(interval)
	for _, r := range regions {
		r.Gens, r.Buses[0].LoadMW = nil, r.Buses[0].LoadMW+100
		for k := range 20 {
			id := 100*r.ID + k
			r.Buses = append(r.Buses, grid.Bus{ID: id})
			r.Lines = append(r.Lines, grid.Branch{ID: id, From: id, To: r.ID, InService: true, MWPerRad: 1000, LimitMW: 100})
			r.Gens = append(r.Gens, grid.Gen{ID: id, Bus: id, InService: true, MaxMW: 35, C1: 20 + float64(k)})
		}
	}
	return regions
}

// rigged has one party rig interval 2 of such a pool, and interval 3 unless it is barred.
func rigged(replicas int, whom Target, harm Harm) Scenario {
	s := audited(replicas, 3, Fault{At: Moment{Interval: 2}, Whom: whom, What: harm})
	s.Regions, s.Data = 4, ladders
	return s
}

func eachHarm(t *testing.T, harms []Harm, test func(t *testing.T, replicas int, harm Harm)) {
	needsBids(t)
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		for _, harm := range harms {
			t.Run(harm.name, func(t *testing.T) {
				t.Parallel()
				test(t, replicas, harm)
			})
		}
	})
}

// leftOutFor demands that region 2 alone be absent from interval 2, for a reason with these words.
func leftOutFor(words string) func(Scenario, *Result) error {
	return func(s Scenario, r *Result) error {
		if reason := r.Reasons[pool.Agent(2)]; !strings.Contains(reason, words) {
			return fmt.Errorf("the reason given is %q", reason)
		}
		return errors.Join(onlyAbsent(2, 1)(s, r), carriesOn(s, r), keepsPrivacy(s, r))
	}
}

// reports collects what agents report in one interval.
func reports(s *Scenario, interval uint64) *[]*signed.Report {
	list := new([]*signed.Report)
	s.Tap = func(from, to pool.Party, frame []byte) {
		m, _ := message.Decode(frame, from.Role, to.Role)
		if rep, ok := m.(*signed.Report); ok && rep.Interval == interval {
			*list = append(*list, rep)
		}
	}
	return list
}

func isPlain(rep *signed.Report) bool { return rep.Values.Bids == nil }

func TestAgentThatGoesBackOnItsBidsIsLeftOut(t *testing.T) {
	longtest.Only(t)
	eachHarm(t, Renegers, func(t *testing.T, replicas int, harm Harm) {
		play(t, rigged(replicas, Agents(1), harm), leftOutFor("changed or withdrew what it had bid"))
	})
}

func TestAgentWithMalformedBidsIsLeftOut(t *testing.T) {
	longtest.Only(t)
	eachHarm(t, MalformedBids, func(t *testing.T, replicas int, harm Harm) {
		play(t, rigged(replicas, Agents(1), harm), leftOutFor(""))
	})
}

func TestAgentThatBidsOutOfTurnIsLeftOut(t *testing.T) {
	longtest.Medium(t)
	eachHarm(t, []Harm{Diehard}, func(t *testing.T, replicas int, harm Harm) {
		play(t, rigged(replicas, Agents(1), harm).Plain(), leftOutFor("proof of contradiction"), namesTheLiars)
		play(t, rigged(replicas, Agents(1), harm), onlyAbsent(2, 1), carriesOn)
	})
}

// A staller breaks no rule while it bids, so it must be the fallback that ends its game.
func TestAgentCannotKeepThePoolBidding(t *testing.T) {
	longtest.Only(t)
	eachHarm(t, Stallers, func(t *testing.T, replicas int, harm Harm) {
		s := rigged(replicas, Agents(1), harm)
		sent := reports(&s, 2)
		play(t, s, carriesOn, namesNobody)
		if slices.ContainsFunc(*sent, func(rep *signed.Report) bool { return rep.Round > 14 }) {
			t.Error("the rounds went on for longer than the clock allows")
		}
	})
}

func TestExtremeBidsCostOnlyTheirOwnRegion(t *testing.T) {
	longtest.Only(t)
	eachHarm(t, ExtremeBids, func(t *testing.T, replicas int, harm Harm) {
		s := rigged(replicas, Agents(1), harm)
		sent := reports(&s, 2)
		play(t, s, carriesOn, namesNobody)
		if !slices.ContainsFunc(*sent, func(rep *signed.Report) bool { return rep.Region == 2 && rep.Round > 0 }) {
			t.Error("the attack missed: its bids were never cleared")
		}
		if replicas == 3 {
			play(t, onWestmark(audited(replicas, 2, from2(forger3-1, harm))), carriesOn, namesNobody)
		}
	})
}

func TestLeaderThatFavoursABidIsNamed(t *testing.T) {
	longtest.Medium(t)
	eachHarm(t, []Harm{Favouritism, Patronage}, func(t *testing.T, replicas int, harm Harm) {
		play(t, rigged(replicas, Leader, harm), allSaved, namesTheLiars)
	})
}

func TestLeaderCannotMakeTheRegionsStopBidding(t *testing.T) {
	eachHarm(t, []Harm{Prying}, func(t *testing.T, replicas int, harm Harm) {
		s := rigged(replicas, Leader, harm)
		sent := reports(&s, 2)
		if r := play(t, s, allSaved); r.Intervals[2].Turns == 0 || slices.ContainsFunc(*sent, isPlain) {
			t.Errorf("the leader should have lost its turn, with no ADMM report sent; turns: %d", r.Intervals[2].Turns)
		}
	})
}

// A cold start would cost the pool six ADMM rounds, and the region what those show.
func TestRestartedAgentOpensWithBids(t *testing.T) {
	longtest.Only(t)
	needsBids(t)
	t.Parallel()
	for _, disk := range []Disk{KeptDisk, OldDisk, EmptyDisk} {
		for _, at := range []Moment{{Interval: 2, Message: "Lock"}, {Interval: 3, Message: "Update"}, {Interval: 3, Message: "Final"}} {
			for _, twist := range []Twist{0, Shortage} { // so that the newest outcome is a refusal
				t.Run(fmt.Sprintf("disk %s at %s, twist %d", disk, at.Message, twist), func(t *testing.T) {
					s := faulty(Fault{At: at, Whom: Agents(1), For: 100 * time.Millisecond, What: Crash(PowerLost, disk)})
					s.Intervals, s.Twists = 3, map[uint64]Twist{2: twist}
					sent := reports(&s, 3)
					if o := play(t, s).Intervals[3].Outcome; !o.Saved() || len(o.Head.Absent) > 0 || slices.ContainsFunc(*sent, isPlain) {
						t.Error("interval 3 should be saved with every region, and with no ADMM report sent")
					}
				})
			}
		}
	}
}

func TestPoolChangesItsMethodAtAnyStep(t *testing.T) {
	longtest.Only(t)
	needsBids(t)
	t.Parallel()
	for _, method := range []string{"", pool.ADMM} {
		for _, message := range []string{"Report", "Update", "Certificate", "Final", "Lock", "Decision"} {
			s := faulty()
			s.Intervals, s.Settings.Method, s.MethodChanges = 3, method, []Moment{{Interval: 2, Message: message}}
			sent := reports(&s, 4)
			if play(t, s, allSaved, namesNobody); isPlain((*sent)[0]) == (method == pool.ADMM) {
				t.Errorf("the method is still %q after an amendment at the %s", method, message)
			}
		}
	}
}

func TestRiggedBidsBreakNoPromise(t *testing.T) {
	longtest.Medium(t)
	needsBids(t)
	t.Parallel()
	campaign(t, longtest.Choose[uint64](8, 30), Rigged, func(s Scenario, r *Result) error {
		if s.Owed && len(s.Faults) == 1 {
			return sparesTheHonest(s, r)
		}
		return nil
	})
}
