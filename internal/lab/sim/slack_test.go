package sim

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// staggerer is a witness that signs headers for a turn of its own, which has not come. It sends each to a third of the
// agents, and much later to the rest. All show it to the replicas, as they would the round of a very slow pool.
var staggerer = treachery("has the agents show headers far apart", pool.ReplicaRole, func(t traitor) plot {
	var number uint64
	var tick func()
	tick = func() {
		if t.w.calm {
			return
		}
		number++
		decoy, third := t.proposal(1000+number), len(t.w.agents)/3
		decoy.Header.Turn = uint64(t.party.ID + 10*t.w.Replicas)
		decoy.Sign(t.secret(decoy.Header.Roster))
		t.later(0, t.to(t.w.agents[:third], decoy)...)
		t.later(1400*time.Millisecond, t.to(t.w.agents[third:], decoy)...)
		t.w.after(time.Second/limits.MaxShownPerSecond+5*time.Millisecond, tick)
	}
	tick()
	return func(p packet) []packet { return []packet{p} }
})

// The witness also withholds its share of the copies, which the leader sends later if there is slack.
func TestAWitnessCannotMakeSlack(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	s := inRing(3, Fault{At: Moment{Interval: 1, Message: "Decision", Delay: 57 * time.Second}, Whom: Next(1), What: staggerer},
		Fault{At: Moment{Interval: 2}, Whom: Next(1), What: Shirkers[0]})
	s.Regions, s.Data, s.Settings.PeriodMs = 12, meshed(12), 60_000
	if took := play(t, s, allSaved, sparesTheHonest).Intervals[2].Took(); took > 2*time.Second && !*plainFlag {
		t.Errorf("the interval took %v of simulated time", took)
	}
}

// The agents' answers come so far apart that the slack is the whole patience. One agent then loses its links to two replicas.
func TestADetourOpensInTimeHoweverMuchSlackThereIs(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	answered := Moment{Interval: 2, Message: "Update"}
	s := inRing(3, Fault{At: answered, Whom: Agents(0), What: linkSevered(1)}, Fault{At: answered, Whom: Agents(0), What: linkSevered(2)})
	s.Regions, s.Data = 12, meshed(12)
	s.Faults = append(s.Faults, Fault{At: Moment{Interval: 1, Message: "Decision"}, Whom: Replicas(1), What: answersFarApart})
	play(t, s, onlyAbsent(2))
}

// answersFarApart holds up the reports and shares of all but the first four agents.
var answersFarApart = Harm{"answers come far apart", func(w *world, _ *node) func() {
	return w.hatch(func(p packet) []packet {
		_, report := p.Message.(*signed.Report)
		_, share := p.Message.(*message.Share)
		if !report && !share || p.From.IsReplica() || p.From.ID <= 4 {
			return []packet{p}
		}
		w.after(1400*time.Millisecond, func() { w.transmit(p) })
		return nil
	})
}}
