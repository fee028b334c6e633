package casefile

import (
	"cmp"
	"fmt"
	"slices"

	"tieline.dev/tieline/internal/power/grid"
)

// The tables that define a case's HVDC links, and the columns of the first.
const (
	linkField, linkCostField       = "dcline", "dclinecost"
	dcFrom, dcTo, dcStatus, dcPF   = 0, 1, 2, 3
	dcMin, dcMax, dcLoss0, dcLoss1 = 9, 10, 15, 16
)

func (p *parser) readLinks(b *caseBuilder) error {
	if p.tables[linkField] != nil {
		if err := p.eachRow(linkField, dcLoss1+1, b.addLink); err != nil {
			return err
		}

	}
	costs := p.tables[linkCostField]
	if costs == nil || len(costs.rows) == 0 {
		return nil
	}
	if len(costs.rows) != len(b.Links) {
		return p.errorAt(costs.line, "%s.%s has %d rows, but there are %d links", p.result, linkCostField, len(costs.rows), len(b.Links))
	}
	columns := usualLength(costs.rows)
	for i, r := range costs.rows {
		l, cost := &b.Links[i], grid.Gen{}
		err := grid.About("link", l.ID, setCost(&cost, r.values, columns))
		l.C2, l.C1, l.C0, l.Curve = cost.C2, cost.C1, cost.C0, cost.Curve
		if err := cmp.Or(err, l.Validate()); err != nil {
			return p.errorAt(r.line, "%w", err)
		}
	}
	return nil
}

func (c *caseBuilder) addLink(v []float64) error {
	id := len(c.Links) + 1
	if err := cmp.Or(c.checkBus(v[dcFrom]), c.checkBus(v[dcTo]), grid.Within("the status", v[dcStatus], grid.MaxID)); err != nil {
		return grid.About("link", id, err)
	}
	l := grid.CaseLink{ID: id, From: int(v[dcFrom]), To: int(v[dcTo]), InService: v[dcStatus] > 0, Loss0MW: v[dcLoss0], Loss1: v[dcLoss1]}
	l.MinMW, l.MaxMW = atFromBus(l, v[dcMin]), atFromBus(l, v[dcMax])
	// Cases write "no limit" as Inf or as some huge number.
	l.MinMW, l.MaxMW = max(l.MinMW, -grid.MaxMW), min(l.MaxMW, grid.MaxMW)
	l.ScheduledMW = min(max(v[dcPF], l.MinMW), l.MaxMW)
	c.Links = append(c.Links, l)
	if l.Loss1 > 0 && l.MinMW < 0 {
		c.Remarks = append(c.Remarks, fmt.Sprintf("link %d is read as a cable, which loses its LOSS1 either way and runs one way in an interval. "+
			"MATPOWER would have it make power when it runs backwards", id))
	}
	return l.Validate()
}

// atFromBus restates one of a link's limits. MATPOWER holds a negative one at the to-bus.
func atFromBus(l grid.CaseLink, limitMW float64) float64 {
	if limitMW < 0 {
		return (limitMW + l.Loss0MW) * (1 - l.Loss1)
	}
	return limitMW
}

// asWritten undoes atFromBus.
func asWritten(l grid.CaseLink, limitMW float64) float64 {
	if limitMW < 0 {
		return l.DeliveredMW(limitMW)
	}
	return limitMW
}

func appendLinks(c *grid.Case, out []byte) []byte {
	if len(c.Links) == 0 {
		return out
	}
	const columns = "fbus tbus status Pf Pt Qf Qt Vf Vt Pmin Pmax QminF QmaxF QminT QmaxT loss0 loss1"
	out = appendTable(out, linkField, columns, c.Links, func(l grid.CaseLink) []float64 {
		return []float64{float64(l.From), float64(l.To), status(l.InService), l.ScheduledMW, l.DeliveredMW(l.ScheduledMW), 0, 0, 1, 1,
			asWritten(l, l.MinMW), asWritten(l, l.MaxMW), 0, 0, 0, 0, l.Loss0MW, l.Loss1}
	})
	var costs []grid.Gen
	for _, l := range c.Links {
		costs = append(costs, l.AsGen())
	}
	if !slices.ContainsFunc(costs, hasCost) {
		return out
	}
	return appendCosts(out, linkCostField, costs)
}

func hasCost(g grid.Gen) bool { return g.C2 != 0 || g.C1 != 0 || g.C0 != 0 || len(g.Curve) > 0 }
