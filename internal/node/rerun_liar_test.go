package node

import (
	"crypto/rand"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/protocol/vault"
)

// These tests all correct this interval, and the first try follows the next.
const corrected = 2

// submitted has played the corrected interval, and given its correction to a replica.
func submitted(t *testing.T, to int, changes ...func(*pool.Settings)) (*testPool, *signed.Correction) {
	p := rerunPool(t, corrected, changes...)
	p.await(corrected)
	c := p.correction(corrected, 1, 2, 3)
	check(p.replicas[to].Correct(c))
	return p, c
}

// soon returns the first thing that find does. It looks often enough to come between two steps of a round.
func soon[T any](p *testPool, find func() *T) (found *T) {
	p.Helper()
	for end := time.Now().Add(time.Minute); found == nil; found = find() {
		if time.Sleep(200 * time.Microsecond); time.Now().After(end) {
			p.Fatal("no rerun has begun")
		}
	}
	return found
}

// joined waits until a party has joined a correction's rerun.
func (p *testPool) joined(party pool.Party, c *signed.Correction) *secondRun {
	p.Helper()
	if party.IsReplica() {
		return soon(p, func() *secondRun { return p.replicas[party.ID].rerunOf(c.Digest()) })
	}
	return soon(p, func() *secondRun { return p.agents[party.ID].nodes[0].rerunOf(c.Digest()) })
}

// midRerun waits until its rounds are under way.
func (p *testPool) midRerun(c *signed.Correction) {
	p.Helper()
	o := p.joined(pool.Agent(2), c)
	time.Sleep(5 * time.Millisecond)
	if o.reached.Load() == o.Last {
		p.Fatal("the rerun is over already")
	}
}

// toAll has a liar send something to every other party of a rerun.
func (o *secondRun) toAll(messages ...message.Message) {
	for _, m := range messages {
		for _, to := range o.Pool.Current().Members() {
			o.post([]message.Envelope{{To: to.Party, Message: m}})
		}
	}
}

// tamper changes what a region's agent does with a summons in the recess after an interval. It stays honest in the binding run.
func (p *testPool) tamper(region int, after uint64, heed func(honest heedFunc, s *recess, m *message.Summons) error) {
	n := p.agents[region].nodes[0]
	honest := soon(p, func() *recess {
		if s := n.recess.Load(); s != nil && s.after.Interval == after {
			return s
		}
		return nil
	})
	n.recess.Store(&recess{after: honest.after, known: honest.known, ctx: honest.ctx, end: honest.end, reruns: reruns{
		heed: func(s *recess, m *message.Summons) error { return heed(honest.reruns.heed, s, m) },
	}})
}

func declines(heedFunc, *recess, *message.Summons) error { return nil }

// rerunFaults each strike the first try, which replica 3 calls for and replica 1 leads. They return how many tries it should take.
var rerunFaults = map[string]func(p *testPool, c *signed.Correction) (tries int){
	"nothing": func(*testPool, *signed.Correction) int { return 1 },
	"its leader restarts": func(p *testPool, c *signed.Correction) int {
		p.midRerun(c)
		p.stop(pool.Replica(1))
		p.start(pool.Replica(1))
		p.draft(3)
		if p.replicas[1].rerunOf(c.Digest()) != nil {
			p.Error("the replica has joined the rerun twice")
		}
		return 1
	},
	"an agent restarts with an empty disk": func(p *testPool, c *signed.Correction) int {
		p.midRerun(c)
		p.stop(pool.Agent(2))
		p.wipe(pool.Agent(2))
		p.start(pool.Agent(2))
		return 2
	},
	"its leader signs two headers": func(p *testPool, c *signed.Correction) int {
		liar, judge := p.joined(pool.Replica(1), c), p.joined(pool.Replica(3), c)
		p.joined(pool.Agent(2), c)
		for update := range byte(2) {
			h := signed.Header{Roster: liar.Pool.Current().Hash, Interval: corrected, Turn: 1, Round: 1, Leader: 1, Update: pool.Hash{update}}
			h.Sign(p.replicas[1].party.Keys[0])
			liar.toAll(&message.Share{Header: h})
		}
		p.until("the liar was barred from the rerun", func() bool { return len(*judge.convicted.Load()) == 1 })
		return 1
	},
	"liars show it the first dispatch": func(p *testPool, c *signed.Correction) int {
		first := p.read(1, corrected)
		p.joined(pool.Replica(2), c).toAll(first, &message.Records{Outcomes: []*signed.Outcome{first}})
		p.joined(pool.Agent(4), c).toAll(first.Summary())
		return 1
	},
	"a region declines at first": func(p *testPool, c *signed.Correction) int {
		p.tamper(4, corrected+1, declines)
		p.until("the try failed", func() bool { return p.caseAt(3).Trouble != "" })
		if got := p.caseAt(3); got.Draft != nil || !slices.Equal(got.Awaited, []int{4}) {
			p.Errorf("without region 4 the case is %+v", got)
		}
		return 2
	},
}

// Each fault leaves the draft as it would have been, so neither declining nor being left out moves a dollar of it.
func TestNothingInARerunChangesItsFiguresOrABindingOne(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	var due *signed.Outcome
	var without []*signed.Outcome
	fakeclock.Alone(t, func(t *testing.T) { due = rerunPool(t, 0).await(corrected) })
	fakeclock.Alone(t, func(t *testing.T) {
		p := rerunPool(t, corrected)
		for n := 1; n <= 4; n++ {
			without = append(without, p.await(n))
		}
	})
	for name, strike := range rerunFaults {
		if !strings.Contains(name, "declines") && !strings.Contains(name, "first dispatch") && !longtest.Choose(false, true) {
			continue
		}
		fakeclock.Run(t, name, func(t *testing.T) {
			p, c := submitted(t, 3, func(s *pool.Settings) { s.Outlook = 2 })
			tries := strike(p, c)
			p.expectFigures(p.draft(3), due)
			if got := p.caseAt(3).Tries; got != tries {
				t.Errorf("it took %d tries", got)
			}
			for n, was := range without {
				if o := p.await(n + 1); len(o.Head.Absent) > 0 || furthestApart(o, was) > sameFigures {
					t.Errorf("interval %d is %g from that of a pool with no correction, and lacks %v", n+1, furthestApart(o, was), o.Head.Absent)
				}
			}
			for id, r := range p.replicas[1:] {
				if events := r.log.totals(); events[machine.Proved]+events[machine.Rejected] > 0 {
					t.Errorf("replica-%d's binding run has seen %v", id+1, events)
				}
			}
			p.advice(3, 4, 6)
		})
	}
}

func TestARegionThatDeclinesIsHeldIfAQuorumSaysSo(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	var due *signed.Outcome
	fakeclock.Alone(t, func(t *testing.T) {
		p := rerunPool(t, 0)
		p.await(corrected - 1)
		p.stop(pool.Agent(4))
		due = p.await(corrected)
	})
	for name, since := range map[string]func(*testPool){
		"it would take part after all": func(*testPool) {},
		"it is away, and the replicas have restarted": func(p *testPool) {
			for id := 1; id <= testReplicas; id++ {
				p.stop(pool.Replica(id))
				p.start(pool.Replica(id))
				p.await(corrected + id)
			}
			p.stop(pool.Agent(4))
		},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			p := rerunPool(t, corrected)
			p.await(corrected)
			since(p)
			check(p.replicas[1].Correct(p.correctionWithout([]int{4}, corrected, 1, 2, 3)))
			draft := p.draft(1)
			p.expectFigures(draft, due)
			if !slices.Equal(draft.Outcome.Head.Absent, []int{4}) {
				t.Error("the draft goes without regions", draft.Outcome.Head.Absent)
			}
		})
	}
}

func owedPerH(o *signed.Outcome, region int) (sum float64) {
	for _, x := range o.Parts[region-1].Exchanges {
		sum += x.PaymentPerH
	}
	return sum
}

func TestNoRegionGainsByBeingHeldInARerun(t *testing.T) {
	if openbug.Expect(t, `region \d owes \$\d+/h less if it is held`) {
		return
	}
	fakeclock.Test(t, func(t *testing.T) {
		p, _ := submitted(t, 1)
		whole := p.draft(1)
		for region := 2; region <= testRegions; region++ {
			check(p.replicas[1].Correct(p.correctionWithout([]int{region}, corrected, 1, 2, 3, 4)))
			p.until("a rerun gave a draft", func() bool { return p.replicas[1].Corrections()[region-1].Draft != nil })
			held := p.replicas[1].Corrections()[region-1].Draft
			if gain := owedPerH(&whole.Outcome, region) - owedPerH(&held.Outcome, region); gain > 0 {
				t.Errorf("region %d owes $%.0f/h less if it is held", region, gain)
			}
		}
	})
}

// rebid has region 4 halve its load in the first try, and claim a commitment that may be other than its first.
func (p *testPool) rebid(c *signed.Correction, claim func(first pool.Hash) pool.Hash) {
	n := p.agents[4].nodes[0]
	p.tamper(4, corrected+1, func(_ heedFunc, s *recess, m *message.Summons) error {
		data := must(n.storedBid(s.ctx, m.First.Part)).Data
		for i := range data.Buses {
			data.Buses[i].LoadMW /= 2
		}
		second := p.impostor(s, m, data, claim(m.First.Part.Commitment))
		o := n.newRerun(s, c.Digest(), second.Pool())
		o.finish(o.runAgent(second, func(*message.Decision) {}))
		return nil
	})
}

// impostor is region 4's second agent, on any data.
func (p *testPool) impostor(s *recess, m *message.Summons, data *grid.Region, commitment pool.Hash) *agent.Agent {
	n := p.agents[4].nodes[0]
	under := must(n.pool.Load().Rerun(must(m.Correction.Terms(s.after, nil))))
	return must(agent.NewSecond(agent.Config{
		Signer: must(signer.NewAgent(signer.Config{ID: 4, Pool: under, Keys: n.party.Keys, Random: rand.Reader})),
		Random: rand.Reader, VaultFiles: vault.NoFiles{}, Commitment: func(uint64) pool.Hash { return commitment },
		Inputs: func(uint64) (*grid.Region, uint64) { return data, corrected },
	}, m.Before))
}

func TestARegionThatBidsAgainWithHindsightIsFoundOut(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	fakeclock.Run(t, "it commits to its new bid", func(t *testing.T) {
		p, c := submitted(t, 1)
		p.rebid(c, func(pool.Hash) pool.Hash { return pool.Hash{1} })
		p.until("the try failed", func() bool { return p.caseAt(1).Trouble != "" })
		if got := p.caseAt(1); got.Draft != nil || !strings.Contains(got.Trouble, "region 4 has bid other inputs") {
			t.Errorf("the case is %+v", got)
		}
	})
	fakeclock.Run(t, "it claims its first commitment", func(t *testing.T) {
		p, c := submitted(t, 1)
		p.rebid(c, func(first pool.Hash) pool.Hash { return first })
		draft := p.draft(1)
		for region := 2; region <= testRegions; region++ {
			bid := must(corrections.Open(must(p.operator(region).Export(t.Context(), corrected))))
			if err := bid.Check(must(draft.Under(p.replicas[1].Pool())), &draft.Outcome); (err != nil) != (region == 4) {
				t.Errorf("the audit of region %d's export: %v", region, err)
			}
		}
	})
}

func TestAnAgentSolvesOnlyOnTheInputsThatItCommittedTo(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := rerunPool(t, 0)
		part, n := p.await(1).Parts[0], p.agents[proposer].nodes[0]
		c := p.correction(1, 1)
		other := corrections.InputsFile(n.party.Dir, pool.Hash{1})
		writeNow(other, must(os.ReadFile(corrections.InputsFile(n.party.Dir, c.Commitment))))
		forged := dispatch.Part{Region: part.Region, Covered: part.Covered, Commitment: pool.Hash{2}}
		for name, ask := range map[string]struct {
			first      *dispatch.Part
			commitment pool.Hash
			opens      bool
		}{
			"its bid":                         {&part, part.Commitment, true},
			"its true inputs":                 {&part, c.Commitment, true},
			"true inputs under another name":  {&part, pool.Hash{1}, false},
			"true inputs that it lacks":       {&part, pool.Hash{3}, false},
			"a bid that it never made":        {&forged, forged.Commitment, false},
			"true inputs of another interval": {&dispatch.Part{Region: part.Region, Covered: 2}, c.Commitment, false},
		} {
			if _, err := n.committedTo(t.Context(), ask.first, ask.commitment); (err == nil) != ask.opens {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestALyingReplicaStartsNoRerunWithoutLeaveAndCrowdsOutNone(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := rerunPool(t, corrected)
		p.await(corrected)
		unallowed, allowed, spare := p.correction(corrected, 1, 2), p.correction(corrected, 1, 2, 3), p.correction(1, 1, 2, 3)
		if err := p.replicas[1].Correct(unallowed); err == nil {
			t.Error("a replica takes a correction without a quorum's leave")
		}
		check(p.replicas[1].Correct(allowed))
		p.await(corrected + 1)
		for _, c := range []*signed.Correction{unallowed, spare} { // the second is good, but one too many
			before := must(history.EndingWith(p.replicas[2].ledger, c.First.Interval-1))
			summonses := must(history.NewSummonses(p.replicas[2].Pool(), corrected+1, c, p.read(2, int(c.First.Interval)), before))
			for region, as := range p.agents[1:] {
				as.nodes[0].divert(pool.Replica(2), message.Encode(summonses.For(pool.Agent(region+1))))
			}
			p.replicas[3].divert(pool.Replica(2), message.Encode(summonses.For(pool.Replica(3))))
			p.replicas[3].divert(pool.Agent(4), message.Encode(summonses.For(pool.Replica(3))))
			time.Sleep(10 * time.Millisecond)
			if p.agents[2].nodes[0].rerunOf(c.Digest()) != nil || p.replicas[3].rerunOf(c.Digest()) != nil {
				t.Errorf("the liar has started a rerun of interval %d", c.First.Interval)
			}
		}
		if draft := p.draft(3); draft.Correction.Digest() != allowed.Digest() || draft.After.Interval != corrected+1 {
			t.Errorf("the honest replica's call has waited until interval %d", draft.After.Interval)
		}
	})
}
