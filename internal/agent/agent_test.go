package agent

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"tieline.dev/tieline/internal/grid"
	"tieline.dev/tieline/internal/pool"
	"tieline.dev/tieline/internal/pooltest"
	"tieline.dev/tieline/internal/protocol"
)

// Whole intervals are played in package sim. These tests hand one agent what no
// honest replica would send.

// start returns region 1's agent, and a time just after interval 1 has opened.
func start(t *testing.T, p *pooltest.Pool) (*Agent, time.Time) {
	a, err := New(Config{
		Region: 1, Pool: p.Pool, Keys: pool.Keyring{p.Secret(pool.Agent(1))}, Random: rand.Reader,
		Inputs: func(n uint64) (*grid.Region, uint64) { return p.Regions[0], n },
	})
	if err != nil {
		t.Fatal(err)
	}
	return a, p.Pool.Current().Settings.Opening(1).Add(time.Second)
}

func notice(o *protocol.Outcome, position int) *protocol.Notice {
	part := o.Parts[position]
	return &protocol.Notice{Latest: o.Summary(), Part: &part, Path: protocol.PartsTree(o.Parts).Path(position)}
}

func TestOnlyItsOwnPartOfASettledDispatchIsPutInForce(t *testing.T) {
	p := pooltest.New(4, 3)
	saved := p.Save()
	for name, spoil := range map[string]func(*protocol.Notice){
		"one receipt":        func(n *protocol.Notice) { n.Latest.Receipts = n.Latest.Receipts[:1] },
		"one receipt, twice": func(n *protocol.Notice) { n.Latest.Receipts = slices.Repeat(n.Latest.Receipts[:1], 2) },
		"a false seal":       func(n *protocol.Notice) { n.Latest.Seal[40] ^= 1 },
		"a false cost":       func(n *protocol.Notice) { n.Part.Outputs.CostPerH++ },
		"another's part":     func(n *protocol.Notice) { *n = *notice(saved, 1) },
		"no part":            func(n *protocol.Notice) { n.Part = nil },
	} {
		a, now := start(t, p)
		n := notice(saved, 0)
		spoil(n)
		if a.Receive(now, 1, n); a.Status().Settled != 0 {
			t.Errorf("a dispatch with %s is in force", name)
		}
		if a.Receive(now, 2, notice(saved, 0)); a.Status().Settled != 1 {
			t.Errorf("after one with %s, the genuine dispatch is not in force", name)
		}
	}
}
