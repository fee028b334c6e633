package correcting

import (
	"context"
	"fmt"
	"math"

	"tieline.dev/tieline/internal/node/audit"
	"tieline.dev/tieline/internal/node/corrections"
	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/protocol/signer"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/statement"
)

// ReadDraft verifies the draft in a file, and holds it against the ledger's dispatch.
func ReadDraft(ctx context.Context, ledger *audit.Source, path string) (*signed.Revision, error) {
	data, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	draft, err := document.ReadDraft(ledger.Pool(), data)
	if err == nil {
		err = ledger.Bind(ctx, draft)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return draft, nil
}

// Alone has one revision or draft stand for all that there are.
func Alone(v *signed.Revision) audit.Revisions {
	return func(_ context.Context, interval uint64) (*signed.Revision, error) {
		if interval != v.Interval() {
			return nil, nil
		}
		return v, nil
	}
}

// Moves are what a draft or a revision changes in the settlement of the first dispatch.
type Moves struct {
	Digest     pool.Hash          `json:"digest"`
	Correction *signed.Correction `json:"correction"`
	// Settles counts the intervals: its own, and the refused ones that have followed it so far.
	Settles uint64        `json:"settles"`
	Regions []RegionMoves `json:"regions"`
	// Replaces is the revision that is final now, if that is another. Its correction would be undone.
	Replaces *Moves `json:"replaces,omitempty"`
}

// RegionMoves are in dollars for all those intervals. A figure is positive for whoever is better paid, or pays less.
// Units, Loads and Rent add up to Total, which is the fall in what the region owes the others.
type RegionMoves struct {
	Region int    `json:"region"`
	Name   string `json:"name,omitempty"`
	statement.Gain
	// These are at the bus whose price moves most, in $/MWh.
	Bus        int     `json:"bus"`
	FirstPrice float64 `json:"first_price"`
	FinalPrice float64 `json:"final_price"`
}

// FinalOf returns the revision that an interval is settled on, or nil.
func FinalOf(ctx context.Context, ledger *audit.Source, interval uint64) (*signed.Revision, error) {
	revisions, err := ledger.Revisions(ctx)
	if err != nil {
		return nil, err
	}
	return revisions(ctx, interval)
}

// MovesOf works out what an operator must see before it consents. It fails if a consent would be of no use.
func MovesOf(ctx context.Context, ledger *audit.Source, draft *signed.Revision) (*Moves, error) {
	final, err := FinalOf(ctx, ledger, draft.Interval())
	if err != nil {
		return nil, err
	}
	saved := final != nil && final.Key(ledger.Pool()) == draft.Key(ledger.Pool())
	if !saved && draft.Correction.Roster != ledger.Pool().Current().Hash {
		return nil, signed.ErrLapsed
	}
	if final != nil && final.Key(ledger.Pool()).Compare(draft.Key(ledger.Pool())) > 0 {
		return nil, fmt.Errorf("revision %s of interval %d was solved later than this draft, and would stay final: propose the correction again",
			final.Digest().Short(), draft.Interval())
	}
	m, err := moves(ctx, ledger, draft)
	if err == nil && final != nil && !saved {
		m.Replaces, err = moves(ctx, ledger, final)
	}
	return m, err
}

func moves(ctx context.Context, ledger *audit.Source, v *signed.Revision) (*Moves, error) {
	last := v.Interval()
	for last < ledger.Last {
		next, err := ledger.Outcome(ctx, last+1)
		if err != nil {
			return nil, err
		}
		if next.Saved() {
			break
		}
		last = next.Last()
	}
	src := ledger.ForStatement()
	src.Revision = Alone(v)
	s, err := statement.MakeRevised(ctx, src, 0, v.Interval(), last)
	if err != nil {
		return nil, err
	}
	m := &Moves{Digest: v.Digest(), Correction: &v.Correction, Settles: last - v.Interval() + 1}
	for _, account := range s.Regions {
		m.Regions = append(m.Regions, movesIn(account))
	}
	return m, nil
}

func movesIn(account statement.RevisedAccount) RegionMoves {
	m := RegionMoves{Region: account.Region, Name: account.Name}
	for _, total := range account.Totals {
		m.Add(total.Kind, statement.Float(total.Difference.Dollars))
	}
	for _, l := range account.Lines {
		first, final := statement.Float(l.First.MeanPrice), statement.Float(l.Final.MeanPrice)
		if l.Kind == statement.Bus && (m.Bus == 0 || math.Abs(final-first) > math.Abs(m.FinalPrice-m.FirstPrice)) {
			m.Bus, m.FirstPrice, m.FinalPrice = l.Bus, first, final
		}
	}
	return m
}

// A Consent is the small file that an operator hands back for a draft.
type Consent struct {
	Revision pool.Hash `json:"revision"`
	pool.Consent
}

// Agree signs a draft for a region.
func Agree(party *folder.Party, p *pool.Pool, draft *signed.Revision) (*Consent, error) {
	if err := checkOperator(party); err != nil {
		return nil, err
	}
	consent, err := signer.AgreeTo(draft, p, party.Config.Party.ID, party.Keys)
	return &Consent{draft.Digest(), consent}, err
}

// Save adds the consents in some files to a draft, and returns once the pool has saved the revision that this makes.
func Save(ctx context.Context, ledger *audit.Source, draft *signed.Revision, paths []string) error {
	revision, err := collect(ledger.Pool(), draft, paths)
	if err != nil {
		return err
	}
	if err := ledger.Client().SaveRevision(ctx, revision); err != nil {
		return fmt.Errorf("the revision is not known to be saved, though some replicas may have it; it is safe to try again: %w", err)
	}
	return nil
}

// collect returns the document of the revision.
func collect(p *pool.Pool, draft *signed.Revision, paths []string) ([]byte, error) {
	for _, path := range paths {
		var c Consent
		if err := folder.ReadPaper(path, &c); err != nil {
			return nil, err
		}
		if c.Revision != draft.Digest() {
			return nil, fmt.Errorf("%s consents to draft %s, not to %s: leave it out", path, c.Revision.Short(), draft.Digest().Short())
		}
		draft.Add(c.Consent)
	}
	if err := draft.Verify(p); err != nil {
		return nil, fmt.Errorf("the draft is no revision yet: %w", err)
	}
	return document.WriteRevision(p, draft)
}

// WithTrueInputs adds to an agent's bids those that its operator has proposed from a folder.
func WithTrueInputs(bids statement.Bids, dir string) statement.Bids {
	return func(ctx context.Context, part *dispatch.Part) ([]grid.Bus, error) {
		if truth, err := corrections.ReadInputs(dir, part.Commitment); err == nil && truth.Commitment == part.Commitment {
			return truth.Data.OnSchedules(part.Outputs.Ruled).Buses, nil
		}
		return bids(ctx, part)
	}
}
