package operator

import (
	"cmp"
	"net/http"
	"slices"
	"sync"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/tables"
)

// An Outlook holds a region's newest advice for each interval to come, in memory. It is safe for concurrent use.
type Outlook struct {
	mu     sync.Mutex
	advice []*ownAdvice // by interval
}

type ownAdvice struct {
	roster *pool.Roster
	head   *dispatch.Head
	part   dispatch.Part
}

func (a *ownAdvice) forecast() *tables.Forecast { return tables.NewForecast(a.roster, a.head, a.part) }

// Add takes the region's part of an advisory dispatch. r is the roster of its outlook, which must be the newest so far.
func (o *Outlook) Add(r *pool.Roster, head *dispatch.Head, part dispatch.Part) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.advice = slices.DeleteFunc(o.advice, func(old *ownAdvice) bool {
		return old.head.Interval < r.FirstInterval || old.head.Interval == head.Interval
	})
	at, _ := slices.BinarySearchFunc(o.advice, head.Interval, func(a *ownAdvice, n uint64) int { return cmp.Compare(a.head.Interval, n) })
	o.advice = slices.Insert(o.advice, at, &ownAdvice{r, head, part})
}

// Drop forgets the older advice for some intervals that an outlook has refused.
func (o *Outlook) Drop(first, last uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.advice = slices.DeleteFunc(o.advice, func(old *ownAdvice) bool { return first <= old.head.Interval && old.head.Interval <= last })
}

func (o *Outlook) coming(committed uint64) []*ownAdvice {
	if o == nil {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(o.advice), func(a *ownAdvice) bool { return a.head.Interval <= committed })
}

// Coming sums up the region's own part in each interval after the committed one.
func (o *Outlook) Coming(committed uint64) (all []*tables.Forecast) {
	for _, a := range o.coming(committed) {
		all = append(all, a.forecast())
	}
	return all
}

// regionOutlook is an agent's answer to "what is expected of my region?". No figure of a unit has the key that it has in a dispatch.
type regionOutlook struct {
	Region       int            `json:"region"`
	Committed    uint64         `json:"committed"`
	Asked        int            `json:"asked"`
	SharesPlans  bool           `json:"shares_plans"`
	SharesOffers bool           `json:"shares_offers"`
	Advisory     []regionAdvice `json:"advisory"`
}

type regionAdvice struct {
	tables.AdviceKey
	OpensMs int64     `json:"opens_ms"`
	Digest  pool.Hash `json:"digest"`
	Absent  bool      `json:"absent"`
	Inputs  uint64    `json:"inputs"`
	tables.Expected
	Units      []advisedUnit        `json:"units"`
	Prices     []advisedPrice       `json:"prices,omitempty"`
	Violations []dispatch.Violation `json:"violations"`
}

type advisedUnit struct {
	Gen  int      `json:"gen"`
	Name string   `json:"name,omitempty"`
	MW   float64  `json:"advised_mw"`
	MWh  *float64 `json:"advised_mwh,omitempty"` // a store's, as the interval opens
}

type advisedPrice struct {
	Bus  int     `json:"bus"`
	Name string  `json:"name,omitempty"`
	LMP  float64 `json:"advised_lmp"`
}

func (a *ownAdvice) describe(names *grid.Region, withPrices bool) regionAdvice {
	f, out := a.forecast(), &a.part.Outputs
	d := regionAdvice{
		AdviceKey: f.AdviceKey, OpensMs: f.OpensMs, Digest: f.Digest, Absent: !a.head.Covers(a.part.Region), Inputs: a.part.Inputs,
		Expected: f.Expected, Units: []advisedUnit{}, Violations: append([]dispatch.Violation{}, dispatch.ViolationsUnder(a.roster, a.part)...),
	}
	for _, g := range out.Gens {
		d.Units = append(d.Units, advisedUnit{g.Gen, names.NameOf(grid.GenKind, g.Gen), g.MW, out.Energy(g.Gen)})
	}
	if withPrices {
		for _, p := range out.Prices {
			d.Prices = append(d.Prices, advisedPrice{p.Bus, names.NameOf(grid.BusKind, p.Bus), p.LMP})
		}
	}
	return d
}

// getOutlook leaves out the buses for the console, which asks often and has no use for them.
func getOutlook(w http.ResponseWriter, r *http.Request, region Region) {
	replyInTurn(w, r, func() (any, error) {
		state, names, settings := region.State(), region.Inputs.Region(), region.Inputs.Settings()
		answer := regionOutlook{
			Region: names.ID, Committed: state.Committed, Asked: region.Inputs.Outlook().Settings.Outlook,
			SharesPlans: settings.SharePlans, SharesOffers: settings.ShareOffers, Advisory: []regionAdvice{},
		}
		for _, a := range state.Outlook.coming(state.Committed) {
			answer.Advisory = append(answer.Advisory, a.describe(names, !forConsole(r)))
		}
		return answer, nil
	})
}
