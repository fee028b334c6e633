package tables

import (
	"reflect"
	"strings"
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/power/grid"
	"tieline.dev/tieline/internal/power/model"
	"tieline.dev/tieline/internal/protocol/dispatch"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/signed"
)

// Region 1 exports 50 MW over a full tie, from $20 to region 2's $30. Interval 1
// is refused, 2 is saved, 3 is saved without region 2, and 4 is refused.
func history(n uint64) (*signed.Outcome, error) {
	parts := []dispatch.Part{
		{Region: 1, Covered: n, Inputs: n, Outputs: model.Outputs{
			Gens: []model.Output{{Gen: 1, MW: 150}}, Prices: []model.Price{{Bus: 7, LMP: 20}}, Constraints: []model.Constraint{{Branch: 3, Shadow: -10}},
			CostPerH: 2500, LoadMW: 100, LoadPaymentPerH: 2000, GenRevenuePerH: 3000,
		}, Exchanges: model.Exchanges{{Neighbour: 2, ImportMW: -50, PaymentPerH: -1250}}},
		{Region: 2, Covered: 2, Inputs: 2, Outputs: model.Outputs{
			Gens: []model.Output{{Gen: 2, MW: 250}, {Gen: 3, MW: 0}}, Prices: []model.Price{{Bus: 9, LMP: 30}},
			CostPerH: 6000, LoadMW: 300, LoadPaymentPerH: 9000, GenRevenuePerH: 7500,
		}, Exchanges: model.Exchanges{{Neighbour: 1, ImportMW: 50, PaymentPerH: 1250}}},
	}
	if n == 3 {
		parts[0].Exchanges[0].PaymentPerH, parts[1].Exchanges[0].PaymentPerH = -1000, 1000
	}
	return []*signed.Outcome{
		{Refusal: &signed.Refusal{First: 1, Last: 1}},
		{Head: &dispatch.Head{Interval: 2}, Parts: parts},
		{Head: &dispatch.Head{Interval: 3, Absent: []int{2}}, Parts: parts},
		{Refusal: &signed.Refusal{First: 4, Last: 4, InForce: 3}},
	}[n-1], nil
}

func TestOldInputsAreNeverCalledFresh(t *testing.T) {
	o, _ := history(2)
	o.Parts[1].Inputs = 0
	want := Outdated{Stale: Lag{[]int{2}, 2, 300}, Held: Lag{Regions: []int{}}, Undispatched: []int{}}
	if got := OutdatedIn(o); StateAfter(o) != Stale || !reflect.DeepEqual(got, want) {
		t.Errorf("it is %s, with %+v", StateAfter(o), got)
	}
	o, _ = history(3)
	o.Parts[0].Inputs = 1
	want = Outdated{Stale: Lag{[]int{1}, 2, 100}, Held: Lag{[]int{2}, 1, 300}, Undispatched: []int{}}
	if got := OutdatedIn(o); StateAfter(o) != Partial || !reflect.DeepEqual(got, want) {
		t.Errorf("it is %s, with %+v", StateAfter(o), got)
	}
}

// named has names for region 1, of which one is an attack on a spreadsheet. Region 2 has left.
func named() *pool.Pool {
	p := pooltest.New(1, 3).Pool
	r := p.Current()
	r.Settings.StartMs, r.Agents[0].Name = 0, "North"
	r.Agents[0].Names = grid.Names{
		Buses: grid.NameList{{ID: 7, Name: "Harbour"}}, Gens: grid.NameList{{ID: 1, Name: "\t=cmd()\n1"}}, Branches: grid.NameList{{ID: 3, Name: "Cable"}},
	}
	return p
}

func TestUndispatchedRegionIsNotCalledHeldAndHasNoPrice(t *testing.T) {
	o, _ := history(3)
	o.Parts[1] = dispatch.Undispatched(2)
	if got := OutdatedIn(o); StateAfter(o) != Partial || len(got.Held.Regions) > 0 || !reflect.DeepEqual(got.Undispatched, []int{2}) {
		t.Errorf("it is %s, with %+v", StateAfter(o), got)
	}
	table, _ := Lookup("regions")
	last := map[string]string{}
	if err := table.interval(named(), 3, o, o, func(row []any) error {
		for i, column := range table.Columns() {
			last[column] = text(row[i])
		}
		return nil
	}); err != nil || last["State"] != "undispatched" || last["Mean LMP"] != "" || last["Source Interval"] != "0" {
		t.Errorf("its row is %v (%v)", last, err)
	}
}

func TestTablesHaveTheRightSignsAndLabels(t *testing.T) {
	const second, fourth = "1970-01-01T00:05:00Z,1970-01-01T00:10:00Z,", "1970-01-01T00:15:00Z,1970-01-01T00:20:00Z,"
	for _, c := range []struct {
		table    string
		from, to uint64
		want     []string
	}{
		{"prices", 1, 2, []string{
			"Interval Start,Interval End,Market,Location,Location Type,LMP,Energy,Congestion,Loss,Region,Interval,State,Source Interval,Inputs Interval,Region Name,Location Name,Price Status,Priced As",
			second + "REAL_TIME_5_MIN,7,Node,20,27.5,-7.5,0,1,2,fresh,2,2,North,Harbour,computed,",
			second + "REAL_TIME_5_MIN,9,Node,30,27.5,2.5,0,2,2,fresh,2,2,,,computed,\n",
		}},
		{"regions", 2, 2, []string{
			second + "150,100,50,20,-1250,2500,2000,3000,0,0,0,0,0,1,2,fresh,2,2,North,0,,false,0,0",
			second + "250,300,-50,30,1250,6000,9000,7500,0,0,0,0,0,2,2,fresh,2,2,,0,,false,0,0\n",
		}},
		// The absent region has this dispatch's price, marked as held, and pays for its imports.
		{"prices", 3, 3, []string{",9,Node,30,27.5,2.5,0,2,3,partial,2,2,,,held,\n"}},
		{"regions", 3, 3, []string{",250,300,-50,30,1000,6000,9000,7500,0,0,0,0,0,2,3,partial,2,2,,0,,false,0,0\n"}},
		{"exchanges", 4, 4, []string{fourth + "2,-50,-1000,1,4,carried_over,3,3,North", fourth + "1,50,1000,2,4,carried_over,2,2,\n"}},
		{"constraints", 3, 3, []string{",3,,,to-from,-10,0,1,3,partial,3,3,North,branch 3 “Cable”,\n"}},
		{"setpoints", 4, 4, []string{fourth + "1,150,1,4,carried_over,3,3,North,'=cmd() 1,", fourth + "2,250,2,4,carried_over,2,2,,,", fourth + "3,0,2,4,carried_over,2,2,,,\n"}},
	} {
		table, err := Lookup(c.table)
		if err != nil {
			t.Fatal(err)
		}
		var text strings.Builder
		out := CSV(&text, table)
		if err := table.Walk(named(), c.from, c.to, history, out.Row); err != nil || out.Flush() != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(text.String(), strings.Join(c.want, "\n")) {
			t.Errorf("%s:\n%s", c.table, &text)
		}
	}
}

func TestViolationsAreListedAtThePricesOfTheirOwnRoster(t *testing.T) {
	p := pooltest.New(4, 3)
	p.SetMarket(pooltest.Market)
	o := p.SaveScarce()
	p.SetMarket(grid.Market{})
	table, _ := Lookup("violations")
	var text strings.Builder
	out := CSV(&text, table)
	if err := table.Walk(p.Pool, 1, 1, func(uint64) (*signed.Outcome, error) { return o, nil }, out.Row); err != nil || out.Flush() != nil {
		t.Fatal(err)
	}
	for _, row := range []string{",shortage,9,,,,false,8.1,5000,40500,1,1,fresh", ",surplus,10,,,,false,0.25,1000,250,2,1,fresh", ",overload,,3,,,false,3.06,7000,21420,3,1,fresh"} {
		if !strings.Contains(text.String(), row) {
			t.Errorf("no row has %s:\n%s", row, &text)
		}
	}
	if all := Sum(o.Parts...); all.NetExportMW != 0 || all.ShortageMW != 8.1 || all.SurplusMW != 0.25 || all.OverloadMW != 3.06 {
		t.Errorf("the totals are %+v", all)
	}
}

func TestTheTablesShowDeadBusesWatchedBranchesAndCommitments(t *testing.T) {
	p := pooltest.New(4, 2)
	p.SaveSecure()
	o := p.SaveWithStatuses()
	get := func(uint64) (*signed.Outcome, error) { return o, nil }
	for name, ends := range map[string][]string{
		"prices":  {",computed,", ",dead,1", ",dead,", ",held,"},
		"regions": {",1," + o.Parts[0].Commitment.String() + ",false,0,0"},
	} {
		table, _ := Lookup(name)
		var text strings.Builder
		out := CSV(&text, table)
		if err := table.Walk(p.Pool, 2, 2, get, out.Row); err != nil || out.Flush() != nil {
			t.Fatal(err)
		}
		for _, end := range ends {
			if !strings.Contains(text.String(), end+"\n") {
				t.Errorf("no row ends with %s:\n%s", end, &text)
			}
		}
	}
	if got := SumUnder(p.Pool.Current(), o.Head.Absent, o.Parts...).HeadroomMW; got != 15 {
		t.Errorf("the three regions that are present have 15 MW of headroom, not %g", got)
	}
}

func TestTheMeanPriceIsThatOfTheLoadThatIsServed(t *testing.T) {
	short := []model.Unbalance{{Bus: 1, MW: 60}, {Bus: 2, MW: 30}}
	part := dispatch.Part{Region: 4, Outputs: model.Outputs{LoadMW: 100, Shortages: short, Prices: []model.Price{{Bus: 1, LMP: 5000}, {Bus: 3, LMP: 20}}, LoadPaymentPerH: 50000}}
	if got := Sum(part); got.MeanLMP != 5000 || got.NetExportMW != -10 {
		t.Errorf("got %+v", got)
	}
	got := ScarcityOf(dispatch.Violations(pooltest.Market.Penalties, part))
	if want := []Scarcity{{dispatch.Shortage, 4, 2, 90, 5000}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestARegionWithoutLoadStillHasAPrice(t *testing.T) {
	part := dispatch.Part{Outputs: model.Outputs{Prices: []model.Price{{Bus: 1, LMP: -4}, {Bus: 2, LMP: -2}}}}
	if got := Sum(part); got.MinLMP != -4 || got.MeanLMP != -3 || got.MaxLMP != -2 {
		t.Errorf("got %+v", got)
	}
}
