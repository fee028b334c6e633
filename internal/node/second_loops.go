package node

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/signed"
)

// followRecess ends each of the agent's steps.
func (n *agentNode) followRecess(ctx context.Context, now time.Time) {
	if n.machine == nil {
		n.endRecess(nil, 0, false)
		return
	}
	status := n.status.Load()
	n.endRecess(n.machine.Pool(), status.Committed, status.Open != 0)
	reruns := n.machine.Reruns()
	if reruns == nil {
		return
	}
	heed := func(s *recess, m *message.Summons) error { return n.rerun(s, reruns, m) }
	if s := n.beginRecess(ctx, reruns.After, now, heed); s != nil {
		n.lookOut(s)
	}
}

// runAgent is the loop of a second agent. It tells decided of each outcome.
func (o *secondRun) runAgent(second *agent.Agent, decided func(*message.Decision)) error {
	tick := time.NewTimer(0)
	defer tick.Stop()
	for _, m := range o.Pool.Current().Replicas {
		second.Connected(time.Now(), m.Party.ID)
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
		o.emit(&out, s.Committed)
		o.acted = o.acted || s.Round > 0
		if s.Committed > before {
			decided(s.Decision)
		}
		switch {
		case s.Committed >= o.Last:
			return errRunOver
		case s.Committed > before && slices.Contains(s.Decision.Dispatch().Head.Absent, o.self.ID):
			return errRunLeft
		case s.Thinking:
			tick.Reset(afterAnswer)
		default:
			tick.Reset(agentTick)
		}
	}
}

// followRecess ends each of the replica's steps.
func (r *Replica) followRecess(now time.Time) {
	if r.machine == nil {
		r.endRecess(nil, 0, false)
		return
	}
	r.endRecess(r.machine.Pool(), r.ledger.Last(), r.machine.IsOpen())
	r.keepStandIns()
	reruns := r.machine.Reruns(rand.Reader)
	if reruns == nil {
		return
	}
	heed := func(s *recess, m *message.Summons) error { return r.rerun(s, reruns, &m.Correction, false) }
	if s := r.beginRecess(r.ctx, reruns.After, now, heed); s != nil {
		r.lookOut(s)
		r.callRerun(s, reruns)
	}
}

// runReplica is the loop of a second replica. It tells decided of each outcome up to the last, whole and in order.
// After that it stays only to help the parties that lack some.
func (o *secondRun) runReplica(second *replica.Replica, ledger *history.ShortLedger, decided func(*signed.Outcome)) error {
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
		o.emit(&out.Output, ledger.Last())
		if err := o.passOn(&out, decided); err != nil {
			return err
		}
		steps.note(stepped, time.Now())
		tick.Reset(replicaTick)
	}
	return nil
}

// passOn tells of a step's outcomes.
func (o *secondRun) passOn(out *replica.Output, decided func(*signed.Outcome)) error {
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
			decided(&record.Outcome)
		}
		if entry.Last >= o.Last {
			time.AfterFunc(limits.PatienceOf(o.Pool.Current().Settings), func() { o.end(errRunOver) })
		}
	}
	return nil
}
