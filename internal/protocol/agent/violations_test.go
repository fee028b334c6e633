package agent

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// strained returns an agent that has answered the last round of interval 2, in which
// every region has shortages and overloads.
func strained(t *testing.T, absent ...int) *bench {
	b := startedIn(t, pooltest.NewStrained())
	b.admit()
	b.commit(b.save())
	b.open(absent...)
	return b.close()
}

func TestHonestViolationsAreSealed(t *testing.T) {
	for _, b := range []*bench{strained(t), strained(t, 3)} {
		if f := b.final(); len(f.Outputs.Shortages) == 0 || len(b.last.Draft.Parts[2].Overloads) == 0 || !b.seals(f) {
			t.Errorf("the dispatch has no violations, or was not sealed: %v", b.events)
		}
	}
}

// The agent checks its own part as if it had never seen it, so here that bears its signature.
func TestTheAgentDeclinesLiesAboutItsOwnViolations(t *testing.T) {
	for reason, change := range map[string]func(*signed.Result){
		"do not follow from the boundary values": func(res *signed.Result) {
			res.Outputs.Shortages[0].MW, res.Outputs.Shortages[1].MW = 1, 3
		},
		"branch 1 is 0.75 MW over": func(res *signed.Result) { // The sums still hold.
			res.Outputs.Shortages[0].MW -= 1.5
			res.Outputs.Shortages[1].MW += 1.5
		},
		"branch 1": func(res *signed.Result) { res.Boundary.Sums[0].OverMW = 1 },
	} {
		b := strained(t)
		b.run.Alter(0, func(rep *signed.Report) { change(rep.Result) })
		if b.seals(b.final()) || !b.says(reason) {
			t.Errorf("the agent did not decline with %q: %v", reason, b.events)
		}
	}
	b := strained(t)
	f := b.final(func(rd *signed.Round) {
		part := &rd.Draft.Parts[0]
		part.Overloads = nil
		rd.Draft.Endorsements[0] = part.Leaf().Endorse(b.p.Pool.Current().Hash, b.p.Secret(pool.Agent(1)))
	})
	if b.seals(f) || !b.says("not those of its boundary values") {
		t.Errorf("the agent did not decline a dispatch without its overloads: %v", b.events)
	}
}

// Region 3 is no neighbour of region 1.
func TestAnAuditorDeclinesLiesAboutAnAbsentRegionsViolations(t *testing.T) {
	for reason, change := range map[string]func(*dispatch.Draft){
		"not those of its boundary values": func(d *dispatch.Draft) { d.Parts[2].Overloads = nil },
		"branch 3":                         func(d *dispatch.Draft) { d.Boundaries[2].Sums[0].OverMW, d.Parts[2].Overloads[0].MW = 1, 1 },
		"not held as it last signed":       func(d *dispatch.Draft) { d.Parts[2].Outputs.Shortages = nil },
		"cap":                              func(d *dispatch.Draft) { d.Boundaries[2].LineCap++ },
	} {
		if b := strained(t, 3); b.seals(b.final(func(rd *signed.Round) { change(rd.Draft) })) || !b.says(reason) {
			t.Errorf("the agent did not decline with %q: %v", reason, b.events)
		}
	}
}

func TestTheRampWindowIsShownForAsLongAsItsSetPointsAreInForce(t *testing.T) {
	b := ramping(t)
	first := b.save()
	b.commit(first)
	b.commit(b.save())
	b.commit(b.save(1))
	start := first.Parts[0].Outputs.Gens[0].MW
	if reach := b.Status().Reach; reach == nil || reach.Gens[0].MinMW != start-reachMW || reach.Gens[0].MaxMW != start+reachMW {
		t.Errorf("from %g MW, it could reach %+v", start, reach)
	}
	b.save()
	if b.commit(b.save()); b.Status().Reach != nil {
		t.Error("it shows an old window beside set points that it knows nothing of")
	}
}
