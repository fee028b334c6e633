package coordinator

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/gridtest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/power/check"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// A switched day is an honest pool of many regions, whose network changes in every interval. The replicas' near lists, the
// regions' blocks and their PTDFs are then ever out of date. Each interval is judged, and checked again by a replica that has just started.

var (
	firstSwitchedDay = flag.Uint64("first-switched-day", 0, "the seed of the first switched day")
	switchedDays     = flag.Uint64("switched-days", 0, "how many switched days are drawn, if not the usual number")
)

// unsettle switches a few branches, rerates a few more and moves the loads, but not in an absent region.
func unsettle(c *grid.Case, random *rand.Rand, present func(bus int) bool) {
	for i := range c.Branches {
		b := &c.Branches[i]
		switch draw := random.IntN(len(c.Branches)); {
		case !present(b.From) || !present(b.To):
		case draw < 2 && b.ReactancePU > 0:
			b.InService = !b.InService
		case draw < 12:
			b.EmergencyMW *= 0.6 + 0.8*random.Float64()
		}
	}
	for i := range c.Buses {
		c.Buses[i].LoadMW *= 0.95 + 0.1*random.Float64()
	}
}

func playSwitchedDay(seed uint64, tally map[string]int) error {
	random, g, p := rand.New(rand.NewPCG(seed, 78)), gridtest.Random(seed, 80+int(seed%3)*50, 6+int(seed%5)*6), newTestPool()
	p.method.Relative = p.method.Bids
	for i := range g.Case.Branches {
		b := &g.Case.Branches[i]
		b.EmergencyMW = b.LimitMW * (1.1 + 3*random.Float64())
		if seed%2 == 1 && b.ReactancePU > 0 && b.ShiftDeg == 0 && random.IntN(25) == 0 {
			b.ReactancePU, p.unjudged = math.Pow(10, -5-7*random.Float64()), true // the judge has too few digits for a breaker
		}
	}
	for interval := range 8 {
		p.absent = map[int]bool{}
		if interval > 0 && random.IntN(3) == 0 {
			p.absent[g.RegionOf[g.Case.Buses[random.IntN(len(g.Case.Buses))].ID]] = true
		}
		unsettle(g.Case, random, func(bus int) bool { return !p.absent[g.RegionOf[bus]] })
		data := underPenalties(g.Regions())
		for _, r := range data {
			r.Contingencies.All = true
		}
		iv, err := p.play(data)
		if err == nil {
			err = iv.checkAfresh()
		}
		if err != nil {
			return fmt.Errorf("interval %d (central %v, absent %v, round %d): %w", interval, iv.disclosed(), p.absent, iv.round, err)
		}
		tally[fmt.Sprint("central ", iv.disclosed())]++
		tally["priced pairs"] += len(iv.security(data).Shadow)
	}
	return nil
}

// checkAfresh has a new replica check a saved interval. The briefs of each replica, old or new, must pass its own audit and the agents'.
func (iv *interval) checkAfresh() error {
	fresh := SolverUnder(iv.leader.rules())
	if verdict := fresh.Check(iv.inputs[iv.final-1], iv.updates[iv.final-1]); verdict != check.Follows {
		return fmt.Errorf("for a new witness the last update %v", verdict)
	}
	if err := fresh.CheckSecure(iv.in); err != nil {
		return err
	}
	var standIns []*model.StandIn
	var boundaries []model.Boundary
	for _, in := range iv.in {
		standIns, boundaries = append(standIns, iv.standIns[in.Region]), append(boundaries, *iv.boundaries[in.Region])
	}
	absent := model.AbsentOf(iv.in)
	grades, _, err := fresh.Briefs(0, standIns, absent, boundaries, nil)
	for name, s := range map[string]*Solver{"the leader": iv.leader, "the witness": iv.witness, "a new witness": fresh} {
		own, briefs, briefsErr := s.Briefs(0, standIns, absent, boundaries, nil)
		if err := cmp.Or(err, briefsErr); err != nil {
			return err
		}
		if !reflect.DeepEqual(own, grades) {
			return errors.New("the grades depend on what a replica has seen")
		}
		if err := s.Audit(standIns, absent, boundaries, briefs, check.FollowsTolerance); err != nil {
			return fmt.Errorf("the audit of %s: %w", name, err)
		}
		for i, standIn := range standIns {
			held := slices.Contains(absent, boundaries[i].Region)
			patch, err := check.PatchWith(standIn, fresh.Skeleton(), iv.leader.Contingencies, standIn.View(held))
			if err != nil {
				return err
			}
			if _, err := check.OpenBrief(patch, standIn, &boundaries[i], iv.boundaries, held, briefs[i]); err != nil {
				return fmt.Errorf("the brief of %s: %w", name, err)
			}
		}
	}
	return nil
}

func TestASwitchedDayIsSecureWhateverAReplicaHasSeen(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	tally := map[string]int{}
	for n := range cmp.Or(*switchedDays, longtest.Choose[uint64](3, 8)) {
		if err := playSwitchedDay(*firstSwitchedDay+n, tally); err != nil {
			t.Errorf("day %d, %v", *firstSwitchedDay+n, err)
		}
	}
	if t.Log(tally); tally["priced pairs"] == 0 {
		t.Error("no pair was priced")
	}
}
