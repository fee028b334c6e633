package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/protocol/pool"
)

// The clock is fake. A replica keeps the inbox full of messages that each cost
// the loop 100 ms. Ten rounds of the agents' messages cost 200 ms together.
func TestCostlyMessagesDelayOnlyTheirSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const agents = 400
		in := newInbox()
		hostile, flood := in.sender(pool.Replica(2), agents/3), arrival{link: &link{party: pool.Replica(2)}}
		hostile.put(flood)
		started := time.Now()
		for range 10 {
			for region := 1; region <= agents; region++ {
				in.sender(pool.Agent(region), 1).put(arrival{link: &link{party: pool.Agent(region)}})
			}
			for heard := 0; heard < agents; {
				in.serve(func(a arrival) {
					if a.link.party.IsReplica() {
						time.Sleep(100 * time.Millisecond)
						hostile.put(flood)
					} else {
						time.Sleep(50 * time.Microsecond)
						heard++
					}
				})
			}
		}
		if took := time.Since(started); took > 400*time.Millisecond {
			t.Fatal("the rounds took", took)
		}
	})
}

func TestCallersShareARunThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b batcher
		var callers sync.WaitGroup
		var runs atomic.Int64
		for range 1000 {
			callers.Go(func() {
				before := runs.Load()
				if b.join(t.Context(), func() error { runs.Add(1); return nil }) != nil || runs.Load() == before {
					t.Error("a caller was answered by a run from before its call")
				}
			})
			time.Sleep(callEvery / 100)
		}
		if callers.Wait(); runs.Load() > 12 {
			t.Errorf("%d runs", runs.Load())
		}
	})
}
