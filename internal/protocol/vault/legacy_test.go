package vault

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestNoOneReplicaCanHideOrInventALegacy(t *testing.T) {
	truth, invented := &Legacy{Revision{1, 7, 3}, 9, 8}, &Legacy{Revision{2, 1, 1}, 99, 99}
	for name, held := range map[string][3]*Legacy{
		"one hides it":                  {truth, {}, truth},
		"one invents more":              {invented, truth, truth},
		"one is away, and one lacks it": {nil, {}, truth},
	} {
		s := newStage(t, 3, 4)
		for i, r := range s.replicas {
			if held[i] == nil {
				s.cut(r)
				continue
			}
			r.disk.stored[LegacyKey(1)] = wire.Encode(held[i])
			r.start()
		}
		n := s.agents[0]
		h := NewHeir(&n.own, 1)
		n.hear = func(from pool.Party, m wire.Value) bool { h.Receive(from.ID, m); return true }
		done := s.run(10*time.Second, func() bool {
			out, done := h.Step(n.clock())
			n.emit(out)
			return done
		})
		if !done || h.Legacy() != *truth {
			t.Errorf("%s: it has %+v (done: %t)", name, h.Legacy(), done)
		}
	}
}
