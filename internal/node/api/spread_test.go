package api

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/sleep"
)

func TestAnAmendmentThatOneReplicaAloneHoldsIsNotConfirmed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		l := startPool(t)
		clerk := l.client(client.Config{URLs: []string{l.caller(1).url}, Token: l.party(pool.Replica(1)).Token})
		defer clerk.Close()
		for s := clerk.Status(ctx); s[0].Recovering && sleep.For(ctx, 10*time.Millisecond); {
			s = clerk.Status(ctx)
		}
		l.stops[2]()
		l.stops[3]()
		a := &pool.Amendment{Version: 2, Parent: l.pool.Fingerprint(), Reason: "more time", Settings: &pool.Settings{DeadlineMs: 90000}}
		for _, m := range l.pool.Current().Agents {
			a.Add(pool.Consent{Region: m.Party.ID, Signature: l.party(m.Party).Keys[0].Sign(a.Digest())})
		}
		body := must(json.Marshal(a))
		if err := clerk.Amend(ctx, body); client.Code(err) != "not_spread" {
			t.Fatalf("with two replicas of three down, the clerk is told: %v", err)
		}

		l.start(3)
		if err := clerk.Amend(ctx, body); err != nil {
			t.Fatalf("with a second replica back, the clerk is told: %v", err)
		}
		if s := l.client(client.Config{}).Status(ctx)[2]; s.Version != 2 {
			t.Errorf("the amendment is confirmed, and the second replica is at version %d (%v)", s.Version, s.Err)
		}
	})
}
