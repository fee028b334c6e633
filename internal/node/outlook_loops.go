package node

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signer"
)

// followOutlook ends each of the agent's steps.
func (n *agentNode) followOutlook(ctx context.Context, now time.Time) {
	if n.machine == nil {
		n.yieldOutlook(nil, 0, false)
		return
	}
	s := n.status.Load()
	n.yieldOutlook(n.machine.Pool(), s.Committed, s.Open != 0)
	second, terms := n.machine.Outlook(func(o signer.Outlook, interval uint64) (*grid.Region, uint64) {
		return n.advisoryInputs(o.Base, interval)
	})
	if second != nil {
		n.beginOutlook(ctx, terms, now, func(o *outlook) error { return n.runOutlook(o, second) })
	}
}

// runOutlook is the loop of the second agent.
func (n *agentNode) runOutlook(o *outlook, second *agent.Agent) error {
	begun, tick := time.Now(), time.NewTimer(0)
	defer tick.Stop()
	for _, m := range o.Pool.Current().Replicas {
		second.Connected(begun, m.Party.ID)
	}
	deliver := func(a arrival) { second.Receive(time.Now(), a.link.party.ID, a.message) }
	for {
		select {
		case <-o.inbox.ready:
			for began := time.Now(); o.inbox.serve(deliver) && time.Since(began) < agentTick; {
			}
		case <-tick.C:
		case <-o.ctx.Done():
			return nil
		}
		out, before := second.Step(time.Now()), o.reached.Load()
		s := second.Status()
		o.emit(&out, s.Committed, begun)
		if s.Committed > before {
			n.advised(o.Base, o.Pool, s.Decision)
		}
		switch {
		case s.Committed >= o.Last:
			return errOutlookOver
		case slices.Contains(s.Decision.Dispatch().Head.Absent, n.self.ID):
			return errOutlookLeft
		case s.Thinking:
			tick.Reset(afterAnswer)
		default:
			tick.Reset(agentTick)
		}
	}
}

// followOutlook ends each of the replica's steps.
func (r *Replica) followOutlook(now time.Time) {
	if r.machine == nil {
		r.yieldOutlook(nil, 0, false)
		return
	}
	r.yieldOutlook(r.machine.Pool(), r.ledger.Last(), r.machine.IsOpen())
	if start := r.machine.Outlook(rand.Reader); start != nil {
		r.beginOutlook(r.ctx, start.Outlook, now, func(o *outlook) error { return r.runOutlook(o, start) })
	}
}

// runOutlook is the loop of the second replica.
func (r *Replica) runOutlook(o *outlook, start *replica.Outlook) error {
	begun, ledger := time.Now(), new(history.ShortLedger)
	base, err := r.ledger.Get(o.Base.Interval)
	if err != nil {
		return err
	}
	ledger.Append(base)
	second, err := start.Start(ledger, o.end)
	if err != nil {
		return err
	}
	context.AfterFunc(o.ctx, start.Abandon)
	deliver := func(a arrival) {
		second.Receive(time.Now(), a.link.party, a.message)
		o.preparer.learn(second, a.message)
	}
	finished, tick := make(chan func()), time.NewTimer(0)
	defer tick.Stop()
	var steps stepTimes
	for o.ctx.Err() == nil {
		select {
		case <-o.inbox.ready:
		case done := <-finished:
			done()
		case <-tick.C:
		case <-o.ctx.Done():
			return nil
		}
		for began := time.Now(); o.inbox.serve(deliver) && time.Since(began) < batchTime(steps.last); {
		}
		stepped := time.Now()
		out := second.Step(stepped)
		ledger.Append(out.Append...)
		o.convicted.Store(new(second.Convicted()))
		for _, job := range out.Jobs {
			o.guard(func() {
				done, _ := job.Run()
				put(o.ctx, finished, done)
			})
		}
		o.emit(&out.Output, ledger.Last(), begun)
		if err := r.keepAdvice(o, &out); err != nil {
			return err
		}
		steps.note(stepped, time.Now())
		tick.Reset(replicaTick)
	}
	return nil
}

// keepAdvice passes on a step's outcomes. After the last, the replica stays only to help the parties that lack some.
func (r *Replica) keepAdvice(o *outlook, out *replica.Output) error {
	for i, entry := range out.Append {
		record := out.Newest
		if i < len(out.Append)-1 {
			var err error
			record, err = machine.ReadRecord(entry.Data)
			if err != nil {
				return err
			}
		}
		if entry.First <= o.Last {
			r.advised(o.Base, o.Pool, &record.Outcome)
		}
		if entry.Last >= o.Last {
			time.AfterFunc(limits.PatienceOf(o.Pool.Current().Settings), func() { o.end(errOutlookOver) })
		}
	}
	return nil
}
