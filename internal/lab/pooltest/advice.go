package pooltest

import (
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// AskForOutlook gives the pool one of so many intervals, and the Market, with every agent's consent.
func (p *Pool) AskForOutlook(intervals int) *pool.Amendment {
	settings := p.Pool.Current().Settings
	settings.Outlook, settings.Market = intervals, Market
	return p.amend(&pool.Amendment{Reason: "an outlook", Settings: &settings})
}

// Advise signs an outlook after the newest dispatch, with one interval for each of saves, such as Calm. It leaves p as it is.
func (p *Pool) Advise(saves ...func(*Pool) *signed.Outcome) (all []*signed.Advice) {
	head, fork := p.Latest().Head, p.Outlook(p.Latest())
	for _, save := range saves {
		all = append(all, &signed.Advice{Base: pool.Base{Roster: head.Roster, Interval: head.Interval, Dispatch: head.Digest()}, Outcome: *save(fork)})
	}
	return all
}

// Calm is an advisory interval with no violation.
func Calm(p *Pool) *signed.Outcome { return p.Save() }

// Short is one with a shortage, a surplus and an overload.
func Short(p *Pool) *signed.Outcome { return p.SaveScarce() }
