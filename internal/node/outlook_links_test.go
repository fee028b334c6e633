package node

import (
	"context"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/vault"
)

func TestAnOutlookHoldsLittleOfAFloodAndTakesOnlyItsOwnMessages(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := outlookPool(t, outlookIntervals)
		p.midOutlook(1)
		r, liar := p.replicas[1], pool.Agent(4)
		o := r.outlook.Load()
		p.completes(1, 1)
		carried := func(after uint64, frame []byte) []byte {
			return message.Encode(&message.Advisory{After: after, Frame: frame})
		}

		r.divert(liar, carried(2, []byte{0xff}))
		audit := dispatch.RequestOf(o.Pool.Current(), pool.Hash{1}, 2)
		for _, m := range []message.Message{new(message.Amendments), new(vault.Marks), new(message.Advisory), new(message.RollCall), audit} {
			r.divert(liar, carried(1, message.Encode(m)))
		}
		time.Sleep(time.Second)
		if rejected := o.log.rejected()[liar]; rejected != 5 {
			t.Errorf("it has rejected %d messages, of 5 that have no place in it", rejected)
		}

		junk := carried(1, make([]byte, 1<<20))
		for range 1000 {
			r.divert(liar, junk) // which would never return if it waited, since the clock stands
		}
		if held := o.feed(liar).bytes.Load(); held > int64(limits.PeerShare(o.Pool.Current())) {
			t.Errorf("it holds %d bytes of the flood", held)
		}
		p.await(2)
		if events := r.log.totals(); events[machine.Rejected] > 0 || o.ctx.Err() == nil {
			t.Errorf("the binding run has seen %v, and the outlook has ended with %v", events, o.ctx.Err())
		}
	})
}

func TestAnOutlookThatCannotFinishEndsBeforeTheOpeningOrAtAnAmendment(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := outlookPool(t, outlookIntervals)
		p.midOutlook(1)
		p.agents[1].nodes[0].outlook.Load().end(errRunLeft)
		p.agents[2].nodes[0].outlook.Load().end(errRunLeft)
		o := p.replicas[1].outlook.Load()
		<-o.ctx.Done()
		settings := o.Pool.Current().Settings
		if left := time.Until(settings.Opening(2)); left < time.Duration(settings.PeriodMs)*time.Millisecond/10 || o.reached.Load() == o.Last {
			t.Errorf("it has reached interval %d, and ended %v before the opening", o.reached.Load(), left)
		}

		p.midOutlook(2)
		o = p.replicas[1].outlook.Load()
		check(p.replicas[1].Amend(t.Context(), must(folder.Readmit(p.dir, pool.Agent(4)))))
		time.Sleep(time.Second)
		if why := context.Cause(o.ctx); why != errRunStale {
			t.Errorf("under a new roster it has ended with %v", why)
		}
	})
}

func TestLinesAreNotStudiedOnceTheirOutlookHasEnded(t *testing.T) {
	founded, ls := pooltest.New(2, 3), &links{inbox: newInbox()}
	ls.pool.Store(founded.Pool)
	lines := founded.Open().Topologies[0].Lines
	ctx, end := context.WithCancel(t.Context())
	defer end()
	for _, running := range []bool{true, false} {
		ls.study(ctx, ls.inbox.sender(pool.Agent(1), 1), arrival{message: lines}, lines)
		if studied := ls.inbox.serve(func(arrival) {}); studied != running {
			t.Errorf("the outlook runs: %t; the lines were studied: %t", running, studied)
		}
		end()
	}
}
