package replica

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/vote"
)

// inGrace returns a witness that waits only for region 4 to show it a round.
func inGrace(t *testing.T) (*bench, *signed.Round) {
	b := ready(t)
	rd := b.run.Round()
	b.send(leader1, rd)
	for region := 1; region <= 3; region++ {
		b.send(pool.Agent(region), &message.Share{Header: rd.Header})
	}
	return b, rd
}

// relayed passes on, as region 4's share on one header, a region's signature on another.
func (b *bench) relayed(claimed, signed signed.Header, signer int) *message.Relay {
	digest := signed.Digest()
	tally := vote.NewTally(b.p.Pool.Current(), digest)
	tally.Add(3, b.p.Secret(pool.Agent(signer)).Round.Sign(digest[:]))
	return &message.Relay{Header: claimed.Digest(), Signed: tally.Sum([]int{3})}
}

func TestAWitnessAsksForALateShareAndThenWaitsNoLonger(t *testing.T) {
	b, rd := inGrace(t)
	if lack := sent[message.GetAnswers](b.wait(limits.Heartbeat)); b.signed(rd) || lack == nil || !slices.Equal(lack.Regions, []int{4}) {
		t.Fatalf("signed: %t; asked for %v", b.signed(rd), lack)
	}
	if b.send(peer2, b.relayed(rd.Header, rd.Header, 4)); !b.signed(rd) {
		t.Error("the witness still waits for a share that it has been shown")
	}
}

func TestALiarCannotCutItsVictimsGraceShort(t *testing.T) {
	for _, signer := range []int{3, 4} {
		b, rd := inGrace(t)
		genuine := rd.Header
		if signer == 4 {
			genuine = b.changed(rd, func(rd *signed.Round) { rd.Update.Slices[3].Prices[0]++ }).Header
		}
		if b.send(leader1, b.relayed(rd.Header, genuine, signer)); b.signed(rd) {
			t.Errorf("region %d's signature on something else ended the wait", signer)
		}
		if b.send(leader1, b.relayed(rd.Header, rd.Header, 4)); b.signed(rd) {
			t.Error("a peer that sends bad shares can have the witness check one after another")
		}
	}
}

func TestTheLastFewSharesAreAskedForAtOnce(t *testing.T) {
	b := readyIn(t, pooltest.New(fewAnswers, 3))
	rd := b.run.Round()
	b.send(leader1, rd)
	for region := 1; region < fewAnswers; region++ {
		if lack := sent[message.GetAnswers](b); lack != nil {
			t.Fatalf("it asked for %v while they were coming in", lack.Regions)
		}
		b.send(pool.Agent(region), &message.Share{Header: rd.Header})
	}
	if lack := sent[message.GetAnswers](b); lack == nil || !slices.Equal(lack.Regions, []int{fewAnswers}) {
		t.Errorf("it asked for %v", lack)
	}
}

// The usual grace for region 4 is nearly over when the witness learns that the leader may have spent that agent's ration.
func TestAWitnessShowsTheHeaderToAnAgentThatAFloodMayHaveMuted(t *testing.T) {
	for _, others := range []uint64{limits.ShownAhead - 1, limits.ShownAhead} {
		b, rd := inGrace(t)
		b.wait(limits.LongGrace - limits.Heartbeat)
		for nth := range others {
			junk := b.changed(rd, func(rd *signed.Round) { rd.Header.Round, rd.Header.Parent[0] = 1<<40+nth, byte(1+nth) })
			b.send(pool.Agent(4), &message.Share{Header: junk.Header})
		}
		flooded, shown := others == limits.ShownAhead, sent[message.Share](b)
		if (shown != nil && shown.Header == rd.Header) != flooded {
			t.Errorf("after %d other headers, it shows the agent %v", others, shown)
		}
		if b.wait(2*limits.Heartbeat).signed(rd) == flooded {
			t.Errorf("after %d other headers, it has signed within the usual grace: %t", others, flooded)
		}
		if !b.wait(limits.LongGrace).signed(rd) {
			t.Errorf("after %d other headers, it waits for longer than one more grace", others)
		}
	}
}
