package node

import (
	"context"
	"crypto/rand"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/history"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
)

// beginOutlook begins the second run that solves the advisory intervals. run must return once its context has ended.
func (h *host) beginOutlook(s *recess, terms runTerms, run func(*secondRun) error) {
	o := h.newSecondRun(s, terms)
	h.outlook.Store(o)
	context.AfterFunc(o.ctx, func() { h.outlook.CompareAndSwap(o, nil) })
	o.guard(func() { o.finish(run(o)) })
}

func termsOf(o signer.Outlook) runTerms { return runTerms{Pool: o.Pool, Base: o.Base, Last: o.Last} }

// lookOut begins the agent's outlook, if the pool has them.
func (n *agentNode) lookOut(s *recess) {
	second, terms := n.machine.Outlook(func(o signer.Outlook, interval uint64) (*grid.Region, uint64) {
		return n.advisoryInputs(o.Base, interval)
	})
	if second == nil {
		return
	}
	n.beginOutlook(s, termsOf(terms), func(o *secondRun) error {
		return o.runAgent(second, func(d *message.Decision) { n.advised(o.Base, o.Pool, d) })
	})
}

// lookOut begins the replica's.
func (r *Replica) lookOut(s *recess) {
	start := r.machine.Outlook(rand.Reader)
	if start == nil {
		return
	}
	r.beginOutlook(s, termsOf(start.Outlook), func(o *secondRun) error {
		ledger, err := history.EndingWith(r.ledger, o.Base.Interval)
		if err != nil {
			return err
		}
		second, err := start.Start(ledger, o.end)
		if err != nil {
			return err
		}
		context.AfterFunc(o.ctx, start.Abandon)
		return o.runReplica(second, ledger, func(advice *signed.Outcome) { r.advised(o.Base, o.Pool, advice) })
	})
}
