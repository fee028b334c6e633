package probe

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// The prober is replica 1's, in a pool of three replicas and four agents.
var (
	roster      = pooltest.New(4, 2).Pool.Current()
	peers       = []pool.Party{pool.Replica(2), pool.Replica(3)}
	quorum      = []pool.Party{pool.Agent(1), pool.Agent(2), pool.Agent(3)}
	here, ahead = signed.Progress{Version: 1, Committed: 5}, signed.Progress{Version: 1, Committed: 6}
)

func hear(p *Prober, number uint64, at signed.Progress, voters ...pool.Party) {
	for _, voter := range voters {
		p.Heard(voter, number, at, Kept)
	}
}

func passes(p *Prober, own signed.Progress) bool {
	p.Count(0, roster, roster.Voters(), pool.Replica(1), own, Kept)
	return p.Passed() == p.Newest()
}

func TestOnlyAFreshEchoCounts(t *testing.T) {
	p := New(1 << 40)
	for _, number := range []uint64{0, p.Newest() - 1, p.Newest() + 1} {
		if hear(p, number, here, peers...); passes(p, here) || p.Passed() != 0 {
			t.Fatalf("an echo of %d answered probe %d", number, p.Newest())
		}
	}
	if hear(p, p.Newest(), here, peers...); !passes(p, here) {
		t.Fatal("all the replicas are not enough")
	}
	if p.Start(); passes(p, here) {
		t.Error("an echo from before a read answered it")
	}
}

func TestAnEchoCountsOnlyOnceTheReplicaHasCaughtUpWithIt(t *testing.T) {
	locked := here
	locked.Locked.Round = 9
	for _, at := range []signed.Progress{ahead, locked} {
		p := New(1)
		if hear(p, p.Newest(), at, peers...); passes(p, here) || !passes(p, at) {
			t.Errorf("with peers at %+v", at)
		}
	}
}

func TestAMajorityNeedsAQuorumOfAgentsAndTheReverse(t *testing.T) {
	for _, c := range []struct {
		replicas, agents int
		want             bool
	}{{1, 0, false}, {1, 2, false}, {0, 3, false}, {1, 3, true}} {
		p := New(1)
		p.AskAgents(0, 40, true)
		hear(p, p.Newest(), here, peers[:c.replicas]...)
		if hear(p, p.Newest(), here, quorum[:c.agents]...); passes(p, here) != c.want {
			t.Errorf("with %d peers and %d agents, want %t", c.replicas, c.agents, c.want)
		}
	}
}

func TestAQuorumOfAgentsAdmitsAnAgentButAnswersNoRead(t *testing.T) {
	p := New(1)
	p.AskAgents(0, 40, true)
	if hear(p, p.Newest(), here, quorum[:2]...); passes(p, here) || p.Admits(p.Newest()) {
		t.Fatal("less than a quorum was enough")
	}
	if hear(p, p.Newest(), ahead, quorum[2]); passes(p, here) || p.Admits(p.Newest()) {
		t.Fatal("a replica that is behind admitted an agent")
	}
	if hear(p, p.Newest(), here, quorum[2]); passes(p, here) || !p.Admits(p.Newest()) {
		t.Error("a quorum must admit an agent, and do no more")
	}
}

func TestALiarThatClaimsToBeAheadOnlyCostsAMoment(t *testing.T) {
	p := New(1)
	hear(p, p.Newest(), here, peers[0])
	hear(p, p.Newest(), ahead, peers[1], pool.Agent(4))
	if passes(p, here) || p.AskAgents(0, 40, false) || !p.AskAgents(limits.InFlight, 40, false) || !p.Awaits(quorum[0]) {
		t.Fatal("the agents must be asked once the peers have had time to answer")
	}
	if hear(p, p.ForAgents(), here, quorum...); !passes(p, here) || p.AskAgents(time.Hour, 40, true) {
		t.Error("the probe did not end")
	}
}

func TestAFloodOfReadsDoesNotFloodTheAgents(t *testing.T) {
	p, asked := New(1), 0
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		if p.Start(); p.AskAgents(now, 40, true) {
			asked++
		}
	}
	if want := int(time.Second / limits.Retry); asked != want {
		t.Errorf("they were asked %d times, want %d", asked, want)
	}
}

func TestALargerPoolIsNotSentMoreProbesInASecond(t *testing.T) {
	for _, agents := range []int{500, 1000, 4000} {
		p, sent := New(1), 0
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			if p.Start(); p.AskAgents(now, agents, true) {
				sent += agents
			}
		}
		if sent != 20_000 {
			t.Errorf("%d agents were sent %d in ten seconds", agents, sent)
		}
	}
}

func TestAnEchoOnItsWayAnswersNoLaterRead(t *testing.T) {
	p := New(1)
	first := p.Newest()
	p.Start()
	if hear(p, first, here, peers...); passes(p, here) || p.Passed() != first {
		t.Errorf("the peers echoed probe %d, and probe %d has passed", first, p.Passed())
	}
}

func TestBlankVotersCountOnlyBesideReplicasThatHaveKeptTheirState(t *testing.T) {
	for _, c := range []struct {
		replicas, agents []Memory // the prober's own comes first
		want             bool
	}{
		{[]Memory{Kept, Kept, Blank}, nil, true},
		{[]Memory{Anchored, Blank, Blank}, nil, false},
		{[]Memory{Blank, Blank}, []Memory{Kept, Kept, Kept}, true},
		{[]Memory{Anchored, Blank}, []Memory{Kept, Kept, Blank}, false},
		{[]Memory{Anchored, Kept}, []Memory{Kept, Blank, Blank}, false},
		{[]Memory{Kept, Kept}, []Memory{Kept, Kept, Blank}, true},
		{[]Memory{Kept, Kept}, []Memory{Kept, Kept}, false},
		{[]Memory{Anchored, Anchored}, []Memory{Blank, Blank, Blank}, true},
		{[]Memory{Anchored, Anchored}, []Memory{Blank, Blank}, false},
	} {
		p := New(1)
		p.AskAgents(0, 40, true)
		for i, memory := range c.replicas[1:] {
			p.Heard(peers[i], p.Newest(), here, memory)
		}
		for i, memory := range c.agents {
			p.Heard(quorum[i], p.Newest(), here, memory)
		}
		p.Count(0, roster, roster.Voters(), pool.Replica(1), here, c.replicas[0])
		if passed := p.Passed() == p.Newest(); passed != c.want || p.Admits(p.Newest()) != c.want {
			t.Errorf("with replicas %v and agents %v, want %t", c.replicas, c.agents, c.want)
		}
	}
}
