package statement

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/tables"
)

// A Revised is a statement in which each revision takes the place of its dispatch, beside the first figures.
type Revised struct {
	*Statement                  // as it is without the revisions; JSON has the two lists below in place of its own
	Revisions  []Applied        `json:"revisions"`
	Regions    []RevisedAccount `json:"regions"`
	Totals     []RevisedLine    `json:"totals"`
}

// An Applied is a revision that a statement rests on.
type Applied struct {
	Interval uint64    `json:"interval"`
	Digest   pool.Hash `json:"digest"`
	Region   int       `json:"region"` // that proposed it
	Reason   string    `json:"reason"`
	// Settles counts the statement's intervals that are settled on it: its own, and the refused ones that follow.
	Settles uint64 `json:"settles"`
}

// A RevisedAccount is one region's part.
type RevisedAccount struct {
	Account
	Totals []RevisedLine `json:"totals"`
	Lines  []RevisedLine `json:"lines"`
}

// A RevisedLine is a line, or a total, with and without the revisions.
type RevisedLine struct {
	Item
	Name       string  `json:"name,omitempty"`
	First      Figures `json:"first"`
	Final      Figures `json:"final"`
	Difference Figures `json:"difference"` // exactly the final figures less the first
}

// Figures are as in a Line.
type Figures struct {
	MWh       json.Number `json:"mwh,omitempty"`
	Dollars   json.Number `json:"dollars,omitempty"`
	MeanPrice json.Number `json:"mean_price,omitempty"`
}

// revised has the entries of a revision.
type revised struct {
	Applied
	entries []Entry
}

// revision reads that of the dispatch which is in force after an outcome, if it has one. first are that dispatch's entries.
func (r reader) revision(ctx context.Context, o *signed.Outcome, first []Entry) (*revised, error) {
	if r.Revision == nil {
		return nil, nil
	}
	interval, digest := o.InForce()
	v, err := r.Revision(ctx, interval)
	if v == nil || err != nil {
		return nil, err
	}
	final, err := v.InPlaceOf(digest)
	if err != nil {
		return nil, err
	}
	entries, err := r.entries(ctx, r.viewOf(final))
	if err == nil {
		err = itemiseAlike(first, entries)
	}
	if err != nil {
		return nil, fmt.Errorf("the revision of interval %d: %w", interval, err)
	}
	c := &v.Correction
	return &revised{Applied{Interval: interval, Digest: v.Digest(), Region: c.Region, Reason: c.Reason}, entries}, nil
}

// itemiseAlike sees that both sides show a region's load by bus, or neither. Otherwise each bus's whole load would seem to be a difference.
func itemiseAlike(first, final []Entry) error {
	for i := range final {
		if first[i].LacksBid {
			final[i].Buses = nil
		} else if final[i].LacksBid && first[i].Buses != nil {
			return errors.New("the agent lacks the bid that it rests on, so its load cannot be shown by bus: " +
				"if it is the region's own correction, put its file back in the folder corrections; or ask for --region in place of --agent")
		}
	}
	return nil
}

// MakeRevised is Make with the source's revisions. It reads the ledger once.
func MakeRevised(ctx context.Context, src Source, region int, from, to uint64) (*Revised, error) {
	s := &Revised{Revisions: []Applied{}, Regions: []RevisedAccount{}}
	var book Book
	var err error
	s.Statement, err = walk(ctx, src, region, from, to, func(r run) {
		if r.revised == nil {
			book.addAll(r.entries, r.intervals)
			return
		}
		book.addAll(r.revised.entries, r.intervals)
		if n := len(s.Revisions); n == 0 || s.Revisions[n-1].Digest != r.revised.Digest {
			s.Revisions = append(s.Revisions, r.revised.Applied)
		}
		s.Revisions[len(s.Revisions)-1].Settles += r.intervals
	})
	if err != nil {
		return nil, err
	}
	accounts, totals := book.Close(Hours(src.Pool().Current().Settings))
	for i, final := range accounts { // a revision has the regions of its dispatch
		first := s.Statement.Regions[i]
		s.Regions = append(s.Regions, RevisedAccount{final, compare(asLines(first.Totals), asLines(final.Totals)), compare(first.Lines, final.Lines)})
	}
	s.Totals = compare(asLines(s.Statement.Totals), asLines(totals))
	return s, nil
}

func asLines(totals []Total) (lines []Line) {
	for _, t := range totals {
		lines = append(lines, Line{Item: Item{Kind: t.Kind}, MWh: t.MWh, Dollars: t.Dollars})
	}
	return lines
}

// compare pairs the lines that are about the same thing. One side may lack a line, such as that of a shortage.
func compare(first, final []Line) []RevisedLine {
	type about struct {
		Item
		name string
	}
	lines, at := []RevisedLine{}, map[about]int{}
	lineOf := func(l Line) *RevisedLine {
		if _, found := at[about{l.Item, l.Name}]; !found {
			at[about{l.Item, l.Name}] = len(lines)
			lines = append(lines, RevisedLine{Item: l.Item, Name: l.Name})
		}
		return &lines[at[about{l.Item, l.Name}]]
	}
	for _, l := range first {
		lineOf(l).First = Figures{l.MWh, l.Dollars, l.MeanPrice}
	}
	for _, l := range final {
		lineOf(l).Final = Figures{l.MWh, l.Dollars, l.MeanPrice}
	}
	for i, l := range lines {
		lines[i].Difference = Figures{
			less(l.Final.MWh, l.First.MWh, mwhDecimals),
			less(l.Final.Dollars, l.First.Dollars, dollarDecimals),
			less(l.Final.MeanPrice, l.First.MeanPrice, priceDecimals),
		}
	}
	slices.SortStableFunc(lines, func(a, b RevisedLine) int { return a.Compare(b.Item) })
	return lines
}

// less subtracts exactly. A figure that one side lacks counts as 0.
func less(a, b json.Number, decimals int) json.Number {
	if a == "" && b == "" {
		return ""
	}
	x, _ := new(big.Rat).SetString(cmp.Or(a.String(), "0"))
	y, _ := new(big.Rat).SetString(cmp.Or(b.String(), "0"))
	return json.Number(x.Sub(x, y).FloatString(decimals))
}

// Columns are the headings of a revised statement as a table.
func (*Revised) Columns() []string {
	return []string{"Region", "Kind", "Generator", "Bus", "Neighbour", "Branch", "Zone", "Product",
		"First MWh", "Final MWh", "MWh Difference", "First Dollars", "Final Dollars", "Dollars Difference",
		"First Mean Price", "Final Mean Price", "Mean Price Difference", "Name", "Region Name", "From Interval", "To Interval", "Start", "End"}
}

// Write writes each line as a row under those headings.
func (s *Revised) Write(w io.Writer, format tables.Format) error {
	out := format(w, s)
	for _, a := range s.Regions {
		for _, l := range a.Lines {
			err := out.Row([]any{a.Region, l.Kind, cell(l.Gen), cell(l.Bus), cell(l.Neighbour), cell(l.Branch), cell(l.Zone), cell(l.Product),
				l.First.MWh, l.Final.MWh, l.Difference.MWh, l.First.Dollars, l.Final.Dollars, l.Difference.Dollars,
				l.First.MeanPrice, l.Final.MeanPrice, l.Difference.MeanPrice,
				tables.Name(l.Name), tables.Name(a.Name), s.From, s.To, s.Start, s.End})
			if err != nil {
				return err
			}
		}
	}
	return out.Flush()
}

// A Gain is how much better off a region's units and loads are, and its congestion rent, in dollars. Total is all three.
type Gain struct {
	Units float64 `json:"units"`
	Loads float64 `json:"loads"`
	Rent  float64 `json:"rent"`
	Total float64 `json:"total"`
}

// Add counts what the owner of a line gains.
func (g *Gain) Add(kind Kind, dollars float64) {
	switch kind {
	case Tie, Exchange, Reserve: // that is other regions' money
	case Unit, Award:
		g.Units = Cents(g.Units + dollars)
	case Rent, Surplus:
		g.Rent = Cents(g.Rent + dollars)
	default:
		g.Loads = Cents(g.Loads + dollars)
	}
	g.Total = Cents(g.Units + g.Loads + g.Rent)
}

// Cents rounds dollars to those.
func Cents(dollars float64) float64 { return math.Round(dollars*100)/100 + 0 }
