package replica

import (
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

func TestANewReplicaGetsTheKeysOfOlderStandInsAndKeepsThemForTheNext(t *testing.T) {
	k := newKit()
	key := k.p.EnrolStandIn(2)
	k.it.roster = k.p.Pool.Current()
	a := &absence{self: k.self, it: k.it, chain: k.self.chain, dispatchStore: must(history.LoadDispatchStore(nil))}
	start := func() *keyHandover {
		h := &keyHandover{self: k.self, clock: k.clock, out: k.out, peers: k.peers, absence: a}
		pooltest.Expect(t, "its disk", h.load(k.out.Store), "")
		h.step()
		return h
	}
	sent := func(count int, want message.Message) {
		t.Helper()
		if len(k.out.Send) != count || count > 0 && !wire.Equal(k.out.Send[0].Message, want) {
			t.Fatalf("it sent %+v, and not %d of %+v", k.out.Send, count, want)
		}
		k.out.Send = nil
	}
	request := &message.StandInKeys{Wanted: []pool.Hash{pool.StandInKeyDigest(key)}}
	answer := &message.StandInKeys{Given: []pool.Hash{key}}
	h, peer := start(), k.peers.all[0]
	sent(2, request)

	h.onStandInKeys(peer, &message.StandInKeys{Wanted: request.Wanted, Given: []pool.Hash{{1}}})
	h.step()
	sent(0, nil)
	pooltest.WantError(t, a.check([]int{2}), "not encrypted for this replica")
	k.clock.Running += time.Minute
	h.step()
	sent(2, request)

	h.onStandInKeys(peer, answer)
	pooltest.Expect(t, "with the key", a.check([]int{2}), "")
	k.clock.Running += time.Minute
	h.step()
	sent(0, nil)

	start().onStandInKeys(peer, request)
	sent(1, answer)
}
