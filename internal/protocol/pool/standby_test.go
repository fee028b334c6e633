package pool_test

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/crypto/bls"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/pool"
)

func TestAStandbyIsSeatedOnlyAfterAnOutcomeOfARosterThatListsIt(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SetStandbys(true, 1, 2)
	p.SetStandbys(false, 2)
	p.SetStandbys(true, 2)
	r := p.Pool.Current()
	for version, want := range [][4]int{{2, 0, 2, 0}, {2, 0, 2, 0}, {1, 1, 2, 0}, {1, 1, 2, 0}, {1, 1, 1, 1}} {
		var got [4]int
		for i, party := range []pool.Party{pool.Agent(1), pool.Standby(1), pool.Agent(2), pool.Standby(2)} {
			v := r.Voter(party, version)
			got[i] = v.Halves
			if v.Halves > 0 && (r.KeyHolder(v.Key) != party || r.HalvesOf(v.Key) != v.Halves || !slices.Contains(r.VotersAfter(version).All, v)) {
				t.Errorf("after version %d, %+v is not what its key is", version, v)
			}
		}
		if got != want {
			t.Errorf("after version %d the halves are %v", version, got)
		}
	}
}

func TestAProbeCountsAWaitingStandbyOnlyWithItsFirstCopy(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SetStandbys(true, 1, 2, 3)
	a, s := pool.Agent, pool.Standby
	for _, c := range []struct {
		echoes        []pool.Party
		behind, level bool
	}{
		{[]pool.Party{a(1), a(2), a(4)}, false, false},
		{[]pool.Party{s(1), s(2), s(3), a(3), a(4)}, false, true},
		{[]pool.Party{a(1), s(1), a(2), a(3), a(4)}, true, true},
	} {
		echoed := func(voter pool.Party) bool { return slices.Contains(c.echoes, voter) }
		number := func(voter pool.Party) uint64 { return uint64(slices.Index(c.echoes, voter) + 1) }
		for version, want := range map[int]bool{1: c.behind, 2: c.level} {
			if v := p.Pool.Current().ProbeVoters(version); v.Enough(echoed) != want || (v.Reached(number) > 0) != want {
				t.Errorf("%v after version %d: want %t", c.echoes, version, want)
			}
		}
	}
}

func TestTheQuorumInHalves(t *testing.T) {
	for regions, want := range map[int]int{3: 5, 4: 6, 5: 7, 40: 54} {
		if got := pooltest.New(regions, 2, pooltest.WithStandby).Pool.Current().HalvesNeeded(); got != want {
			t.Errorf("%d regions need %d halves", regions, got)
		}
	}
}

func TestAStandbysKeysMustBeItsRegionsOwn(t *testing.T) {
	p := pooltest.New(4, 2, pooltest.WithStandby)
	r := p.Pool.Current()
	if m := r.ByLinkKey(r.Agents[0].Standby.Link); m == nil || m.Party != pool.Standby(1) {
		t.Error("its link is not known as its own")
	}
	other := r.Agents[1].Standby
	for i, change := range []func(*pool.StandbyKeys){
		func(k *pool.StandbyKeys) { k.Link, k.LinkProof = other.Link, other.LinkProof },
		func(k *pool.StandbyKeys) { k.Link, k.LinkProof = pool.Key{1}, pool.Signature{1} }, // of small order
		func(k *pool.StandbyKeys) { k.First = other.First },
		func(k *pool.StandbyKeys) { k.Second = other.Second },
	} {
		m := pooltest.Changed(r.Agents[0], func(m *pool.Member) { change(m.Standby) })
		pooltest.Expect(t, string(rune('a'+i)), m.Verify("Example"), "key")
	}
}

func TestAReplicaHasNoStandby(t *testing.T) {
	p := pooltest.New(4, 2)
	m := *p.Pool.Current().Replicas[0]
	m.Standby = new(pool.StandbyKeys)
	pooltest.Expect(t, "a replica", pool.Enrol("Example", m, p.Secret(m.Party)).Verify("Example"), "only an agent")
}

func TestWithStandbysOnlyARegionsCopiesVoteAndForTwoHalvesInAll(t *testing.T) {
	r := pooltest.New(4, 2, pooltest.WithStandby).Pool.Current()
	for _, stranger := range []pool.Party{pool.Agent(9), pool.Replica(1)} {
		if v := r.Voter(stranger, 1); v.Halves != 0 {
			t.Errorf("%+v", v)
		}
	}
	if r.HalvesOf(r.RoundKeys()) != 0 {
		t.Error("a key beyond the last counts")
	}
	signers := bls.NewBitmap(r.RoundKeys())
	for _, key := range []int{0, r.Voter(pool.Agent(1), 1).Key, r.Voter(pool.Standby(1), 1).Key} {
		signers.Set(key)
	}
	if halves := r.HalvesIn(signers); halves != pool.WholeVote {
		t.Errorf("one region's three keys count for %d halves", halves)
	}
}
