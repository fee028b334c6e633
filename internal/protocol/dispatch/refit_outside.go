package dispatch

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
)

// takeOutsideLinks gives a member that has no gateway the links from the outside that its enrolled file has.
// One that it signed for keeps its MW, at the file's bus. held are the outputs that go with the signed stand-in.
func (r *refit) takeOutsideLinks(signed *model.Frozen, held *model.Outputs) error {
	was, filed := signed.Trade, r.enrolled.Trade
	switch {
	case len(was.Networks)+len(filed.Networks) > 0: // see sameOutside
		return nil
	case was.IsZero() && (filed.IsZero() || signed.Unmarked): // format 3 signed a link's MW as a load, with no trade
		return nil
	case !was.Plausible() || !filed.Plausible():
		return errors.New("its links from the outside are implausible")
	}
	next := grid.Trade{Links: slices.Clone(filed.Links), Unserved: was.Unserved}
	for i, l := range next.Links {
		if at := slices.IndexFunc(was.Links, func(old grid.OutsideLink) bool { return old.ID == l.ID }); at >= 0 {
			kept := was.Links[at]
			kept.From, kept.To, kept.Ends = l.From, l.To, l.Ends
			next.Links[i] = kept
		}
	}
	if err := r.moveTrade(next); err != nil {
		return err
	}
	heldWas := signed.TradeOn(held.Ruled)
	heldNext := next.On(heldWas.Figures())
	r.Stated.Interchange = next.On(signed.TradeOn(nil).Figures()).Figures()
	loadMW := func(t grid.Trade) float64 { return model.Rounded(t.LoadMW(), model.StepsPerUnit) }
	held.LoadMW = model.Rounded(held.LoadMW-loadMW(heldWas)+loadMW(heldNext), model.StepsPerUnit)
	held.Ruled = heldNext.Unlike(r.Stated.Interchange)
	return nil
}

// moveTrade puts the buses' injections on another trade.
func (r *refit) moveTrade(next grid.Trade) error {
	moreMW := map[int]float64{}
	for _, l := range r.Trade.Loads() {
		moreMW[l.Bus] += l.MW
	}
	for _, l := range next.Loads() {
		moreMW[l.Bus] -= l.MW
	}
	if slices.ContainsFunc(r.Trade.Unserved, func(l grid.Load) bool { return moreMW[l.Bus] != 0 }) {
		return errors.New("it signed a shortage or a surplus at the end of a link that has changed")
	}
	for id, mw := range moreMW {
		bus, own := r.Buses[id]
		if !own {
			return errors.New("a link from the outside ends at a bus that is not its own")
		}
		bus.NetMW, bus.Idle = bus.NetMW+mw, false
		r.Buses[id], r.movedPower = bus, r.movedPower || mw != 0
	}
	r.Trade.Links = next.Links
	return nil
}
