package statement

import (
	"context"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/publish/document"
	"tieline.dev/tieline/internal/publish/tables"
)

func sourceOf(p *pooltest.Pool) Source {
	return Source{
		Pool: func() *pool.Pool { return p.Pool }, Workers: 3,
		Outcome: func(_ context.Context, n uint64) (*signed.Outcome, error) { return &p.Record(n).Outcome, nil },
		Excerpts: func(_ context.Context, region int, from, to uint64) (list []*document.Excerpt, _ error) {
			for n := from; n <= to; n = p.Record(n).Outcome.Last() + 1 {
				list = append(list, document.NewExcerpt(&p.Record(n).Outcome, region))
			}
			return list, nil
		},
	}
}

// balanced makes the pool's statement, and sees that it adds up, lacks no price, and agrees with each region's own.
func balanced(t *testing.T, p *pooltest.Pool, from, to uint64) *Statement {
	t.Helper()
	s, err := Make(t.Context(), sourceOf(p), 0, from, to)
	if err != nil {
		t.Fatal(err)
	}
	for _, a := range s.Regions {
		mwh, dollars := new(big.Rat), new(big.Rat)
		for _, l := range a.Lines {
			if l.Kind == Bus && l.MeanPrice == "" {
				t.Errorf("bus %d has no price", l.Bus)
			}
			if d, has := new(big.Rat).SetString(string(l.Dollars)); has {
				m, _ := new(big.Rat).SetString(string(l.MWh))
				mwh.Add(mwh, m)
				dollars.Add(dollars, d)
			}
		}
		if mwh.Sign() != 0 || dollars.Sign() != 0 {
			t.Errorf("region %d's lines add up to %v MWh and $%v", a.Region, mwh, dollars)
		}
		own, err := Make(t.Context(), sourceOf(p), a.Region, from, to)
		if err != nil || !reflect.DeepEqual(own.Regions, []Account{a}) {
			t.Errorf("region %d's own statement is %+v (%v), and its part of the pool's %+v", a.Region, own, err, a)
		}
	}
	for _, total := range s.Totals {
		if (total.Kind == Tie || total.Kind == Exchange) && (total.MWh != "0.000" || total.Dollars != "0.00") {
			t.Errorf("the ties add up to %+v", total)
		}
	}
	return s
}

func lineOf(s *Statement, region int, item Item) Line {
	lines := s.Regions[region-1].Lines
	return lines[slices.IndexFunc(lines, func(l Line) bool { return l.Item == item })]
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.0051 {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestARefusedIntervalIsSettledOnTheDispatchInForce(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Refuse(2, "nobody is there")
	first := p.Save().Parts[0].Outputs
	p.Refuse(100, "the pool is down")
	second := p.Save().Parts[0].Outputs
	for from, firstTimes := range map[uint64]float64{1: 101, 10: 94} {
		s := balanced(t, p, from, 104)
		unit := lineOf(s, 1, Item{Kind: Unit, Gen: 1, Bus: 1})
		near(t, "the tie", Float(lineOf(s, 2, Item{Kind: Tie, Neighbour: 1, Branch: 6}).Dollars), -61.125*(firstTimes+1)/12)
		near(t, "half the rest of the exchange", Float(lineOf(s, 2, Item{Kind: Exchange, Neighbour: 1}).Dollars)/2, 0)
		near(t, "the energy", Float(unit.MWh), (firstTimes*first.Gens[0].MW+second.Gens[0].MW)/12)
		near(t, "the revenue", Float(unit.Dollars), (firstTimes*first.GenRevenuePerH+second.GenRevenuePerH)/12)
		near(t, "the load's payment", Float(lineOf(s, 1, Item{Kind: Load}).Dollars), -(firstTimes*first.LoadPaymentPerH+second.LoadPaymentPerH)/12)
	}
	if s := balanced(t, p, 1, 50); s.Unsettled != 2 || s.Saved != 1 || s.CarriedOver != 47 || s.End != "2026-01-01T04:10:00Z" {
		t.Errorf("%+v", s)
	}
}

func TestAHeldRegionOfAnOldFormatIsPaidAtItsNeighboursPrices(t *testing.T) {
	for _, format := range []int{1, 2} {
		p := pooltest.New(4, 3).InFormat(format)
		p.Save(4)
		p.Save()
		o := p.Save(3)
		from, _ := o.Parts[1].Outputs.Price(10)
		to, _ := o.Parts[3].Outputs.Price(4)
		s, held := balanced(t, p, 3, 3), o.Parts[2].Outputs
		near(t, "the revenue", Float(lineOf(s, 3, Item{Kind: Unit, Gen: 3, Bus: 3}).Dollars), held.Gens[0].MW*(from+to)/2/12)
		near(t, "the load's payment", Float(lineOf(s, 3, Item{Kind: Load}).Dollars), -held.LoadMW*(from+to)/2/12)
		p.Upgrade()
		p.Save()
		s = balanced(t, p, 1, 4)
		if s.Regions[2].Held != 1 || s.Regions[3].Undispatched != 1 || lineOf(s, 3, Item{Kind: Bus, Bus: 7}).Substituted != 1 {
			t.Errorf("%+v", s.Regions)
		}
	}
}

func TestLoadThatIsNotServedIsNotPaidFor(t *testing.T) {
	p := pooltest.NewStrained()
	o := p.SaveScarce()
	s, shortages := balanced(t, p, 1, 1), 0
	for _, part := range o.Parts {
		paid := Float(lineOf(s, part.Region, Item{Kind: Load}).Dollars)
		for _, v := range part.Outputs.Shortages {
			line := lineOf(s, part.Region, Item{Kind: Shortage, Bus: v.Bus})
			near(t, "the shortage", Float(line.MWh), v.MW/12)
			paid, shortages = paid+Float(line.Dollars), shortages+1
		}
		near(t, "half the payment", paid/2, -part.Outputs.LoadPaymentPerH/24) // two lines are rounded
	}
	if shortages == 0 {
		t.Error("nothing was short")
	}
}

func TestDeadBusesAreCounted(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Save()
	o := p.SaveWithStatuses()
	s, dead := balanced(t, p, 1, 2), 0
	for _, part := range o.Parts {
		for _, d := range part.Outputs.Dead {
			dead += int(lineOf(s, part.Region, Item{Kind: Bus, Bus: d.Bus}).Dead)
		}
	}
	if dead == 0 {
		t.Error("no bus is marked")
	}
}

func TestAUnitThatMovesIsPaidAtEachOfItsBuses(t *testing.T) {
	p := pooltest.New(4, 3)
	p.Save()
	p.Rotate(pool.Agent(1), func(m *pool.Member) {
		m.Territory.GenBuses, m.Names.Gens = []int{5}, grid.NameList{{ID: 1, Name: "=moved"}}
	})
	moved := p.Save().Parts[0].Outputs
	s := balanced(t, p, 1, 2)
	near(t, "the revenue", Float(lineOf(s, 1, Item{Kind: Unit, Gen: 1, Bus: 5}).Dollars), moved.GenRevenuePerH/12)
	var csv strings.Builder
	if err := s.Write(&csv, tables.CSV); err != nil || !strings.Contains(csv.String(), ",'=moved,") {
		t.Error(err, csv.String())
	}
}

func TestARegionsAbsurdFigureSpoilsNoOtherLine(t *testing.T) {
	p := pooltest.New(4, 3)
	p.SaveAltered(func(parts []dispatch.Part) { parts[3].Outputs.LoadPaymentPerH = 1e50 })
	balanced(t, p, 1, 1)
}

func TestAStatementIsOfOneHistory(t *testing.T) {
	p := pooltest.New(4, 3)
	other := p.Fork()
	p.Save()
	other.Save()
	other.Refuse(1, "late")
	p.Records = append(p.Records, other.Records[1])
	for _, from := range []uint64{1, 2} {
		_, err := Make(t.Context(), sourceOf(p), 0, from, 2)
		pooltest.WantError(t, err, "two histories")
	}
	fork := pooltest.New(4, 3)
	fork.Save(1)
	fork.Save()
	p.Records[1] = fork.Records[1]
	_, err := Make(t.Context(), sourceOf(p), 0, 1, 2)
	pooltest.WantError(t, err, "does not follow")
}
