package tables

import (
	"cmp"
	"slices"

	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Advisory is the State of every row of an advisory dispatch, which is in force in no interval.
const Advisory State = "advisory"

// An AdviceKey names an advisory dispatch.
type AdviceKey struct {
	After    uint64 `json:"after"` // the binding interval that its outlook follows
	Interval uint64 `json:"interval"`
}

// KeyOf names some advice.
func KeyOf(a *signed.Advice) AdviceKey { return AdviceKey{a.Base.Interval, a.Interval()} }

// A Forecast is an advisory dispatch at a glance. It carries no signature.
type Forecast struct {
	AdviceKey
	OpensMs int64     `json:"opens_ms"`
	Digest  pool.Hash `json:"digest"`
	Absent  []int     `json:"absent"`
	// Unplanned are the regions that took part on older inputs: they gave none for this interval, or do not share them.
	Unplanned []int `json:"unplanned"`
	Expected
	Scarcity []Scarcity       `json:"scarcity"`
	Regions  []RegionForecast `json:"regions,omitempty"`
}

// Expected sums up one region of an advisory dispatch, or all.
type Expected struct {
	LoadMW     float64 `json:"load_mw"`
	ShortageMW float64 `json:"shortage_mw"`
	SurplusMW  float64 `json:"surplus_mw"`
	OverloadMW float64 `json:"overload_mw"`
	HeadroomMW float64 `json:"headroom_mw"`
	// These are nil if there is no price.
	MinLMP  *float64 `json:"min_lmp,omitempty"`
	MeanLMP *float64 `json:"mean_lmp,omitempty"`
	MaxLMP  *float64 `json:"max_lmp,omitempty"`
}

// A RegionForecast has a region's load under its name, so that all can see who forecasts badly.
type RegionForecast struct {
	Region int    `json:"region"`
	Name   string `json:"name,omitempty"`
	Inputs uint64 `json:"inputs"` // the interval that its loads date from
	Expected
}

func expected(r *pool.Roster, absent []int, parts ...dispatch.Part) Expected {
	t := SumUnder(r, absent, parts...)
	e := Expected{LoadMW: t.LoadMW, ShortageMW: t.ShortageMW, SurplusMW: t.SurplusMW, OverloadMW: t.OverloadMW, HeadroomMW: t.HeadroomMW}
	if p := t.Prices; p != nil {
		e.MinLMP, e.MeanLMP, e.MaxLMP = &p.MinLMP, &p.MeanLMP, &p.MaxLMP
	}
	return e
}

// NewForecast sums up some parts of an advisory dispatch. r is the roster of its outlook.
func NewForecast(r *pool.Roster, head *dispatch.Head, parts ...dispatch.Part) *Forecast {
	violations := append(dispatch.ViolationsUnder(r, parts...), dispatch.Shortfalls(r.Settings.Market.ReserveRules, head.Requirements)...)
	f := &Forecast{
		AdviceKey: AdviceKey{r.FirstInterval - 1, head.Interval}, OpensMs: r.Settings.Opening(head.Interval).UnixMilli(), Digest: head.Digest(),
		Absent: append([]int{}, head.Absent...), Unplanned: []int{}, Expected: expected(r, head.Absent, parts...), Scarcity: ScarcityOf(violations),
	}
	for _, part := range parts {
		if head.Covers(part.Region) && part.Inputs < head.Interval {
			f.Unplanned = append(f.Unplanned, part.Region)
		}
		f.Regions = append(f.Regions, RegionForecast{part.Region, r.Member(pool.Agent(part.Region)).Name, part.Inputs, expected(r, head.Absent, part)})
	}
	return f
}

// ForecastOf sums up advice that has been verified.
func ForecastOf(p *pool.Pool, a *signed.Advice) (*Forecast, error) {
	advisory, err := a.Under(p)
	if err != nil {
		return nil, err
	}
	return NewForecast(advisory.Current(), a.Outcome.Head, a.Outcome.Parts...), nil
}

// An AdvisoryTable is a table of advisory dispatches. It has one more column.
type AdvisoryTable struct{ table *Table }

// Advisory returns the same table, for advisory dispatches.
func (t *Table) Advisory() AdvisoryTable { return AdvisoryTable{t} }

// Columns are the table's headings.
func (t AdvisoryTable) Columns() []string { return append(t.table.Columns(), "Advised After") }

// Rows emits those of advice that has been verified.
func (t AdvisoryTable) Rows(p *pool.Pool, a *signed.Advice, emit func(row []any) error) error {
	advisory, err := a.Under(p)
	if err != nil {
		return err
	}
	var wider []any
	return t.table.interval(advisory, a.Interval(), &a.Outcome, &a.Outcome, func(row []any) error {
		wider = append(append(wider[:0], row...), a.Base.Interval)
		return emit(wider)
	})
}

// Newest picks, for each interval after one, the key from the latest outlook. They come in the order of their intervals.
func Newest(keys []AdviceKey, committed uint64) []AdviceKey {
	keys = slices.DeleteFunc(slices.Clone(keys), func(k AdviceKey) bool { return k.Interval <= committed })
	slices.SortFunc(keys, func(a, b AdviceKey) int {
		return cmp.Or(cmp.Compare(a.Interval, b.Interval), cmp.Compare(b.After, a.After))
	})
	return slices.CompactFunc(keys, func(a, b AdviceKey) bool { return a.Interval == b.Interval })
}
