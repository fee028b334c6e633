package node

import (
	"testing"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// audit holds a region's export to a draft, as 'tieline verify' does.
func (p *testPool) audit(region int, draft *signed.Rerun) error {
	bid, first := must(corrections.Open(must(p.operator(region).Export(p.Context(), draft.Interval())))), p.read(1, int(draft.Interval()))
	return bid.CheckRerun(p.replicas[1].Pool(), first, must(draft.InPlaceOf(first.Digest())))
}

// expectPinShown has region 4 fix its units' outputs in the rerun, under its first commitment. Its load and its costs are true.
func expectPinShown(t *testing.T, pinMW func(g *grid.Gen, firstMW float64) float64) {
	p, c := submitted(t, 1)
	n := p.agents[4].nodes[0]
	p.tamper(4, corrected+1, func(_ heedFunc, s *recess, m *message.Summons) error {
		data := must(n.storedBid(s.ctx, m.First.Part)).Data
		for i := range data.Gens {
			mw := pinMW(&data.Gens[i], m.First.Part.Outputs.Gens[i].MW)
			data.Gens[i].MinMW, data.Gens[i].MaxMW = mw, mw
		}
		second := p.impostor(s, m, data, m.First.Part.Commitment)
		o := n.newRerun(s, c.Digest(), second.Pool())
		o.finish(o.runAgent(second, func(*message.Decision) {}))
		return nil
	})
	draft := p.draft(1)
	for region := 2; region <= testRegions; region++ {
		if err := p.audit(region, draft); (err != nil) != (region == 4) {
			t.Errorf("the audit of region %d gives %v, at a price of $%.2f", region, err, draft.Outcome.Parts[3].Outputs.Prices[0].LMP)
		}
	}
}

func TestAnExportShowsAUnitThatWasWithheldWithHindsight(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		expectPinShown(t, func(g *grid.Gen, _ float64) float64 { return g.MinMW })
	})
}

func TestAnExportShowsAUnitThatKeptItsFirstSetPointWithHindsight(t *testing.T) {
	if openbug.Expect(t, `the audit of region 4 gives <nil>`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		expectPinShown(t, func(_ *grid.Gen, firstMW float64) float64 { return firstMW })
	})
}

func TestARerunOfAFullMarketGivesTheTrueDispatchAndPassesEveryAudit(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const period = 20.0 / 60
	market := synth.Options{Buses: 120, Seed: 1, RampMinutes: period, Stores: 8, Reserves: true, Losses: true, Links: 2, Towers: 5, LostUnits: 3}
	var due *signed.Outcome
	fakeclock.Alone(t, func(t *testing.T) { due = rerunPoolOn(t, market, 0).await(corrected) })
	for name, since := range map[string]func(*testPool){
		"another model is in force": func(p *testPool) {
			e := &editedPool{testPool: p, self: agent4}
			e.enrolFrom(p.replicas[1].Pool(), must(admin.Rotate(p.party(agent4).Dir, admin.RotateOptions{RegionFile: e.cutWithUnit(), KeepKeys: true})), 4)
			p.await(5)
		},
		"a standby has taken over": func(p *testPool) {
			second := p.addStandby()
			p.await(5)
			p.stop(pool.Agent(4))
			p.agents[4] = second
			p.until("the standby spoke", speaks(second))
		},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p := rerunPoolOn(t, market, corrected)
			p.await(corrected)
			since(p)
			check(p.replicas[1].Correct(p.correction(corrected, 1, 2, 3)))
			draft := p.draft(1)
			p.expectFigures(draft, due)
			for region := 2; region <= testRegions; region++ {
				if err := p.audit(region, draft); err != nil {
					t.Errorf("an honest region is accused: %v", err)
				}
			}
		})
	}
}
