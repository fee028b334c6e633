package sim

import (
	"errors"
	"sync"
	"testing"
	"time"

	"tieline.dev/tieline/internal/offline/synth"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// These tests are about rounds that take seconds, as they do in a very large pool.

// coldRing is a pool's first interval, with a fault from its start.
func coldRing(replicas int, whom Target, what Harm) Scenario {
	s := inRing(replicas, Fault{At: Moment{Message: "ReplicaStatus"}, Whom: whom, What: what})
	s.Intervals = 1
	return s
}

var smallGrid = sync.OnceValue(func() *workload.Workload {
	return must(synth.Generate(synth.Options{Seed: 1, Regions: 10, Buses: 300}))
})

// manySteps is coldRing on a grid and by a method that take many steps, and with a deadline that has room for them.
func manySteps(replicas int, whom Target, what Harm) Scenario {
	s := coldRing(replicas, whom, what)
	s.Regions, s.Data = 10, func(interval uint64) []*grid.Region { return smallGrid().Regions(int(interval)) }
	s.Settings.Method, s.Settings.DeadlineMs = pool.ADMM, (3 * time.Minute).Milliseconds()
	return s
}

func disclosesNothing(_ Scenario, r *Result) error {
	if r.Counts[string(machine.Disclosed)] > 0 {
		return errors.New("the regions were asked for their data")
	}
	return nil
}

func TestALeaderWhoseSlowRoundsGetSomewhereKeepsItsTurn(t *testing.T) {
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, manySteps(replicas, AllReplicas, LongSolves(5*time.Second)), allSaved, keepsItsLeader, disclosesNothing)
		if took := r.Intervals[1].Took(); took < limits.TimingOf(r.Pool.Current()).Turn {
			t.Errorf("the interval took %v, which one share holds", took)
		}
	})
}

func TestSlowRoundsAreNotLeftForACentralSolveThatCannotEndInTime(t *testing.T) {
	needsBids(t)
	play(t, coldRing(3, AllReplicas, LongSolves(11*time.Second)), allSaved, disclosesNothing)
}

// The liar's rounds are right, and each takes a step. But it keeps each back, and says that it is solving.
func TestALeaderThatDrawsOutQuickRoundsEarnsNoTime(t *testing.T) {
	dawdler := treachery("draws out its rounds", pool.ReplicaRole, func(t traitor) plot {
		due := map[uint64]time.Duration{}
		return func(p packet) []packet {
			if p.From != t.party {
				return []packet{p}
			}
			if status, ok := p.Message.(*message.ReplicaStatus); ok {
				claim := *status
				claim.Working, claim.NewView = true, signed.NewView{}
				return carrying(p, &claim)
			}
			h := headerOf(p.Message)
			if h == nil || h.Leader != t.party.ID {
				return []packet{p}
			}
			if due[h.Round] == 0 {
				due[h.Round] = t.w.now + 5*time.Second
			}
			t.later(max(due[h.Round]-t.w.now, 0), p)
			return nil
		}
	})
	withThreeAndFive(t, func(t *testing.T, replicas int) {
		r := play(t, manySteps(replicas, Replicas(1), dawdler), allSaved, disclosesNothing)
		it, share := r.Intervals[1], limits.TimingOf(r.Pool.Current()).Turn
		if it.Turns != 1 || it.Took() < share || it.Took() > share+2*time.Second {
			t.Errorf("the interval took %v and %d changes of leader", it.Took(), it.Turns)
		}
	})
}

// The liar sends each round to some agents late, which makes slack, and to one not at all. The witnesses then wait out the slack
// before they help that one. Its core is shown the answers only once all are in, so each of its rounds takes a step.
func TestALeaderThatMakesSlackEarnsNoTimeByIt(t *testing.T) {
	const prompt, starved = 4, 10
	staggers := treachery("staggers its rounds", pool.ReplicaRole, func(t traitor) plot {
		answers := map[uint64]map[int]packet{}
		gather := func(p packet, rep *signed.Report) (all []packet) {
			if answers[rep.Round] == nil {
				answers[rep.Round] = map[int]packet{}
			}
			answers[rep.Round][rep.Region] = p
			for region := 1; len(answers[rep.Round]) == t.w.Regions && region <= t.w.Regions; region++ {
				all = append(all, answers[rep.Round][region])
			}
			return all
		}
		return func(p packet) []packet {
			switch m := p.Message.(type) {
			case *signed.Report:
				return gather(p, m)
			case *message.GetAnswers:
				return nil
			}
			h := headerOf(p.Message)
			switch {
			case p.From != t.party || h == nil || h.Leader != t.party.ID:
			case h.Final || p.To == pool.Agent(starved):
				return nil
			case !p.To.IsReplica() && p.To.ID > prompt:
				t.later(time.Second, p)
				return nil
			}
			return []packet{p}
		}
	})
	r := play(t, manySteps(3, Replicas(1), staggers), allSaved, disclosesNothing)
	it, timing := r.Intervals[1], limits.TimingOf(r.Pool.Current())
	earned := time.Duration(it.Rounds) * (timing.HelpAfter() + limits.RoundTime)
	if it.Turns != 1 || it.Took() < timing.Turn || it.Took() > timing.Turn+earned+time.Second {
		t.Errorf("the interval took %v and %d changes of leader", it.Took(), it.Turns)
	}
}
