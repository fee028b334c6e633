package referee

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"tieline.dev/tieline/internal/admm"
	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/grid/gridtest"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/solve"
)

// rightAnswer checks each dispatch against the whole grid as soon as its seal
// could exist, whether or not it is ever saved.
type rightAnswer struct {
	judged map[hash]bool
	// own are the outputs that agents' state machines computed from their true
	// data. A dishonest agent that puts forward others lies about its own
	// costs, which nobody can catch.
	own map[hash]bool
}

func newRightAnswer() *rightAnswer { return &rightAnswer{map[hash]bool{}, map[hash]bool{}} }

func (c *rightAnswer) check(f *facts, observation any) error {
	if said, ok := observation.(Said); ok {
		if rep, ok := said.Message.(*protocol.Report); ok && rep.Result != nil {
			c.own[protocol.OutputsDigest(&rep.Result.Outputs)] = true
		}
	}
	_, share, ok := saidHonestly[*protocol.SealShare](f, observation)
	if !ok || c.judged[share.Dispatch] || !f.sealable(share.Dispatch) {
		return nil
	}
	c.judged[share.Dispatch] = true
	interval, parts := f.heads[share.Dispatch].Interval, f.parts[share.Dispatch]
	if parts == nil {
		return fmt.Errorf("interval %d is sealed, but no witness was shown the dispatch", interval)
	}
	if slices.ContainsFunc(parts, func(p protocol.Part) bool {
		return !f.honest(pool.Agent(p.Region)) && !c.own[protocol.OutputsDigest(&p.Outputs)]
	}) {
		return nil
	}
	if err := judge(f, interval, parts); err != nil {
		return fmt.Errorf("interval %d: %w", interval, err)
	}
	return nil
}

func judge(f *facts, interval uint64, parts []protocol.Part) error {
	d := gridtest.NewDispatch()
	for _, p := range parts {
		add(d, &p.Outputs)
	}
	regions := slices.Clone(f.Data(interval))
	_, previous := f.history[interval-1].InForce()
	held := false
	for i, p := range parts {
		if p.Covered == interval {
			continue
		}
		before := f.parts[previous]
		if before == nil || before[i].Covered != p.Covered || !slices.Equal(before[i].Outputs.Gens, p.Outputs.Gens) {
			return fmt.Errorf("absent region %d is not held at its last saved outputs", p.Region)
		}
		regions[i], held = gridtest.Hold(f.Data(p.Covered)[i], d.MW), true
	}
	if held {
		return judgeHeld(regions, d)
	}
	return gridtest.CheckOptimal(regions, d)
}

// judgeHeld judges by cost, since an absent region publishes no fresh prices
// with which to prove the optimum. The dispatch that it compares with counts
// only if the independent check proves that one optimal.
func judgeHeld(regions []*grid.Region, d gridtest.Dispatch) error {
	if err := gridtest.CheckFeasible(regions, d.MW); err != nil {
		return err
	}
	best := gridtest.NewDispatch()
	for _, result := range new(solve.Pool).Interval(context.Background(), regions, solve.Options{}).Results {
		add(best, &result.Outputs)
	}
	if gridtest.CheckOptimal(regions, best) != nil {
		return nil
	}
	if cost, least := gridtest.Cost(regions, d.MW), gridtest.Cost(regions, best.MW); cost > least+1e-6*math.Abs(least)+0.05 {
		return fmt.Errorf("it costs %.2f $/h, and %.2f would do", cost, least)
	}
	return nil
}

func add(d gridtest.Dispatch, o *admm.Outputs) {
	for _, g := range o.Gens {
		d.MW[g.Gen] = g.MW
	}
	for _, price := range o.Prices {
		d.LMP[price.Bus] = price.LMP
	}
	for _, c := range o.Constraints {
		d.Shadow[c.Branch] = c.Shadow
	}
}

// absence checks that a region is left out only if it is dishonest, or if it,
// or most replicas, were really hindered for some seconds.
type absence struct {
	spells map[pool.Party][]spell
	opened map[uint64]time.Duration // when anyone first opened the interval
}

// A spell of trouble has no end while it lasts.
type spell struct{ from, to time.Duration }

const (
	// briefTrouble must never make a region absent.
	briefTrouble = 2 * time.Second
	// aftermath is how far back before an interval trouble still counts, since
	// a party needs a moment to catch up.
	aftermath = time.Second
)

func newAbsence() *absence { return &absence{map[pool.Party][]spell{}, map[uint64]time.Duration{}} }

func (c *absence) check(f *facts, observation any) error {
	switch o := observation.(type) {
	case Troubled:
		if spells := c.spells[o.Party]; o.Is {
			c.spells[o.Party] = append(spells, spell{from: f.now})
		} else {
			spells[len(spells)-1].to = f.now
		}
	case Logged:
		if _, ok := c.opened[o.Event.Interval]; !ok && o.Event.Kind == protocol.Opened {
			c.opened[o.Event.Interval] = f.now
		}
	}
	o := f.calledSettled(observation)
	if o == nil || !o.Saved() || f.history[o.Last()] != o {
		return nil
	}
	since, hindered := c.opened[o.Last()]-aftermath, map[pool.Party]bool{}
	for party := range c.spells {
		hindered[party] = c.trouble(f, party, since) > briefTrouble
	}
	for _, region := range o.Head.Absent {
		if agent := pool.Agent(region); f.honest(agent) && !hindered[agent] && !f.majority(f.roster(o.Head.Roster), hindered) {
			return fmt.Errorf("region %d is absent from interval %d after only %v of trouble", region, o.Last(), c.trouble(f, agent, since))
		}
	}
	return nil
}

func (c *absence) trouble(f *facts, p pool.Party, since time.Duration) (total time.Duration) {
	for _, s := range c.spells[p] {
		if s.to == 0 {
			s.to = f.now
		}
		total += max(s.to-max(s.from, since), 0)
	}
	return total
}
