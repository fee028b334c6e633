package pool

import (
	"errors"
	"slices"

	"tieline.dev/tieline/internal/power/dense"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/wire"
)

// An absent member that has no gateway gains and loses links from the outside with its files, and its published load
// follows. So each enrolment of a later model lists them, and whoever checks that load knows how far it may have moved.

// A LinkLoad is what a link from the outside takes from a region, as its file has it. It is negative for an import.
type LinkLoad struct {
	Link int     `json:"link"`
	MW   float64 `json:"mw"`
}

func (l *LinkLoad) Code(c *wire.Coder) {
	wire.Uint(c, &l.Link)
	c.Float(&l.MW)
}

// LinkLoads lists those of a trade that has no gateway.
func LinkLoads(t grid.Trade) (list []LinkLoad) {
	for _, l := range t.Links {
		list = append(list, LinkLoad{l.ID, grid.Trade{Links: []grid.OutsideLink{l}}.LoadMW()})
	}
	return list
}

func outsideLinksOf(r *grid.Region) []LinkLoad {
	if RegisterOf(r).IsZero() || len(r.Outside) > 0 {
		return nil
	}
	return LinkLoads(r.Trade())
}

func (m *Member) checkOutsideLinks() error {
	insane := func(l LinkLoad) bool { return l.Link < 1 || l.Link > grid.MaxID || !dense.Within(2*grid.MaxMW, l.MW) }
	switch {
	case len(m.OutsideLinks) > 0 && m.Register.IsZero(): // its signature would not cover them
		return errors.New("it lists links from the outside, but has no register")
	case len(m.OutsideLinks) > grid.MaxInterchange, slices.ContainsFunc(m.OutsideLinks, insane):
		return errors.New("its links from the outside are too many, or out of range")
	case !model.Ascending(m.OutsideLinks, func(l LinkLoad) int { return l.Link }):
		return errors.New("its links from the outside must be listed in rising order")
	}
	return nil
}
