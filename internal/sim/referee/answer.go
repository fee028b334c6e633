package referee

import (
	"context"
	"fmt"
	"math"
	"slices"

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
