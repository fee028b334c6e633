package node

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/attack"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/outlooks"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/vault"
)

// misreport has an impostor take a region's place in the next outlook. The region stays honest in the binding run.
func (p *testPool) misreport(region int, lie attack.Misreport) {
	n, self := p.agents[region].nodes[0], pool.Agent(region)
	for n.outlook.Load() == nil { // the honest agent must not get as far as a round
		time.Sleep(100 * time.Microsecond)
	}
	honest := n.outlook.Load()
	honest.end(errRunLeft)
	time.Sleep(time.Millisecond)
	core := must(agent.New(agent.Config{
		Signer: must(signer.NewAgent(signer.Config{ID: region, Pool: honest.Pool, Keys: n.party.Keys, Random: rand.Reader})),
		Random: rand.Reader, VaultFiles: vault.NoFiles{}, Inputs: n.inputs.Advisory,
	}))
	impostor := attack.NewImpostor(self, attack.Loot{
		Pool: func() *pool.Pool { return honest.Pool }, Keys: func(pool.Party) pool.Keyring { return n.party.Keys }, Random: rand.Reader,
		Data:    func(interval uint64, _ int) *grid.Region { data, _ := n.inputs.Advisory(interval); return data },
		InForce: func(int) *model.Outputs { return &core.Status().Decision.Part.Outputs },
	}, func(rep *signed.Report, _ *signed.Equivalent) { lie(rep.Round, &rep.Values) })

	n.beginOutlook(n.recess.Load(), honest.runTerms, func(o *secondRun) error {
		pass := func(in attack.Packet) {
			for _, out := range impostor.Intercept(in) {
				if out.To == self {
					core.Receive(time.Now(), out.From.ID, out.Message)
				} else {
					o.post([]message.Envelope{{To: out.To, Message: out.Message}})
				}
			}
		}
		for _, m := range o.Pool.Current().Replicas {
			core.Connected(time.Now(), m.Party.ID)
		}
		for opened := uint64(0); o.ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for o.inbox.serve(func(a arrival) { pass(attack.Packet{From: a.link.party, To: self, Message: a.message}) }) {
			}
			for _, e := range core.Step(time.Now()).Send {
				pass(attack.Packet{From: self, To: e.To, Message: e.Message})
			}
			if s := core.Status(); s.Decision != nil && s.Committed >= opened && s.Committed < o.Last { // the core has no vault, so it never opens one itself
				opened = s.Committed + 1
				pass(attack.Packet{From: self, Message: &signed.Report{
					Roster: o.Pool.Current().Hash, Interval: opened, Region: region, Incarnation: 9, BornMs: uint64(time.Now().UnixMilli()) + 1, Values: model.Report{Bids: new(model.Bids)},
				}})
			}
		}
		return nil
	})
}

// played has region 4 misreport in the first outlook, and returns what the replicas then say of its last interval, or nil.
func (p *testPool) played(lie attack.Misreport) (last *signed.Outcome) {
	p.misreport(4, lie)
	if o := p.await(2); len(o.Head.Absent) > 0 || len(p.replicas[1].Incidents()) > 0 {
		p.Errorf("the binding run goes without regions %v, or has named someone", o.Head.Absent)
	}
	if a, err := p.replicas[1].Outlooks().Get(outlooks.Key{After: 1, Interval: 1 + outlookIntervals}); err == nil {
		last = &a.Outcome
	}
	return last
}

func TestARegionThatMisreportsInAnOutlookIsLeftOutOfThatAlone(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	for name, c := range map[string]struct {
		lie    attack.Misreport
		absent []int
	}{
		"it tells the truth":    {attack.Together(), nil},
		"it churns":             {attack.Churn, []int{4}},
		"it contradicts itself": {attack.NeverConverged, []int{4}},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			if last := outlookPool(t, outlookIntervals).played(c.lie); last == nil || !slices.Equal(last.Head.Absent, c.absent) {
				t.Errorf("the outlook ends with %+v", last)
			}
		})
	}
}

func TestOneRegionCannotEndAnOutlookForAll(t *testing.T) {
	if openbug.Expect(t, `the outlook has ended short`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		if outlookPool(t, outlookIntervals).played(attack.Bait) == nil {
			t.Error("the outlook has ended short")
		}
	})
}
