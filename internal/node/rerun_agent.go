package node

import (
	"context"
	"errors"
	"fmt"

	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/agent"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/sleep"
)

// rerun is the agent's heedFunc. It runs beside the agent's loop, and touches nothing of that.
func (n *agentNode) rerun(s *recess, reruns *agent.Reruns, m *message.Summons) error {
	c := &m.Correction
	if err := n.answered.Check(c); err != nil {
		return err
	}
	second, err := reruns.Start(m, func(first *dispatch.Part, commitment pool.Hash) (*grid.Region, error) {
		return n.committedTo(s.ctx, first, commitment)
	})
	if second == nil {
		return err
	}
	n.log.Info("solving an interval again for a correction", "of", c.First.Interval, "proposer", c.Region, "reason", c.Reason)
	o := n.newRerun(s, c.Digest(), second.Pool())
	o.finish(o.runAgent(second, func(*message.Decision) {}))
	if o.acted {
		n.answered.Note(c)
	}
	return nil
}

// committedTo returns the region's data in the bid that has a commitment. first is its part of the dispatch that is corrected.
// Both kinds of bid are read as an export, so the agent solves on just what an auditor would.
func (n *agentNode) committedTo(ctx context.Context, first *dispatch.Part, commitment pool.Hash) (*grid.Region, error) {
	var bid *document.Bid
	var err error
	if commitment == first.Commitment {
		bid, err = n.storedBid(ctx, first)
	} else {
		bid, err = corrections.ReadInputs(n.party.Dir, commitment)
	}
	if err != nil {
		return nil, fmt.Errorf("its inputs for interval %d: %w", first.Covered, err)
	}
	if bid.Commitment != commitment || bid.Region != first.Region || bid.Interval != first.Covered {
		return nil, fmt.Errorf("its inputs for interval %d are not those that it has committed to", first.Covered)
	}
	return bid.Data, nil
}

// storedBid waits while the agent fetches its history from the replicas.
func (n *agentNode) storedBid(ctx context.Context, first *dispatch.Part) (*document.Bid, error) {
	saved := inputs.Saved{Covered: first.Covered, Dated: first.Inputs, Commitment: first.Commitment}
	read, regionFile, err := n.inputs.ReadSaved(first.Covered, saved)
	for errors.Is(err, inputs.ErrUnsure) && ctx.Err() == nil {
		sleep.For(ctx, limits.Retry)
		read, regionFile, err = n.inputs.ReadSaved(first.Covered, saved)
	}
	if err != nil {
		return nil, err
	}
	if read.Opening == nil {
		return nil, inputs.ErrGone
	}
	file, err := regionFile()
	if err != nil {
		return nil, err
	}
	return corrections.Open(&document.Inputs{Kind: document.KindInputs, Salt: read.Opening.Salt, Text: read.Opening.Text, RegionFile: file})
}
