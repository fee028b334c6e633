package main

import (
	"fmt"

	"github.com/spf13/pflag"

	"tieline.dev/tieline/internal/node/admin"
	"tieline.dev/tieline/internal/power/grid"
)

// marketFlags are the flags for the ramp time, the penalty prices, the contingencies, the interfaces and the reserves.
type marketFlags struct {
	given         grid.Market
	hardLimits    bool
	contingencies admin.Contingencies
	interfaces    admin.Interfaces
	named         []string
	reserves      string
}

// A marketSetting is one number of a grid.Market, with its flag.
type marketSetting struct {
	flag, usage string
	value       *float64
}

func marketSettings(m *grid.Market) []marketSetting {
	return []marketSetting{
		{"ramp-minutes", "how many `minutes` a unit has to reach its set point; 0 ignores ramp rates", &m.RampMinutes},
		{"shortage-price", "the `price` in $/MWh at which load goes unserved; 0 never lets it", &m.ShortagePrice},
		{"surplus-price", "the `price` in $/MWh of output that has nowhere to go; 0 allows none", &m.SurplusPrice},
		{"line-price-cap", "the `price` in $/MWh at which a line is overloaded; 0 never lets it be", &m.LinePriceCap},
		{"contingency-price-cap", "the `price` in $/MWh at which a line may be overloaded after a contingency; 0 never lets it be", &m.ContingencyPriceCap},
		{"loss-price-cap", "count losses, at a `price` of up to so many $/MWh, such as 10000; 0 leaves them out", &m.LossPriceCap},
	}
}

func (m *marketFlags) add(f *pflag.FlagSet) {
	defaults := marketSettings(new(grid.DefaultMarket()))
	for i, s := range marketSettings(&m.given) {
		f.Float64Var(s.value, s.flag, 0, fmt.Sprintf("%s (a new pool: %g)", s.usage, *defaults[i].value))
	}
	// The comment on Contingencies in grid.Market says what N-1 gains, why it is off and when to turn it on.
	f.StringVar((*string)(&m.contingencies), "contingencies", "", "the `branches` whose loss a dispatch must survive: all, none, or numbers or names such as 12,31 (a new pool: none)")
	f.StringArrayVar(&m.named, "named-contingencies", nil, "guard against the losses of several branches or of generators in this `file`: a JSON list, or a RAW or CGMES case for its three-winding transformers; may be repeated, or be none")
	f.StringArrayVar((*[]string)(&m.interfaces), "interface", nil, "put a signed sum of flows on the map, as `N=branches` such as 5=12,-14, or take it off with 5=none; its regions give its limits")
	f.StringVar(&m.reserves, "reserves", "", "clear the reserve products and zones in this JSON `file`, or none")
	// Hard limits gain a pool that never saves a shortage or an overload, which was not measured. They are off because
	// one mistyped load then has every interval refused. Turn them on if a refusal is wanted in place of a penalty
	// price, as in a study of feasibility. See journal/decisions/penalty-prices.md.
	f.BoolVar(&m.hardLimits, "hard-limits", false, "have no penalty price but those given here, and refuse an interval that is infeasible; =false sets the default prices")
}

// over returns base with the flags that were given.
func (m *marketFlags) over(f *pflag.FlagSet, base grid.Market, names *grid.Directory) (_ grid.Market, err error) {
	lossPriceCap := base.LossPriceCap // which is no limit
	if m.hardLimits {
		base.Penalties = grid.Penalties{}
	} else if f.Changed("hard-limits") {
		base.Penalties = grid.DefaultMarket().Penalties
	}
	base.LossPriceCap = lossPriceCap
	given := marketSettings(&m.given)
	for i, s := range marketSettings(&base) {
		if f.Changed(s.flag) {
			*s.value = *given[i].value
		}
	}
	if f.Changed("contingencies") {
		single, err := m.contingencies.Parse(names.Branch)
		if err != nil {
			return base, err
		}
		base.Contingencies.All, base.Contingencies.Branches = single.All, single.Branches
	}
	if len(m.named) > 0 {
		base.Contingencies.Named, err = admin.ReadNamed(m.named, names)
		if err != nil {
			return base, fmt.Errorf("--named-contingencies: %w", err)
		}
	}
	if f.Changed("reserves") {
		base.ReserveRules, err = admin.ReadReserves(m.reserves, names.Gen)
		if err != nil {
			return base, fmt.Errorf("--reserves: %w", err)
		}
	}
	base.Interfaces, err = m.interfaces.Over(base.Interfaces, names.Branch)
	return base, err
}
