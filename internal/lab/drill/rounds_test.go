package drill

import (
	"testing"

	"tieline.dev/tieline/internal/lab/drill/proxy"
	"tieline.dev/tieline/internal/offline/workload"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// bareStage has interval 1 open, among seven agents and no processes.
func bareStage(t *testing.T, faults ...workload.Fault) *stage {
	network, err := proxy.Start(proxy.Config{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	s := newStage(&cluster{scenario: workload.Scenario{Faults: faults}, proxy: network, tapped: 7})
	s.open(1)
	return s
}

func headerOf(round uint64) signed.Header {
	return signed.Header{Interval: 1, Round: round, Leader: 1, Signature: pool.Signature{1}}
}

// send has the leader send a round's update to some regions.
func (s *stage) send(round uint64, regions ...int) {
	update := &signed.Update{Header: headerOf(round)}
	for _, region := range regions {
		s.tap(proxy.Frame{From: pool.Replica(1), To: pool.Agent(region), Data: message.Encode(update)}, func(proxy.Frame) {})
	}
}

func TestARepeatedRoundCountsButHelpDoesNot(t *testing.T) {
	s, all := bareStage(t), regions{1, 2, 3, 4, 5, 6, 7}
	for i, step := range []struct {
		round   uint64
		regions []int
		want    int
	}{{1, all, 1}, {1, regions{3, 3, 3, 3, 3, 5}, 1}, {300001, all, 2}, {300001, all, 3}, {300001, all[1:], 4}} {
		if s.send(step.round, step.regions...); s.rounds(1) != step.want {
			t.Fatalf("after step %d there have been %d rounds, not %d", i+1, s.rounds(1), step.want)
		}
	}
}

func TestAFaultsRoundIsAPlaceAndNotANumber(t *testing.T) {
	s := bareStage(t,
		scripted{Kind: workload.Cut, Interval: 1, Round: 4, Agents: regions{1}},
		scripted{Kind: workload.Replay, Interval: 1, Round: 4, Agents: regions{2}},
	)
	for place, number := range []uint64{1, 14, 15, 300001} {
		s.send(number, 1, 2)
		s.intercept(proxy.Frame{From: pool.Replica(1), To: pool.Agent(2)}, &signed.Certificate{Header: headerOf(number)}, func(proxy.Frame) {})
		for _, f := range s.faults {
			if started := f.state == active; started != (place+1 == 4) {
				t.Errorf("in round %d, numbered %d, has the %s fault started? %v", place+1, number, f.Kind, started)
			}
		}
	}
}

func TestAFaultAtTheConfirmingRoundWaitsForTheLock(t *testing.T) {
	s := bareStage(t, scripted{Kind: workload.Cut, Interval: 1, Round: workload.Confirm, Agents: regions{1}})
	final := headerOf(2)
	final.Final = true
	s.sawHeader(&final, &proxy.Frame{From: pool.Replica(1), To: pool.Agent(1)})
	if s.faults[0].state != waiting {
		t.Fatal("the fault started before the confirming round")
	}
	lock := &signed.Lock{Certificate: signed.Certificate{Header: final}, Refusal: &signed.Refusal{}}
	s.tap(proxy.Frame{From: pool.Replica(1), To: pool.Agent(1), Data: message.Encode(lock)}, func(proxy.Frame) {
		if s.faults[0].state != active {
			t.Error("the lock was passed on before the fault started")
		}
	})
}
