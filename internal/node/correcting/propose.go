// Package correcting has an operator's steps in correcting a saved interval, as docs/corrections.md tells them.
//
//	propose.go  a region's true inputs, the proposal, and the leaves
//	draft.go    what a draft moves, and the consents that make it a revision
//	audit.go    how two bids differ
package correcting

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tieline.dev/tieline/internal/node/audit"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/inputs"
	"tieline.dev/tieline/internal/node/inputs/lists"
	"tieline.dev/tieline/internal/node/operator"
	"tieline.dev/tieline/internal/power/schedule"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/publish/document"
)

// A Proposal is what an operator asks for.
type Proposal struct {
	Export  *document.Inputs // of the bid that was wrong
	Changes []byte           // a body for the agent's API
	Reason  string
	Without []int // regions to hold, in any order
}

// Propose signs a correction for a region, and leaves its true inputs where the region's agent will look for them.
// It also returns how those differ from what was bid.
func Propose(ctx context.Context, party *folder.Party, ledger *audit.Source, asked Proposal, now time.Time) (*signed.Correction, []Change, error) {
	bid, err := corrections.Open(asked.Export)
	if err != nil {
		return nil, nil, err
	}
	first, err := ledger.Outcome(ctx, bid.Interval)
	if err != nil {
		return nil, nil, fmt.Errorf("interval %d: %w", bid.Interval, err)
	}
	p := ledger.Pool()
	c := &signed.Correction{Roster: p.Current().Hash, Region: bid.Region, Reason: asked.Reason, ProposedMs: now.UnixMilli()}
	c.Without = slices.Compact(slices.Sorted(slices.Values(asked.Without)))
	if first.Saved() {
		c.First = first.Base()
	} else {
		c.First.Interval = bid.Interval
	}
	if err := cmp.Or(c.Fits(p, first), bid.Check(p, first)); err != nil {
		return nil, nil, err
	}
	then, _ := first.Roster(p) // it has been verified under that
	export, err := corrected(asked.Export, bid, then.Settings, asked.Changes)
	if err != nil {
		return nil, nil, err
	}
	truth, err := corrections.Open(export)
	if err != nil {
		return nil, nil, err
	}
	changes := Changes(bid, truth)
	if len(changes) == 0 {
		return nil, nil, fmt.Errorf("those are the inputs that region %d bid in interval %d, so there is nothing to correct", bid.Region, bid.Interval)
	}
	c.Commitment = truth.Commitment
	if err := Allow(party, p, c); err != nil {
		return nil, nil, err
	}
	if err := c.VerifyProposed(p); err != nil {
		return nil, nil, err
	}
	return c, changes, party.KeepPrivate(corrections.InputsFile(party.Dir, c.Commitment), export)
}

// corrected lays changes over a bid, and returns the export of the result. That has a salt of its own.
func corrected(export *document.Inputs, bid *document.Bid, then pool.Settings, body []byte) (*document.Inputs, error) {
	changes, err := operator.DecodeInputs(bytes.NewReader(body), bid.Data)
	if err != nil {
		return nil, err
	}
	if _, err := inputs.Corrected(bid.Data, then, bid.Interval, changes); err != nil {
		return nil, err
	}
	text, errText := document.ParseBidText(export.Text)
	base, errBase := document.ParseRegionFile(export.RegionFile)
	if err := errors.Join(errText, errBase); err != nil {
		return nil, err
	}
	for _, l := range lists.All {
		if l.Stated(&changes) && len(l.IDs(&changes)) == 0 { // only a list of measurements may be empty, and that takes them back
			l.Copy(&text.Inputs, &changes)
		}
	}
	var merged schedule.Schedule
	merged.Add(1, text.Inputs)
	merged.Add(1, changes)
	text.Inputs = merged.Inputs(base, 1)
	written, err := json.Marshal(text)
	return &document.Inputs{Kind: document.KindInputs, Salt: pool.RandomHash(rand.Reader), Text: string(written), RegionFile: export.RegionFile}, err
}

// ReadCorrection reads copies of one correction, and returns it with the leaves of them all.
func ReadCorrection(p *pool.Pool, paths ...string) (*signed.Correction, error) {
	var all *signed.Correction
	for _, path := range paths {
		c := new(signed.Correction)
		if err := folder.ReadPaper(path, c); err != nil {
			return nil, err
		}
		if err := c.VerifyProposed(p); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if c.Roster != p.Current().Hash {
			return nil, fmt.Errorf("%s: %w", path, signed.ErrLapsed)
		}
		all = cmp.Or(all, c)
		if all.Digest() != c.Digest() {
			return nil, fmt.Errorf("%s is another correction than %s: leave it out", path, paths[0])
		}
		for _, leave := range c.Leaves {
			all.AddLeave(leave)
		}
	}
	return all, nil
}

// Allow adds a region's leave to a correction.
func Allow(party *folder.Party, p *pool.Pool, c *signed.Correction) error {
	if err := checkOperator(party); err != nil {
		return err
	}
	return signer.GiveLeave(c, p, party.Config.Party.ID, party.Keys)
}

// checkOperator lets a standby's folder sign too. Unlike an amendment, nothing here must be remembered, and its site may be the one that is left.
func checkOperator(party *folder.Party) error {
	if party.Config.Party.IsReplica() {
		return fmt.Errorf("%s is a replica's folder, and only the regions' operators sign for a correction", party.Dir)
	}
	return nil
}
