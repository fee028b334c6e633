package sim

import (
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/longtest"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// This goes beyond the assumptions, since two replicas of three are faulty. Replica 1
// leads with the agents and the liar, signs a header, and loses its disk. Its probe
// is then answered by the liar and by replica 3, which has not heard of that turn.
// The referee fails the run if replica 1 signs a second header for the round.
func TestLiarCannotFrameAReplicaThatHasLostItsDisk(t *testing.T) {
	t.Parallel()
	const leading, probing, misled = 0, 1, 2
	phase, victim, liar, unaware := leading, pool.Replica(1), pool.Replica(2), pool.Replica(3)
	frame := Harm{"frames a forgetful leader", func(w *world, _ *node) func() {
		w.corrupt(liar)
		mend := w.trouble(w.byParty[victim])
		loseDisk := func() {
			for _, n := range []*node{w.byParty[victim], w.agents[0]} { // the agent's new report makes the next header differ
				w.stop(n, false)
				w.swapDisk(n, EmptyDisk)
				w.start(n)
			}
		}
		lift := w.hatch(func(p packet) []packet {
			status, _ := p.Message.(*message.ReplicaStatus)
			between := func(a, b pool.Party) bool { return p.From == a && p.To == b || p.From == b && p.To == a }
			switch {
			case phase == leading && headerOf(p.Message) != nil:
				phase = probing
				w.after(0, loseDisk)
				return nil
			case phase == leading && (p.From == unaware || p.To == unaware):
				return nil
			case phase != probing:
			case p.From == victim && status != nil && !status.Recovering && status.Turn == 0:
				phase = misled
			case p.From == liar && p.To == victim && status != nil:
				return carrying(p, &message.ReplicaStatus{Progress: signed.Progress{Version: 1}, Founded: true, Echo: status.Echo})
			case p.From == victim && status != nil && status.Recovering, between(victim, unaware) && status != nil && status.Turn == 0:
			default:
				return nil
			}
			return []packet{p}
		})
		return func() { lift(); mend() }
	}}
	play(t, audited(3, 1, Fault{At: Moment{Message: "ReplicaStatus"}, Whom: Replicas(1), What: frame}), namesNobody, allSaved)
	if phase != misled {
		t.Error("the probe was not misled, so the test shows nothing")
	}
}

// Only a third fault, which keeps the dispatch from the last replica too, makes the pool wait.
func TestLeaderGoesAsAWitnessLosesItsDisk(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, witness := range []int{2, 3} {
		for _, message := range []string{"Final", "Lock", "Outcome"} {
			at := Moment{Interval: 2, Message: message, Delay: time.Microsecond}
			play(t, outage(3,
				Fault{At: at, Whom: Replicas(1), What: gone},
				Fault{At: at, Whom: Replicas(witness), For: respawn, What: Crash(PowerLost, EmptyDisk)}), allSaved)
		}
	}
}

// This goes beyond the assumptions too. As the agents confirm a dispatch, every replica
// goes back to the disk that it had when the interval opened. The agents will sign nothing
// else, and only they still hold its content.
func TestLockedDispatchThatEveryReplicaHasLostIsRebuilt(t *testing.T) {
	longtest.Medium(t)
	t.Parallel()
	opening, confirming := Moment{Interval: 2, Message: "Update"}, Moment{Interval: 2, Message: "Confirmation", Skip: 5}
	for name, c := range map[string]struct {
		also   []Fault
		absent []int
	}{
		"alone":                 {},
		"with an absent region": {[]Fault{{At: Moment{Interval: 2}, Whom: Agents(3), What: gone}}, []int{3}},
		"before an amendment":   {[]Fault{{At: confirming, Whom: Replicas(2), What: NewKeys}}, nil},
		"after a power loss":    {[]Fault{{At: confirming, Whom: Everyone, For: respawn, What: Crash(PowerLost, KeptDisk)}}, nil},
		"after a false piece":   {[]Fault{{At: confirming, Whom: Agents(0), What: falsePiece}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			backups := map[*node]*disktest.FS{}
			backUp := Harm{"backup", func(_ *world, n *node) func() {
				backups[n] = n.disk.Clone()
				return func() {}
			}}
			restore := Harm{"restored from its backup", func(w *world, n *node) func() {
				undo := w.trouble(n)
				w.stop(n, true)
				n.forgetful, n.disk = true, backups[n]
				return func() { w.start(n); undo() }
			}}
			faults := []Fault{{At: opening, Whom: AllReplicas, What: backUp}, {At: confirming, Whom: AllReplicas, For: respawn, What: restore}}
			play(t, outage(3, append(faults, c.also...)...), namesNobody, onlyAbsent(2, c.absent...), onlyAbsent(3, c.absent...))
		})
	}
}

// falsePiece is an agent that sends a piece with another stand-in ahead of its true one.
var falsePiece = treachery("sends a false piece", pool.AgentRole, func(t traitor) plot {
	return func(p packet) []packet {
		genuine, ok := p.Message.(*message.Piece)
		if !ok || p.From != t.party {
			return []packet{p}
		}
		forged := *genuine
		forged.StandIn.InjectionsMW = slices.Clone(forged.StandIn.InjectionsMW)
		forged.StandIn.InjectionsMW[0]++
		return append(carrying(p, &forged), p)
	}
})
