package agent

import (
	"crypto/rand"
	"errors"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signer"
)

func TestAnAgentChecksASummonsBeforeItOpensAnyBid(t *testing.T) {
	p := pooltest.New(4, 3)
	older, before, first := p.Save(), p.Save(), p.Save(4)
	good := message.Summons{After: 3, Correction: p.DraftOf(3).Correction, First: decision(first, 1), Before: decision(before, 1)}
	errOpened := errors.New("it has opened a bid")
	start := func(region int, s message.Summons, due pool.Hash) error {
		g := &Reruns{Reruns: &signer.Reruns{Pool: p.Pool, After: first.Base()}, region: region, cfg: Config{Random: rand.Reader}}
		_, err := g.Start(&s, func(_ *dispatch.Part, commitment pool.Hash) (*grid.Region, error) {
			if commitment != due {
				t.Errorf("region %d opens another bid than is due", region)
			}
			return nil, errOpened
		})
		return err
	}
	for region, want := range map[int]struct {
		commitment pool.Hash
		err        error
	}{1: {good.Correction.Commitment, errOpened}, 2: {first.Parts[1].Commitment, errOpened}, 4: {}} {
		s := good
		s.First, s.Before = decision(first, region-1), decision(before, region-1)
		if err := start(region, s, want.commitment); err != want.err {
			t.Errorf("region %d: %v", region, err)
		}
	}
	for name, lie := range map[string]func(*message.Summons){
		"too few leaves":         func(s *message.Summons) { s.Correction.Leaves = s.Correction.Leaves[:2] },
		"no first dispatch":      func(s *message.Summons) { s.First = nil },
		"another first dispatch": func(s *message.Summons) { s.First, s.Before = s.Before, decision(older, 1) },
		"another commitment":     func(s *message.Summons) { s.First = decision(first, 1); s.First.Part.Commitment[0]++ },
		"nothing to ramp from":   func(s *message.Summons) { s.Before = nil },
		"older set points":       func(s *message.Summons) { s.Before = decision(older, 1) },
		"false set points":       func(s *message.Summons) { s.Before = decision(before, 1); s.Before.Part.Outputs.Gens[0].MW++ },
	} {
		s := good
		lie(&s)
		if err := start(2, s, first.Parts[1].Commitment); err == nil || err == errOpened {
			t.Errorf("with %s: %v", name, err)
		}
	}
}
