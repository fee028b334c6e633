package market

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol"
	"tieline.dev/tieline/internal/protocol/pool"
)

// A Table is one kind of market data, with rows for each region's part.
type Table struct {
	Name    string
	columns []string
	rows    func(part *protocol.Part, d *dispatched, emit func(...any))
	// named is the heading for the names of what the rows are about, if that is equipment.
	named string
	name  func(names *grid.Names, row []any) string
}

// dispatched is what a part's rows need of the whole dispatch.
type dispatched struct {
	energy    float64
	penalties grid.Penalties
}

// Tables are all that there are. The columns of prices are gridstatus's.
var Tables = []Table{
	{"prices", []string{"Market", "Location", "Location Type", "LMP", "Energy", "Congestion", "Loss"},
		func(part *protocol.Part, d *dispatched, emit func(...any)) {
			for _, p := range part.Outputs.Prices {
				emit("REAL_TIME_5_MIN", p.Bus, "Node", p.LMP, d.energy, round(p.LMP-d.energy, 1e6), 0)
			}
		}, "Location Name", func(n *grid.Names, row []any) string { return n.Buses.Of(row[1].(int)) }},
	{"setpoints", []string{"Generator", "MW"},
		func(part *protocol.Part, _ *dispatched, emit func(...any)) {
			for _, g := range part.Outputs.Gens {
				emit(g.Gen, g.MW)
			}
		}, "Generator Name", func(n *grid.Names, row []any) string { return n.Gens.Of(row[0].(int)) }},
	{"constraints", []string{"Branch", "Direction", "Shadow Price"},
		func(part *protocol.Part, _ *dispatched, emit func(...any)) {
			for _, c := range part.Outputs.Constraints {
				direction := "from-to"
				if c.Shadow < 0 {
					direction = "to-from"
				}
				emit(c.Branch, direction, c.Shadow)
			}
		}, "Branch Name", func(n *grid.Names, row []any) string { return n.Branches.Of(row[0].(int)) }},
	{"violations", []string{"Kind", "Bus", "Branch", "MW", "Price", "Penalty"},
		func(part *protocol.Part, d *dispatched, emit func(...any)) {
			for _, v := range protocol.Violations(d.penalties, *part) {
				var bus, branch any = v.Bus, nil
				if v.Kind == protocol.Overload {
					bus, branch = nil, v.Branch
				}
				emit(v.Kind, bus, branch, v.MW, v.Price, round(v.MW*v.Price, 1e4))
			}
		}, "Name", func(n *grid.Names, row []any) string {
			if bus, ok := row[1].(int); ok {
				return n.Buses.Of(bus)
			}
			return n.Branches.Of(row[2].(int))
		}},
	// Settlement is the sum of a region's exchanges. The Own columns are its operator's word.
	{"regions", []string{"Generation MW", "Load MW", "Net Interchange MW", "Mean LMP", "Settlement", "Own Cost", "Own Load Payment",
		"Own Generator Revenue", "Shortage MW", "Surplus MW"},
		func(part *protocol.Part, _ *dispatched, emit func(...any)) {
			t := Sum(*part)
			var meanLMP, payment, revenue any
			if t.Prices != nil {
				meanLMP, payment, revenue = t.MeanLMP, t.LoadPaymentPerH, t.GenRevenuePerH
			}
			emit(t.GenerationMW, t.LoadMW, t.NetExportMW, meanLMP, t.SettlementPerH, t.CostPerH, payment, revenue, t.ShortageMW, t.SurplusMW)
		}, "", nil},
	{"exchanges", []string{"Neighbour", "Import MW", "Payment"},
		func(part *protocol.Part, _ *dispatched, emit func(...any)) {
			for _, x := range part.Exchanges {
				emit(x.Neighbour, x.ImportMW, x.PaymentPerH)
			}
		}, "", nil},
}

// Lookup finds a table by its name.
func Lookup(name string) (*Table, error) {
	var names []string
	for i := range Tables {
		names = append(names, Tables[i].Name)
		if Tables[i].Name == name {
			return &Tables[i], nil
		}
	}
	return nil, fmt.Errorf("there is no table %.40q; choose one of %s", name, strings.Join(names, ", "))
}

// Columns are the table's headings. Source Interval is the interval in which
// the row's region computed its values: an earlier one if the region is absent
// or the interval was refused. An absent region has no prices, and its exchanges are
// always those of the dispatch in force. Inputs Interval is the one from which the loads and
// offers behind those values date. An undispatched region has a row only among the
// regions, with the State "undispatched".
//
// Names come last. They are the roster's, and empty where it has none.
func (t *Table) Columns() []string {
	columns := slices.Concat([]string{"Interval Start", "Interval End"}, t.columns,
		[]string{"Region", "Interval", "State", "Source Interval", "Inputs Interval", "Region Name"})
	if t.named != "" {
		columns = append(columns, t.named)
	}
	return columns
}

// Walk emits the rows of the intervals from one to another, which must all be
// settled. A refused interval repeats the dispatch that stayed in force, which
// is what the market settles on. A row's memory is reused for the next.
func (t *Table) Walk(p *pool.Pool, from, to uint64, get func(uint64) (*protocol.Outcome, error), emit func(row []any) error) error {
	var o, dispatch *protocol.Outcome
	var err error
	for n := from; n <= to; n++ {
		if n > o.Last() {
			if o, err = get(n); err != nil {
				return err
			}
		}
		switch inForce, _ := o.InForce(); {
		case inForce == 0:
			continue
		case o.Saved():
			dispatch = o
		case dispatch.Last() != inForce:
			if dispatch, err = get(inForce); err != nil {
				return err
			}
		}
		if err := t.interval(p, n, o, dispatch, emit); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) interval(p *pool.Pool, n uint64, o, dispatch *protocol.Outcome, emit func([]any) error) (err error) {
	r := p.Current()
	start, end := span(r.Settings, n, o)
	d, state := &dispatched{Sum(dispatch.Parts...).MeanLMP, dispatch.Penalties(p)}, string(StateAfter(o))
	var row []any
	for i := range dispatch.Parts {
		part, state := &dispatch.Parts[i], state
		if part.Covered == 0 {
			state = "undispatched"
		}
		member := cmp.Or(r.Member(pool.Agent(part.Region)), new(pool.Member)) // it may have left since
		t.rows(part, d, func(values ...any) {
			if err == nil {
				row = append(append(append(row[:0], start, end), values...), part.Region, n, state, part.Covered, part.Inputs, name(member.Name))
				if t.name != nil {
					row = append(row, name(t.name(&member.Names, values)))
				}
				err = emit(row)
			}
		})
	}
	return err
}

// span is when an interval starts and ends, in UTC. In a pool that runs on
// demand only a saved interval has a start, and none has an end.
func span(s pool.Settings, n uint64, o *protocol.Outcome) (start, end string) {
	format := func(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
	switch {
	case !s.OnDemand():
		return format(s.Opening(n)), format(s.Opening(n + 1))
	case o.Saved():
		return format(time.UnixMilli(o.Head.OpenedMs)), ""
	}
	return "", ""
}
